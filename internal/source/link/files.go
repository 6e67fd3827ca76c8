package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	maxCachedFiles = 2048
	maxReopens     = 64
	fileIdleTime   = 2 * time.Second
)

// files keeps large files open between their blocks.
type files struct {
	open func(context.Context, tree.Stub) (driver.Reader, error)

	mu     sync.Mutex
	cached map[tree.Stub]*file
}

// file is closed when its last user has gone. The cache counts as one.
type file struct {
	once   sync.Once
	reader driver.Reader
	err    error

	users atomic.Int32
	used  time.Time // guarded by files.mu
}

func newFiles(open func(context.Context, tree.Stub) (driver.Reader, error)) *files {
	return &files{open: open, cached: map[tree.Stub]*file{}}
}

// read fills p with a block. Only open can say that a version is gone: the
// snapshot that a file was opened in may go while another has the same bytes.
func (fs *files) read(ctx context.Context, id block.ID, p []byte) (audience access.Audience, _ error) {
	for tries := 1; ; tries++ {
		f := fs.acquire(id.Stub)
		f.once.Do(func() { f.reader, f.err = fs.open(ctx, id.Stub) })
		err := f.err
		if err == nil {
			err = readBlock(f.reader, id, p)
		}
		if known, ok := f.reader.(Audienced); ok && err == nil {
			audience = known.Audience()
		} else if err != nil {
			fs.forget(id.Stub, f)
		}
		fs.release(f)
		switch released := errors.Is(err, driver.ErrGone); {
		case err == nil || f.err != nil || !released && tries > 1:
			return audience, err
		case tries == maxReopens:
			return audience, fmt.Errorf("%w: it opens, but differs from its snapshot at every read", driver.ErrUnreadable)
		}
	}
}

func readBlock(reader driver.Reader, id block.ID, p []byte) error {
	if id.IsMap() {
		block.Bitmap(p).Draw(id, func(offset int64) tree.Range { return driver.Data(reader, offset) })
		p = make([]byte, 1) // Reading checks that the file is still the snapshot's.
	}
	return readFull(reader, p, id.Offset())
}

func readFull(reader driver.Reader, p []byte, offset int64) error {
	n, err := reader.ReadAt(p, offset)
	switch {
	case n < len(p):
		return cmp.Or(err, fmt.Errorf("%w: it ends early", driver.ErrUnreadable))
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

func (fs *files) acquire(stub tree.Stub) *file {
	f := &file{}
	if stub.Size > block.Size {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if cached := fs.cached[stub]; cached != nil {
			f = cached
		} else if len(fs.cached) < maxCachedFiles {
			fs.cached[stub] = f
			f.users.Add(1)
		}
		f.used = time.Now()
	}
	f.users.Add(1)
	return f
}

func (fs *files) release(f *file) {
	if f.users.Add(-1) == 0 && f.err == nil {
		_ = f.reader.Close() // nothing was written
	}
}

// forget takes a file that the caller is using out of the cache.
func (fs *files) forget(stub tree.Stub, f *file) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.cached[stub] == f {
		delete(fs.cached, stub)
		f.users.Add(-1)
	}
}

func (fs *files) closeIdle(since time.Time) {
	fs.drop(func(f *file) bool { return f.used.Before(since) })
}

func (fs *files) closeAll() { fs.drop(func(*file) bool { return true }) }

func (fs *files) drop(match func(*file) bool) {
	var dropped []*file
	fs.mu.Lock()
	for stub, f := range fs.cached {
		if match(f) {
			delete(fs.cached, stub)
			dropped = append(dropped, f)
		}
	}
	fs.mu.Unlock()
	for _, f := range dropped {
		fs.release(f)
	}
}
