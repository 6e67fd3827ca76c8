package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/tree"
)

// Reclaim drops the snapshots that keep refuses, but never the newest, and then
// deletes the versions that no snapshot shows any more. It doesn't hold up
// readers or new snapshots. If it is interrupted, the next call finishes its work.
func (c *Catalog) Reclaim(ctx context.Context, keep func(tree.Snapshot) bool) error {
	db, err := c.acquire()
	if err != nil {
		return err
	}
	defer c.release()
	if err := lock(ctx, c.sweeping); err != nil {
		return err
	}
	defer func() { <-c.sweeping }()
	if err := c.purgeLocked(ctx, db); err != nil {
		return err
	}

	list := c.listed()
	var dropped []tree.Snapshot
	var garbage []span
	var before uint64 // the last snapshot kept so far
	run := 0          // how many have been dropped since
	for i, s := range list {
		if i < len(list)-1 && !keep(s) {
			dropped, run = append(dropped, s), run+1
			continue
		}
		if run > 0 {
			garbage = append(garbage, garbageSpan(before, span{list[i-run].Number, list[i-1].Number}, s.Number))
		}
		before, run = s.Number, 0
	}
	if err := c.unlist(db, dropped, garbage); err != nil {
		return err
	}
	return c.collect(ctx, db)
}

// garbageSpan returns snapshots whose changes name every version that only the
// dropped ones showed. Such a version was written after the kept snapshot
// `before` and replaced by the kept snapshot `after`, so either side's changes
// will do, and the shorter side is taken. The oldest snapshot has no changes.
func garbageSpan(before uint64, dropped span, after uint64) span {
	if before != 0 && dropped.last-before < after-dropped.first {
		return span{before + 1, dropped.last}
	}
	return span{dropped.first + 1, after}
}

// unlist takes snapshots off the list, and notes the work that this leaves.
func (c *Catalog) unlist(db *database, dropped []tree.Snapshot, garbage []span) error {
	if len(dropped) == 0 {
		return nil
	}
	db.roomy = span{}
	batch := db.NewBatch()
	defer batch.Close()
	// Only an indexed batch can fail to take a key.
	for _, s := range dropped {
		_ = batch.Delete(numbered(nil, snapshotsSpace, s.Number), nil)
	}
	for _, s := range garbage {
		_ = batch.Set(binary.BigEndian.AppendUint64(numbered(nil, garbageSpace, s.first), s.last), nil, nil)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	c.editSnapshots(func(list []tree.Snapshot) []tree.Snapshot {
		return slices.DeleteFunc(list, func(s tree.Snapshot) bool { return anyShows(dropped, s.Number, s.Number+1) })
	})
	return nil
}

// collect does the work that unlist has noted.
func (c *Catalog) collect(ctx context.Context, db *database) error {
	cur, err := c.newCursor()
	if err != nil {
		return err
	}
	var notes [][]byte
	err = cur.each([]byte{garbageSpace}, []byte{garbageSpace + 1}, func(note, _ []byte) bool {
		notes = append(notes, bytes.Clone(note))
		return true
	})
	oldest := c.listed()
	// No diff starts before the oldest snapshot, so its changes are of no use, unless an older one is on its way.
	var useless Range
	if err == nil && len(oldest) > 0 && db.roomy != (span{1, oldest[0].Number}) {
		end := numbered(nil, changesSpace, oldest[0].Number+1)
		if cur.seekTo([]byte{changesSpace}, end) {
			useless = Range{bytes.Clone(cur.it.Key()), end}
		}
		err = cur.err()
	}
	cur.close()
	if err != nil || len(notes) == 0 && useless.Lo == nil {
		return err
	}
	done := db.NewBatch()
	defer done.Close()
	for _, note := range notes {
		if err := c.sweep(ctx, db, span{binary.BigEndian.Uint64(note[1:]), binary.BigEndian.Uint64(note[9:])}); err != nil {
			return err
		}
		_ = done.Delete(note, nil)
	}
	if useless.Lo != nil {
		_ = done.DeleteRange(useless.Lo, useless.Hi, nil)
	}
	return done.Commit(pebble.NoSync)
}

// sweep prunes every key that those snapshots wrote. It is background work, so it
// takes a third of the workers.
func (c *Catalog) sweep(ctx context.Context, db *database, snapshots span) error {
	whole := Range{Lo: []byte{FilesSpace}}
	splits, err := db.changeSplits(snapshots, whole)
	if err != nil {
		return err
	}
	// The tables must show what has been dropped and pruned so far.
	if err := db.Save(ctx); err != nil {
		return c.check(err)
	}
	list := c.listed() // before the tables, which then have all of it
	set, err := c.newTableSet()
	if err != nil {
		return err
	}
	defer set.close()
	return inParallel(ctx, max(Workers()/3, 1), whole.Cut(splits), func(r Range) error {
		return set.read(func(cur *cursor) (err error) {
			for ; r.Lo != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
				r.Lo, err = cur.sweepChunk(db, list, snapshots, r)
			}
			return err
		})
	})
}

func (c *cursor) sweepChunk(db *database, list []tree.Snapshot, snapshots span, r Range) (rest []byte, err error) {
	changes, rest, err := c.changes(snapshots, r)
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	batch := db.NewBatch()
	defer batch.Close()
	for _, ch := range changes {
		if err := c.prune(ch.key, list, batch); err != nil {
			return nil, err
		}
	}
	return rest, batch.Commit(pebble.NoSync)
}

// prune deletes the versions of a key that no listed snapshot shows, and those
// that repeat what the snapshots before them show, with their changes.
func (c *cursor) prune(key []byte, list []tree.Snapshot, batch *pebble.Batch) error {
	drop := func(number uint64) {
		c.seek = versioned(c.seek[:0], key, number)
		_ = batch.Delete(c.seek, nil)
		if len(list) > 0 && number > list[0].Number {
			c.seek = changeKey(c.seek[:0], number, key)
			_ = batch.Delete(c.seek, nil)
		}
	}
	var newer uint64 // the last version kept so far; c.key has its value
	err := c.versions(key, func(written, replaced uint64, value []byte) {
		if written > newestOf(list).Number && !c.catalog.leftovers.Load() {
			return // Its snapshot is arriving.
		}
		if !anyShows(list, written, replaced) {
			if drop(written); key[0] == NamesSpace {
				c.catalog.deaths.note(value)
			}
			return
		}
		if newer != 0 && bytes.Equal(c.key, value) {
			drop(newer)
		}
		newer, c.key = written, append(c.key[:0], value...)
	})
	if err == nil && newer != 0 && len(c.key) == 0 {
		drop(newer)
	}
	return err
}
