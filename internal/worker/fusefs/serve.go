package fusefs

import (
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxRead is the longest read that the kernel may ask for. It does so only for a
	// program that asks as much: its read-ahead stays at usualRead, since more would
	// make each fault in a mapping pull more across the link.
	maxRead   = 1 << 20
	usualRead = 128 << 10
	// replyOverhead is room for the fixed part of any reply.
	replyOverhead = 4 << 10
	// maxBackground is how many read-ahead requests may wait at once. Past it, reads
	// of cached files queue behind stalled ones. Each has a worker, as does each
	// thread that is blocked on the mount, and that bounds the workers.
	maxBackground = 1024
	// maxIdle bounds the workers that wait for a request.
	maxIdle = 8
	// parallelSigns is how many of the last eight requests must look parallel.
	parallelSigns = 4

	// A read-only mount gets no long requests. The kernel wants room for 8 KiB, and
	// for a write of the size that INIT agreed on.
	requestSize = 8 << 10
	maxWrite    = 4 << 10

	opRead        = 15
	opInit        = 26
	opInterrupt   = 36
	opReadDirPlus = 44
)

// buffers is one worker's memory.
type buffers struct {
	request request
	reply   [usualRead + replyOverhead]byte
}

var bufferPool = sync.Pool{New: func() any {
	// The kernel can't fault a page in for a process that is being killed, and then
	// fails the request with EIO instead of leaving it for the next agent.
	b := new(buffers)
	for i := 0; i < requestSize; i += 1024 {
		b.request.bytes[i] = 1
	}
	return b
}}

// longReply is borrowed by a worker that needs one, until it ends.
type longReply [maxRead + replyOverhead]byte

var longReplyPool = sync.Pool{New: func() any { return new(longReply) }}

// server carries requests between the device and go-fuse. go-fuse's own loop
// can't take up a connection that is past INIT, and wakes a second thread for each
// request, which costs more than most answers do.
//
// Here one worker answers a job that asks for one thing at a time. It brings in
// another only when it has to wait, or when requests come in parallel.
type server struct {
	fs       *FS
	protocol *fuse.ProtocolServer
	inbox    inbox

	workers    sync.WaitGroup
	idle       atomic.Int32
	lastThread atomic.Uint32 // the one behind the latest request
	signs      atomic.Uint32 // a bit for each request, the latest lowest
}

// Serve answers the requests of a mount until that ends. The mount may be new, or
// one that another process was serving. The device is one from package mounts.
func (f *FS) Serve(device *os.File) {
	raw, err := device.SyscallConn()
	if err != nil {
		return // It has been closed.
	}
	s := &server{fs: f, inbox: inbox{device: raw}, protocol: fuse.NewProtocolServer(f, &fuse.MountOptions{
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
	f.device, f.beforeWait = device, s.ensureIdle
	s.ensureIdle()
	s.workers.Wait()
}

// ensureIdle sees to it that a worker is free for the next request.
func (s *server) ensureIdle() {
	if s.idle.CompareAndSwap(0, 1) {
		s.workers.Go(s.work)
	}
}

// work answers requests until the mount ends or enough other workers are idle.
func (s *server) work() {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	b.request.attach(s.inbox.device)
	// Only the header is there in every request.
	in := (*fuse.ReadIn)(unsafe.Pointer(&b.request.bytes))
	reply := b.reply[:]
	for s.inbox.next(&b.request) {
		s.idle.Add(-1)
		wantedIdle := int32(1)
		if s.parallel(in) {
			s.ensureIdle()
			wantedIdle = maxIdle
		}
		if (in.Opcode == opRead || in.Opcode == opReadDirPlus) && in.Size > usualRead && len(reply) < len(longReply{}) {
			long := longReplyPool.Get().(*longReply)
			defer longReplyPool.Put(long)
			reply = long[:]
		}
		s.answer(b.request.bytes[:b.request.size], reply)
		if s.idle.Load() >= wantedIdle {
			return
		}
		s.idle.Add(1)
	}
	s.fs.end()
}

// parallel guesses whether more requests will come before this one is answered. The
// signs are a request from another thread than the last, and one from within a file,
// where the kernel reads ahead. A serial job shows them now and then too.
func (s *server) parallel(in *fuse.ReadIn) bool {
	signs := s.signs.Load() << 1
	if s.lastThread.Swap(in.Pid) != in.Pid || in.Opcode == opRead && in.Offset > 0 {
		signs++
	}
	s.signs.Store(signs)
	return bits.OnesCount8(uint8(signs)) >= parallelSigns
}

// answer makes the reply in a buffer and sends it.
func (s *server) answer(request, reply []byte) {
	s.fs.requests.Add(1)
	header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	size, _ := s.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if size == 0 {
		return // None is due.
	}
	if header.Opcode == opInit {
		// go-fuse ties the size of writes to that of reads.
		(*fuse.InitOut)(unsafe.Pointer(&reply[unsafe.Sizeof(fuse.OutHeader{})])).MaxWrite = maxWrite
	}
	if header.Opcode == opInterrupt {
		// Its request wasn't found, and this reply has the kernel send it again, ahead of
		// all else. Without a pause that would leave no turn for any other request.
		again := slices.Clone(reply[:size])
		time.AfterFunc(signalCheckInterval, func() { s.send(again) })
		return
	}
	s.send(reply[:size])
}

// send makes a raw system call, for the same reason as a read does.
func (s *server) send(reply []byte) {
	_ = s.inbox.device.Control(func(fd uintptr) {
		// It fails if the kernel no longer waits for the reply.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&reply[0])), uintptr(len(reply)))
	})
}
