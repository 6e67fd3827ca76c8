package layer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
)

const (
	bufferSize = 1 << 20
	// flushEvery keeps the last sync of a large copy from looking like a hang.
	flushEvery = 256 << 20
)

// writer puts entries into a tree, with this process's rights. Both ways of the copy use it.
type writer struct {
	beneath
	links  map[fileID]string // the first name of each file that has several
	times  map[string]entry  // the directories that it has made or written in
	made   map[string]bool
	buffer []byte

	isOut    bool // The tree is a kept directory.
	syncs    bool // each file and directory
	unsynced int64

	hasUnlisted         bool // It has met a removed directory that it may not list.
	indexed, needsIndex bool // see loadOrder and loaded
}

func newWriter(top *os.File) *writer {
	return &writer{beneath: beneath{top}, links: map[fileID]string{}, times: map[string]entry{}, made: map[string]bool{}, buffer: make([]byte, bufferSize)}
}

// replace puts a file or link in the place of whatever is at its path in a kept directory.
func (w *writer) replace(e entry, isEdited func() bool) error {
	defer func() { _ = w.remove(partFile, os.Remove) }()
	err := cmp.Or(w.remove(partFile, os.Remove), w.create(partFile, e))
	if err == nil && isEdited() {
		err = errEdited
	} else if err == nil {
		err = w.at("rename", string(e.Path), func(path string) error {
			if err := unix.Rename(partFile, path); !errors.Is(err, unix.EISDIR) {
				return err
			}
			return cmp.Or(removeAll(path), unix.Rename(partFile, path))
		})
	}
	if id := e.id(); err != nil && w.links[id] == string(e.Path) {
		delete(w.links, id)
	}
	return err
}

// create makes a file or link at a free name, which is e's path or will be renamed to that.
func (w *writer) create(name string, e entry) error {
	if id := e.id(); w.links[id] != "" {
		return w.link(w.links[id], name)
	} else if e.Stat.Nlink > 1 {
		w.links[id] = string(e.Path)
	}
	if e.Mode.Type() == fs.ModeSymlink {
		err := w.at("symlink", name, func(path string) error { return os.Symlink(string(e.Target), path) })
		_ = w.setTime(name, e) // Not every file system has a time for a link.
		return err
	}
	return w.fill(name, os.O_CREATE|os.O_EXCL, e)
}

// fill copies a file's contents and attributes, and leaves its holes as holes.
func (w *writer) fill(name string, flags int, e entry) error {
	to, err := w.open(name, os.O_WRONLY|unix.O_NONBLOCK|flags)
	if err != nil {
		return err
	}
	err = e.eachExtent(func(start int64, data io.Reader) error { return w.copyData(to, start, data) })
	return cmp.Or(err, to.Truncate(e.Stat.Size), w.setXattrs(name, e, flags&os.O_CREATE == 0), w.close(to), w.setAttributes(name, e))
}

func (w *writer) copyData(to *os.File, start int64, data io.Reader) error {
	for at := io.NewOffsetWriter(to, start); ; beat() {
		size, err := io.CopyBuffer(at, io.LimitReader(data, bufferSize), w.buffer)
		if w.unsynced += size; err == nil && w.isOut && w.unsynced >= flushEvery {
			w.unsynced, err = 0, cmp.Or(to.Sync(), unix.Syncfs(int(w.top.Fd())))
		}
		if err != nil || size < bufferSize {
			return err
		}
	}
}

func (w *writer) close(file *os.File) (err error) {
	if w.syncs {
		err = file.Sync()
	}
	return cmp.Or(err, file.Close())
}

// mkdir makes a directory unless one is there, in place of any other file.
func (w *writer) mkdir(e entry) error {
	name := string(e.Path)
	w.times[name], w.made[name] = e, true
	err := w.at("mkdir", name, func(path string) error {
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			return nil
		} else if err == nil {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		if w.isOut {
			return os.Mkdir(path, 0o700)
		} else if err := os.Mkdir(path, e.Mode|0o700); err != nil || e.ACL != nil { // It may then need no chmod, and keep its parent's setgid bit.
			return err
		}
		return setACL(path, access.ACLXattr, nil) // Its parent may have got a default ACL only later.
	})
	return cmp.Or(err, w.setAttributes(name, e), w.setXattrs(name, e, e.listed || w.isOut))
}

// keepTime comes before a change in a directory that is there already.
func (w *writer) keepTime(dir entry) {
	if _, known := w.times[string(dir.Path)]; !known {
		w.times[string(dir.Path)] = dir
	}
}

// finish sets the directories' times again, which each new name has changed.
func (w *writer) finish() error {
	for name, e := range w.times {
		if err := cmp.Or(w.setTime(name, e), w.syncDir(name)); err != nil && !isMissing(err) {
			return err
		}
		beat()
	}
	return w.syncDir(".")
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
