package layer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

// entry is one name on its way between a layer and a kept directory.
type entry struct {
	Path   []byte
	Mode   fs.FileMode
	Stat   syscall.Stat_t
	Target []byte // of a symbolic link

	// These are for the way out.
	Hides     bool // nothing of the snapshot shows at or below Path
	Gone      bool // the last copy had Path, and the layer doesn't, or has another type there
	Unchanged bool // since the last copy

	file *os.File // open, for a regular file or a directory
}

// namesIn lists a directory, in order.
func namesIn(root *os.Root, name string) ([]string, error) {
	dir, err := root.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// walk visits all below a directory, parents first. It follows no link, and what it says of an
// entry is true of that entry's open file, even while a job changes the tree.
func walk(dir *os.File, prefix string, visit func(entry) error) error {
	names, err := dir.Readdirnames(0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		full := path.Join(prefix, name)
		e, err := openEntry(dir, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return &fs.PathError{Op: "read", Path: full, Err: err}
		}
		e.Path = []byte(full)
		if err = visit(e); err == nil && e.Mode.IsDir() {
			err = walk(e.file, full, visit)
		}
		e.file.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func openEntry(dir *os.File, name string) (e entry, err error) {
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return e, err
	}
	handle := os.NewFile(uintptr(fd), name)
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil {
		return e, err
	}
	e.Mode, e.Stat = info.Mode(), *info.Sys().(*syscall.Stat_t)
	switch e.Mode.Type() {
	case fs.ModeSymlink:
		e.Target = make([]byte, unix.PathMax)
		size, err := unix.Readlinkat(fd, "", e.Target)
		e.Target = e.Target[:max(size, 0)]
		return e, err
	case fs.ModeDir, 0:
		if fd, err = unix.Open(local.PathOf(handle), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			e.file = os.NewFile(uintptr(fd), name)
		}
	}
	return e, err
}

// isCopied is false for sockets, pipes and devices, which hold nothing.
func (e entry) isCopied() bool { return e.Mode.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 }
