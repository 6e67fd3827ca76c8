package driver

import (
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Any user can give a subvolume the name of a folder of snapshots, so the name alone excludes no gap.

// HoldsXattr marks a directory in which a btrfs source keeps its holds. Only root can set it.
const HoldsXattr = "trusted.farsnap.v1.owner"

// isFolderOfHolds reports whether a gap has some source's mark. It enters no mount, since that may hang.
func isFolderOfHolds(top, gap string) bool {
	if !strings.HasPrefix(path.Base(gap)+"-", ".farsnap-") {
		return false
	}
	above, err := unix.Open(top, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(above)
	dir, err := unix.Openat2(above, gap, &unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return false
	}
	defer unix.Close(dir)
	_, err = unix.Fgetxattr(dir, HoldsXattr, nil)
	return err == nil
}

// isSitesFolder reports whether a name at the top is that of a folder of snapshots, and is root's, as snapper
// requires, or the source's user's. That covers .farsnap where its mark is out of reach, as in a mount or a snapshot.
func isSitesFolder(top, name string) bool {
	if top == "" || !slices.Contains([]string{".snapshots", ".snapshot", ".snap", ".zfs", ".farsnap"}, name) {
		return false
	}
	const (
		cached  = unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_STATX_DONT_SYNC // No mount's server is asked.
		wanted  = unix.STATX_UID | unix.STATX_INO | unix.STATX_MODE
		standIn = 2 // the inode that a btrfs snapshot has in place of a subvolume
	)
	var st unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, top+"/"+name, cached, wanted, &st) != nil || st.Mask&unix.STATX_UID == 0 {
		return false
	}
	// A stand-in doesn't say whose the subvolume is, so nobody else must have been able to make it.
	if st.Ino == standIn && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 &&
		(unix.Statx(unix.AT_FDCWD, top+"/.", cached, wanted, &st) != nil || st.Mode&0o022 != 0) {
		return false
	}
	return st.Uid == 0 || int(st.Uid) == os.Geteuid()
}
