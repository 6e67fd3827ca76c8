package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

const shelterPrefix = ".farsnap-copy-"

func isShelter(path string) bool { return strings.HasPrefix(filepath.Base(path), shelterPrefix) }

// UseDeployment gives the driver a shelter, which it shares with no other deployment. It comes before any other call.
func (d *Driver) UseDeployment(deployment string) { d.deployment = deployment }

func shelterOf(cfg config.Directory, deployment string) string {
	follow := parsePattern(cfg.Follow)
	return filepath.Join(cmp.Or(cfg.CatalogCopy, follow.base()), fmt.Sprintf("%s%016x", shelterPrefix, hash(deployment, follow.String())))
}

// RemoveShelter deletes what a source that has ended for good kept beside the snapshots.
func RemoveShelter(cfg config.Directory, deployment string) error {
	path := shelterOf(cfg, deployment)
	if _, err := lstat(path); err != nil { // On a read-only file system, RemoveAll fails even so.
		return nil
	}
	return unnoticed(path, os.RemoveAll)
}

// unnoticed makes or removes path, and tries to leave its parent's mtime, which shows a plain copy's rename.
func unnoticed(path string, change func(string) error) error {
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Chtimes(filepath.Dir(path), time.Time{}, parent.ModTime()) }() // Only its owner may.
	return change(path)
}

// Shelter implements driver.Sheltering with a hidden directory beside the snapshots. That is never
// removed, since a change to the directory around a plain copy can hide or mimic its rename.
func (d *Driver) Shelter(_ context.Context, create bool, use func(dir string) error) error {
	if d.deployment == "" {
		return driver.ErrNoShelter
	}
	path := shelterOf(d.config, d.deployment)
	if create {
		err := d.makeShelter(path)
		if err != nil && d.sparePlaces != "" {
			d.keepPlaces(d.sparePlaces, &d.sparePlacesKept)
			d.keepOrigins(d.spareOrigins)
		}
		if d.unsheltered.Store(errors.Is(err, driver.ErrNoShelter)); err != nil {
			return err
		}
	}
	// Others may be able to write around it, so it is checked and used through one descriptor.
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	var st unix.Stat_t
	if err == nil {
		defer unix.Close(fd)
		if err = unix.Fstat(fd, &st); err == nil && (int(st.Uid) != os.Geteuid() || st.Mode&0o077 != 0) {
			err = errShared
		}
	}
	if !create && (isMissing(err) || errors.Is(err, errShared) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ELOOP)) {
		return driver.ErrNoShelter
	}
	if err == nil {
		dir := fmt.Sprintf("/proc/self/fd/%d/", fd)
		if create {
			d.keepPlaces(filepath.Join(dir, placesFile), &d.placesKept)
			d.keepOrigins(filepath.Join(dir, originsFile))
		}
		err = use(dir)
	}
	if err != nil {
		return fmt.Errorf("in %q: %w", path, err)
	}
	return nil
}

var errShared = errors.New("it isn't the source's alone; remove it, or set source.directory.catalog_copy")

func (d *Driver) makeShelter(path string) error {
	if _, err := lstat(path); err == nil {
		return nil
	}
	chosen := d.config.CatalogCopy != ""
	if !chosen && !d.mayWriteInBase() {
		return driver.ErrNoShelter
	}
	err := unnoticed(path, func(path string) error { return os.Mkdir(path, 0o700) })
	if !chosen && (errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS)) {
		return driver.ErrNoShelter
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// mayWriteInBase is false in doubt. On ZFS, CephFS and some filers, mkdir there would take a snapshot.
func (d *Driver) mayWriteInBase() bool {
	newest := d.state.get().newestHold()
	if !newest.Ready || d.check(&newest) != nil { // The base may be a bare mount point.
		return false
	}
	base, err := openTop(d.pattern.base())
	if err != nil {
		return false
	}
	defer base.Close()
	match, err := openTop(string(newest.Path))
	if err != nil {
		return false
	}
	defer match.Close()
	resolved, err := filepath.EvalSymlinks(d.pattern.base())
	if err != nil {
		return false
	}
	switch uint32(base.fs.Type) {
	case unix.BTRFS_SUPER_MAGIC:
		if match.Subvolume != base.Subvolume && match.subvolume.Parent != none {
			return match.subvolume.Parent != base.Subvolume // Or it would be in the snapshots.
		}
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC:
	default:
		if newest.kind() != plainCopy {
			return false
		}
	}
	return !under(resolved, ".zfs", ".snap", ".snapshot", ".snapshots") && !match.mayShow(resolved, base.device)
}

// mayShow reports whether the match may be of a tree that has dir, which is on that device. It then has
// the path down to dir, or, as a block snapshot, the identity of a directory on the way.
func (t *top) mayShow(dir string, device uint64) bool {
	for above := dir; ; above = filepath.Dir(above) {
		other, err := openTop(above)
		if err == nil {
			other.Close()
			if other.device != device {
				return false
			} else if other.fs.Type == t.fs.Type && other.device != t.device && other.is(t.identity) {
				return true
			}
		}
		if rest, err := filepath.Rel(above, dir); err == nil && above != dir {
			if info, err := t.Lstat(rest); err == nil && info.IsDir() {
				return true
			}
		}
		if above == "/" {
			return false
		}
	}
}
