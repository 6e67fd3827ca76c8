package btrfs

import (
	"context"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Ways implements driver.Driver. Users reach the live subvolume, wherever its snapshots are.
func (d *Driver) Ways(context.Context, uuid.UUID) (tree.Ways, error) {
	return driver.WaysTo(d.config.Subvolume)
}
