package fusefs

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The operations that are answered, from linux/fuse.h. The messages' layouts are go-fuse's.
const (
	opLookup      = 1
	opForget      = 2
	opGetAttr     = 3
	opReadlink    = 5
	opRead        = 15
	opStatFs      = 17
	opGetXAttr    = 22
	opListXAttr   = 23
	opInit        = 26
	opInterrupt   = 36
	opIoctl       = 39
	opBatchForget = 42
	opReadDirPlus = 44
	opLseek       = 46
)

const (
	// maxRead is the longest read that the kernel may ask for. It does so only for a
	// program that asks as much: its read-ahead stays at usualRead, since more would
	// make each fault in a mapping pull more across the link.
	maxRead   = 1 << 20
	usualRead = 128 << 10
	// maxBackground is how many read-ahead requests the kernel has out at once. Past it,
	// every first read of a page waits for one of them to end.
	maxBackground = 1024

	// A read-only mount gets no long requests. The kernel wants room for 8 KiB, and
	// for a write of the size that INIT agreed on.
	requestSize = 8 << 10
	maxWrite    = 4 << 10

	// bodyOffset starts a reply's body on a page, since the kernel copies it page by page.
	bodyOffset = 4 << 10
	// spareRoom follows the longest body, for the view's decoder.
	spareRoom = 4 << 10

	// With CAP_ALLOW_IDMAP, no request names its user or group.
	capabilities = fuse.CAP_ASYNC_READ | fuse.CAP_MAX_PAGES | fuse.CAP_READDIRPLUS | fuse.CAP_PARALLEL_DIROPS |
		fuse.CAP_POSIX_ACL | fuse.CAP_CACHE_SYMLINKS | fuse.CAP_EXPLICIT_INVAL_DATA | fuse.CAP_EXPORT_SUPPORT |
		fuse.CAP_INIT_EXT | fuse.CAP_ALLOW_IDMAP
)

// buffers is one worker's memory.
type buffers struct {
	request *[requestSize]byte
	reply   [bodyOffset + usualRead + spareRoom]byte
	long    *longReply // borrowed at the first need
}

type longReply [bodyOffset + maxRead + spareRoom]byte

var (
	bufferPool    = sync.Pool{New: func() any { return newBuffers() }}
	longReplyPool = sync.Pool{New: func() any { return new(longReply) }}
)

// newBuffers keeps the room for requests ready for the kernel to write to. The kernel can't fault
// a page in for a process that is being killed, and then fails the request with EIO instead of
// leaving it for the next agent. A fork would write-protect the pages of the heap.
func newBuffers() *buffers {
	request, err := unix.Mmap(-1, 0, requestSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		err = unix.Madvise(request, unix.MADV_DONTFORK)
	}
	if err != nil {
		panic(fmt.Errorf("out of memory for a request: %w", err))
	}
	for i := 0; i < requestSize; i += 1024 {
		request[i] = 1
	}
	b := &buffers{request: (*[requestSize]byte)(request)}
	runtime.AddCleanup(b, func(request []byte) { _ = unix.Munmap(request) }, request)
	return b
}

// replyFor returns room for the reply to the request.
func (b *buffers) replyFor(in *fuse.ReadIn) []byte {
	if in.Opcode != opRead && in.Opcode != opReadDirPlus || in.Size <= usualRead {
		return b.reply[:]
	}
	if b.long == nil {
		b.long = longReplyPool.Get().(*longReply)
	}
	return b.long[:]
}

func (b *buffers) release() {
	if b.long != nil {
		longReplyPool.Put(b.long)
		b.long = nil
	}
	bufferPool.Put(b)
}

// as reads the start of b as a message.
func as[T any](b []byte) *T {
	_ = b[unsafe.Sizeof(*new(T))-1]
	return (*T)(unsafe.Pointer(&b[0]))
}

// put writes a message at the start of b, and returns its size.
func put[T any](b []byte, message T) int {
	*as[T](b) = message
	return int(unsafe.Sizeof(message))
}

// nameAfter returns the name that follows a request's fixed part, T.
func nameAfter[T any](request []byte) string {
	name, _, _ := bytes.Cut(request[unsafe.Sizeof(*new(T)):], []byte{0})
	return string(name)
}

// answer returns the reply to the request in b, or nil if none is due.
func (s *server) answer(c *call, b *buffers, size int) []byte {
	// Only the header is there in every request.
	in := as[fuse.ReadIn](b.request[:])
	switch in.Opcode {
	case opForget, opBatchForget:
		return nil
	case opInterrupt:
		s.interrupt(as[fuse.InterruptIn](b.request[:]))
		return nil
	}
	room := b.replyFor(in)
	c.begin(in)
	n, err := s.fs.dispatchAny(c, b.request[:size], room[bodyOffset:])
	if err != nil {
		s.fs.fail(c, b.request[:size], err)
	}
	errno := c.finish(err)
	if errno != 0 {
		n = 0
	}
	reply := room[bodyOffset-unsafe.Sizeof(fuse.OutHeader{}) : bodyOffset+n]
	put(reply, fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(errno), Unique: in.Unique})
	return reply
}

// interrupt passes on the news that a request's thread has a signal.
func (s *server) interrupt(in *fuse.InterruptIn) {
	if s.fs.waiting.interrupt(in.Unique) {
		return
	}
	// The request doesn't wait yet, or is another agent's. This reply has the kernel send
	// the interrupt again, ahead of all else. Without a pause no other request would get a turn.
	again := make([]byte, unsafe.Sizeof(fuse.OutHeader{}))
	put(again, fuse.OutHeader{Length: uint32(len(again)), Status: -int32(unix.EAGAIN), Unique: in.InHeader.Unique})
	time.AfterFunc(signalCheckInterval, func() {
		_ = s.device.Control(func(device uintptr) { send(device, again) })
	})
}

// dispatch writes the body of a reply to out, and returns its size.
func (f *FS) dispatch(c *call, request, out []byte) (n int, err error) {
	defer func() {
		// The next agent would get the same request, and every mount would stay down.
		if failure := recover(); failure != nil {
			err = fmt.Errorf("panic: %v\n%s", failure, debug.Stack())
		}
	}()
	if c.in.Opcode == opRead { // Drain must know of each read that finds the mount live.
		f.noteCached(c.in.NodeId)
	}
	if err := f.live.Err(); err != nil {
		return 0, err
	}
	switch c.in.Opcode {
	case opLookup:
		return f.lookup(c, nameAfter[fuse.InHeader](request), out)
	case opRead:
		return f.read(c, out[:c.in.Size])
	case opReadDirPlus:
		return f.readDir(c, out[:c.in.Size])
	case opGetXAttr:
		return f.getXAttr(c, nameAfter[fuse.GetXAttrIn](request), as[fuse.GetXAttrIn](request).Size, out)
	case opListXAttr:
		return f.listXAttr(c, as[fuse.GetXAttrIn](request).Size, out)
	case opGetAttr:
		return f.getAttr(c, out)
	case opReadlink:
		return f.readlink(c, out)
	case opLseek:
		return f.seek(c, out)
	case opStatFs:
		return put(out, f.statFs()), nil
	case opIoctl:
		return 0, refusal(unix.ENOTTY)
	case opInit:
		return put(out, f.negotiate(as[fuse.InitIn](request[:requestSize]))), nil
	}
	// The kernel then stops asking. Above all, it opens and closes files and directories by itself.
	return 0, refusal(unix.ENOSYS)
}

// negotiate answers INIT. No other answer depends on it, so a new agent needn't see it.
func (f *FS) negotiate(in *fuse.InitIn) fuse.InitOut {
	agreed := in.Flags64() & capabilities
	if agreed&fuse.CAP_INIT_EXT == 0 {
		agreed = uint64(uint32(agreed)) // The request ends before its second word of flags.
	}
	return fuse.InitOut{
		Major: 7, Minor: 28, Flags: uint32(agreed), Flags2: uint32(agreed >> 32),
		MaxReadAhead: in.MaxReadAhead, MaxPages: uint16(maxRead / os.Getpagesize()), MaxWrite: maxWrite,
		MaxBackground: maxBackground, CongestionThreshold: maxBackground * 3 / 4,
	}
}
