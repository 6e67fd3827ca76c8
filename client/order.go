package client

import (
	"context"
	"io/fs"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/tree"
)

// An order's names are looked up orderBatch at a time, of which orderLookups may wait at once.
const orderBatch, orderLookups = 64, 16

// Order says which files the program will read next, in order, by the names that Open takes. The FS then fetches
// them a little ahead of the reads, so the list may name more than the stores hold. It keeps the slice, which must not change.
//
// Several readers may share an order or give their own, and each epoch may have a new one. The 64 that were last used are
// kept. A program that leaves its order loses only time. Order fails if the first name is no regular file's, and passes over later such names.
func (f *FS) Order(names []string) error {
	if len(names) == 0 {
		return nil
	}
	if e, err := f.resolve("order", names[0], true); err != nil {
		return err
	} else if !e.IsRegular() {
		return &fs.PathError{Op: "order", Path: names[0], Err: fs.ErrInvalid}
	}
	f.view.Order(orderList{f, names}, f.view.Account())
	return nil
}

// orderList implements view.List.
type orderList struct {
	fs    *FS
	names []string
}

func (l orderList) Files(ctx context.Context, from int64) iter.Seq2[tree.Stub, tree.Holes] {
	return func(yield func(tree.Stub, tree.Holes) bool) {
		for names := range slices.Chunk(l.names[from:], orderBatch) {
			for _, e := range l.lookUp(names) {
				if ctx.Err() != nil || !yield(e.Stub(), e.Holes) {
					return
				}
			}
		}
	}
}

// lookUp gives nothing for a name that is no regular file's.
func (l orderList) lookUp(names []string) []tree.Attr {
	files := make([]tree.Attr, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(orderLookups)
	for i, name := range names {
		lookups.Go(func() error {
			if e, err := l.fs.resolve("order", name, true); err == nil && e.IsRegular() {
				files[i] = e.Attr
			}
			return nil
		})
	}
	_ = lookups.Wait()
	return files
}

func (l orderList) Paths(from int64) iter.Seq2[int64, string] {
	return func(yield func(int64, string) bool) {
		for line := from; line < int64(len(l.names)); line++ {
			if !yield(line, l.names[line]) {
				return
			}
		}
	}
}

func (orderList) Close() {}
