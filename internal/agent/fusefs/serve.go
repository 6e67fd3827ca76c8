package fusefs

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxRead is the longest read that the kernel may ask for, and also its default
	// read-ahead. More would make each fault in a mapping pull more across the link.
	maxRead = 128 << 10
	// maxBackground is how many read-ahead requests may wait at once. Past it, reads
	// of cached files queue behind stalled ones. Each has a worker, as does each
	// thread that is blocked on the mount, and that bounds the workers.
	maxBackground = 1024
	// maxIdle bounds the workers that wait for a request.
	maxIdle = 8

	// A read-only mount gets no long requests. The kernel wants room for 8 KiB, and
	// for a write of the size that INIT agreed on.
	requestSize = 8 << 10
	maxWrite    = 4 << 10

	opRead = 15
	opInit = 26
)

// buffers is one worker's memory.
type buffers struct {
	request [requestSize]byte
	reply   [maxRead + 4096]byte
}

var bufferPool = sync.Pool{New: func() any {
	// The kernel can't fault a page in for a process that is being killed, and then
	// fails the request with EIO instead of leaving it for the next agent.
	b := new(buffers)
	for i := 0; i < requestSize; i += 1024 {
		b.request[i] = 1
	}
	return b
}}

// server carries requests between the device and go-fuse. go-fuse's own loop
// can't take up a connection that is past INIT, and wakes a second thread for each
// request, which costs more than most answers do.
//
// Here one worker answers a job that asks for one thing at a time. It brings in
// another only when it has to wait, or when requests come in parallel.
type server struct {
	fs       *FS
	protocol *fuse.ProtocolServer
	device   syscall.RawConn

	workers    sync.WaitGroup
	idle       atomic.Int32
	lastThread atomic.Uint32 // the one behind the latest request
}

// Serve answers the requests of a mount until that ends. The mount may be new, or
// one that another process was serving. The device must be non-blocking.
func (f *FS) Serve(device *os.File) {
	raw, err := device.SyscallConn()
	if err != nil {
		return // It has been closed.
	}
	s := &server{fs: f, device: raw, protocol: fuse.NewProtocolServer(f, &fuse.MountOptions{
		Name:                     "farsnap",
		MaxWrite:                 maxRead,
		MaxBackground:            maxBackground,
		EnableAcl:                true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		// A file system that can stack counts against the depth that overlayfs may use.
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		Logger:               slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	})}
	f.beforeWait = s.ensureIdle
	s.ensureIdle()
	s.workers.Wait()
}

// ensureIdle sees to it that a worker is free for the next request.
func (s *server) ensureIdle() {
	if s.idle.CompareAndSwap(0, 1) {
		s.workers.Go(s.work)
	}
}

func (s *server) work() {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	// Neither call blocks. Unlike ordinary system calls, raw ones let the runtime's
	// monitor thread sleep, which otherwise takes a fifth of the agent's time.
	var size uintptr
	var errno syscall.Errno
	read := func(fd uintptr) bool {
		size, _, errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&b.request)), requestSize)
		return errno != unix.EAGAIN
	}
	write := func(fd uintptr) {
		// It fails if the kernel no longer waits for the reply.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&b.reply)), size)
	}
	for {
		if err := s.device.Read(read); err != nil || errno == unix.ENODEV {
			s.fs.end()
			return
		} else if errno != 0 {
			continue // The error is that of one request, which the kernel has failed.
		}
		s.idle.Add(-1)
		wantedIdle := int32(1)
		if s.parallel((*fuse.ReadIn)(unsafe.Pointer(&b.request))) {
			s.ensureIdle()
			wantedIdle = maxIdle
		}
		if size = uintptr(s.answer(b.request[:size], b.reply[:])); size > 0 {
			_ = s.device.Control(write)
		}
		if s.idle.Load() >= wantedIdle {
			return
		}
		s.idle.Add(1)
	}
}

// parallel guesses whether more requests will come before this one is answered: it
// is from another thread than the last, or the kernel is reading ahead.
func (s *server) parallel(in *fuse.ReadIn) bool {
	return s.lastThread.Swap(in.Pid) != in.Pid || in.Opcode == opRead && in.Offset > 0
}

// answer returns the length of the reply, which is 0 if none is due.
func (s *server) answer(request, reply []byte) int {
	s.fs.requests.Add(1)
	header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	if header.NodeId == fuse.FUSE_ROOT_ID {
		// go-fuse makes up a file in the directory that has the root's id.
		header.NodeId = rootAlias
	}
	n, _ := s.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if header.Opcode == opInit {
		// go-fuse ties the size of writes to that of reads.
		(*fuse.InitOut)(unsafe.Pointer(&reply[unsafe.Sizeof(fuse.OutHeader{})])).MaxWrite = maxWrite
	}
	return n
}
