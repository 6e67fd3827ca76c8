package workload

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Dir is the tree below a path, for the workload's use only. Unlike os.DirFS it
// makes the system calls of a plain C program and no more: open, read, getdents
// and close. Listings give names and types.
type Dir string

// Open implements fs.FS.
func (d Dir) Open(name string) (fs.File, error) {
	path := string(d) + "/" + name
	fd, err := retry(func() (int, error) { return unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0) })
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return &plainFile{fd: fd, path: path}, nil
}

// retry repeats a call that one of the runtime's signals has interrupted.
func retry(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}

type plainFile struct {
	fd   int
	path string
	dir  *os.File // owns fd from the first ReadDir on
}

func (f *plainFile) Read(p []byte) (int, error) {
	n, err := retry(func() (int, error) { return unix.Read(f.fd, p) })
	switch {
	case err != nil:
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: err}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (f *plainFile) ReadDir(n int) ([]fs.DirEntry, error) {
	if f.dir == nil {
		f.dir = os.NewFile(uintptr(f.fd), f.path)
	}
	return f.dir.ReadDir(n)
}

func (f *plainFile) Stat() (fs.FileInfo, error) { return os.Stat(f.path) }

func (f *plainFile) Close() error {
	if f.dir != nil {
		return f.dir.Close()
	}
	return unix.Close(f.fd)
}
