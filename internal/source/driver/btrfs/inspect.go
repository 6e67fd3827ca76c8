package btrfs

import (
	"github.com/google/uuid"

	"farsnap/internal/base/config"
)

// Inspect makes Open's checks of the subvolume and the privileges, and returns
// the notes about them. It changes nothing, and works beside a running source.
func Inspect(cfg config.Btrfs) (notes []string, err error) {
	live, err := openSubvolume(cfg.Subvolume)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	d, err := newDriver(cfg, live)
	if err != nil {
		return nil, err
	}
	d.dir = live
	d.names.Store(&map[uuid.UUID]string{})
	// Before the first start there is no snapshots directory.
	if dir, err := openDirectory(d.config.Snapshots); err == nil {
		defer dir.Close()
		if err := checkPlace(d.config.Snapshots, dir, live); err != nil {
			return nil, err
		}
		d.dir = dir
	}
	return d.Notes(), nil
}
