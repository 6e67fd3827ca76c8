package command

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const namesAtOnce = 1024

// identity is what a tree's top has in common with those of its snapshots.
type identity struct {
	Inode uint64 `json:"inode"`
	Birth uint64 `json:"birth"`
}

// top is an open snapshot. Its inode number changes places with tree.Root.
type top struct {
	identity
	fd     int
	device uint64
	nested *sync.Map // see Driver.nestedIn
}

func openTop(dir string) (*top, error) {
	fd, err := unix.Open(dir+"/.", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: dir, Err: err}
	}
	st, err := statx(fd, "")
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return &top{identity: identity{st.Ino, birthOf(&st)}, fd: fd, device: unix.Mkdev(st.Dev_major, st.Dev_minor)}, nil
}

func (t *top) Close() { unix.Close(t.fd) }

func identify(dir string) (identity, error) {
	t, err := openTop(dir)
	if err != nil {
		return identity{}, err
	}
	defer t.Close()
	return t.identity, nil
}

func statx(dir int, name string) (st unix.Statx_t, err error) {
	err = unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st)
	return st, err
}

// birthOf tells apart two files that have had one inode number. Without birth times, as over NFS version 3, only
// their types do. The later then counts as the earlier with a change, which its ctime shows.
func birthOf(st *unix.Statx_t) uint64 {
	if st.Mask&unix.STATX_BTIME == 0 {
		return uint64(st.Mode & unix.S_IFMT)
	}
	return uint64(st.Btime.Sec)*1e9 + uint64(st.Btime.Nsec)
}

// isMissing reports whether a path within a snapshot leads nowhere.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

// openDir follows no symbolic link. It takes a path that is over PATH_MAX in parts.
func (t *top) openDir(name string, flags uint64) (*os.File, error) {
	for at, rest := t.fd, name; ; {
		part := rest
		if len(part) >= unix.PathMax {
			part = rest[:max(strings.LastIndexByte(rest[:unix.PathMax], '/'), 0)]
		}
		fd, err := unix.Openat2(at, part, &unix.OpenHow{Flags: flags | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
		if at != t.fd {
			unix.Close(at)
		}
		if err != nil {
			return nil, pathError("open", name, err)
		} else if part == rest {
			return os.NewFile(uintptr(fd), path.Base(name)), nil
		}
		at, rest = fd, rest[len(part)+1:]
	}
}

func pathError(op, name string, err error) error { return fmt.Errorf("%s %.300q: %w", op, name, err) }

func (t *top) number(ino uint64) tree.Ino {
	switch ino {
	case t.Inode:
		return tree.Root
	case uint64(tree.Root):
		return tree.Ino(t.Inode)
	}
	return tree.Ino(ino)
}

// attrOf takes the birth time for the generation.
func (t *top) attrOf(st *unix.Statx_t) tree.Attr {
	return tree.Attr{
		FileID: tree.FileID{Ino: t.number(st.Ino), Gen: birthOf(st)},
		Mode:   uint32(st.Mode), UID: st.Uid, GID: st.Gid, Nlink: st.Nlink, Rdev: unix.Mkdev(st.Rdev_major, st.Rdev_minor),
		Size: int64(st.Size), Blocks: int64(st.Blocks),
		Mtime: tree.Time{Sec: st.Mtime.Sec, Nsec: st.Mtime.Nsec}, Ctime: tree.Time{Sec: st.Ctime.Sec, Nsec: st.Ctime.Nsec},
	}
}

// attrsIn reads all but the contents of the file at a path, given its open directory.
func (t *top) attrsIn(dir *os.File, name string) (a tree.Attr, err error) {
	fd, base := int(dir.Fd()), path.Base(name)
	st, err := statx(fd, base)
	switch {
	case err != nil:
		return a, pathError("stat", name, err)
	case name != "." && t.isNested(&st):
		return t.standIn(fd, name)
	case st.Ino >= uint64(tree.FirstMadeUp):
		return a, fmt.Errorf("%.300q has an inode number of over 62 bits; use [source.directory]", name)
	}
	if a = t.attrOf(&st); a.IsSymlink() {
		a.Target, err = driver.ReadSized(func(b []byte) (int, error) { return unix.Readlinkat(fd, base, b) })
		a.Size = int64(len(a.Target)) // Some file systems give 0.
	}
	if err == nil {
		a.Xattrs, err = driver.ReadXattrs(fmt.Sprintf("/proc/self/fd/%d/%s", fd, base))
	}
	if err != nil {
		return a, pathError("read the attributes of", name, err)
	} else if !a.IsDir() {
		a.LimitXattrs(int(a.Nlink))
	}
	return a, nil
}

func (t *top) attrs(name string) (tree.Attr, error) {
	dir, err := t.openDir(path.Dir(name), unix.O_PATH)
	if err != nil {
		return tree.Attr{}, err
	}
	defer dir.Close()
	return t.attrsIn(dir, name)
}

// stat is attrs without the xattrs and a link's target.
func (t *top) stat(name string) (tree.Attr, error) {
	dir, err := t.openDir(path.Dir(name), unix.O_PATH)
	if err != nil {
		return tree.Attr{}, err
	}
	defer dir.Close()
	st, err := statx(int(dir.Fd()), path.Base(name))
	if err != nil {
		return tree.Attr{}, pathError("stat", name, err)
	}
	return t.attrOf(&st), nil
}

// names returns those in a directory.
func (t *top) names(name string) ([]string, error) {
	dir, err := t.openDir(name, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return nil, pathError("list", name, err)
	}
	return names, nil
}

// list calls fn with the path and attributes of each file in a directory. Subdirectories come last,
// once it is closed, so that a deep tree takes no more descriptors.
func (t *top) list(name string, fn func(string, tree.Attr) error) error {
	dir, err := t.openDir(name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer dir.Close()
	subdirs := map[string]tree.Attr{}
	for {
		names, err := dir.Readdirnames(namesAtOnce)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return pathError("list", name, err)
		}
		for _, base := range names {
			child := path.Join(name, base)
			if a, err := t.attrsIn(dir, child); err != nil {
				return err
			} else if a.IsDir() {
				subdirs[base] = a
			} else if err := fn(child, a); err != nil {
				return err
			}
		}
	}
	dir.Close()
	for base, a := range subdirs {
		if err := fn(path.Join(name, base), a); err != nil {
			return err
		}
	}
	return nil
}
