package catalog

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/tree"
)

// After a restore, a pin may come back for a tree that the catalog has passed. That tree goes in
// between its base and the next snapshot, in two steps that change no other tree:
//
//  1. Reclaimed snapshots have left versions between the two, which the next one shows. Those get
//     its number, so that every number in between shows the base.
//  2. An ordinary batch builds on the base. For each record that it changes, it also writes what
//     keeps the next snapshot as it is.

// gatherBytes is the size at which the first step commits its writes.
const gatherBytes = 4 << 20

// makeRoom is the first step. It needs both tokens.
func (c *Catalog) makeRoom(ctx context.Context, db *database, base, next tree.Snapshot) error {
	between := span{base.Number + 1, next.Number}
	if db.roomy == between { // A transfer may take many attempts.
		return nil
	}
	// The notes of garbage rely on the changes that are about to move.
	if err := cmp.Or(c.purgeLocked(ctx, db), c.collect(ctx, db)); err != nil {
		return err
	}
	if base.Number == 0 { // The oldest snapshot's changes aren't kept up.
		if err := db.DeleteRange(between.changes().Lo, between.changes().Hi, pebble.NoSync); err != nil {
			return err
		}
	}
	if err := db.Save(ctx); err != nil {
		return c.check(err)
	}
	splits, err := c.Splits(base, next, Range{})
	if err != nil {
		return err
	}
	err = inParallel(ctx, Workers(), Range{}.Cut(splits), func(r Range) error {
		return c.readBulk(func(cur *cursor) error { return cur.gather(ctx, db, between, r) })
	})
	if err == nil {
		err = c.check(db.Save(ctx)) // Bulk work reads only the tables.
	}
	if err == nil {
		db.roomy = between
	}
	return err
}

// giveUpRoom lets Reclaim delete what the first step wrote for a batch that won't be resumed.
func (b *Batch) giveUpRoom() {
	if b.next.Number > 0 {
		b.db.roomy = span{}
	}
}

// gather leaves each record in r one version at most in the span, which is under its last number and among its changes.
func (c *cursor) gather(ctx context.Context, db *database, between span, r Range) error {
	batch := db.NewBatch()
	defer batch.Close()
	err := c.eachWritten(ctx, between, r, func(key []byte) error {
		if err := c.gatherKey(key, between, batch); err != nil || batch.Len() < gatherBytes {
			return err
		}
		// On a full disk, writes would pile up in memory and then block.
		if err := cmp.Or(db.Unwritable(), batch.Commit(pebble.NoSync)); err != nil {
			return err
		}
		batch.Reset()
		return nil
	})
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// eachWritten calls fn, which may use c, for at least those records in r that have a version in the span.
func (c *cursor) eachWritten(ctx context.Context, between span, r Range, fn func(key []byte) error) error {
	if between.first > 1 {
		return c.eachChange(ctx, between, r, func(_ *cursor, ch change) error { return fn(ch.key) })
	}
	for _, space := range []byte{FilesSpace, NamesSpace} {
		for rest := r.within(space); c.seekTo(rest.Lo, rest.Hi); {
			key, _ := splitVersion(bytes.Clone(c.it.Key()))
			if err := cmp.Or(ctx.Err(), fn(key)); err != nil {
				return err
			}
			rest.Lo = pastVersions(nil, key)
		}
		if err := c.err(); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) gatherKey(key []byte, between span, batch *pebble.Batch) error {
	var numbers []uint64
	var last []byte
	err := c.versions(key, func(written, _ uint64, value []byte) {
		if written >= between.first && written <= between.last {
			if numbers = append(numbers, written); len(numbers) == 1 {
				last = slices.Clone(value)
			}
		}
	})
	if err != nil || len(numbers) == 0 {
		return err
	}
	before, err := c.get(key, between.first-1)
	if err != nil {
		return err
	}
	// Only an indexed batch can fail to take a key.
	for _, number := range numbers {
		_ = batch.Delete(versioned(nil, key, number), nil)
		_ = batch.Delete(changeKey(nil, number, key), nil)
	}
	if !bytes.Equal(before, last) {
		_ = batch.Set(versioned(nil, key, between.last), last, nil)
		_ = batch.Set(changeKey(nil, between.last, key), last, nil)
	}
	return nil
}

// keepNext is the second step, for a record that the batch changes from old to value.
func (w *writer) keepNext(key, old, value []byte) error {
	next := w.batch.next.Number
	shown, err := w.later.get(key, next)
	switch {
	case err != nil:
		return err
	case bytes.Equal(shown, value): // A version must differ from the one before it.
		return cmp.Or(w.versions.delete(versioned(nil, key, next)), w.nextChanges.delete(changeKey(nil, next, key)))
	case bytes.Equal(shown, old):
		return cmp.Or(w.versions.set(versioned(nil, key, next), old), w.nextChanges.set(changeKey(nil, next, key), old))
	}
	return nil
}

// ingest keeps new views waiting if the batch touches the next snapshot, which they could otherwise see in part.
func (b *Batch) ingest(ctx context.Context) error {
	if b.next.Number > 0 {
		b.catalog.viewing.Lock()
		defer b.catalog.viewing.Unlock()
	}
	return b.catalog.check(b.db.Ingest(ctx, b.tables))
}
