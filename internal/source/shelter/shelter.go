// Package shelter finds a source's second place for its state, without starting the source.
package shelter

import (
	"context"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
	"farsnap/internal/source/driver/directory"
	"farsnap/internal/source/driver/zfs"
)

// Find returns where the place is or would be made: a path, or else a ZFS pool. It changes nothing.
// Its error is driver.ErrNoShelter if the source would refuse to start, and any other if it can't tell.
func Find(ctx context.Context, cfg *config.Source, deployment string) (string, error) {
	switch chosen := driver.ChosenFolder(cfg, deployment); {
	case chosen != "":
		return cfg.CatalogCopy, chosen.Check()
	case cfg.Directory != nil:
		return directory.FindShelter(cfg.Directory.Follow, deployment)
	case cfg.ZFS != nil:
		return zfs.FindShelter(ctx, cfg.ZFS.Dataset)
	case cfg.Btrfs != nil && cfg.Btrfs.Snapshots != "":
		return cfg.Btrfs.Snapshots, nil
	case cfg.Btrfs != nil:
		return btrfs.DefaultSnapshots(cfg.Btrfs.Subvolume)
	}
	return cfg.Dir, nil // The synthetic driver has its holds there.
}
