package btrfs

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
)

// The requests and layouts of linux/btrfs.h.
const (
	iocWrite = 1<<30 | 0x94<<8
	iocRead  = 2<<30 | 0x94<<8

	iocSync           = 0x94<<8 | 8
	iocSubvolCreate   = iocWrite | 4096<<16 | 14
	iocSnapDestroy    = iocWrite | 4096<<16 | 15
	iocTreeSearch     = iocRead | iocWrite | 112<<16 | 17
	iocInoLookup      = iocRead | iocWrite | 4096<<16 | 18
	iocWaitSync       = iocWrite | 8<<16 | 22
	iocSnapCreate     = iocWrite | 4096<<16 | 23
	iocStartSync      = iocRead | 8<<16 | 24
	iocSubvolGetFlags = iocRead | 8<<16 | 25
	iocDevInfo        = iocRead | iocWrite | 4096<<16 | 30
	iocFSInfo         = iocRead | 1024<<16 | 31
	iocQgroupCreate   = iocWrite | 16<<16 | 42
	iocLogicalIno     = iocRead | iocWrite | 56<<16 | 59
	iocSubvolInfo     = iocRead | 504<<16 | 60

	subvolReadOnly = 1 << 1
)

// ioctl makes a request of f, which may be closed meanwhile.
func ioctl[T any](f *os.File, request uintptr, arg *T) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	errno := unix.EINTR
	err = conn.Control(func(fd uintptr) {
		for errno == unix.EINTR {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(arg)))
		}
	})
	if err == nil && errno != 0 {
		return errno
	}
	return err
}

// subvolumeInfo is struct btrfs_ioctl_get_subvol_info_args. A buffered write
// shows in it only after writeback.
type subvolumeInfo struct {
	id           uint64
	_            [256 + 4*8]byte
	uuid, parent uuid.UUID
	received     uuid.UUID
	changed      uint64 // ctransid: the last transaction that changed an inode
	created      uint64 // otransid
	sent         uint64 // stransid: the ctransid of what it was received from
	_            uint64
	changedSec   int64
	changedNsec  uint32
	_            uint32
	createdSec   int64
	createdNsec  uint32
	_            [100]byte
}

func (i *subvolumeInfo) createdAt() time.Time { return time.Unix(i.createdSec, int64(i.createdNsec)) }

// infoOf describes the subvolume that f is in.
func infoOf(f *os.File) (info subvolumeInfo, err error) {
	err = ioctl(f, iocSubvolInfo, &info)
	return info, err
}

// isReadOnly reports whether top is the top directory of a read-only subvolume.
func isReadOnly(top *os.File) bool {
	var flags uint64
	return ioctl(top, iocSubvolGetFlags, &flags) == nil && flags&subvolReadOnly != 0
}

// filesystemInfo is struct btrfs_ioctl_fs_info_args.
type filesystemInfo struct {
	lastDevice uint64
	_          uint64
	uuid       uuid.UUID
	leafSize   uint32
	sectorSize uint32
	_          [984]byte
}

func filesystemOf(f *os.File) (info filesystemInfo, err error) {
	err = ioctl(f, iocFSInfo, &info)
	return info, err
}

// byName makes or destroys the subvolume of that name in dir.
func byName(dir *os.File, request uintptr, name string) error {
	var args struct {
		_    int64
		name [4088]byte
	}
	copy(args.name[:len(args.name)-1], name)
	return ioctl(dir, request, &args)
}

// createSnapshot makes a read-only snapshot of the subvolume of. It returns
// after the transaction is on disk.
func createSnapshot(dir *os.File, name string, of *os.File) error {
	args := struct {
		fd    int64
		_     uint64
		flags uint64
		_     [4]uint64
		name  [4040]byte
	}{fd: int64(of.Fd()), flags: subvolReadOnly}
	copy(args.name[:len(args.name)-1], name)
	defer runtime.KeepAlive(of)
	return ioctl(dir, iocSnapCreate, &args)
}

// commit ends the running transaction, without flushing anyone's data.
func commit(f *os.File) error {
	var transid uint64
	if err := ioctl(f, iocStartSync, &transid); err != nil {
		return err
	}
	return ioctl(f, iocWaitSync, &transid)
}

// IsBehind reports whether f's file system has yet to reach that transaction. It needs no privilege.
func IsBehind(f *os.File, transaction uint64) (bool, error) {
	var latest uint64 // This is the only way to ask before Linux 5.9.
	err := ioctl(f, iocStartSync, &latest)
	return err == nil && latest < transaction, err
}

// Flush waits for all the file system's writes, direct ones included. Unlike syncfs, it
// neither fails for another program's lost write nor marks that error as seen.
func Flush(f *os.File) error { return ioctl[struct{}](f, iocSync, nil) }

// removeQuotaGroup removes the level-0 group of a deleted subvolume.
func removeQuotaGroup(f *os.File, subvolume uint64) error {
	return ioctl(f, iocQgroupCreate, &struct{ create, id uint64 }{id: subvolume})
}

// pathOf returns the path of a directory within top's subvolume, ending in a
// slash unless it is empty.
func pathOf(top *os.File, dir uint64) (string, error) {
	args := struct {
		_, dir uint64
		path   [4080]byte
	}{dir: dir}
	err := ioctl(top, iocInoLookup, &args)
	return unix.ByteSliceToString(args.path[:]), err
}

// references is struct btrfs_data_container with room for its reply.
type references struct {
	_             [2]uint32
	count, missed uint32 // of values
	values        [8190]uint64
}

// subvolumesWith returns the ids of the subvolumes whose files use any part of a
// data extent, with repeats, and whether those are all.
func subvolumesWith(f *os.File, address uint64, reply *references) (ids []uint64, all bool, err error) {
	const ignoreOffset = 1
	args := struct {
		address, size uint64
		_             [3]uint64
		flags         uint64
		reply         *references
	}{address: address, size: uint64(unsafe.Sizeof(*reply)), flags: ignoreOffset, reply: reply}
	if err := ioctl(f, iocLogicalIno, &args); err != nil {
		return nil, false, err
	}
	for i := uint32(2); i < reply.count; i += 3 { // inode, offset, subvolume
		ids = append(ids, reply.values[i])
	}
	return ids, reply.missed == 0, nil
}
