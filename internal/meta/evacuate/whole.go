package evacuate

import (
	"cmp"
	"context"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// pageFiles is how many names are read from the catalog at once.
const pageFiles = 1024

// MoveWhole is Move for pins on a head that the site may soon delete. No later snapshot shows which of
// their files will change, so the stores keep all. The pins keep their hold for as long as it lasts.
func (e *Evacuator) MoveWhole(ctx context.Context, pins []*pb.Pin) {
	e.moveAll(ctx, pins, e.Control.BeginWholeMove, apart)
}

// eachFileIfAllFit gives fn all that a route reaches. What is far too large, even compressed, mustn't begin to cross the link.
func (e *Evacuator) eachFileIfAllFit(ctx context.Context, r route, fn func(file) error) error {
	room := e.Stores.Capacity(ctx)
	err := e.eachReachable(ctx, r, func(f file) error {
		if room -= min(f.stub.Size, f.allocated); room < 0 {
			return store.ErrNoRoom
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.eachReachable(ctx, r, fn)
}

func (e *Evacuator) eachReachable(ctx context.Context, r route, fn func(file) error) error {
	subtrees, err := e.subtreesOf(r)
	if err != nil {
		return err
	}
	reader, err := e.Catalog.At(r.snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	linked := map[tree.Ino]bool{}
	once := func(a *tree.Attr) error {
		if linked[a.Ino] {
			return nil
		} else if a.Nlink > 1 && len(linked) < maxListed {
			linked[a.Ino] = true
		}
		return fn(file{a.Stub(), a.Holes, a.Blocks * 512})
	}
	for _, subtree := range subtrees {
		top, err := reader.Stat(subtree.Top)
		if err == nil {
			err = eachBelow(ctx, reader, top.Attr, once)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachBelow gives fn a file, or those under a directory.
func eachBelow(ctx context.Context, reader *catalog.Reader, top tree.Attr, fn func(*tree.Attr) error) error {
	if top.IsRegular() {
		return fn(&top)
	}
	for after, more := "", top.IsDir(); more; {
		var page []tree.Attr
		err := reader.List(top.Ino, after, func(name []byte, a *tree.Attr) bool {
			page, after = append(page, *a), string(name)
			return len(page) < pageFiles
		})
		for i := 0; i < len(page) && err == nil; i++ {
			err = eachBelow(ctx, reader, page[i], fn)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		more = len(page) == pageFiles
	}
	return nil
}
