package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"reflect"
	"sync"

	"farsnap/internal/catalog/extsort"
	"farsnap/internal/model/tree"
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

// Compare calls fn, one call at a time and in no order, for each name that differs between a snapshot
// and the files that scan emits. Content versions don't count, since a driver
// doesn't know them. It changes nothing.
func (c *Catalog) Compare(ctx context.Context, s tree.Snapshot, scan func(tree.Emit) error, fn func(Mismatch) error) error {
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
	if err := sortFiles(ctx, sorted, scan, func(into *recorder, f *tree.File) { into.file(f, tree.Version{}, nil) }); err != nil {
		return err
	}
	var mu sync.Mutex // for fn, and for cur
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
		if m.Stored != nil && m.Scanned != nil && agree(was, &is) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return fn(m)
	}
	return inParallel(ctx, Workers(), Range{}.Cut(sorted.Splits(4*Workers())), func(r Range) error {
		mu.Lock()
		own, err := cur.clone()
		mu.Unlock()
		if err != nil {
			return err
		}
		defer own.close()
		return own.pairNames(ctx, r, s.Number, sorted, report)
	})
}

// agree allows for what may differ with no change to the file: deduplication alters
// its count of blocks and its holes, and an earlier release stored no holes, and xattrs
// that are now omitted. Gaps are marked by the source, and not by its driver.
func agree(stored tree.Attr, scanned *tree.Attr) bool {
	stored.Blocks, stored.Holes = scanned.Blocks, scanned.Holes
	stored.SetGap(scanned.IsGap())
	if scanned.XattrsOmitted() {
		stored.LimitXattrs(int(stored.Nlink))
	}
	return reflect.DeepEqual(&stored, scanned)
}

// pairNames calls report for each name in r that a snapshot or sorted has, with both values.
func (c *cursor) pairNames(ctx context.Context, r Range, number uint64, sorted *extsort.Sorter, report func(key, stored, scanned []byte) error) error {
	r = r.within(NamesSpace)
	var scanErr error
	next, stop := iter.Pull2(func(yield func(key, value []byte) bool) { scanErr = c.scan(r, number, yield) })
	defer stop()
	key, stored, more := next()
	// unscanned reports the stored names before end.
	unscanned := func(end []byte) (err error) {
		for ; more && err == nil && bytes.Compare(key, end) < 0; key, stored, more = next() {
			err = cmp.Or(report(key, stored, nil), ctx.Err())
		}
		return cmp.Or(err, scanErr, ctx.Err())
	}
	err := sorted.Merge(r.Lo, r.Hi, func(scannedKey, scanned []byte) error {
		if err := unscanned(scannedKey); err != nil {
			return err
		}
		if !more || !bytes.Equal(key, scannedKey) {
			return report(scannedKey, nil, scanned)
		}
		err := report(key, stored, scanned)
		key, stored, more = next()
		return err
	})
	if err != nil {
		return err
	}
	return unscanned(r.Hi)
}
