package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/catalog/extsort"
	"farsnap/internal/model/tree"
)

const maxSortBuffers = 16

// sortBufferBytes is the size of each of a sort's buffers. A whole tree gets
// larger ones, to keep its runs few.
var sortBufferBytes = [...]int{Changes: 8 << 20, Full: 32 << 20}

// Fold adds the snapshot `next`, from the files that produce emits: those
// of a driver's Changes since the one before it, or of its Scan. Numbers may skip. Fold
// assigns content versions, and returns next with its digest and count. In mode
// Full all contents are new. After an error, nothing has changed. Changes that
// can't all be right are tree.ErrNoDiff.
func (c *Catalog) Fold(ctx context.Context, next tree.Snapshot, mode Mode, produce func(tree.Emit) error) (tree.Snapshot, error) {
	b, err := c.Begin(ctx, next.Number, mode)
	if err != nil {
		return tree.Snapshot{}, err
	}
	defer b.Close()
	if err := b.fold(ctx, next.Version(), produce); err != nil {
		b.giveUpRoom()
		return tree.Snapshot{}, fmt.Errorf("add snapshot %d to the catalog: %w", next.Number, err)
	}
	next.Digest, next.Entries = b.sum.digest, b.sum.entries
	if err := b.Commit(ctx, next); err != nil {
		return tree.Snapshot{}, fmt.Errorf("add snapshot %d to the catalog: %w", next.Number, err)
	}
	return c.Before(next.Number + 1), nil
}

func (b *Batch) fold(ctx context.Context, fresh tree.Version, produce func(tree.Emit) error) error {
	records, err := b.catalog.newSorter(b.mode)
	if err != nil {
		return err
	}
	defer records.Close()
	records.Shrinks = b.mode == Full // Its spill is nearly as large as the catalog.
	if b.mode == Changes {
		err = b.sortChanges(ctx, records, fresh, produce)
	} else {
		err = sortFiles(ctx, records, produce, func(into *recorder, f *tree.File) { into.file(f, fresh, nil) })
	}
	if err != nil {
		return err
	}
	err = inParallel(ctx, min(AllWorkers(), records.Merges()), Range{}.Cut(records.Splits(maxSplits)), func(r Range) error {
		return b.write(r, func(w *writer) error {
			if b.mode == Changes && w.old != nil {
				return inherit(w, func(put func(key, value []byte) error) error { return mergeRecords(records, r, put) })
			}
			return mergeRecords(records, r, w.put)
		})
	})
	switch {
	case err != nil:
		return err
	case b.sum.entries == 0:
		return errors.New("the driver reported no top directory")
	case b.unmatched != tree.Digest{}:
		return fmt.Errorf("%w: the driver gave a file a name without reporting the file that had it", tree.ErrNoDiff)
	}
	return nil
}

func (c *Catalog) newSorter(mode Mode) (*extsort.Sorter, error) {
	sorter, err := c.NewSorter(min(AllWorkers(), maxSortBuffers), sortBufferBytes[mode])
	if err == nil && c.options.GiveWay != nil {
		sorter.GiveWay = c.options.GiveWay
	}
	return sorter, err
}

func inParallel(ctx context.Context, workers int, parts []Range, fn func(Range) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, part := range parts {
		group.Go(func() error {
			if err := running.Err(); err != nil {
				return err
			}
			return fn(part)
		})
	}
	return group.Wait()
}

// sortFiles checks the files that produce emits, and sorts the records that
// `record` makes of each.
func sortFiles(ctx context.Context, sorter *extsort.Sorter, produce func(tree.Emit) error, record func(*recorder, *tree.File)) error {
	err := produce(func(files []tree.File) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return sorter.Add(func(buffer *extsort.Buffer) error {
			into := recorder{buffer: buffer}
			var f tree.File
			for i := range files {
				f = files[i]
				if err := checkFile(&f); err != nil {
					return err
				}
				f.Attr.LimitXattrs(len(f.Links))
				record(&into, &f)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return sorter.Finish()
}

func checkFile(f *tree.File) error {
	a := &f.Attr
	if a.Ino == 0 || a.Ino >= 1<<63 || a.Size < 0 {
		return fmt.Errorf("the driver reported inode %d with size %d", a.Ino, a.Size)
	}
	for _, l := range f.Links {
		legal := l.Parent != 0 && l.Name != "" && len(l.Name) <= tree.MaxName && strings.IndexByte(l.Name, 0) < 0 && strings.IndexByte(l.Name, '/') < 0
		if a.Ino == tree.Root {
			legal = l == tree.Link{}
		}
		if !legal {
			return fmt.Errorf("the driver reported the name %q in directory %d for inode %d", l.Name, l.Parent, a.Ino)
		}
	}
	for _, x := range a.Xattrs {
		if x.Name == "" {
			return fmt.Errorf("the driver reported an extended attribute without a name for inode %d", a.Ino)
		}
	}
	return nil
}

// recorder puts records into a sort.
type recorder struct {
	buffer     *extsort.Buffer
	key, value []byte
	// formerly, if set, is a key under which the base has the file's contents. It
	// follows the attributes in the sort, until inherit takes it off.
	formerly []byte
}

// file records f, with that version if it has contents, in place of an inode
// that had the old names.
func (r *recorder) file(f *tree.File, contents tree.Version, old map[tree.Link]bool) {
	a := f.Attr
	a.Version = (tree.Version{})
	if a.IsRegular() {
		a.Version = contents
	}
	r.value = append(tree.AppendAttr(r.value[:0], &a, &tree.Usual), r.formerly...)
	for _, l := range f.Links {
		r.key = nameKey(r.key[:0], l)
		r.buffer.Put(r.key, r.value)
		if old[l] {
			delete(old, l)
			continue
		}
		r.key = fileKey(r.key[:0], a.Ino, l)
		r.buffer.Put(r.key, Present)
	}
	for l := range old {
		r.key = nameKey(r.key[:0], l)
		r.buffer.Put(r.key, nil)
		r.key = fileKey(r.key[:0], a.Ino, l)
		r.buffer.Put(r.key, nil)
	}
}

// mergeRecords gives put one record for each key in r. Where one file has left a
// name and another has taken it, the deletion is dropped.
func mergeRecords(records *extsort.Sorter, r Range, put func(key, value []byte) error) error {
	var key, value []byte
	err := records.Merge(r.Lo, r.Hi, func(nextKey, nextValue []byte) error {
		switch {
		case !bytes.Equal(key, nextKey):
			if key != nil {
				if err := put(key, value); err != nil {
					return err
				}
			}
			key = append(key[:0], nextKey...)
		case len(nextValue) == 0:
			return nil
		case len(value) > 0:
			k, _ := ParseKey(key)
			return fmt.Errorf("the driver reported the name %q in directory %d twice", k.Name, k.Parent)
		}
		value = append(value[:0], nextValue...)
		return nil
	})
	if err != nil || key == nil {
		return err
	}
	return put(key, value)
}
