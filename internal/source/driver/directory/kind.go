package directory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/source/driver/btrfs"
)

// The f_type in statfs of file systems outside the kernel's tree.
const (
	zfsMagic    = 0x2fc12fc1
	gpfsMagic   = 0x47504653
	lustreMagic = 0x0bd00bd0
)

// kind is how far a directory can be trusted.
type kind string

const (
	// snapshot: the file system made it at one instant, and keeps it from changing.
	snapshot kind = "snapshot"
	// unsteady: a snapshot whose bytes can change with no change of ctime, as on CephFS.
	unsteady kind = "unsteady"
	// image: a snapshot that has no true ctimes to tell what differs from the last, as on squashfs.
	image kind = "image"
	// plainCopy: it may be half made, and a write through a mapping need not change a ctime.
	plainCopy kind = "copy"
)

func under(path string, among ...string) bool {
	return slices.ContainsFunc(names(path), func(name string) bool { return slices.Contains(among, name) })
}

// isAutomount reports whether path is in a directory where ZFS or an NFS client mounts
// each snapshot on demand, and unmounts it when idle.
func isAutomount(path string) bool { return under(path, ".zfs", ".snapshot") }

// kindOf goes by what the file system itself promises of this very match. A read-only mount
// promises nothing, since the same files can be written through another. Nor does a read-only
// file system that has other matches too, since any of them may have been left half made.
func (p pattern) kindOf(path string, t *top) (kind, error) {
	still := snapshot
	switch uint32(t.fs.Type) {
	case unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		if isAutomount(path) || under(path, ".snap") {
			return unsteady, nil
		}
		still = image
	case unix.NFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC:
		if isAutomount(path) {
			return snapshot, nil
		}
		still = unsteady
	case unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC, unix.CRAMFS_MAGIC:
		return image, nil // Nothing can write these in place.
	case unix.BTRFS_SUPER_MAGIC:
		if p.inReadOnlySubvolume(path) {
			return snapshot, nil
		}
	case zfsMagic, gpfsMagic:
		if (under(path, ".zfs") || t.fs.Type == gpfsMagic && under(path, ".snapshots")) && t.refusesWrites() {
			return snapshot, nil
		}
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.NILFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, unix.TMPFS_MAGIC, lustreMagic:
	default:
		still = image
	}
	if t.fs.Flags&unix.ST_RDONLY == 0 {
		if still != unsteady && t.fs.Type != unix.FUSE_SUPER_MAGIC && t.Subvolume == none && t.refusesWrites() {
			return still, nil
		}
		return plainCopy, nil
	}
	if mounted, err := p.isReadOnlyMount(path, t); mounted || err != nil {
		return still, err
	}
	return plainCopy, nil
}

// hasAllTimes reports whether each write that is in a snapshot has left its ctime there. A block snapshot
// of a file system that wasn't frozen may have an overwrite, and lack the journal's record of it.
func (p pattern) hasAllTimes(path string, t *top) bool {
	switch uint32(t.fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
		return p.inReadOnlySubvolume(path) || isLVMSnapshot(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(t.device), unix.Minor(t.device)))
	}
	return true
}

// isLVMSnapshot reports whether a device in sysfs lies on LVM's store for a snapshot, or in its thin pool. LVM freezes for each.
func isLVMSnapshot(device string) bool {
	below, _ := filepath.Glob(device + "/slaves/*/dm/uuid")
	return slices.ContainsFunc(below, func(path string) bool {
		id, _ := os.ReadFile(path)
		return lvmLayer.Match(id)
	})
}

var lvmLayer = regexp.MustCompile(`^LVM-\w+-(cow|tpool)\n`)

func (t *top) refusesWrites() bool {
	return errors.Is(unix.Faccessat(int(t.dir.Fd()), ".", unix.W_OK, 0), unix.EROFS)
}

// bounds returns the directories at which a snapshot that has path may start, the deepest first.
func (p pattern) bounds(path string) []string {
	dirs := p.own(path)
	if !slices.ContainsFunc(p, isWild) {
		dirs = ancestry(path)
	}
	slices.Reverse(dirs)
	return dirs
}

// inReadOnlySubvolume is false in doubt.
func (p pattern) inReadOnlySubvolume(path string) bool {
	for _, dir := range p.bounds(path) {
		t, err := openTop(dir)
		if err != nil {
			return false
		}
		t.Close()
		if t.isBtrfsTop() || t.Subvolume == none {
			return t.subvolume.ReadOnly
		}
	}
	return false
}

// isReadOnlyMount reports whether the match has a whole file system to itself, which was mounted
// read-only. After a disk error, only the superblock is.
func (p pattern) isReadOnlyMount(path string, t *top) (bool, error) {
	mount, err := t.mountInfo()
	if mount == nil {
		return false, err
	}
	own := slices.ContainsFunc(p.bounds(path), func(dir string) bool {
		st, err := lstat(dir + "/.")
		return err == nil && isMountRoot(&st) && st.Mnt_id == t.mount
	})
	return own && (mount.Root == "/" || t.isBtrfsTop()) && isReadOnly(mount.Options) && isReadOnly(mount.VFSOptions), nil
}

func isReadOnly(options string) bool { return slices.Contains(strings.Split(options, ","), "ro") }

// mountInfo returns nil if the table lacks the mount.
func (t *top) mountInfo() (*mountinfo.Info, error) {
	var st unix.Statx_t
	if err := unix.Statx(int(t.dir.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &st); err != nil {
		return nil, err
	}
	mounts, err := mounttable.Read(func(m *mountinfo.Info) (skip, stop bool) { return uint64(m.ID) != st.Mnt_id, false })
	if err != nil || len(mounts) != 1 {
		return nil, err
	}
	return mounts[0], nil
}

// awaitWrites puts on disk all that the snapshot will ever have. A copy may be only in memory, so
// that a power cut would take it. And direct writes that were under way when a btrfs snapshot was taken
// land inside it, in a nodatacow file, and change no time.
func (t *top) awaitWrites(ctx context.Context, k kind) (err error) {
	if t.Subvolume != none && k == snapshot {
		err = btrfs.AwaitWrites(ctx, t.dir)
	} else if t.Subvolume != none {
		err = btrfs.Flush(t.dir)
	} else if k == plainCopy {
		err = unix.Syncfs(int(t.dir.Fd()))
	}
	if err != nil {
		return fmt.Errorf("wait for the writes under way on %q: %w", t.Name(), err)
	}
	return nil
}
