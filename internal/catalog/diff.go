package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/tree"
)

const (
	// chunkKeys bounds the changed keys that are worked on at once.
	chunkKeys = 128 << 10
	// maxSplits and leastSplitBytes bound how finely Splits divides a range.
	maxSplits       = 128
	leastSplitBytes = 256 << 10
)

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// span is the snapshot numbers from first to last, listed or not.
type span struct{ first, last uint64 }

// Diff calls fn, in key order and while it returns true, for each record in r
// that differs between two complete snapshots, with its value in the later one.
// From the zero snapshot, that is all of them. Otherwise the cost follows the
// changes between the two. The slices are good until fn returns.
func (c *Catalog) Diff(ctx context.Context, from, to tree.Snapshot, r Range, fn func(key, value []byte) bool) error {
	if from.Number == 0 {
		cur, err := c.newCursor()
		if err != nil {
			return err
		}
		defer cur.close()
		if err := cur.expect(to); err != nil {
			return err
		}
		return cur.scanTree(r, to.Number, fn)
	}
	err := c.differences(ctx, from, to, r, func(key, _, value []byte) error {
		if !fn(key, value) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (c *Catalog) differences(ctx context.Context, from, to tree.Snapshot, r Range, fn func(key, before, after []byte) error) error {
	cur, err := c.newCursor()
	if err != nil {
		return err
	}
	defer cur.close()
	if err := cmp.Or(cur.expect(to), cur.expect(from)); err != nil {
		return err
	}
	if from.Number > to.Number {
		return fmt.Errorf("no diff leads back from snapshot %d to %d", from.Number, to.Number)
	}
	var after []byte
	for {
		keys, rest, err := cur.changedKeys(span{from.Number + 1, to.Number}, r)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, key := range keys {
			value, err := cur.get(key, to.Number)
			if err != nil {
				return err
			}
			after = append(after[:0], value...)
			before, err := cur.getOlder(from.Number)
			if err == nil && !bytes.Equal(before, after) {
				err = fn(key, before, after)
			}
			if err != nil {
				return err
			}
		}
		if r.Lo = rest; rest == nil {
			return nil
		}
	}
}

// getOlder follows get, and returns the same record's value in an older snapshot.
func (c *cursor) getOlder(number uint64) ([]byte, error) {
	ok := c.it.Valid() && c.before(pebble.IterValid, c.limit)
	for steps := 0; ok; steps++ {
		key, written := splitVersion(c.it.Key())
		if written <= number {
			return c.it.Value(), nil
		}
		if steps == stepsBeforeSeek {
			c.key = append(c.key[:0], key...)
			return c.get(c.key, number)
		}
		ok = c.next(c.limit)
	}
	return nil, c.err()
}

// changedKeys returns, sorted, the first keys in r that the snapshots wrote. If
// there are more, rest is the next one.
func (c *cursor) changedKeys(snapshots span, r Range) (keys [][]byte, rest []byte, err error) {
	trim := func() {
		slices.SortFunc(keys, bytes.Compare)
		if keys = slices.CompactFunc(keys, bytes.Equal); len(keys) > chunkKeys {
			keys, rest, r.Hi = keys[:chunkKeys], keys[chunkKeys], keys[chunkKeys]
		}
	}
	end := numbered(nil, changesSpace, snapshots.last+1)
	taken := 0 // from the current snapshot
	for ok := c.seekTo(changeKey(nil, snapshots.first, r.Lo), end); ok; {
		number, key := binary.BigEndian.Uint64(c.it.Key()[1:]), c.it.Key()[9:]
		switch {
		case bytes.Compare(key, r.Lo) < 0:
			ok = c.seekTo(changeKey(nil, number, r.Lo), end)
		case !r.Contains(key):
			ok, taken = c.seekTo(changeKey(nil, number+1, r.Lo), end), 0
		default:
			keys = append(keys, bytes.Clone(key))
			if taken++; taken > chunkKeys || len(keys) > 2*chunkKeys {
				trim()
				taken = 0
			}
			ok = c.next(end)
		}
	}
	trim()
	return keys, rest, c.err()
}

// Splits returns rising keys inside r that divide a Diff into parts of a few
// megabytes or more. It reads no records: it goes by where tables begin.
func (c *Catalog) Splits(from, to tree.Snapshot, r Range) ([][]byte, error) {
	db, err := c.acquire()
	if err != nil {
		return nil, err
	}
	defer c.release()
	tables := Range{r.within(FilesSpace).Lo, r.within(NamesSpace).Hi}
	if from.Number != 0 {
		tables = Range{numbered(nil, changesSpace, from.Number+1), numbered(nil, changesSpace, to.Number+1)}
	}
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(tables.Lo, tables.Hi))
	if err != nil {
		return nil, err
	}
	type sample struct {
		key  []byte
		size uint64
	}
	var samples []sample
	var total uint64
	for _, table := range slices.Concat(levels...) {
		key := table.Smallest.UserKey
		if len(key) <= suffixLen || !tables.Contains(key) {
			continue
		}
		if key[0] == changesSpace {
			key = key[9:]
		} else {
			key, _ = splitVersion(key)
		}
		if _, ok := ParseKey(key); ok && r.Contains(key) {
			samples, total = append(samples, sample{key, table.Size}), total+table.Size
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return bytes.Compare(a.key, b.key) })
	var splits [][]byte
	var size uint64
	for _, s := range samples {
		if size >= max(total/maxSplits, leastSplitBytes) && bytes.Compare(s.key, r.Lo) > 0 {
			splits, size, r.Lo = append(splits, bytes.Clone(s.key)), 0, s.key
		}
		size += s.size
	}
	return splits, nil
}
