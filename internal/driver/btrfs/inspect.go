package btrfs

import (
	"github.com/google/uuid"

	"farsnap/internal/config"
)

// Inspect makes Open's checks of the subvolume and the privileges, and returns
// the notes about them. It changes nothing, and works beside a running source.
func Inspect(cfg config.Btrfs) (notes []string, err error) {
	live, err := openSubvolume(cfg.Subvolume)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	if err := checkPrivileges(live); err != nil {
		return nil, err
	}
	if cfg.Snapshots == "" {
		if cfg.Snapshots, err = DefaultSnapshots(cfg.Subvolume); err != nil {
			return nil, err
		}
	}
	d := &Driver{config: cfg, dir: live}
	d.names.Store(&map[uuid.UUID]string{})
	if d.filesystem, err = filesystemOf(live); err != nil {
		return nil, err
	}
	// Before the first start there is no snapshots directory.
	if dir, err := openDirectory(cfg.Snapshots); err == nil {
		defer dir.Close()
		if err := checkPlace(cfg.Snapshots, dir, live); err != nil {
			return nil, err
		}
		d.dir = dir
	}
	return d.Notes(), nil
}
