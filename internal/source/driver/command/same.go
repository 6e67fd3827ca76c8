package command

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"farsnap/internal/source/driver"
)

const (
	// comparedBytes is how much of the files that are marked `same-bytes` a round compares. Past that, a
	// file's size and mtime must do, or renaming a data set would cost two readings of it.
	comparedBytes = 256 << 20
	// leastCompared is what an open costs, in bytes.
	leastCompared = 16 << 10
	compareStep   = 1 << 20
)

// sameBytes reports whether a file may keep its stub. That takes the program's word or, in a walk, a reading of both.
// oldName is empty if the older snapshot isn't as the listing says. The stale stub would then pass every audit from now on.
func (w *worker) sameBytes(ctx context.Context, oldName, name string, is *change) (bool, error) {
	was := is.was
	if oldName == "" || !is.IsRegular() || was.FileID != is.FileID || was.size != is.Size || was.mtime != is.Mtime {
		return false, nil
	}
	if !w.walks && is.said != keptBytes {
		return false, nil
	} else if !w.walks && !w.affords(max(is.Size, leastCompared)) {
		return true, nil
	}
	before, err := w.olderTop.open(oldName, driver.Ref{ID: was.FileID, Size: was.size, Mtime: was.mtime, Ctime: was.ctime})
	if err != nil {
		return false, nil // A file that can't be read gets a new stub, and stops no snapshot.
	}
	defer before.Close()
	after, err := w.open(name, refTo(is.Attr))
	if err != nil {
		return false, nil
	}
	defer after.Close()
	same, err := w.equal(ctx, before, after, is.Size)
	if err == nil && !same && !w.walks {
		return false, fmt.Errorf("%w to the bytes of %.300q", errOmission, name)
	}
	return same, ctx.Err()
}

func (c *comparison) affords(bytes int64) bool {
	if c.compared.Add(bytes) <= comparedBytes {
		return true
	}
	c.compared.Add(-bytes)
	return false
}

func nextData(r driver.Reader, at, size int64) int64 {
	if data := driver.Data(r, at); data.Len() > 0 {
		return min(data.Start, size)
	}
	return size
}

// equal passes over the holes that both have.
func (c *comparison) equal(ctx context.Context, a, b driver.Reader, size int64) (bool, error) {
	x, y := make([]byte, min(size, compareStep)), make([]byte, min(size, compareStep))
	for at := int64(0); at < size; at += compareStep {
		if at > 0 {
			at = min(nextData(a, at, size), nextData(b, at, size))
		}
		n := min(size-at, compareStep)
		_, errA := a.ReadAt(x[:n], at)
		_, errB := b.ReadAt(y[:n], at)
		if err := cmp.Or(errA, errB, ctx.Err()); err != nil || !bytes.Equal(x[:n], y[:n]) {
			return false, err
		}
		c.steps.Add(1)
	}
	return true, nil
}
