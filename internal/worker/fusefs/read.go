package fusefs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"farsnap/internal/reader/view"
)

// lastLook is what a reader gets that has spent its timeout behind others. It is enough for data that has arrived since.
const lastLook = 2 * time.Millisecond

// returnTime is how soon a page fault that is tried again asks for its page.
const returnTime = time.Second

func (f *FS) read(c *call, out []byte) (int, error) {
	reads.Inc()
	var ctx context.Context = c
	timeout := f.view.ReadTimeout()
	if timeout > 0 && c.readsOnePage() && (sleepers.excuse(thread(c.in.Pid), timeout) || f.mustGiveWay(c)) {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeoutCause(c, lastLook, view.ErrTimeout)
		defer stop()
	}
	n, err := f.readAll(ctx, c, out)
	if errors.Is(err, view.ErrTimeout) && c.mayBeReadAhead() {
		sleepers.count()
		f.askToGiveWay(c, timeout)
	}
	return n, err
}

// pageUser is a thread that has asked for a page.
type pageUser struct {
	thread       uint32
	node, offset uint64
}

// askToGiveWay is for a page fault that has timed out. If it comes straight back, it locks the page again before
// those who wait for it have woken. So while some of them are overdue, its next try gets no timeout of its own.
func (f *FS) askToGiveWay(c *call, timeout time.Duration) {
	maps := func(t thread) bool { return t != thread(c.in.Pid) && f.surelyMaps(t, c.in.NodeId) }
	if c.readsOnePage() && thread(c.in.Pid).settle().faulting() && sleepers.anyOverdue(timeout, maps) {
		key, who := pageUser{c.in.Pid, c.in.NodeId, c.in.Offset}, new(readerOn(thread(c.in.Pid)))
		f.inTheWay.Store(key, who)
		time.AfterFunc(returnTime, func() { f.inTheWay.CompareAndDelete(key, who) })
	}
}

func (f *FS) mustGiveWay(c *call) bool {
	who, found := f.inTheWay.LoadAndDelete(pageUser{c.in.Pid, c.in.NodeId, c.in.Offset})
	return found && *who.(*reader) == readerOn(thread(c.in.Pid))
}

// readAll fills out, up to the end of the file.
func (f *FS) readAll(ctx context.Context, c *call, out []byte) (int, error) {
	file := &c.entry
	if err := f.find(ctx, c.in.NodeId, file); err != nil {
		return 0, err
	}
	if err := f.checkCopied(c); err != nil {
		return 0, err
	}
	want := int(min(int64(len(out)), file.Size-int64(c.in.Offset)))
	if want <= 0 {
		return 0, nil
	}
	if int64(c.in.Offset)+int64(want) == file.Size {
		out = out[:cap(out)] // A decoder is faster with room to spare.
	}
	n, err := f.view.ReadAt(ctx, file, out, int64(c.in.Offset))
	if err == nil && n != want {
		// The kernel would take a short reply for the end of the file.
		err = fmt.Errorf("got %d of %d bytes of inode %d", n, want, file.Ino)
	}
	return n, err
}
