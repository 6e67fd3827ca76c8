package directory

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

// Ways implements driver.Driver.
func (d *Driver) Ways(_ context.Context, id uuid.UUID) (tree.Ways, error) {
	h, err := d.find(id)
	if err != nil {
		return nil, err
	}
	match := string(h.Path)
	guard := filepath.Dir(match) // the lowest directory that may count
	if _, _, hidden := driver.SplitHidden(match); hidden {
		guard = match
	}
	if _, err := lstat(guard); !isMissing(err) {
		return WaysTo(d.config, match)
	}
	// Those that were deleted with the snapshot go on guarding it.
	toFolder := driver.WaysInto
	if d.config.IgnoreFolderMode {
		toFolder = driver.WaysTo
	}
	ways, err := toFolder(d.pattern.base())
	return ways, cmp.Or(err, driver.ErrNoPath)
}

// WaysTo returns the ways to the live tree that a match is a snapshot of. If its path doesn't say
// where that is, the ways to the match itself must do. The folder of snapshots may be all that keeps
// users from them, so it counts, unless the config says otherwise or the live tree is known for sure.
func WaysTo(cfg config.Directory, match string) (tree.Ways, error) {
	if parent, snapshot, hidden := driver.SplitHidden(match); hidden {
		return driver.WaysToHidden(match, !cfg.IgnoreFolderMode && !isSnapshotOf(snapshot, parent))
	} else if cfg.IgnoreFolderMode {
		return driver.WaysPast(match, parsePattern(cfg.Follow).base())
	}
	return driver.WaysTo(match)
}

// isSnapshotOf reports whether btrfs says that a snapshot was taken of the subvolume whose top is live.
func isSnapshotOf(snapshot, live string) bool {
	origin := subvolumeAt(snapshot).Parent
	return origin != uuid.Nil && origin == subvolumeAt(live).UUID
}

// subvolumeAt returns zero unless a path is the top of a btrfs subvolume.
func subvolumeAt(path string) (subvolume btrfs.Subvolume) {
	if st, err := lstat(path + "/."); err != nil || st.Ino != btrfsTop {
		return subvolume
	}
	if dir, err := os.Open(path + "/."); err == nil {
		defer dir.Close()
		subvolume, _ = btrfs.Describe(dir) // Other file systems refuse.
	}
	return subvolume
}
