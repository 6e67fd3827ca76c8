package view

import (
	"sync/atomic"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// One rule decides when to fetch across files: once readers have waited on a
// subtree for about as long as fetching all of it would take, fetch all of it. It
// applies twice. Waits for the source lead to look-ahead, if that is on. Waits for
// a store lead to gathering the subtree's small files that are already hydrated.
const (
	// smallFile is the longest file that a trail waits for, or that a view without
	// followers gathers. Read-ahead serves longer ones.
	smallFile = 1 << 20
	// minMisses is how many files of a region must have been waited for.
	minMisses = 3
	// storeWaitWorth is the bytes that a store could send in the time of one call.
	storeWaitWorth = 1 << 20
	// A wait counts once for each reader that it held up, within bounds. More would set
	// off fetches far wider than the few files that show where the job is.
	maxColdCrowd, maxWarmCrowd = 4, 32
	// fileCost is what handling one more file is worth, in bytes.
	fileCost = 2 << 10

	maxRegions      = 16384
	maxKnownFiles   = 1 << 19
	maxQueuedMisses = 1024
	maxDepth        = 256
)

// miss is a read that had to ask a store.
type miss struct {
	dir    tree.Ino
	file   tree.Stub
	waited time.Duration
	crowd  int64 // readers that it held up
	cold   bool  // the store had to ask the source
	// changedSince, unless zero, is the snapshot of a trail that lacked this newer file.
	changedSince uint64
}

// tally is what one kind of wait has cost in a region, and what came of it.
type tally struct {
	misses int
	earned int64
	// rounds counts the fetches in a row that brought next to nothing. Each doubles
	// the price of the next.
	rounds int
	busy   atomic.Bool
}

func (t *tally) affords(cost int64) bool {
	return t.misses >= minMisses && t.earned>>t.rounds >= cost
}

// region is the subtree under one directory. Only plan's goroutine uses it, and
// the fetch that has set a tally busy.
type region struct {
	dir                        tree.Ino
	size                       *pb.MeasureReply // nil until measured
	cold, warm, large, changed tally
}

// cost is the price of fetching up to `each` bytes of every file under `below`.
func (r *region) cost(each, below int64) (total int64) {
	for bits, files := range r.size.Files[:min(len(r.size.Files), len(r.size.Bytes), 62)] {
		if 1<<bits <= below {
			total += min(r.size.Bytes[bits], files*each) + files*fileCost
		}
	}
	return total
}

func (v *View) looksAhead() bool {
	return v.options.LookAhead || v.host.site.Latest().GetLookAhead()
}

// plan turns misses into fetches of whole regions, until the view closes.
func (v *View) plan() {
	all := lru.New[tree.Ino, *region](maxRegions)
	for {
		var m miss
		select {
		case m = <-v.regions.misses:
		case <-v.ctx.Done():
			return
		}
		if m.cold && !v.looksAhead() {
			continue
		}
		var around []*region
		for _, dir := range v.ancestors(m.dir) {
			r, found := all.Get(dir)
			if !found {
				r = &region{dir: dir}
				all.Add(dir, r)
			}
			around = append(around, r)
		}
		if m.cold {
			v.considerLookAhead(around, min(m.crowd, maxColdCrowd)*worth(m.waited))
		} else if m.changedSince > 0 {
			v.considerChanges(around, max(worth(m.waited), storeWaitWorth), m.changedSince)
		} else if m.file.Size > smallFile {
			v.considerLarge(around, min(m.crowd, maxWarmCrowd)*storeWaitWorth)
		} else {
			v.considerGathering(around, min(m.crowd, maxWarmCrowd)*storeWaitWorth)
		}
	}
}

// ancestors returns dir and the directories above it, up to the view's root.
func (v *View) ancestors(dir tree.Ino) []tree.Ino {
	dirs := []tree.Ino{dir}
	for dir != v.root.Ino && dir != tree.Root && len(dirs) < maxDepth {
		link, found := v.walk.linkOf(dir)
		if !found {
			e, err := v.Stat(v.ctx, dir)
			if err != nil {
				break
			}
			v.walk.saw(&e)
			link = e.Link
		}
		dir = link.Parent
		dirs = append(dirs, dir)
	}
	return dirs
}

// choose credits a wait to the regions around it, innermost first, and returns
// the widest that has now earned its price. A wait within a fetch that is under
// way counts for nothing: that fetch is its answer.
func (v *View) choose(around []*region, of func(*region) *tally, gain int64, price func(*region) int64) (chosen *region) {
	for _, r := range around {
		if of(r).busy.Load() {
			return nil
		}
	}
	for _, r := range around {
		of(r).misses++
		of(r).earned += gain
	}
	for _, r := range around {
		if r.size == nil && of(r).misses >= minMisses && len(v.regions.misses) == 0 {
			r.size, _ = v.host.site.Catalog().Measure(v.ctx, &pb.MeasureRequest{Snapshot: pb.FromVersion(v.version), Dir: uint64(r.dir)})
		}
		if r.size.GetTooLarge() {
			break
		}
		if r.size != nil && of(r).affords(price(r)) {
			chosen = r
		}
	}
	return chosen
}
