package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"farsnap/internal/lab/synthetic"
)

const (
	// A thread reads small files into a buffer of its own, and borrows for the rest.
	smallBuffer = 16 << 10
	largeBuffer = 256 << 10
	// listChunk is how many entries a worker takes from a directory at a time.
	listChunk = 1024
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBuffer]byte) }}

// wrongAnswer is an answer that differs from the model's. Any other error is a
// failure, which the system under test is allowed.
type wrongAnswer string

func (w wrongAnswer) Error() string { return string(w) }

func wrong(path, format string, args ...any) error {
	return wrongAnswer(fmt.Sprintf("%q ", path) + fmt.Sprintf(format, args...))
}

// checker makes calls on one view, from one thread, and judges the answers.
type checker struct {
	view *View
	tree synthetic.Tree
	read *atomic.Int64 // bytes

	buffer [smallBuffer]byte
	// expected maps the hash of each name yet to be listed to its fingerprint.
	expected map[uint64]uint64
}

// open opens a path that exists.
func (c *checker) open(path string) (fs.File, error) {
	f, err := c.view.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, wrong(path, "is said not to exist")
	}
	return f, err
}

// touch opens and closes a path that exists.
func (c *checker) touch(path string) error {
	f, err := c.open(path)
	if err != nil {
		return err
	}
	return f.Close()
}

// absent opens a path that doesn't exist.
func (c *checker) absent(path string) error {
	f, err := c.view.FS.Open(path)
	switch {
	case err == nil:
		f.Close()
		return wrong(path, "opens, but doesn't exist")
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// file reads a file to its end. It calls progress, unless nil, with each new offset.
func (c *checker) file(ctx context.Context, path string, want *synthetic.Entry, progress func(int64)) error {
	f, err := c.open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	buffer := c.buffer[:]
	if want.Size > smallBuffer {
		borrowed := largeBuffers.Get().(*[largeBuffer]byte)
		defer largeBuffers.Put(borrowed)
		buffer = borrowed[:]
	}
	for offset := int64(0); ctx.Err() == nil; {
		n, err := f.Read(buffer)
		end := offset + int64(n)
		switch {
		case end > want.Size:
			return wrong(path, "is longer than its %d bytes", want.Size)
		case !want.Has(buffer[:n], offset):
			return wrong(path, "has wrong bytes between offsets %d and %d", offset, end)
		case errors.Is(err, io.EOF) && end < want.Size:
			return wrong(path, "ends after %d of its %d bytes", end, want.Size)
		}
		c.read.Add(int64(n))
		offset = end
		if progress != nil {
			progress(offset)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// list lists a directory, and passes each entry that it should have to visit.
func (c *checker) list(path string, dir *synthetic.Entry, visit func(*synthetic.Entry)) error {
	if c.expected == nil {
		c.expected = map[uint64]uint64{}
	}
	for e := range c.tree.List(dir) {
		mode := fs.FileMode(e.Mode).Perm()
		if e.IsDir() {
			mode |= fs.ModeDir
		} else if e.IsSymlink() {
			mode |= fs.ModeSymlink
		}
		c.expected[xxh3.HashString(e.Name)] = c.fingerprint(mode, e.Size, e.Mtime.Time().UnixNano())
		visit(e)
	}
	f, err := c.open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	lister, ok := f.(fs.ReadDirFile)
	if !ok {
		return wrong(path, "isn't a directory")
	}
	for err == nil {
		var entries []fs.DirEntry
		entries, err = lister.ReadDir(listChunk)
		for _, e := range entries {
			if err := c.tickOff(path, e); err != nil {
				return err
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if len(c.expected) == 0 {
		return nil
	}
	var missing string
	for e := range c.tree.List(dir) {
		if _, left := c.expected[xxh3.HashString(e.Name)]; left {
			missing = e.Name
		}
	}
	return wrong(path, "lacks %d names, such as %q", len(c.expected), missing)
}

func (c *checker) tickOff(path string, e fs.DirEntry) error {
	key := xxh3.HashString(e.Name())
	want, ok := c.expected[key]
	if !ok {
		return wrong(path, "lists %q, which it doesn't have, or lists it twice", e.Name())
	}
	delete(c.expected, key)
	got := c.fingerprint(e.Type(), 0, 0)
	if c.view.ListsAttributes {
		info, err := e.Info()
		if err != nil {
			return err
		}
		got = c.fingerprint(info.Mode(), info.Size(), info.ModTime().UnixNano())
	}
	if got != want {
		return wrong(path, "lists %q with the wrong type, mode, size or time", e.Name())
	}
	return nil
}

// fingerprint sums up what the view's listings tell of an entry. The size and time
// of a directory are left out, since a real file system has its own.
func (c *checker) fingerprint(mode fs.FileMode, size, mtime int64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	switch {
	case !c.view.ListsAttributes:
		return uint64(mode.Type())
	case mode.IsDir():
		size, mtime = 0, 0
	}
	return (uint64(mtime)*odd+uint64(size))*odd + uint64(mode.Type()|mode.Perm())
}
