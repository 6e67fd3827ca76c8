package zfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// An inode number is the dataset's number, then the object's. A dataset's top has 1 for
// its object, which no file has, so that the tree's top is tree.Root.
const (
	numberBits, objectBits = 22, 40
	topObject              = 1
	// The last object numbers of each dataset are for directories that the driver makes up.
	firstMadeUp = 1<<objectBits - 2*maxPath
	lastObject  = 1<<objectBits - 1
)

func inoOf(number, object uint64) tree.Ino { return tree.Ino(number<<objectBits | object) }
func numberOf(ino tree.Ino) uint64         { return uint64(ino) >> objectBits }

// volume is a member, mounted.
type volume struct {
	*member
	*mount
}

func (v volume) ino(object uint64) (tree.Ino, error) {
	if object >= firstMadeUp {
		return 0, fmt.Errorf("%s has an object number above 2^%d, which farsnap can't carry", v.name, objectBits)
	} else if object == v.root {
		object = topObject
	}
	return inoOf(v.number, object), nil
}

func (v volume) object(ino tree.Ino) uint64 {
	if object := uint64(ino) & lastObject; object != topObject {
		return object
	}
	return v.root
}

// A handle has two bytes of length, six of the object number and four of the generation.
const handleType, handleLength = 1, 10

var le = binary.LittleEndian

// identify gives the object and generation of an open file. A snapshot's top has another
// number in stat.
func identify(fd int) (object, gen uint64, err error) {
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return 0, 0, err
	}
	b := handle.Bytes()
	if handle.Type() != handleType || len(b) != 2+handleLength {
		return 0, 0, fmt.Errorf("ZFS gave the unknown file handle %x", b)
	}
	return le.Uint64(b[2:]) & (1<<48 - 1), uint64(le.Uint32(b[8:])), nil
}

// open answers ESTALE if the snapshot lacks the file, and also if it can't be read.
func (v volume) open(id tree.FileID, flags int) (int, error) {
	fd, err := v.openByHandle(id, flags)
	if !errors.Is(err, unix.EIO) {
		return fd, err
	}
	file, err := v.openByHandle(id, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer unix.Close(file)
	return pastACL(file, func() (int, error) { return v.openByHandle(id, flags) })
}

func (v volume) openByHandle(id tree.FileID, flags int) (int, error) {
	if id.Gen == 0 || id.Gen >= 1<<32 {
		return 0, unix.ESTALE
	}
	handle := le.AppendUint64(native.AppendUint16(nil, handleLength), v.object(id.Ino))
	handle = le.AppendUint32(handle[:8], uint32(id.Gen))
	return unix.OpenByHandleAt(int(v.top.Fd()), unix.NewFileHandle(handleType, handle), flags|unix.O_CLOEXEC)
}

// stat reads a file by id. One that is deleted but still open stays in a snapshot, with no links.
func (v volume) stat(id tree.FileID) (a tree.Attr, found bool, err error) {
	fd, err := v.open(id, unix.O_PATH)
	if errors.Is(err, unix.ESTALE) {
		return a, false, nil
	} else if err == nil {
		a, err = readAttr(fd, id)
		unix.Close(fd)
	}
	if err != nil {
		return a, false, fmt.Errorf("read object %d of %s: %w", v.object(id.Ino), v.name, err)
	}
	return a, a.Nlink > 0, nil
}

// statAt reads a file by name.
func (v volume) statAt(dir int, name string, ino tree.Ino) (a tree.Attr, err error) {
	fd, err := openAt(dir, name, unix.O_PATH)
	if err == nil {
		defer unix.Close(fd)
		id := tree.FileID{Ino: ino}
		if _, id.Gen, err = identify(fd); err == nil {
			a, err = readAttr(fd, id)
		}
	}
	if err != nil {
		return a, fmt.Errorf("read object %d of %s: %w", v.object(ino), v.name, err)
	}
	return a, nil
}

func readAttr(fd int, id tree.FileID) (a tree.Attr, err error) {
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return a, err
	}
	a = tree.Attr{
		FileID: id, Mode: st.Mode, UID: st.Uid, GID: st.Gid, Nlink: uint32(st.Nlink), Rdev: st.Rdev,
		Size: st.Size, Blocks: st.Blocks, Mtime: driver.TimeOf(st.Mtim), Ctime: driver.TimeOf(st.Ctim),
	}
	if a.IsSymlink() {
		a.Target, err = driver.ReadSized(func(b []byte) (int, error) { return unix.Readlinkat(fd, "", b) })
	}
	if err == nil && a.Nlink > 0 {
		a.Xattrs, err = driver.ReadXattrsOf(fd)
	}
	return a, err
}

// name is a directory's entry.
type name struct {
	text string
	ino  tree.Ino
}

// readNames gives the next of an open directory's entries, or none at its end.
func (v volume) readNames(fd int, buffer []byte) (names []name, err error) {
	for len(names) == 0 {
		n, err := unix.Getdents(fd, buffer)
		if err != nil {
			return nil, fmt.Errorf("list a directory of %s: %w", v.name, err)
		} else if n == 0 {
			break
		}
		// An entry is its inode number, an offset, its length, its type and its name.
		for b := buffer[:n]; len(b) > 0; b = b[native.Uint16(b[16:]):] {
			if text := string(b[19 : 19+bytes.IndexByte(b[19:], 0)]); text != "." && text != ".." {
				ino, err := v.ino(native.Uint64(b))
				if err != nil {
					return nil, err
				}
				names = append(names, name{text, ino})
			}
		}
	}
	return names, nil
}

// Open implements driver.Driver.
func (d *Driver) Open(ctx context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	h, err := d.find(id)
	if err != nil {
		return nil, err
	}
	v := volume{member: h.member(numberOf(ref.ID.Ino))}
	if v.member == nil || v.role != readable {
		return nil, fmt.Errorf("%w: snapshot %s lacks that file's dataset", driver.ErrGone, id)
	}
	if v.mount, err = d.mounts.get(v.snapshot); errors.Is(err, errDestroyed) {
		_, _ = d.resolve(id) // so that Problems tells of it
	}
	if err != nil {
		return nil, err
	}
	defer d.mounts.put(v.mount)
	fd, err := v.open(ref.ID, unix.O_RDONLY)
	if errors.Is(err, unix.ESTALE) && v.object(ref.ID.Ino) < firstMadeUp {
		// That is also Linux's word for an object that can't be read. A stream tells which.
		err = d.send(ctx, search{newer: v.member, wanted: []uint64{v.object(ref.ID.Ino)}, visit: func(record) (bool, error) { return true, nil }})
		if err == nil || isNoObject(err) {
			fd, err = v.open(ref.ID, unix.O_RDONLY)
		}
	}
	if err == nil {
		var st unix.Stat_t
		if err = unix.Fstat(fd, &st); err == nil && st.Mode&unix.S_IFMT == unix.S_IFREG {
			return os.NewFile(uintptr(fd), v.name), nil
		}
		unix.Close(fd)
	}
	if err == nil || errors.Is(err, unix.ESTALE) {
		return nil, fmt.Errorf("%w: %s has no such file", driver.ErrGone, v.name)
	}
	return nil, fmt.Errorf("open object %d of %s: %w", v.object(ref.ID.Ino), v.name, err)
}
