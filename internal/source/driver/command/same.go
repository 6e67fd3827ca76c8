package command

import (
	"bytes"
	"errors"
	"fmt"
	"path"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	// comparedBytes is how much of the files that are marked `same-bytes` a round compares. Past that, a
	// file's size and mtime must do, or renaming a data set would cost two readings of it.
	comparedBytes = 256 << 20
	compareStep   = 1 << 20
)

// sameBytes reports whether a changed file may keep its stub.
func (c *comparison) sameBytes(name string, is tree.Attr) (bool, error) {
	if c.claims[is.Ino] != keptBytes || !is.IsRegular() {
		return false, nil
	}
	was, err := c.older.Stat(is.Ino)
	if isMissing(err) || err == nil && (was.FileID != is.FileID || was.Size != is.Size || was.Mtime != is.Mtime) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	oldName, err := c.oldPath(was.Link)
	if err != nil {
		return false, err
	}
	// This fails if an earlier list left out a write, whose stale stub would otherwise pass every audit from now on.
	before, err := c.olderTop.open(oldName, refTo(was.Attr))
	if driver.IsGone(err) {
		return false, fmt.Errorf("%w to %.300q earlier", errOmission, oldName)
	} else if err != nil {
		return false, err
	}
	defer before.Close()
	if is.Size > comparedBytes-c.compared {
		return true, nil
	}
	c.compared += is.Size
	after, err := c.open(name, refTo(is))
	if err != nil {
		return false, err
	}
	defer after.Close()
	same, err := equal(before, after, is.Size)
	if err == nil && !same {
		return false, fmt.Errorf("%w to the bytes of %.300q", errOmission, name)
	}
	return same, nil // A file that can't be read gets a new stub, and stops no snapshot.
}

func (c *comparison) oldPath(l tree.Link) (string, error) {
	if l.Parent == 0 {
		return ".", nil
	}
	dir, known := c.oldDirs[l.Parent]
	if !known {
		parent, err := c.older.Stat(l.Parent)
		if err == nil {
			dir, err = c.oldPath(parent.Link)
		}
		if err != nil {
			return "", err
		}
		c.oldDirs[l.Parent] = dir
	}
	return path.Join(dir, l.Name), nil
}

func equal(a, b driver.Reader, size int64) (bool, error) {
	x, y := make([]byte, min(size, compareStep)), make([]byte, min(size, compareStep))
	for at := int64(0); at < size; at += compareStep {
		n := min(size-at, compareStep)
		_, errA := a.ReadAt(x[:n], at)
		_, errB := b.ReadAt(y[:n], at)
		if err := errors.Join(errA, errB); err != nil || !bytes.Equal(x[:n], y[:n]) {
			return false, err
		}
	}
	return true, nil
}
