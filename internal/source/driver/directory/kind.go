package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

// zfsMagic is ZFS's f_type in statfs.
const zfsMagic = 0x2fc12fc1

// kind is how far a directory can be trusted.
type kind int

const (
	// snapshot: the file system made it at one instant, and keeps it from changing.
	snapshot kind = iota
	// unsteady: a snapshot whose bytes can change with no change of ctime, as on CephFS.
	unsteady
	// plainCopy: it may be half made, and a write through a mapping need not change a ctime.
	plainCopy
)

func under(path string, names ...string) bool {
	return slices.ContainsFunc(strings.Split(path, "/"), func(name string) bool { return slices.Contains(names, name) })
}

// isAutomount reports whether path is in a directory where ZFS or an NFS client mounts
// each snapshot on demand, and unmounts it when idle.
func isAutomount(path string) bool { return under(path, ".zfs", ".snapshot") }

// kindOf goes by what the file system itself promises. A read-only mount promises nothing,
// since the same files can be written through another.
func kindOf(path string) (kind, error) {
	var st unix.Statfs_t
	if err := unix.Statfs(path+"/.", &st); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	named := under(path, ".zfs", ".snapshot", ".snapshots", ".snap")
	readOnly := errors.Is(unix.Access(path+"/.", unix.W_OK), unix.EROFS)
	switch uint32(st.Type) {
	case unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		if named {
			return unsteady, nil
		}
	case unix.NFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC:
		if isAutomount(path) {
			return snapshot, nil
		}
	default:
		if st.Flags&unix.ST_RDONLY != 0 && !named {
			readOnly = isReadOnlySuperblock(path)
		}
		if readOnly {
			return snapshot, nil
		}
	}
	return plainCopy, nil
}

// isReadOnlySuperblock is false in doubt.
func isReadOnlySuperblock(path string) bool {
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path+"/.", 0, unix.STATX_MNT_ID, &st) != nil {
		return false
	}
	mounts, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return uint64(m.ID) != st.Mnt_id, false })
	return len(mounts) == 1 && slices.Contains(strings.Split(mounts[0].VFSOptions, ","), "ro")
}

// statTop looks inside a snapshot's top, which mounts it if it is an automount. It answers
// ErrGone only if no directory has that name: a mount that fails may yet succeed.
func statTop(path string) (st unix.Stat_t, err error) {
	if err = unix.Lstat(path, &st); isMissing(err) || err == nil && st.Mode&unix.S_IFMT != unix.S_IFDIR {
		return st, fmt.Errorf("%w: %q is no directory", driver.ErrGone, path)
	}
	if err = unix.Stat(path+"/.", &st); errors.Is(err, unix.ENOENT) {
		return st, fmt.Errorf("%w: %q was deleted", driver.ErrGone, path)
	} else if err != nil {
		return st, fmt.Errorf("look into %q: %v", path, err) //nolint:errorlint // ELOOP from an automount mustn't read as missing.
	}
	// Where its mount fails, ZFS shows the empty mount point, which is on the live file system.
	var parent unix.Stat_t
	var fsys unix.Statfs_t
	if dir := filepath.Dir(path); strings.HasSuffix(dir, "/.zfs/snapshot") && unix.Stat(dir, &parent) == nil && parent.Dev == st.Dev &&
		unix.Statfs(dir, &fsys) == nil && fsys.Type == zfsMagic {
		return st, fmt.Errorf("ZFS can't mount %q; see the kernel's log", path)
	}
	return st, nil
}

// awaitWrites waits for the direct writes that were queued when a btrfs snapshot was
// taken. In a nodatacow file they land inside it, and change no time.
func awaitWrites(path string) error {
	var st unix.Statfs_t
	if err := unix.Statfs(path, &st); err != nil || st.Type != unix.BTRFS_SUPER_MAGIC {
		return err
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return btrfs.Flush(dir)
}

var errUnfinished = errors.New("it may be half made, since it wasn't renamed after its last change")

// checkFinished requires, of each file of a copy, that the last thing done to the copy was
// done to its top: a rename, or the setting of times with which `cp -a`, rsync and tar end.
// Stillness proves nothing, since a copy that has stalled or was killed is still too.
func checkFinished(path string, top *record, l tree.Link, r *record) error {
	if r.Ctime.Time().After(top.Ctime.Time()) {
		return errUnfinished
	}
	if l.Parent != 0 || top.Mtime != top.Ctime {
		return nil
	}
	// The top's last change was to its names, or else a rename came within the same tick of the
	// clock. That would have changed the parent too, but so did making the top.
	var parent unix.Stat_t
	if err := unix.Stat(filepath.Dir(path), &parent); err != nil {
		return err
	}
	if driver.TimeOf(parent.Ctim) != top.Ctime || top.birth == 0 || top.birth == top.Ctime.Time().UnixNano() {
		return errUnfinished
	}
	return nil
}
