package warm

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/reader/site"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

const (
	auditFiles = 16384
	auditsOut  = 8
	// evictBlocks is the most that a store takes in one call.
	evictBlocks = 8192
	// evictWait is how long one store may take over those before the next is asked.
	evictWait = 30 * time.Second
)

// auditor does an estimate or an evict. It names files to the stores, which name the
// blocks that they have. So the size of a file costs nothing, only what is hydrated.
type auditor struct {
	*callPool
	site     *site.Site
	totals   *tally
	evicting bool
	view     *view.View // of next
	next     []file
}

func (a *auditor) add(v *view.View, files []file) error {
	if v != a.view { // Two views may have two versions of one inode.
		a.flush()
	}
	for some := range slices.Chunk(files, auditFiles) {
		if a.view, a.next = v, append(a.next, some...); len(a.next) >= auditFiles {
			a.flush()
		}
	}
	return nil
}

func (a *auditor) flush() {
	if files := a.next; len(files) > 0 {
		a.next = nil
		a.calls.Go(func() error { return a.do(files) })
	}
}

func (a *auditor) do(files []file) error {
	total := a.totals.found(files)
	slices.SortFunc(files, func(x, y file) int { return cmp.Compare(x.stub.Ino, y.stub.Ino) })

	var held, kept int64
	var evictable []block.ID
	err := a.holdings(files, func(f *file, id block.ID) (err error) {
		held += f.share(id)
		if a.evicting {
			if evictable = append(evictable, id); len(evictable) == evictBlocks {
				evictable, err = evictable[:0], a.evict(evictable)
			}
		}
		return err
	})
	if err == nil && len(evictable) > 0 {
		err = a.evict(evictable)
	}
	if err == nil && a.evicting && held > 0 {
		err = a.holdings(files, func(f *file, id block.ID) error {
			kept += f.share(id)
			return nil
		})
	}
	if err != nil {
		return err
	}
	a.totals.update(func(r *Report) {
		r.DoneBytes, r.MissingBytes = plus(r.DoneBytes, total), plus(r.MissingBytes, total-held)
		if a.evicting {
			r.EvictedBytes, r.KeptBytes = r.EvictedBytes+max(held-kept, 0), r.KeptBytes+kept
		}
	})
	return nil
}

// evict asks the first store that answers, which passes the word to the others.
func (a *auditor) evict(ids []block.ID) error {
	stores, err := a.stores()
	for _, store := range stores {
		ctx, cancel := context.WithTimeout(a.ctx, evictWait)
		_, err = a.site.Store(store.Address).Evict(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids)})
		cancel()
		if err == nil {
			return nil
		}
	}
	return cmp.Or(a.ctx.Err(), noStore(status.Convert(err).Message()))
}
