package btrfs

import (
	"context"

	"farsnap/internal/driver"
)

// Space implements driver.Driver.
func (d *Driver) Space(context.Context) (driver.Space, error) {
	return driver.SpaceOf(d.dir.Name())
}
