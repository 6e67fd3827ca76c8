package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver/btrfs"
)

const (
	statxMask = unix.STATX_BASIC_STATS | unix.STATX_BTIME | unix.STATX_MNT_ID | unix.STATX_MNT_ID_UNIQUE
	// btrfsTop is the inode number of each subvolume's top.
	btrfsTop = 256
)

var none uuid.UUID

func timeOf(t unix.StatxTimestamp) tree.Time { return tree.Time{Sec: t.Sec, Nsec: t.Nsec} }

// birthOf is in nanoseconds, or zero if the file system doesn't say.
func birthOf(st *unix.Statx_t) int64 {
	if st.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return st.Btime.Sec*1e9 + int64(st.Btime.Nsec)
}

func isMountRoot(st *unix.Statx_t) bool { return st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 }

// identity is what a directory keeps for life, through renames and restarts. A file system
// leaves zero what it doesn't have.
type identity struct {
	Inode uint64 `json:"inode"`
	Birth int64  `json:"birth,omitempty"`
	// Handle is a hash of its file handle. That has the inode's generation, and on NFS its snapshot.
	Handle    uint64    `json:"handle,omitempty"`
	Subvolume uuid.UUID `json:"subvolume,omitzero"`
	// CephSnapshot is when the CephFS snapshot that has it was taken. Nothing else tells those apart.
	CephSnapshot int64 `json:"ceph_snapshot,omitempty"`
}

// isUnique reports whether a later directory with the same inode number would differ.
func (a identity) isUnique() bool {
	return a.Birth != 0 || a.Handle != 0 || a.Subvolume != none || a.CephSnapshot != 0
}

// is passes over what only one of them has, since a new kernel may tell more.
func (a identity) is(b identity) bool {
	return a.Inode == b.Inode && a.Subvolume == b.Subvolume &&
		(a.Birth == b.Birth || a.Birth == 0 || b.Birth == 0) && (a.Handle == b.Handle || a.Handle == 0 || b.Handle == 0) &&
		(a.CephSnapshot == b.CephSnapshot || a.CephSnapshot == 0 || b.CephSnapshot == 0)
}

// String is what the hashes in a saved state are of, so it stays the same as fields are added.
func (a identity) String() string {
	return fmt.Sprintf("{%d %d %d %v}", a.Inode, a.Birth+a.CephSnapshot, a.Handle, a.Subvolume)
}

// top is an open snapshot. What is read through it is of that snapshot, whatever its name has come to mean.
type top struct {
	*os.Root
	dir *os.File
	identity
	ctime         tree.Time
	device, mount uint64
	fs            unix.Statfs_t
	subvolume     btrfs.Subvolume
	calls         calls
}

func (t *top) isBtrfsTop() bool { return t.Subvolume != none && t.Inode == btrfsTop }

func (t *top) Close() {
	t.dir.Close()
	t.Root.Close()
}

// openTop mounts the snapshot if it is an automount.
func openTop(path string) (*top, error) {
	root, err := os.OpenRoot(path + "/.")
	if err != nil {
		return nil, err
	}
	t := &top{Root: root}
	if t.dir, err = root.Open("."); err == nil {
		err = t.identify(path)
	}
	if err != nil {
		t.Close()
		return nil, &fs.PathError{Op: "look into", Path: path, Err: err}
	}
	return t, nil
}

func (t *top) identify(path string) error {
	fd := int(t.dir.Fd())
	var st unix.Statx_t
	if err := errors.Join(unix.Statx(fd, "", unix.AT_EMPTY_PATH, statxMask, &st), unix.Fstatfs(fd, &t.fs)); err != nil {
		return err
	}
	t.Inode, t.Birth, t.ctime = st.Ino, birthOf(&st), timeOf(st.Ctime)
	t.device, t.mount = unix.Mkdev(st.Dev_major, st.Dev_minor), st.Mnt_id
	switch uint32(t.fs.Type) {
	case unix.BTRFS_SUPER_MAGIC:
		var err error
		t.subvolume, err = btrfs.Describe(t.dir)
		t.Subvolume = t.subvolume.UUID
		return err
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.NFS_SUPER_MAGIC: // Others' handles may not outlast a mount.
		if handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH); err == nil {
			t.Handle = hash(handle.Bytes())
		}
	case unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		if under(path, ".snap") {
			var err error
			t.CephSnapshot, err = cephSnapshotTime(fd)
			t.Inode = t.steady(t.Inode)
			return err
		}
	case zfsMagic:
		// Where its mount fails, ZFS shows the empty mount point, which is on the live file system.
		var parent unix.Stat_t
		if dir := filepath.Dir(path); strings.HasSuffix(dir, "/.zfs/snapshot") && unix.Stat(dir, &parent) == nil && parent.Dev == t.device {
			return errors.New("ZFS can't mount it; see the kernel's log")
		}
	}
	return nil
}
