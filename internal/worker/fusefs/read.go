package fusefs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/reader/view"
)

func (f *FS) read(c *call, out []byte) (int, error) {
	reads.Inc()
	n, err := f.readInTime(c, out)
	for (errors.Is(err, view.ErrTimeout) || errors.Is(err, context.DeadlineExceeded)) && f.wouldCutShort(c) {
		n, err = f.readAll(c, c, out)
	}
	if f.view.ReadTimeout() > 0 {
		f.failedPages.note(c, err != nil)
	}
	return n, err
}

// readInTime gives a request what is left of its reader's timeout.
func (f *FS) readInTime(c *call, out []byte) (int, error) {
	waited, failed := f.failures.waited(&c.in)
	var ctx context.Context = c
	excused := false
	if failed {
		c.Done() // Finding the reader can take a while.
		if who := readerOn(thread(c.in.Pid)); slices.Contains(waited, who) {
			return f.readAgain(c, who, out)
		} else if excused = sleepers.excuse(thread(c.in.Pid), f.view.ReadTimeout()); excused {
			var stop context.CancelFunc
			ctx, stop = context.WithTimeout(c, retryTimeout)
			defer stop()
		}
	}
	n, err := f.readAll(ctx, c, out)
	if errno := c.errno(err); errno == unix.EIO || errno == unix.ESTALE {
		if !excused {
			sleepers.forget(thread(c.in.Pid))
		}
		if errors.Is(err, view.ErrTimeout) && c.mayBeReadAhead() {
			sleepers.count()
		}
		f.failures.add(c, waited)
	}
	return n, err
}

// readAgain is for a reader that has come back for a page that it was refused.
func (f *FS) readAgain(c *call, who reader, out []byte) (int, error) {
	t := thread(c.in.Pid)
	sleepers.forget(t)
	stage := ""
	if who.faulting() && f.failures.followed(c, who) {
		stage = t.faultStage()
	}
	if f.failures.hurried(c, who) {
		f.failures.back(c, who, stage, t.hasSignal()) // The kernel's report would come too late.
		return 0, errJustFailed
	}
	ctx, stop := context.WithTimeout(c, retryTimeout)
	defer stop()
	n, err := f.readAll(ctx, c, out)
	signalled := c.interrupted.Load()
	f.failures.back(c, who, stage, signalled)
	if err != nil && signalled && who.faulting() {
		f.failures.hurry(c, who)
	}
	return n, err
}

// readAll fills out, up to the end of the file.
func (f *FS) readAll(ctx context.Context, c *call, out []byte) (int, error) {
	file := &c.entry
	if err := f.find(ctx, c.in.NodeId, file); err != nil {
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
