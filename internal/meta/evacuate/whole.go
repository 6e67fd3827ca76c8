package evacuate

import (
	"cmp"
	"context"
	"sync"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
	"farsnap/internal/store/disk"
)

const (
	// pageFiles is how many names are read from the catalog at once.
	pageFiles = 1024
	// maxLinked bounds the files with several names that a walk remembers. Any others come once for each name.
	maxLinked = 1 << 20
)

// MoveWhole is Move for pins on a head that the site may soon delete. No later snapshot shows which of
// their files will change, so the stores keep all. The pins keep their hold for as long as it lasts.
func (e *Evacuator) MoveWhole(ctx context.Context, pins []*pb.Pin) {
	e.moveAll(ctx, pins, e.Control.BeginWholeMove, e.divideWhole)
}

// divideWhole gives each subtree of each slice a lot of its own, with all of its files.
func (e *Evacuator) divideWhole(_ context.Context, all []*slice) (lots []*lot, done func()) {
	for _, s := range all {
		var reaches []reach
		reaches, s.unsearched = e.reachesOf(s)
		var measured sync.Once
		var misfit error
		for _, r := range reaches {
			pins := disk.Range{Subtree: r.path, First: s.snapshot.Number, Last: s.snapshot.Number}
			lots = append(lots, newLot(pins, []*slice{s}, func(ctx context.Context, fn func(file) error) error {
				measured.Do(func() { misfit = e.checkFit(ctx, reaches) })
				if misfit != nil {
					return misfit
				}
				return e.eachReachable(ctx, []reach{r}, fn)
			}))
		}
	}
	return lots, func() {}
}

// checkFit keeps what is far too large, even compressed, from beginning to cross the link.
func (e *Evacuator) checkFit(ctx context.Context, reaches []reach) error {
	room := e.Stores.Capacity(ctx)
	return e.eachReachable(ctx, reaches, func(f file) error {
		if room -= min(f.stub.Size, f.allocated); room < 0 {
			return store.ErrNoRoom
		}
		return nil
	})
}

// eachReachable takes subtrees of one snapshot.
func (e *Evacuator) eachReachable(ctx context.Context, reaches []reach, fn func(file) error) error {
	snapshot := reaches[0].Snapshot
	reader, err := e.Catalog.At(snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	linked := map[tree.Ino]bool{}
	once := func(a *tree.Attr) error {
		if linked[a.Ino] {
			return nil
		} else if a.Nlink > 1 && len(linked) < maxLinked {
			linked[a.Ino] = true
		}
		return fn(fileOf(a, snapshot.Number))
	}
	for _, r := range reaches {
		top, err := reader.Stat(r.Top)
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
