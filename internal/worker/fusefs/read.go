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

func (f *FS) read(c *call, out []byte) (int, error) {
	reads.Inc()
	var ctx context.Context = c
	timeout := f.view.ReadTimeout()
	if timeout > 0 && c.readsOnePage() && sleepers.excuse(thread(c.in.Pid), timeout) {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeoutCause(c, lastLook, view.ErrTimeout)
		defer stop()
	}
	n, err := f.readAll(ctx, c, out)
	if errors.Is(err, view.ErrTimeout) && c.mayBeReadAhead() {
		sleepers.count()
		f.failStarved(c, timeout)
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
