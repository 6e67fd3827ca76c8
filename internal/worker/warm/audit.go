package warm

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	auditFiles = 16384
	auditsOut  = 8
	// evictBlocks is the most that a store takes in one call.
	evictBlocks = 8192
	// evictWait is how long one store may take over those before the next is asked.
	evictWait = 30 * time.Second
	// doubtWait is how long a warm goes on asking for a silent store, while the others lack some of what was fetched.
	doubtWait = 30 * time.Second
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
	// doubtEnds is set for a warm's last check. The time runs from its first call.
	doubtEnds func() time.Time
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
	var err error
	if !a.evicting {
		held, err = a.measure(files, total)
	} else if held, err = a.evictAll(files); err == nil && held > 0 {
		kept, err = a.measure(files, total)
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

// measure returns how many of the files' total bytes the stores have.
func (a *auditor) measure(files []file, total int64) (int64, error) {
	for skip := a.totals.report().SilentStores; ; skip = nil {
		var held int64
		silent, err := a.holdings(files, skip, func(f *file, id block.ID) error {
			held += f.share(id)
			return nil
		})
		if held == total || len(silent) == 0 || a.doubtEnds == nil || time.Now().After(a.doubtEnds()) {
			a.totals.silent(silent)
			return held, err
		}
		if !monitor.Sleep(a.ctx, reportInterval) {
			return 0, a.ctx.Err()
		}
	}
}

// evictAll returns how many of the files' bytes the stores had.
func (a *auditor) evictAll(files []file) (held int64, err error) {
	var evictable []block.ID
	silent, err := a.holdings(files, a.totals.report().SilentStores, func(f *file, id block.ID) (err error) {
		held += f.share(id)
		if evictable = append(evictable, id); len(evictable) == evictBlocks {
			evictable, err = evictable[:0], a.evict(evictable)
		}
		return err
	})
	a.totals.silent(silent)
	if err == nil && len(evictable) > 0 {
		err = a.evict(evictable)
	}
	return held, err
}

// evict asks the first store that answers, which passes the word to the others.
func (a *auditor) evict(ids []block.ID) error {
	stores, err := a.stores(a.totals.report().SilentStores)
	for _, store := range stores {
		ctx, cancel := context.WithTimeout(a.ctx, evictWait)
		err = site.Persist(ctx, site.ReportPatience, func() error {
			_, err := a.site.Store(store.Address).Evict(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids)})
			return err
		})
		cancel()
		if err == nil {
			return nil
		}
	}
	return cmp.Or(a.ctx.Err(), noStore(status.Convert(err).Message()))
}
