package btrfs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// handleType is FILEID_BTRFS_WITHOUT_PARENT: inode, subvolume id, generation.
const handleType = 0x4d

// Open implements driver.Driver. It opens by handle and never asks for a path.
// An edit to the snapshot costs only the files whose ctime it changed.
func (d *Driver) Open(_ context.Context, id uuid.UUID, ref driver.Ref) (driver.Reader, error) {
	// While the snapshot's top is open, its id can't pass to another subvolume.
	s, err := d.find(id)
	if err != nil {
		return nil, err
	}
	defer s.top.Close()
	return s.open(ref)
}

// withHoles asks lseek. The gaps between extent items would be cheaper, but a search of
// the tree can see one that deduplication is about to fill.
func (s *snapshot) withHoles(emit driver.Emit) driver.Emit {
	return driver.WithHoles(emit, func(f *driver.File) (driver.Reader, error) {
		return s.open(refOf(f))
	})
}

func refOf(f *driver.File) driver.Ref {
	return driver.Ref{ID: f.Attr.FileID, Ctime: f.Attr.Ctime, Blocks: f.Attr.Blocks}
}

func (s *snapshot) open(ref driver.Ref) (driver.Reader, error) {
	object := uint64(ref.ID.Ino)
	name := fmt.Sprintf("inode %d of %s", object, s.name)
	c := newCursor(s.top, 0, key{object, kindInode, 0}, 0)
	defer c.close()
	item, err := inodeAt(c, object)
	if err != nil {
		return nil, err
	}
	if !item.is(unix.S_IFREG) || item.generation() != ref.ID.Gen {
		return nil, fmt.Errorf("%w: %s is not that file", driver.ErrGone, name)
	}
	open := func(subvolume uint64) (*os.File, error) {
		fd, err := openByHandle(s.top, subvolume, object, item.generation(), unix.O_RDONLY|unix.O_NONBLOCK)
		if err != nil {
			return nil, fmt.Errorf("open %s: %w", name, err)
		}
		return os.NewFile(uintptr(fd), name), nil
	}
	file, err := open(s.id)
	if errors.Is(err, unix.ESTALE) { // The tree has the file, and the kernel gives this for any failure.
		return nil, fmt.Errorf("%w: %w", err, unix.EIO)
	} else if err != nil {
		return nil, err
	}
	r, err := driver.NewReader(file, item.size(), ref.Ctime)
	if errors.Is(err, driver.ErrGone) && isReadOnly(s.top) {
		if sums, failed := openIn(s.dir, sumsName(s.UUID, object), unix.O_RDONLY); failed == nil {
			return openSummed(sums, func() (*os.File, error) { return open(s.id) }, err)
		} else if !errors.Is(failed, unix.ENOENT) {
			return nil, failed
		}
		return s.openVouched(open, ref, err)
	}
	return r, err
}

func openByHandle(top *os.File, subvolume, object, generation uint64, flags int) (fd int, err error) {
	order := binary.NativeEndian
	handle := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, object), subvolume), uint32(generation))
	return unix.OpenByHandleAt(int(top.Fd()), unix.NewFileHandle(handleType, handle), flags|unix.O_CLOEXEC)
}
