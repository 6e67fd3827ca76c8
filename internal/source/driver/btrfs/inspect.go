package btrfs

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"farsnap/internal/base/config"
)

// Inspect makes Open's checks of the subvolume and the privileges, and returns
// the notes about them. It changes nothing, and works beside a running source.
func Inspect(cfg config.Btrfs) (notes []string, err error) {
	if err := checkFollow(cfg.Follow); err != nil {
		return nil, err
	}
	live, err := openSubvolume(cfg.Subvolume)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	d, err := newDriver(cfg, live)
	if err != nil {
		return nil, err
	}
	d.dirs.Store(&[]*os.File{live})
	// Before the first start there is no snapshots directory.
	if dir, err := openDirectory(d.config.Snapshots); err == nil {
		defer dir.Close()
		if isStandIn(dir) {
			return d.Notes(), nil
		}
		if err := checkPlace(d.config.Snapshots, dir, live); err != nil {
			return nil, err
		}
		d.dirs.Store(&[]*os.File{dir})
	} else if errors.Is(err, fs.ErrNotExist) {
		if err := checkNewPlace(d.config.Snapshots, live); err != nil {
			return nil, err
		}
	}
	return d.Notes(), nil
}

// HasHolds reports whether any source has holds where this config would put its own. It changes nothing.
func HasHolds(cfg config.Btrfs) (_ bool, err error) {
	if cfg.Snapshots == "" {
		if cfg.Snapshots, err = DefaultSnapshots(cfg.Subvolume); err != nil {
			return false, err
		}
	}
	entries, err := os.ReadDir(cfg.Snapshots)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return anyVersion.MatchString(e.Name()) }), err
}
