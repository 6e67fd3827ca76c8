package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"

	"farsnap/internal/driver"
	"farsnap/internal/tree"
)

// Verify reads all of a snapshot and recomputes its digest. A mismatch is both
// ErrCorrupt and ErrDigest.
func (c *Catalog) Verify(ctx context.Context, s tree.Snapshot) error {
	return c.VerifyWithProgress(ctx, s, func(int64) {})
}

// VerifyWithProgress is Verify, telling now and then about how many entries are done.
func (c *Catalog) VerifyWithProgress(ctx context.Context, s tree.Snapshot, progress func(entries int64)) error {
	splits, err := c.Splits(tree.Snapshot{}, s, Range{})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var sum tally
	var records int64 // two for each entry
	err = inParallel(ctx, Workers(), Range{}.Cut(splits), func(r Range) error {
		var part tally
		var count int64
		err := c.Diff(ctx, tree.Snapshot{}, s, r, func(key, value []byte) bool {
			part.add(key, value)
			count++
			return true
		})
		mu.Lock()
		defer mu.Unlock()
		sum, records = sum.plus(part), records+count
		progress(records / 2)
		return err
	})
	if err != nil {
		return err
	}
	if err := sum.matches(s); err != nil {
		return c.check(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	return nil
}

// Mismatch is a name on which the catalog and the file system disagree. The side
// that lacks it is nil.
type Mismatch struct {
	tree.Link
	Stored, Scanned *tree.Attr
}

// Compare calls fn, in key order, for each name that differs between a snapshot
// and the files that scan emits. Content versions don't count, since a driver
// doesn't know them. It changes nothing.
func (c *Catalog) Compare(ctx context.Context, s tree.Snapshot, scan func(driver.Emit) error, fn func(Mismatch) error) error {
	cur, err := c.newCursor()
	if err != nil {
		return err
	}
	defer cur.close()
	if err := cur.expect(s); err != nil {
		return err
	}
	sorted, err := c.newSorter(Full)
	if err != nil {
		return err
	}
	defer sorted.Close()
	if err := sortFiles(ctx, sorted, scan, func(into *recorder, f *driver.File) { into.file(f, tree.Version{}, nil) }); err != nil {
		return err
	}
	report := func(key, stored, scanned []byte) error {
		k, _ := ParseKey(key)
		m := Mismatch{Link: tree.Link{Parent: k.Parent, Name: string(k.Name)}}
		var was, is tree.Attr
		if len(stored) > 0 {
			if err := decodeAttr(stored, &was); err != nil {
				return c.check(err)
			}
			m.Stored, was.Version = &was, tree.Version{}
			var stack [128]byte
			if bytes.Equal(tree.AppendAttr(stack[:0], &was, &tree.Usual), scanned) {
				return nil
			}
		}
		if len(scanned) > 0 {
			if _, err := tree.DecodeAttr(scanned, &is, &tree.Usual); err != nil {
				return err
			}
			m.Scanned = &is
		}
		return fn(m)
	}
	rest := Range{}.within(NamesSpace)
	// unscanned reports the stored names from rest.Lo up to end.
	unscanned := func(end []byte) (err error) {
		scanErr := cur.scan(Range{rest.Lo, end}, s.Number, func(key, stored []byte) bool {
			err = report(key, stored, nil)
			return err == nil
		})
		return cmp.Or(scanErr, err, ctx.Err())
	}
	err = sorted.Merge([]byte{NamesSpace}, nil, func(key, scanned []byte) error {
		if err := unscanned(key); err != nil {
			return err
		}
		rest.Lo = pastVersions(rest.Lo[:0], key)
		stored, err := cur.get(key, s.Number)
		if err != nil {
			return err
		}
		return report(key, stored, scanned)
	})
	if err != nil {
		return err
	}
	return unscanned(rest.Hi)
}
