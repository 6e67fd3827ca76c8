package fusefs

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/mounts"
)

// Before 6.9, Linux hands each request over once. It still takes the answer from whoever has the device.
// So there a ledger lists a mount's unanswered requests, and the keeper and the next agent take up those that are left.
// The kernel itself writes each into the ledger as it hands it over, so nobody can die with one unlisted.
// See journal/older-kernels.md.

const (
	// lineSize has room for a lookup of the longest name. No answer depends on more of a request.
	lineSize = 2048
	// interruptBit turns the id of a request into that of its interrupt.
	interruptBit = 1
)

// LedgerPath is in memory, so that no read waits for a disk. The name has the format's number.
func LedgerPath(view string) string { return "/run/farsnap-" + view + ".requests2" }

// A ledger is a mapped file of lines. One process at a time has it open.
type ledger struct {
	file     *os.File
	lastLeft uint64      // the highest id of a request that was left
	anyLeft  atomic.Bool // spares each read the lock

	mu     sync.Mutex
	mapped [][]byte
	free   [][]byte
	left   [][]byte // the lines of requests that nobody has taken up yet, oldest first
}

// KeepLedger has requests listed at path, unless the kernel can send them again. Call it before Serve.
func (f *FS) KeepLedger(path string) (err error) {
	if !mounts.Resends() {
		f.ledger, err = openLedger(path, os.O_CREATE)
	}
	return err
}

func openLedger(path string, flags int) (*ledger, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	l := &ledger{file: file}
	if err := l.grow(); err != nil {
		file.Close()
		return nil, err
	}
	return l, nil
}

// grow maps the lines that the file has beyond those mapped, or else adds some.
func (l *ledger) grow() error {
	var start int64
	for _, lines := range l.mapped {
		start += int64(len(lines))
	}
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	fd, size := int(l.file.Fd()), max(info.Size()-start, 4*int64(pageSize))
	if err := unix.Fallocate(fd, 0, start, size); err != nil {
		return os.NewSyscallError("fallocate", err)
	}
	lines, err := unix.Mmap(fd, start, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	l.mapped = append(l.mapped, lines)
	for text := range slices.Chunk(lines, lineSize) {
		text[lineSize-1] = 0 // The kernel wouldn't fault the page in for a dying process.
		if in := as[fuse.InHeader](text); needsAnswer(in) {
			l.left, l.lastLeft = append(l.left, text), max(l.lastLeft, in.Unique)
			l.anyLeft.Store(true)
		} else {
			l.free = append(l.free, text)
		}
	}
	slices.SortFunc(l.left, func(a, b []byte) int { return cmp.Compare(as[fuse.InHeader](a).Unique, as[fuse.InHeader](b).Unique) })
	return nil
}

func needsAnswer(in *fuse.InHeader) bool {
	return !slices.Contains([]uint32{0, opInterrupt, opForget, opBatchForget}, in.Opcode)
}

func strikeOut(text []byte) { as[fuse.InHeader](text).Opcode = 0 }

func (l *ledger) close() {
	for _, lines := range l.mapped {
		_ = unix.Munmap(lines) // It fails only for what isn't mapped.
	}
	l.file.Close()
}

// takeFree returns nil if there is no room.
func (l *ledger) takeFree() (text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.free) == 0 && l.grow() != nil {
		return nil
	}
	text, l.free = l.free[len(l.free)-1], l.free[:len(l.free)-1]
	return text
}

func (l *ledger) release(text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = append(l.free, text)
}

// takeLeft returns the line of the oldest request that was left and still waits, or nil. It first sends the
// kernel that answer to the request's interrupt: EAGAIN has an interrupt sent again, if there was one, and 0 does nothing.
func (l *ledger) takeLeft(device uintptr, answer unix.Errno) (text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.left) > 0 {
		text, l.left = l.left[0], l.left[1:]
		notice := make([]byte, unsafe.Sizeof(fuse.OutHeader{}))
		put(notice, fuse.OutHeader{Length: uint32(len(notice)), Status: -int32(answer), Unique: as[fuse.InHeader](text).Unique | interruptBit})
		if _, err := unix.Write(int(device), notice); !errors.Is(err, unix.ENOENT) {
			return text
		}
		strikeOut(text) // It has been answered.
		l.free = append(l.free, text)
	}
	l.anyLeft.Store(false)
	return nil
}

// hasLeft reports whether requests may be waiting here, as others do in the kernel's queue.
func (l *ledger) hasLeft() bool { return l != nil && l.anyLeft.Load() }

// isResent reports whether an earlier agent or the keeper may have had the request.
func (f *FS) isResent(c *call) bool {
	return c.in.Unique&resent != 0 || f.ledger != nil && c.in.Unique <= f.ledger.lastLeft
}

// line is one worker's part of a ledger.
type line struct {
	ledger *ledger
	text   []byte
}

// take waits while there is no room, since no request may go unlisted.
func (l *ledger) take() *line {
	for {
		if text := l.takeFree(); text != nil {
			return &line{l, text}
		}
		time.Sleep(signalCheckInterval)
	}
}

func (n *line) release() { n.ledger.release(n.text) }

// read returns a request that was left, or else reads one and lists it.
func (n *line) read(device uintptr, request []byte) (int, unix.Errno) {
	if n.ledger.hasLeft() {
		if text := n.ledger.takeLeft(device, unix.EAGAIN); text != nil {
			n.release()
			n.text = text
			return copy(request, text[:min(as[fuse.InHeader](text).Length, lineSize)]), 0
		}
	}
	return readListed(device, n.text, request)
}

// readListed reads a request, whose start goes into text too.
func readListed(device uintptr, text, request []byte) (int, unix.Errno) {
	size, err := unix.Readv(int(device), [][]byte{text, request[lineSize:]})
	if errno, failed := errors.AsType[unix.Errno](err); failed {
		return 0, errno
	}
	copy(request, text[:min(size, lineSize)])
	return size, 0
}

// send answers the request, and only then strikes it out.
func (n *line) send(device uintptr, reply []byte) {
	send(device, reply)
	strikeOut(n.text)
}
