package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"farsnap/internal/model/tree"
)

// chunkBytes bounds the memory of the changes that are worked on at once.
const chunkBytes = 20 << 20

// errEnough ends a walk early.
var errEnough = errors.New("enough")

// span is the snapshot numbers from first to last, listed or not.
type span struct{ first, last uint64 }

// changes returns the stored keys of the snapshots' changes.
func (s span) changes() Range {
	return Range{numbered(nil, changesSpace, s.first), numbered(nil, changesSpace, s.last+1)}
}

// Diff calls fn, in key order and while it returns true, for each record in r
// that differs between two complete snapshots, with its value in the later one.
// From the zero snapshot, that is all of them. Otherwise the cost follows the
// changes between the two. The slices are good until fn returns.
func (c *Catalog) Diff(ctx context.Context, from, to tree.Snapshot, r Range, fn func(key, value []byte) bool) error {
	// A whole tree and one snapshot's changes are stored in order, and need no merging.
	if from.Number == 0 || from.Number+1 == to.Number {
		return c.readBulk(func(cur *cursor) error {
			if err := cur.expect(to); err != nil {
				return err
			}
			if from.Number == 0 {
				return cur.scanTree(r, to.Number, fn)
			}
			if err := cmp.Or(cur.expect(from), ctx.Err()); err != nil {
				return err
			}
			end := span{to.Number, to.Number}.changes().Hi
			if len(r.Hi) > 0 {
				end = changeKey(nil, to.Number, r.Hi)
			}
			return cur.each(changeKey(nil, to.Number, r.Lo), end, func(stored, value []byte) bool { return fn(stored[9:], value) })
		})
	}
	err := c.eachChange(ctx, from, to, r, func(cur *cursor, ch change) error {
		// A version differs from the one before it, so only a record that was written
		// more than once can be back where it began.
		if ch.repeated {
			if before, err := cur.get(ch.key, from.Number); err != nil || bytes.Equal(before, ch.value) {
				return err
			}
		}
		if !fn(ch.key, ch.value) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// change is the last version of a record that a span of snapshots wrote.
type change struct {
	key, value []byte
	number     uint64
	repeated   bool // the span wrote others before it
}

func (ch change) size() int { return 64 + len(ch.key) + len(ch.value) }

// eachChange calls fn, in key order, for the records in r that were written after
// `from` and up to `to`. It lends fn a cursor on the view that it reads.
func (c *Catalog) eachChange(ctx context.Context, from, to tree.Snapshot, r Range, fn func(*cursor, change) error) error {
	return c.readBulk(func(cur *cursor) error {
		if err := cmp.Or(cur.expect(to), cur.expect(from)); err != nil {
			return err
		}
		if from.Number > to.Number {
			return fmt.Errorf("no diff leads back from snapshot %d to %d", from.Number, to.Number)
		}
		return cur.eachChange(ctx, span{from.Number + 1, to.Number}, r, fn)
	})
}

func (c *cursor) eachChange(ctx context.Context, snapshots span, r Range, fn func(*cursor, change) error) error {
	for {
		changes, rest, err := c.changes(snapshots, r)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, ch := range changes {
			if err := fn(c, ch); err != nil {
				return err
			}
		}
		r.Lo = rest
		if rest == nil {
			return nil
		}
	}
}

// changes returns the first of the snapshots' changes in r, by key. If there are
// more, rest is the next key.
func (c *cursor) changes(snapshots span, r Range) (changes []change, rest []byte, err error) {
	size := 0
	trim := func(limit int) {
		var next []byte
		if changes, size, next = mergeChanges(changes, limit); next != nil {
			rest, r.Hi = next, next
		}
	}
	end := snapshots.changes().Hi
	for ok := c.seekTo(changeKey(nil, snapshots.first, r.Lo), end); ok; {
		number, key := binary.BigEndian.Uint64(c.it.Key()[1:]), c.it.Key()[9:]
		switch {
		case bytes.Compare(key, r.Lo) < 0:
			ok = c.seekTo(changeKey(nil, number, r.Lo), end)
		case !r.Contains(key):
			ok = c.seekTo(changeKey(nil, number+1, r.Lo), end)
		default:
			both := slices.Concat(key, c.it.Value())
			if len(changes) == cap(changes) {
				changes = slices.Grow(changes, len(changes)) // append would grow it by quarters.
			}
			changes = append(changes, change{key: both[:len(key):len(key)], value: both[len(key):], number: number})
			if size += changes[len(changes)-1].size(); size > chunkBytes {
				trim(chunkBytes / 2)
			}
			ok = c.next(end)
		}
	}
	trim(chunkBytes)
	return changes, rest, c.err()
}

// mergeChanges sorts changes and keeps the last for each key, up to about
// limit bytes of them. It returns the first key that it left out, if any.
func mergeChanges(changes []change, limit int) (merged []change, size int, rest []byte) {
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.number, a.number)) })
	merged = changes[:0]
	for _, ch := range changes {
		if n := len(merged); n > 0 && bytes.Equal(merged[n-1].key, ch.key) {
			merged[n-1].repeated = true
			continue
		}
		if size >= limit {
			return merged, size, ch.key
		}
		merged, size = append(merged, ch), size+ch.size()
	}
	return merged, size, nil
}
