package view

import (
	"slices"
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

const maxQueuedMisses = 1024

// filling carries out what prefetch.Regions decides.
type filling struct {
	view      *View
	forecast  *forecast
	hasOpened func(tree.Stub) bool
	guide     *guiding
	misses    chan prefetch.Miss

	sync.Mutex
	*prefetch.Regions
}

// missed takes a read that had to ask a store.
func (f *filling) missed(file tree.Stub, m prefetch.Miss) {
	if m.Counts(file, f.view.looksAhead()) {
		f.offer(m)
	}
}

// offer doesn't wait. A miss that finds the queue full is dropped.
func (f *filling) offer(m prefetch.Miss) {
	select {
	case f.misses <- m:
	default:
	}
}

// run turns misses into fills, until the view closes.
func (f *filling) run() {
	v := f.view
	for {
		var m prefetch.Miss
		select {
		case m = <-f.misses:
		case <-v.ctx.Done():
			return
		}
		around := v.ancestors(m.Dir)
		f.Lock()
		unmeasured := f.Credit(m, around)
		f.Unlock()
		for _, dir := range unmeasured {
			size, _ := v.host.site.Catalog().Measure(v.ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir)})
			f.Lock()
			f.Measured(dir, size)
			f.Unlock()
			if size.GetTooLarge() {
				break
			}
		}
		b := f.newBatcher()
		f.Lock()
		fill, chosen := f.Choose(m, around, v.budget.Spare(b.account), v.stats.region.ReadBlocks.Load())
		f.Unlock()
		if chosen {
			v.background.Go(func() {
				defer f.guide.runOver(fill.Dir)()
				brought := b.run(fill)
				f.Lock()
				defer f.Unlock()
				f.Filled(fill, brought)
			})
		}
	}
}

// bring fetches blocks into memory as a fill would, as far as the budget and the room go.
func (f *filling) bring(ids []block.ID) {
	b := f.newBatcher()
	for next := range b.batches(slices.Values(ids)) {
		if !b.bring(next) {
			break
		}
	}
	b.await(func() bool { return false })
}
