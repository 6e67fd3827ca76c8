package view

import (
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

const (
	batchBytes  = 32 << 20
	batchBlocks = 4096
	batchesOut  = 16 // at once, of one fill

	maxQueuedMisses = 1024
	maxDepth        = 256
	// maxLookedAhead bounds the files that are remembered. They are forgotten all at once.
	maxLookedAhead = 1 << 19
)

// filling carries out what prefetch.Regions decides.
type filling struct {
	misses chan prefetch.Miss

	sync.Mutex
	*prefetch.Regions
	lookedAhead   map[tree.Ino]lookedAhead
	asked, unread int64 // bytes of look-ahead
}

// lookedAhead is what look-ahead has asked for of a file.
type lookedAhead struct {
	bytes uint32 // from its start
	read  bool
}

func (v *View) looksAhead() bool {
	return v.options.LookAhead || v.host.site.Latest().GetLookAhead()
}

// noteMiss doesn't wait. A miss that finds the queue full is dropped.
func (v *View) noteMiss(id block.ID, m prefetch.Miss, first bool) {
	v.updateList(func(time.Time) { m = v.follow.Missed(id, m) })
	if first && m.Counts(id.Stub, v.looksAhead()) {
		select {
		case v.fills.misses <- m:
		default:
		}
	}
}

// noteOpened keeps count of the look-ahead that goes unread.
func (f *filling) noteOpened(ino tree.Ino) {
	f.Lock()
	defer f.Unlock()
	if file, found := f.lookedAhead[ino]; found && !file.read {
		f.unread, f.lookedAhead[ino] = f.unread-int64(file.bytes), lookedAhead{file.bytes, true}
	}
}

// planFills turns misses into fills, until the view closes.
func (v *View) planFills() {
	f := &v.fills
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
		b := &batcher{view: v, account: prefetch.Site, ended: make(chan struct{}, batchesOut)}
		if v.looksAhead() {
			b.account = prefetch.Link
		}
		f.Lock()
		fill, chosen := f.Choose(m, around, v.budget.Spare(b.account), v.stats.region.ReadBlocks.Load())
		f.Unlock()
		if chosen {
			v.background.Go(func() {
				brought := b.run(fill)
				f.Lock()
				defer f.Unlock()
				f.Filled(fill.Dir, brought)
			})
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

// batcher sends one fill in batches, each paid for in advance. They come into memory while
// the cache has room. After that, look-ahead goes on as far as the stores.
type batcher struct {
	view     *View
	account  prefetch.Account // Link with look-ahead
	out      int              // batches under way
	ended    chan struct{}
	reserved atomic.Int64 // of the cache, for those
	asked    int64        // blocks
	brought  atomic.Int64
}

// run reports whether a fair part of what it asked for came into memory.
func (b *batcher) run(fill prefetch.Fill) bool {
	v := b.view
	hydrateOnly := fill.HydrateOnly
	next, stop := iter.Pull(b.wanted(fill))
	defer stop()
	for ids := []block.ID{}; v.ctx.Err() == nil; {
		for len(ids) < batchBlocks {
			id, more := next()
			if !more {
				break
			} else if !hydrateOnly || !v.fills.hasLookedAhead(id) {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			break
		}
		room := int64(math.MaxInt64)
		if !hydrateOnly {
			capacity := v.host.memory.Capacity()
			room = min(capacity/8*7-v.host.memory.UnreadBytes()-b.reserved.Load(), capacity/4)
		}
		spare := v.budget.Spare(b.account)
		switch limit := min(batchBytes, room, spare); {
		case b.out == batchesOut || b.out > 0 && limit < min(batchBytes, v.host.memory.Capacity()/4):
			b.awaitOne() // Compression gives back most of the room and of the budget.
		case limit >= block.Size:
			var batch []block.ID
			batch, ids = block.Cut(ids, int(limit)-block.Size+1)
			b.send(slices.Clip(batch), hydrateOnly)
		case spare >= block.Size && b.account == prefetch.Link:
			hydrateOnly, ids = true, slices.DeleteFunc(ids, v.fills.hasLookedAhead)
		default:
			ids = nil
			stop()
		}
	}
	for b.out > 0 {
		b.awaitOne()
	}
	return 8*b.brought.Load() > b.asked
}

func (b *batcher) awaitOne() {
	<-b.ended
	b.out--
}

// wanted yields the blocks of a fill, without the files that the job has opened and what the cache has.
func (b *batcher) wanted(fill prefetch.Fill) iter.Seq[block.ID] {
	v := b.view
	var files []prefetch.File
	// After an error, part of the subtree is still worth having.
	_ = v.Walk(v.ctx, fill.Dir, func(_ []byte, e *tree.Entry) (bool, error) {
		if e.IsRegular() && e.Size > 0 && e.Version.Number > fill.Since {
			files = append(files, prefetch.File{Stub: e.Stub(), Holes: e.Holes})
		}
		return true, nil
	})
	v.follow.Lock()
	files = slices.DeleteFunc(files, func(file prefetch.File) bool { return v.follow.Seen(block.ID{Stub: file.Stub}) })
	v.follow.Unlock()
	return func(yield func(block.ID) bool) {
		for id := range prefetch.Order(files) {
			if !v.host.hasLocal(id) && !yield(id) {
				return
			}
		}
	}
}

func (b *batcher) send(ids []block.ID, hydrateOnly bool) {
	v := b.view
	var length int64
	for _, id := range ids {
		length += int64(id.Len())
	}
	ask := site.Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: v.job, HydratedOnly: b.account == prefetch.Site}
	if !ask.HydratedOnly {
		v.fills.noteLookAhead(ids)
	}
	taken := v.budget.Take(b.account, length)
	b.reserved.Add(length)
	b.out, b.asked = b.out+1, b.asked+int64(len(ids))
	go func() {
		var outcome site.Outcome
		var received atomic.Int64
		if hydrateOnly {
			outcome, _ = v.host.site.Hydrate(v.ctx, ask, ids)
		} else {
			outcome, _ = v.bring(v.ctx, want{Ask: ask, tally: &v.stats.region, took: func(frame block.Frame) {
				received.Add(int64(len(frame)))
				b.brought.Add(1)
			}}, ids)
		}
		spent := outcome.PulledWireBytes
		v.stats.prefetchedWire.Add(spent)
		if b.account == prefetch.Site {
			spent = received.Load()
		}
		v.budget.Refund(b.account, taken-spent)
		b.reserved.Add(-length)
		b.ended <- struct{}{}
	}()
}

func (f *filling) hasLookedAhead(id block.ID) bool {
	f.Lock()
	defer f.Unlock()
	return id.Offset() < int64(f.lookedAhead[id.Stub.Ino].bytes)
}

func (f *filling) noteLookAhead(ids []block.ID) {
	f.Lock()
	defer f.Unlock()
	if len(f.lookedAhead) >= maxLookedAhead {
		clear(f.lookedAhead)
	}
	for _, id := range ids {
		file := f.lookedAhead[id.Stub.Ino]
		more := max(id.Offset()+int64(id.Len())-int64(file.bytes), 0)
		file.bytes += uint32(more)
		f.lookedAhead[id.Stub.Ino] = file
		f.asked += more
		if !file.read {
			f.unread += more
		}
	}
}
