package catalog

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/tree"
)

// Rollback drops every snapshot that is newer than `to`, which is complete here
// or zero. Their numbers may then be used again.
func (c *Catalog) Rollback(ctx context.Context, to tree.Snapshot) error {
	for _, token := range []chan struct{}{c.writing, c.sweeping} {
		if err := lock(ctx, token); err != nil {
			return err
		}
		defer func() { <-token }()
	}
	db, err := c.acquire()
	if err != nil {
		return err
	}
	defer c.release()
	if to.Number != 0 && !c.Has(to.Version()) {
		return ErrNoSnapshot
	}
	list := c.listed()
	c.leftovers.Store(true)
	if err := c.unlist(db, list[firstFrom(list, to.Number+1):], nil); err != nil {
		return err
	}
	return c.purgeLocked(ctx, db)
}

// purge deletes the versions that a Rollback left behind. They must be gone
// before another snapshot arrives, which would show them.
func (c *Catalog) purge(ctx context.Context, db *database) error {
	if !c.leftovers.Load() {
		return nil
	}
	if err := lock(ctx, c.sweeping); err != nil {
		return err
	}
	defer func() { <-c.sweeping }()
	return c.purgeLocked(ctx, db)
}

func (c *Catalog) purgeLocked(ctx context.Context, db *database) (err error) {
	if !c.leftovers.Load() {
		return nil
	}
	if newest := c.Newest(); newest.Number != 0 {
		err = c.sweep(ctx, db, span{newest.Number + 1, math.MaxUint64 - 1})
	} else {
		err = c.deleteAll(db)
	}
	if err == nil {
		err = db.Save(ctx) // Bulk work reads only the tables.
	}
	c.leftovers.Store(err != nil)
	return err
}

func (c *Catalog) deleteAll(db *database) error {
	cur, err := c.newCursor()
	if err != nil {
		return err
	}
	defer cur.close()
	lo, hi := []byte{changesSpace}, []byte{snapshotsSpace}
	// A needless tombstone would keep a seed's tables out of the bottom level.
	if !cur.seekTo(lo, hi) {
		return cur.err()
	}
	return db.DeleteRange(lo, hi, pebble.NoSync)
}
