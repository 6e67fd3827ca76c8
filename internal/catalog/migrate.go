package catalog

import (
	"errors"
	"io/fs"

	"farsnap/internal/base/durable"
)

// migrate gives a database of the older format the current name.
func (c *Catalog) migrate() error {
	err := c.fs.Rename(c.fs.PathJoin(c.dir, olderFormatDir), c.fs.PathJoin(c.dir, formatDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirWith(c.fs.OpenDir, c.dir)
}
