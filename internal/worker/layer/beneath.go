package layer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

// beneath reaches paths of any length in a tree. It follows no symbolic link, and never leaves the tree.
// os.Root won't do, since it can't pass a directory that the user may search but not list.
type beneath struct{ top *os.File }

func (b beneath) open(name string, flags int) (*os.File, error) {
	if len(name) >= unix.PathMax {
		if cut := strings.LastIndexByte(name[:unix.PathMax], '/'); cut > 0 {
			dir, err := b.open(name[:cut], unix.O_PATH|unix.O_DIRECTORY)
			if err != nil {
				return nil, err
			}
			defer dir.Close()
			return beneath{dir}.open(name[cut+1:], flags)
		}
	}
	how := &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	if flags&os.O_CREATE != 0 {
		how.Mode = 0o600
	}
	for {
		if fd, err := unix.Openat2(int(b.top.Fd()), name, how); err == nil {
			return os.NewFile(uintptr(fd), name), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

// at calls act with a path that leads to name. act mustn't follow a link there.
func (b beneath) at(op, name string, act func(path string) error) error {
	if !filepath.IsLocal(name) {
		return &fs.PathError{Op: op, Path: name, Err: fs.ErrInvalid}
	}
	dir, err := b.open(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err == nil {
		defer dir.Close()
		err = act(local.PathOf(dir) + "/" + path.Base(name))
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return &fs.PathError{Op: op, Path: name, Err: errno}
	}
	return err
}

// read doesn't open the entry.
func (b beneath) read(name string) (e entry, err error) {
	err = b.at("read", name, func(path string) (err error) {
		e, err = readEntry(path, false)
		return err
	})
	e.Path = []byte(name)
	return e, err
}

func (b beneath) link(from, to string) error {
	return b.at("link", to, func(to string) error {
		return b.at("link", from, func(from string) error { return os.Link(from, to) })
	})
}

// remove calls os.Remove or removeAll, and is content if nothing has that name.
func (b beneath) remove(name string, remove func(string) error) error {
	if err := b.at("remove", name, remove); !isMissing(err) {
		return err
	}
	return nil
}

// isMissing reports whether an error proves that the tree has no such path.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

// removeAll also removes the user's read-only directories, as their job did after a chmod.
func removeAll(name string) error {
	err := os.RemoveAll(name)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	_ = filepath.WalkDir(name, func(name string, e fs.DirEntry, err error) error { // The last try reports what fails here.
		if err == nil && e.IsDir() {
			_ = os.Chmod(name, 0o700)
		}
		return nil
	})
	// os.RemoveAll empties a directory only if it may list the one above.
	if info, err := os.Lstat(name); err == nil && info.IsDir() {
		children, _ := os.ReadDir(name)
		for _, child := range children {
			_ = os.RemoveAll(name + "/" + child.Name())
		}
	}
	return os.RemoveAll(name)
}
