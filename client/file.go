package client

import (
	"io"
	"io/fs"
	"path"
	"syscall"

	"farsnap/internal/model/tree"
)

// file is an open file or directory. Only ReadAt may be called concurrently.
type file struct {
	fs     *FS
	path   string
	entry  tree.Entry
	offset int64 // in bytes, or in entries
	closed bool
}

func (f *file) fail(op string, err error) error {
	return &fs.PathError{Op: op, Path: f.path, Err: err}
}

func (f *file) Stat() (fs.FileInfo, error) {
	return &info{name: path.Base(f.path), attr: f.entry.Attr}, nil
}

func (f *file) Close() error {
	if f.closed {
		return f.fail("close", fs.ErrClosed)
	}
	f.closed = true
	return nil
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	switch {
	case f.closed || f.fs.ctx.Err() != nil:
		return 0, f.fail("read", fs.ErrClosed)
	case f.entry.IsDir():
		return 0, f.fail("read", syscall.EISDIR)
	}
	n, err := f.fs.view.ReadAt(f.fs.ctx, &f.entry, p, offset)
	switch {
	case err != nil:
		return 0, f.fail("read", err)
	case n < len(p):
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		offset += f.entry.Size
	}
	if offset < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return 0, f.fail("seek", fs.ErrInvalid)
	}
	f.offset = offset
	return offset, nil
}

func (f *file) ReadDir(n int) ([]fs.DirEntry, error) {
	switch {
	case f.closed:
		return nil, f.fail("readdir", fs.ErrClosed)
	case !f.entry.IsDir():
		return nil, f.fail("readdir", syscall.ENOTDIR)
	}
	var entries []fs.DirEntry
	err := f.fs.view.ReadDir(f.fs.ctx, f.entry.Ino, f.offset, func(e *tree.Entry) bool {
		entries = append(entries, &info{name: e.Name, attr: e.Attr, listedBy: f.fs.lease, dir: f.entry.Ino})
		return len(entries) != n
	})
	f.offset += int64(len(entries))
	switch {
	case err != nil:
		return entries, f.fail("readdir", err)
	case n > 0 && len(entries) == 0:
		return nil, io.EOF
	}
	return entries, nil
}
