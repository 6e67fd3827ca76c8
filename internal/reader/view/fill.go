package view

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const maxQueuedMisses = 1024

// filling carries out what prefetch.Regions decides. Cold files come by the site's plans (plan.go), and hydrated ones from the stores.
type filling struct {
	view      *View
	forecast  *forecast
	hasOpened func(tree.Stub) bool
	guide     *guiding
	misses    chan miss
	crowd     func() int64
	scouting  atomic.Bool
	opened    openedFiles
	starting  *starting
	heldPlans atomic.Int32 // that wait for their turn at the site

	sync.Mutex
	*prefetch.Regions
}

// miss is a read that has waited for a store, or with begun one that is about to.
type miss struct {
	prefetch.Miss
	begun bool
}

// missed takes a read that had to ask a store.
func (f *filling) missed(file tree.Stub, m prefetch.Miss) {
	if m.Counts(file, f.view.looksAhead()) {
		f.queue(miss{Miss: m})
	}
}

// expect takes a file in a directory that is about to be asked for, and will probably be cold.
func (f *filling) expect(dir tree.Ino) { f.queue(miss{Miss: prefetch.Miss{Dir: dir}, begun: true}) }

// queue doesn't wait. A miss that finds the queue full is dropped.
func (f *filling) queue(m miss) {
	select {
	case f.misses <- m:
	default:
	}
}

// run turns misses into fills, until the view closes.
func (f *filling) run() {
	var last prefetch.Miss
	for {
		select {
		case m := <-f.misses:
			if !m.begun {
				last = m.Miss
				f.answer(last)
			} else if last.Cold && !last.Long && f.scouting.CompareAndSwap(false, true) {
				like := last
				like.Dir, like.Crowd = m.Dir, f.crowd()
				f.view.background.Go(func() { f.scout(like) })
			}
		case <-f.view.ctx.Done():
			return
		}
	}
}

// answer starts a fill, if a miss has earned one.
func (f *filling) answer(m prefetch.Miss) {
	v := f.view
	around := v.regionsAround(m.Dir)
	// A follower needs the changed files itself, since its list brings the old ones.
	if !m.Long && m.Since == 0 && f.guide.follow.taken(around) {
		if !m.Cold {
			f.guide.follow.givesWay()
			return
		}
		m.Following = true // Its budget may yet help the plan.
	}
	f.Lock()
	unmeasured := f.Credit(m, around)
	f.Unlock()
	f.measure(unmeasured)
	account := prefetch.Site
	if v.looksAhead() {
		account = prefetch.Link
	}
	f.Lock()
	fill, chosen := f.Choose(m, around, v.budget.Spare(account), v.stats.region.ReadBlocks.Load())
	f.Unlock()
	if chosen {
		v.background.Go(func() {
			fill.Yields = fill.Since == 0 && f.starting.yields(fill.Dir)
			if !fill.HydrateOnly && fill.Since == 0 {
				f.guide.follow.takes(fill.Dir)
			}
			if !fill.HydrateOnly || fill.Long {
				defer f.guide.runOver(fill.Dir)()
			}
			brought := f.carryOut(fill)
			f.Lock()
			defer f.Unlock()
			f.Filled(fill, brought)
		})
	}
}

// underWay reports whether any of some directories is being filled with its short files.
func (f *filling) underWay(dirs []tree.Ino) bool {
	f.Lock()
	defer f.Unlock()
	return f.Filling(dirs)
}

// carryOut reports whether a fill has brought much. Only one that has files cross the link needs a plan.
func (f *filling) carryOut(fill selection.Fill) bool {
	switch {
	case !f.view.looksAhead():
		return f.takeHydrated(fill, prefetch.Site)
	case fill.Hydrated && !fill.HydrateOnly:
		return f.takeHydrated(fill, unpaid)
	}
	return f.followPlan(fill)
}

// scout measures the region that a miss is about to earn, and has it listed here and at the site, while the job waits for that anyway.
func (f *filling) scout(m prefetch.Miss) {
	defer f.scouting.Store(false)
	v := f.view
	around := v.regionsAround(m.Dir)
	foresee := func() ([]tree.Ino, tree.Ino) {
		f.Lock()
		defer f.Unlock()
		return f.Foresee(m, around, v.budget.Spare(prefetch.Link), v.stats.region.ReadBlocks.Load())
	}
	unmeasured, dir := foresee()
	if unmeasured != nil {
		f.measure(unmeasured)
		_, dir = foresee()
	}
	if dir != 0 {
		f.prepare(dir)
		room := v.host.pages.room() // More would push out the first before the job came to them.
		v.walkGuessable(v.ctx, dir, func([]byte, *tree.Entry) bool { room--; return room > 0 })
	}
}

// measure takes directories from the innermost on.
func (f *filling) measure(dirs []tree.Ino) {
	v := f.view
	for _, dir := range dirs {
		size, err := v.host.site.Catalog().Measure(v.ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir)}, homeOf(dir))
		if err != nil {
			continue // The next miss asks again.
		}
		f.Lock()
		f.Measured(dir, size)
		f.Unlock()
		if size.TooLarge {
			return
		}
	}
}

// regionsAround returns a directory and those above it, as far as the view shows all that lies below them.
func (v *View) regionsAround(dir tree.Ino) []tree.Ino {
	return slices.DeleteFunc(v.ancestors(dir), func(dir tree.Ino) bool {
		ways, err := v.waysIn(v.ctx, dir)
		return ways != nil || err != nil
	})
}

// takeHydrated brings into memory what the stores have of a fill.
func (f *filling) takeHydrated(fill selection.Fill, account prefetch.Account) bool {
	v, chosen := f.view, selection.New(fill)
	v.walkGuessable(v.ctx, fill.Dir, func(_ []byte, e *tree.Entry) bool {
		chosen.Add(e, f.hasOpened(e.Stub()))
		return true
	})
	return f.newBatcher(site.Ask{HydratedOnly: true}, account).run(f.lacking(fill, chosen.Blocks()))
}

// lacking leaves out the blocks that this machine has, and the start of each file that the job has opened.
// It ends if the region proves to be another front's.
func (f *filling) lacking(fill selection.Fill, ids iter.Seq[block.ID]) iter.Seq[block.ID] {
	around := f.view.ancestors(fill.Dir)
	return func(yield func(block.ID) bool) {
		for id := range ids {
			if fill.Since == 0 && f.guide.follow.taken(around) {
				return
			}
			there := f.view.host.hasLocal(id) || id.Index == 0 && f.hasOpened(id.Stub)
			if !there && !yield(id) {
				return
			}
		}
	}
}

// bring fetches blocks into memory, as far as the budget and the room go.
func (f *filling) bring(ids []block.ID) {
	ask, account := site.Ask{HydratedOnly: true}, prefetch.Site
	if f.view.looksAhead() {
		ask, account = site.Ask{}, prefetch.Link
	}
	f.newBatcher(ask, account).run(slices.Values(ids))
}
