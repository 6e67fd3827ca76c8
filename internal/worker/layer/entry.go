package layer

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/worker/local"
)

const defaultACLXattr = "system.posix_acl_default"

// entry is one name in a layer, a view or a kept directory.
type entry struct {
	Path    []byte
	Mode    fs.FileMode
	Stat    syscall.Stat_t
	Target  []byte // of a symbolic link
	ACL     []byte
	Default []byte // the ACL that a directory gives its new files

	xattrs   []pair
	listed   bool     // The manifest has those, and it has no others.
	file     *os.File // open, for a regular file or a directory
	stripped bool     // The kept directory's manifest vouches that it has no other ACL.
	restored bool     // The manifest has its original style.
}

type fileID struct{ dev, ino uint64 }

func (e entry) id() fileID { return fileID{e.Stat.Dev, e.Stat.Ino} }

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

// walk visits all below a directory, parents first, and obeys fs.SkipDir. It follows no link, and what it
// says of an entry is true of that entry's open file, even while a job changes the tree.
func walk(dir *os.File, prefix string, visit func(entry) error) error {
	names, err := dir.Readdirnames(0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		full := path.Join(prefix, name)
		e, err := readEntry(local.PathOf(dir)+"/"+name, true)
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
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
	}
	return nil
}

// readEntry doesn't follow a link at the path's end. If asked, it opens a regular file or a directory.
func readEntry(name string, open bool) (e entry, err error) {
	fd, err := unix.Open(name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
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
		target := make([]byte, unix.PathMax)
		size, err := unix.Readlinkat(fd, "", target)
		e.Target = slices.Clone(target[:max(size, 0)])
		return e, err
	case fs.ModeDir:
		if e.Default, err = xattr(handle, defaultACLXattr); err != nil {
			return e, err
		}
		fallthrough
	case 0:
		if e.ACL, err = xattr(handle, access.ACLXattr); err != nil {
			return e, err
		}
		if e.xattrs, err = readXattrs(handle); err != nil || !open {
			return e, err
		}
		if fd, err = unix.Open(local.PathOf(handle), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			e.file = os.NewFile(uintptr(fd), path.Base(name))
		}
	}
	return e, err
}

// xattr returns nil for one that the file lacks, and only then.
func xattr(file *os.File, name string) ([]byte, error) {
	value, err := readGrowing(func(value []byte) (int, error) { return unix.Getxattr(local.PathOf(file), name, value) })
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	return value, os.NewSyscallError("getxattr", err)
}

// readGrowing gives a call more room until that is enough.
func readGrowing(read func([]byte) (int, error)) ([]byte, error) {
	for room := 256; ; room *= 16 {
		buffer := make([]byte, room)
		if size, err := read(buffer); err == nil {
			return buffer[:size], nil
		} else if !errors.Is(err, unix.ERANGE) || room >= maxXattr {
			return nil, err
		}
	}
}

// isCopied is false for sockets, pipes and devices, which hold nothing. A whiteout, which is overlayfs's mark of a
// removed name, is a device.
func (e entry) isCopied() bool { return e.Mode.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 }

// eachExtent visits the parts of a regular file that aren't holes.
func (e entry) eachExtent(visit func(start int64, data io.Reader) error) error {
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
		if err := visit(start, io.NewSectionReader(e.file, start, end-start)); err != nil {
			return err
		}
	}
	return nil
}

// generation returns 0 unless the entry is open.
func (e entry) generation() uint32 {
	const getVersion = 0x80087601 // FS_IOC_GETVERSION
	answer, _ := unix.IoctlGetInt(int(e.file.Fd()), getVersion)
	return uint32(answer)
}
