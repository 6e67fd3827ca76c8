package fusefs

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

func (f *FS) read(c *call, out []byte) (int, error) {
	reads.Inc()
	waited := f.failures.waited(&c.in)
	if len(waited) > 0 {
		c.Done() // Finding the reader can take a while.
		if who := readerOn(thread(c.in.Pid)); slices.Contains(waited, who) {
			defer f.failures.back(c, who)
			ctx, stop := context.WithTimeout(c, retryTimeout)
			defer stop()
			return f.readAll(ctx, c, out)
		}
	}
	n, err := f.readAll(c, c, out)
	if c.errno(err) == unix.EIO {
		f.failures.add(c, waited)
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
