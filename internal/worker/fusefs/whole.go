package fusefs

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// The kernel drops a read's error once it has copied anything, so a read timeout would cut the
// read short. It copies cached pages without a request, and no request has the read's length.
//
// With CAP_AUTO_INVAL_DATA, though, a read first asks for its file's attributes if those have expired,
// and fails whole if that does. So under a timeout they always have, until the view has obtained all
// of the file. The agent finds the read's range in /proc, and answers once that has come.
// A read that stalls after that, with part of it copied, waits on.

const (
	// maxReadCall is the kernel's MAX_RW_COUNT, and maxVectors its UIO_MAXIOV.
	maxReadCall = math.MaxInt32 &^ 4095
	maxVectors  = 1024
	// eagerLooks is how often the agent looks at a thread that has yet to go to sleep, before it pauses.
	eagerLooks = 16
	lookPause  = 200 * time.Microsecond
)

// announcesReads reports whether each read of an entry must ask for its attributes.
func (f *FS) announcesReads(e *tree.Entry) bool {
	return e.Size > block.Size && e.IsRegular() && f.view.ReadTimeout() > 0 && !f.view.Obtained(e)
}

// prepareRead is for a request for the attributes of an open file, c.entry.
func (f *FS) prepareRead(c *call) error {
	if !f.announcesReads(&c.entry) {
		return nil
	}
	part := c.fileCall().part
	if part.End = min(part.End, c.entry.Size); (part.End-1)/pageSize <= part.Start/pageSize {
		return nil
	}
	oneBlock := block.Count(part.End)-part.Start/block.Size < 2
	if oneBlock && c.entry.Holes == "" && !f.hasCached(c, tree.Range{Start: part.Start, End: part.Start + 1}) {
		return nil // The first page brings all of it.
	}
	return f.view.Prepare(c, &c.entry, part, func(piece tree.Range) bool { return f.hasCached(c, piece) })
}

// wouldCutShort reports whether a request is for a later part of what its thread is reading.
func (f *FS) wouldCutShort(c *call) bool {
	if slices.ContainsFunc(f.waiting.of(opGetAttr), func(w waiter) bool { return w.in.Pid == c.in.Pid }) {
		return false // That read has copied nothing, and this is an earlier one's read-ahead.
	}
	by := c.fileCall()
	if offset := int64(c.in.Offset); offset <= by.part.Start || offset >= by.part.End {
		return false
	}
	ino, err := cachedIno(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", c.in.Pid, by.fd))
	return err == nil && ino == f.ino(c.in.NodeId).Shown()
}

// fileCall is a system call that reads a part of a file, or seeks in it.
type fileCall struct {
	fd    int32
	part  tree.Range
	seeks bool
}

// fileCall returns that of the request's thread. It is zero if the thread is in another, or the kernel won't say.
func (c *call) fileCall() fileCall {
	t := thread(c.in.Pid)
	var words [5]int64
	for i, word := range strings.Fields(c.systemCall()) {
		if number, err := strconv.ParseUint(word, 0, 64); err != nil {
			return fileCall{}
		} else if i < len(words) {
			words[i] = int64(number)
		}
	}
	number, fd, length, offset := words[0], int32(words[1]), words[3], words[4]
	switch number {
	case unix.SYS_LSEEK:
		return fileCall{fd: fd, seeks: true}
	case unix.SYS_READ, unix.SYS_PREAD64:
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		c.Done() // The vectors may be in a mapping of this mount.
		length = t.vectorsLength(words[2], length)
	default:
		return fileCall{}
	}
	if number == unix.SYS_READ || number == unix.SYS_READV || offset == -1 {
		info := t.readStart("fdinfo/" + strconv.Itoa(int(fd)))
		if _, err := fmt.Sscanf(info, "pos: %d", &offset); err != nil {
			return fileCall{}
		}
	}
	if offset < 0 || length < 0 {
		return fileCall{}
	}
	return fileCall{fd: fd, part: tree.Range{Start: offset, End: offset + min(length, maxReadCall, math.MaxInt64-offset)}}
}

// systemCall returns the number and arguments of the call in which the request's thread sleeps. A
// request can get here before its thread has gone to sleep. That of read-ahead may never.
func (c *call) systemCall() string {
	t, ran := thread(c.in.Pid), int64(0)
	for look := 0; ; look++ {
		switch place := t.readStart("syscall"); {
		case place != running:
			return place
		case look < eagerLooks:
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It may be waiting for this very core.
		case look == eagerLooks:
			ran = t.ticks()
		case t.ticks()-ran >= busyTicks || !monitor.Sleep(c, lookPause):
			return ""
		}
	}
}

// vectorsLength sums the lengths of an array of struct iovec in the thread's memory.
func (t thread) vectorsLength(address, count int64) (length int64) {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return 0
	}
	defer memory.Close()
	vectors := make([]struct{ Base, Length uint64 }, min(uint64(count), maxVectors))
	_ = binary.Read(io.NewSectionReader(memory, address, math.MaxInt32), binary.NativeEndian, vectors) // An error leaves zeros.
	for _, v := range vectors {
		length += int64(min(v.Length, maxReadCall))
	}
	return length
}
