package directory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

var errNoMatch = errors.New("no snapshot is in sight, beside which it could be")

func isShelter(path string) bool { return driver.IsFolder(path) }

// UseShelter gives the driver the chosen shelter, or if that is empty, one beside the snapshots. It comes before any other call.
func (d *Driver) UseShelter(chosen driver.Folder, deployment, configPath string) {
	ctx, stop := context.WithCancel(context.Background())
	d.chosen, d.deployment, d.kept.stop = chosen, deployment, stop
	go d.keepHolds(ctx, configPath)
}

func (p pattern) shelter(deployment string) driver.Folder {
	return driver.FolderIn(p.base(), deployment, p.String())
}

// FindShelter returns the directory in which a source has its shelter beside the snapshots, or would make it. It changes nothing.
func FindShelter(follow, deployment string) (string, error) {
	d := &Driver{pattern: parsePattern(follow)}
	folder := d.pattern.shelter(deployment)
	if _, err := lstat(string(folder)); err != nil {
		if err := d.checkBase(); err != nil {
			return d.pattern.base(), err
		}
	}
	return d.pattern.base(), folder.Check()
}

// RemoveShelter deletes what a source that has ended for good kept beside the snapshots.
func RemoveShelter(follow, deployment string) error {
	path := string(parsePattern(follow).shelter(deployment))
	if _, err := lstat(path); err != nil { // On a read-only file system, RemoveAll fails even so.
		return nil
	}
	return os.RemoveAll(path)
}

// Shelter implements driver.Sheltering.
func (d *Driver) Shelter(ctx context.Context, create bool, use func(dir string) error) error {
	if d.chosen != "" {
		return d.chosen.Shelter(ctx, create, use)
	}
	folder := d.pattern.shelter(d.deployment)
	if _, err := lstat(string(folder)); err != nil && create {
		if err := d.checkBase(); err != nil {
			return err
		}
	}
	return folder.Shelter(ctx, create, use)
}

// checkBase says why no shelter may be made beside the snapshots. On ZFS, CephFS and some filers, mkdir
// there would take a snapshot. Elsewhere the folder may be in the live tree, or be a bare mount point.
func (d *Driver) checkBase() error {
	unsafe := fmt.Errorf("%w: it makes no directory in %q, where that could become a snapshot or be in the tree", driver.ErrNoShelter, d.pattern.base())
	resolved, err := filepath.EvalSymlinks(d.pattern.base())
	if err != nil {
		return fmt.Errorf("%w: %w", errNoMatch, err)
	} else if under(resolved, ".zfs", ".snap", ".snapshot", ".snapshots") {
		return unsafe
	}
	base, err := openTop(resolved)
	if err != nil {
		return err
	}
	defer base.Close()
	matches, _ := d.matches() // The others can tell.
	err = errNoMatch
	for _, m := range matches {
		t, unseen := openTop(m.path)
		if unseen != nil {
			continue
		}
		k, unseen := d.pattern.kindOf(m.path, t)
		tells, allows := unseen == nil && (k != plainCopy || !isEmpty(m.path)), t.allowsShelter(k, base, resolved)
		if t.Close(); tells && !allows {
			return unsafe
		} else if tells {
			err = nil
		}
	}
	return err
}

// allowsShelter reports whether a match shows that base, which is at that path, is an ordinary directory outside the tree.
func (t *top) allowsShelter(k kind, base *top, path string) bool {
	ordinary := []uint32{unix.BTRFS_SUPER_MAGIC, unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC}
	if base.Subvolume != none && t.Subvolume != base.Subvolume && t.subvolume.Parent != none {
		return t.subvolume.Parent != base.Subvolume // Or it would be in the snapshots.
	}
	return (k == plainCopy || slices.Contains(ordinary, uint32(base.fs.Type))) && !t.mayShow(path, base.device)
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
			} else if other.fs.Type == t.fs.Type && other.device != t.device && other.Birth == t.Birth && other.is(t.identity) {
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
