package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/pebbledb"
	"farsnap/internal/model/tree"
)

// Checkpoint puts a copy of the catalog in dir, which must not exist, and returns snapshots that
// it is sure to have. The copy shares its tables with the original, so it costs little until that changes.
func (c *Catalog) Checkpoint(dir string) (tree.History, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	defer c.release()
	// Even an empty flush adds to the manifest, and a failure there halts the catalog.
	if err := pebbledb.CheckRoom(c.fs, c.fs.PathJoin(c.dir, formatDir)); err != nil {
		return nil, err
	}
	before := tree.History(c.Snapshots())
	if err := db.Save(context.Background()); err != nil { // There is no log for the copy to replay.
		return nil, c.check(err)
	}
	if err := db.Checkpoint(c.fs.PathJoin(dir, formatDir)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(c.Snapshots()), func(s tree.Snapshot) bool { return !before.Has(s) }), nil
}

// Size returns about how many bytes a Checkpoint has. A file that can't be seen counts as absent.
func (c *Catalog) Size() (bytes int64) {
	dir := c.fs.PathJoin(c.dir, formatDir)
	names, _ := c.fs.List(dir)
	for _, name := range names {
		if info, err := c.fs.Stat(c.fs.PathJoin(dir, name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// Clone opens a Checkpoint.
func (c *Catalog) Clone(dir string) (*Catalog, error) {
	if _, err := c.Checkpoint(dir); err != nil {
		return nil, err
	}
	return Open(dir, c.options)
}

// Replace is Wipe that then has what fill puts in a directory: the synced files of a Checkpoint.
// An error or a crash leaves the catalog empty, or as it was.
func (c *Catalog) Replace(fill func(dir string) error) error {
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	if c.closed {
		return ErrClosed
	}
	_ = c.shut() // A damaged database may also fail to close.
	err := c.openFilled(fill)
	if err != nil {
		c.damage.Store(nil)
		err = errors.Join(err, cmp.Or(c.removeDatabase(), c.open()))
	}
	return err
}

func (c *Catalog) openFilled(fill func(dir string) error) error {
	scratch := c.fs.PathJoin(c.dir, scratchDir)
	filled := c.fs.PathJoin(scratch, formatDir)
	for _, step := range []func() error{
		c.removeDatabase,
		func() error { return c.fs.RemoveAll(scratch) },
		func() error { return fill(scratch) },
		func() error { return durable.SyncDirWith(c.fs.OpenDir, filled) },
		func() error { return c.fs.Rename(filled, c.fs.PathJoin(c.dir, formatDir)) },
		func() error { return durable.SyncDirWith(c.fs.OpenDir, c.dir) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	c.damage.Store(nil)
	return c.open()
}
