package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/worker/mounts"
)

// An error doesn't always reach the reader. The kernel drops it once a call has copied anything, and returns
// a short count. It starts a page fault afresh if a signal is pending, and for MAP_POPULATE and mlock always.
// In those cases the reader gets a signal, before the request is answered. Until then its
// thread can't end, so the id can't be another's.

// namingTime bounds the question to a catalog node for a file's name.
const namingTime = 200 * time.Millisecond

var (
	pageSize = uint32(os.Getpagesize())

	errUnmounted = errors.New("the view has ended")
)

// Failure is a failed request that a program has waited for. Failed read-ahead is none.
type Failure struct {
	Thread int    // 0 if the request can't be traced to a program
	File   string // for people: a quoted path or name, or an inode's number
	Err    error
	Signal unix.Signal // that the reader gets in place of an error, or 0
	Loop   string      // the loop device that has made the read, such as "loop3", if Linux names one
	// Gap is set if the snapshot lacks that part of the tree. Whoever may write all of these files can cause that.
	Gap []tree.Attr
}

// Watch takes the mount's device number, and has report called with each failure
// while the thread still waits. Call it before Serve.
func (f *FS) Watch(dev uint64, report func(Failure)) { f.dev, f.report = dev, report }

// fail sees to it that a request's error doesn't go unnoticed.
func (f *FS) fail(c *call, request []byte, err error) {
	if _, refused := errors.AsType[refusal](err); refused || c.errno(err) == unix.EINTR {
		return
	}
	t := thread(c.in.Pid)
	failure := Failure{Thread: int(t), Err: err}
	if f.live.Err() != nil {
		failure.Err = errUnmounted
	}
	// Programs take a failed lookup or listing for a lack of files, so those count too.
	always := errors.Is(err, view.ErrTimeout) || errors.Is(err, view.ErrStale) || errors.Is(err, lease.ErrWrong)
	if op := c.in.Opcode; op != opRead && op != opLookup && op != opReadDirPlus && !always {
		return
	}
	c.Done()
	if c.in.Opcode == opRead {
		at, awaited := f.awaited(c)
		if !awaited {
			return
		}
		failure.Signal = f.signal(c, at)
	}
	if t.ofNoProgram() {
		failure.Thread, failure.Loop = 0, t.loopDevice()
	}
	if c.in.Opcode == opLookup {
		failure.File = strconv.Quote(nameAfter[fuse.InHeader](request))
	} else {
		failure.File = f.name(c, t)
	}
	if c.in.Opcode != opRead && view.IsGap(err) {
		failure.Gap = f.gapAt(c)
	}
	f.report(failure)
}

// gapAt returns what a user must be able to write, to make a request's gap: a mount's own mount point,
// or a nested subvolume's directory and, if its owner is known, a file that stands for that.
// It returns nil for a subvolume in an earlier release's snapshot, which may well be root's.
func (f *FS) gapAt(c *call) []tree.Attr {
	gap := c.entry
	if !gap.IsCovered() || c.in.Opcode != opLookup {
		if f.find(c, c.in.NodeId, &gap) != nil || !gap.IsGap() {
			return nil
		}
	}
	owner, known := gap.GapOwner()
	if gap.Ino >= tree.FirstMadeUp && (!gap.IsOwnerSought() || f.find(c, f.node(gap.Parent), &gap) != nil) {
		return nil
	} else if known {
		return []tree.Attr{gap.Attr, {UID: owner}}
	}
	return []tree.Attr{gap.Attr}
}

// readsOnePage is true for the request that a reader makes for itself, once read-ahead has failed it.
func (c *call) readsOnePage() bool { return c.mayBeReadAhead() && c.in.Size <= pageSize }

// awaited reports whether a read's thread waits for this very request, and where. The request doesn't say, and
// read-ahead can be of one page too. So the thread must stay in one sleep for a page, and have made no later request for one.
func (f *FS) awaited(c *call) (at position, awaited bool) {
	t := thread(c.in.Pid)
	if !c.mayBeReadAhead() { // Without CAP_ASYNC_DIO, a thread waits for each of its direct reads.
		return t.settle(), true
	}
	if t == 0 { // Nothing tells of a thread in another PID namespace.
		return at, c.readsOnePage()
	}
	if !c.readsOnePage() || time.Since(f.waiting.since(c)) > t.age() { // The id of read-ahead's thread may have been reused.
		return at, false
	}
	superseded := func() bool {
		return slices.ContainsFunc(f.waiting.of(opRead), func(w waiter) bool {
			return w.in.Pid == c.in.Pid && w.readsOnePage() && w.in.Unique&^resent > c.in.Unique&^resent
		})
	}
	for !superseded() {
		if at = t.settle(); !at.within("fuse_read_folio", "fuse_readpage+") && (at.stack != "" || !t.waitsForAnswer()) {
			break
		}
		if f.waitsForOtherFile(c, at) {
			break
		}
		c.server.awaitArrivals(t, at)
		if superseded() {
			break
		}
		// A later request may have left the waiting calls since, and have yet to be answered.
		if c.server.awaitArrivals(t, at); t.switches() == at.switches {
			return at, true
		}
	}
	return at, false
}

// waitsForOtherFile reports whether the page that a request's thread waits for surely isn't of that file. It may be another mount's.
func (f *FS) waitsForOtherFile(c *call, at position) bool {
	t := thread(c.in.Pid)
	table := sync.OnceValue(func() mounts.Table { table, _ := mounts.ReadOf(int(t)); return table }) // Without it, every mount is in doubt.
	mayBe := func(h heldFile) bool {
		// A job's own overlay can show a file under a new number, and still read the view's: with metacopy, for one.
		sameSize := c.entry.Ino != f.ino(c.in.NodeId) || h.size == uint64(c.entry.Size)
		return h.is(c.in.NodeId) || sameSize && h.dev != f.dev && table().MayRenumber(h.mount)
	}
	if at.within("vfs_iocb_iter_read", "kernel_read") { // as for a file system whose image the node is
		return false
	} else if at.faulting() {
		files := t.mappedFiles()
		return files != nil && !slices.ContainsFunc(files, mayBe)
	}
	fd, _, reads := at.systemCall().source()
	if !reads || at.within("filemap_fault") {
		return false
	}
	file, err := heldAt(t.link(fd))
	return err == nil && !mayBe(file)
}

// signal returns the signal that the failure of an awaited read costs its thread, or 0 if the call fails whole.
func (f *FS) signal(c *call, at position) unix.Signal {
	t := thread(c.in.Pid)
	fd, start, _ := at.systemCall().source()
	switch {
	case t.dying(), t.ofNoProgram():
		return 0
	case at.faulting():
		// The kernel's own SIGBUS takes one more try, but it tells a handler the address.
		if t.hasSignal() || !t.catches(unix.SIGBUS) {
			return t.fault()
		}
		return unix.SIGBUS
	case at.within("mm_populate"): // No signal that dumps core ends its loop.
		t.send(unix.SIGKILL)
		return unix.SIGKILL
	case at.within("kernel_read", "copy_up", "madvise"): // These report an error at any offset.
		return 0
	case at.within("filemap_fault"): // The page is in the call's buffer.
		start = 0
	case start == ownOffset:
		start = t.offsetOf(fd)
	}
	if int64(c.in.Offset) <= start {
		return 0
	}
	return t.end()
}

// name says which file a request is for, by the path at which a thread has it if it can.
func (f *FS) name(c *call, t thread) string {
	ino := f.ino(c.in.NodeId)
	if c.entry.Ino == ino {
		if path := t.pathOf(&c.entry.Attr); path != "" {
			return strconv.Quote(path)
		}
	}
	ctx, stop := context.WithTimeout(c, namingTime)
	defer stop()
	if e, err := f.view.Stat(ctx, ino); err == nil && e.Name != "" && (e.IsDir() || e.Nlink == 1) { // Another name may lie in a closed directory.
		return strconv.Quote(e.Name)
	}
	return fmt.Sprint("inode ", ino.Shown())
}
