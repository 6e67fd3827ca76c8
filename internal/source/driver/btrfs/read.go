package btrfs

import (
	"bytes"
	"cmp"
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
		return s.open(driver.Ref{ID: f.Attr.FileID, Ctime: f.Attr.Ctime})
	})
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
		return s.openVouched(open, ref.Ctime, err)
	}
	return r, err
}

// openVouched opens a file that was either edited or deduplicated. While the live file has the
// ctime that was listed, the bytes that the two agree on are those that were listed.
func (s *snapshot) openVouched(open func(subvolume uint64) (*os.File, error), listed tree.Time, gone error) (driver.Reader, error) {
	id, err := subvolumeID(s.top, s.origin)
	if id == 0 {
		return nil, cmp.Or(err, gone)
	}
	file, err := open(s.id)
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &st); err != nil || st.Ctim != st.Mtim { // Deduplication sets both.
		return nil, errors.Join(cmp.Or(err, gone), file.Close())
	}
	r := &vouchedReader{gone: gone}
	if r.held, err = driver.NewReader(file, st.Size, driver.TimeOf(st.Ctim)); err != nil {
		return nil, err
	}
	if file, err = open(id); err == nil {
		r.live, err = driver.NewReader(file, st.Size, listed)
	} else if errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) {
		err = gone
	}
	if err != nil {
		return nil, errors.Join(err, r.held.Close())
	}
	return r, nil
}

type vouchedReader struct {
	held, live driver.Reader
	gone       error
}

func (r *vouchedReader) ReadAt(p []byte, offset int64) (int, error) {
	other := make([]byte, len(p))
	n, err := r.held.ReadAt(p, offset)
	m, liveErr := r.live.ReadAt(other, offset)
	if err := cmp.Or(err, liveErr); err != nil {
		return 0, err
	} else if !bytes.Equal(p[:n], other[:m]) {
		return 0, r.gone
	}
	return n, nil
}

func (r *vouchedReader) Close() error { return errors.Join(r.held.Close(), r.live.Close()) }

func openByHandle(top *os.File, subvolume, object, generation uint64, flags int) (fd int, err error) {
	order := binary.NativeEndian
	handle := order.AppendUint32(order.AppendUint64(order.AppendUint64(nil, object), subvolume), uint32(generation))
	return unix.OpenByHandleAt(int(top.Fd()), unix.NewFileHandle(handleType, handle), flags|unix.O_CLOEXEC)
}
