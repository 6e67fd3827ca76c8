package layer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

// writer puts entries into a tree, with this process's rights. Both ways of the copy use it.
// os.Root won't do, since it can't pass a directory that the user may search but not list.
type writer struct {
	top    *os.File
	files  map[string]fileID // what it has put at each path
	links  map[fileID]string // the first name of each file that has several
	dirs   map[string]entry  // those that it has made or written in
	passed map[string]entry  // the other directories
	buffer []byte
	syncs  bool // each file and directory
}

// fileID has the ctime, since a running job's new file may get the number of one that has just gone.
type fileID struct {
	dev, ino uint64
	ctime    int64
}

func newWriter(top *os.File) *writer {
	return &writer{
		top: top, files: map[string]fileID{}, links: map[fileID]string{},
		dirs: map[string]entry{}, passed: map[string]entry{}, buffer: make([]byte, 1<<20),
	}
}

// open follows no symbolic link, and never leaves the tree.
func (w *writer) open(name string, flags int) (*os.File, error) {
	how := &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	if flags&os.O_CREATE != 0 {
		how.Mode = 0o600
	}
	for {
		if fd, err := unix.Openat2(int(w.top.Fd()), name, how); err == nil {
			return os.NewFile(uintptr(fd), name), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

// at calls act with a path that leads to name, in the same way. act mustn't follow a link there.
func (w *writer) at(op, name string, act func(path string) error) error {
	if !filepath.IsLocal(name) {
		return &fs.PathError{Op: op, Path: name, Err: fs.ErrInvalid}
	}
	dir, err := w.open(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err == nil {
		defer dir.Close()
		err = act(local.PathOf(dir) + "/" + path.Base(name))
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return &fs.PathError{Op: op, Path: name, Err: errno}
	}
	return err
}

// remove calls os.Remove or removeAll, and is content if nothing has that name.
func (w *writer) remove(name string, remove func(string) error) error {
	err := w.at("remove", name, remove)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil
	}
	return err
}

// forget comes before a change to a path. It reports whether this writer has put something there.
func (w *writer) forget(name string) bool {
	_, isFile := w.files[name]
	_, isDir := w.dirs[name]
	delete(w.files, name)
	delete(w.dirs, name)
	delete(w.passed, name)
	return isFile || isDir
}

// create makes a file or link at a free name, which is e's path or will be renamed to that.
func (w *writer) create(name string, e entry) error {
	id := fileID{e.Stat.Dev, e.Stat.Ino, e.Stat.Ctim.Nano()}
	isLink := w.links[id] != "" && w.files[w.links[id]] == id
	w.files[string(e.Path)] = id
	if e.Mode.Type() == fs.ModeSymlink {
		return w.at("symlink", name, func(path string) error { return os.Symlink(string(e.Target), path) })
	}
	if isLink {
		return w.at("link", name, func(path string) error {
			return w.at("link", w.links[id], func(first string) error { return os.Link(first, path) })
		})
	} else if e.Stat.Nlink > 1 {
		w.links[id] = string(e.Path)
	}
	return w.fill(name, os.O_CREATE|os.O_EXCL, e)
}

// fill copies a file's contents and attributes, and leaves its holes as holes.
func (w *writer) fill(name string, flags int, e entry) error {
	to, err := w.open(name, os.O_WRONLY|unix.O_NONBLOCK|flags)
	if err != nil {
		return err
	}
	return cmp.Or(w.copyData(to, e), w.close(to), w.setAttributes(name, e))
}

func (w *writer) close(file *os.File) (err error) {
	if w.syncs {
		err = file.Sync()
	}
	return cmp.Or(err, file.Close())
}

func (w *writer) syncDir(name string) error {
	if !w.syncs {
		return nil
	}
	dir, err := w.open(name, os.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return w.close(dir)
}

func (w *writer) copyData(to *os.File, e entry) error {
	for end := int64(0); end < e.Stat.Size; {
		start, err := e.file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = e.file.Seek(start, unix.SEEK_HOLE)
		}
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return err
		}
		if _, err := io.CopyBuffer(io.NewOffsetWriter(to, start), io.NewSectionReader(e.file, start, end-start), w.buffer); err != nil {
			return err
		}
	}
	return to.Truncate(e.Stat.Size)
}

// mkdir makes a directory unless one is there, in place of any other file.
func (w *writer) mkdir(e entry) error {
	w.dirs[string(e.Path)] = e
	err := w.at("mkdir", string(e.Path), func(path string) error {
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			return nil
		} else if err == nil {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		return os.Mkdir(path, 0o700)
	})
	return cmp.Or(err, w.setAttributes(string(e.Path), e))
}

// pass notes an entry that needn't be written. Another job may have changed or replaced it.
func (w *writer) pass(e entry) {
	if e.Mode.IsDir() {
		w.passed[string(e.Path)] = e
	}
}

// enter readies a directory that was passed for a change below it. If it is still there, it keeps the attributes that it has.
func (w *writer) enter(name string) error {
	e, passed := w.passed[name]
	if !passed {
		return nil
	}
	delete(w.passed, name)
	if err := w.enter(path.Dir(name)); err != nil {
		return err
	}
	err := w.at("stat", name, func(path string) error {
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			e.Mode, e.Stat = info.Mode(), *info.Sys().(*syscall.Stat_t)
		}
		return nil
	})
	return cmp.Or(err, w.mkdir(e))
}

// finish sets the directories' times again, which each new name has changed.
func (w *writer) finish() (err error) {
	for _, e := range w.dirs {
		err = cmp.Or(err, w.setAttributes(string(e.Path), e), w.syncDir(string(e.Path)))
	}
	return cmp.Or(err, w.syncDir("."))
}

// setAttributes leaves other users' files as they are. The user can always read a copy, and enter
// and change a copied directory. No copy is setuid, since its contents may be another user's.
func (w *writer) setAttributes(name string, e entry) error {
	file, err := w.open(name, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() {
		return err
	}
	path, mode := local.PathOf(file), e.Mode.Perm()|0o400
	if e.Mode.IsDir() {
		mode |= 0o700 | e.Mode&(fs.ModeSetgid|fs.ModeSticky)
	}
	if stat.Gid != e.Stat.Gid && os.Chown(path, -1, int(e.Stat.Gid)) != nil {
		mode &^= 0o070 &^ (mode << 3) // Another group gets no more than everybody had.
	}
	return cmp.Or(os.Chmod(path, mode), os.Chtimes(path, time.Time{}, time.Unix(e.Stat.Mtim.Unix())))
}
