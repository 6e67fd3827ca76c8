package fusefs

import (
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxRead is the longest read that the kernel may ask for.
	maxRead = 256 << 10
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
// can't take up a connection that is past INIT.
type server struct {
	fs       *FS
	protocol *fuse.ProtocolServer
	fd       int
	idle     atomic.Int32
	workers  sync.WaitGroup
}

// Serve answers the requests of a mount until that ends. The mount may be new, or
// one that another process was serving.
func (f *FS) Serve(device *os.File) {
	s := &server{fs: f, fd: int(device.Fd()), protocol: fuse.NewProtocolServer(f, &fuse.MountOptions{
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
	s.spawn()
	s.workers.Wait()
}

func (s *server) spawn() {
	s.idle.Add(1)
	s.workers.Go(s.work)
}

// work answers each request on the thread that read it. Another worker is always
// waiting meanwhile, since the answer may take a while.
func (s *server) work() {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	for {
		n, err := unix.Read(s.fd, b.request[:])
		if errors.Is(err, unix.ENODEV) {
			s.fs.end()
			return
		} else if err != nil {
			continue // The error is that of one request, which the kernel has failed.
		}
		if s.idle.Add(-1) == 0 {
			s.spawn()
		}
		if reply := s.answer(b.request[:n], b.reply[:]); len(reply) > 0 {
			_, _ = unix.Write(s.fd, reply) // It fails if the kernel no longer waits for it.
		}
		if s.idle.Load() >= maxIdle {
			return
		}
		s.idle.Add(1)
	}
}

func (s *server) answer(request, reply []byte) []byte {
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
	return reply[:n]
}
