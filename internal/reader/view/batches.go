package view

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	batchBytes  = 32 << 20
	batchBlocks = 2048
	// batchesOut is how many a fill has under way. Those that start together tend to end together,
	// and the link idles until the next have reached the source. So this covers a whole environment.
	batchesOut = 64
	// blockGap, for each of its blocks, follows a batch. Otherwise they would reach the source in any order.
	// It allows several times the rate of a source.
	blockGap = 5 * time.Microsecond
	// bestRatio is how well contents may compress, and so how many times its size may fit in the cache.
	bestRatio = 4
)

// batcher sends one fill in batches, each paid for in advance.
type batcher struct {
	view     *View
	fills    *filling
	account  prefetch.Account // Link with look-ahead
	out      int              // batches under way
	ended    chan struct{}
	reserved atomic.Int64 // of the cache, for those
	asked    int64        // blocks
	brought  atomic.Int64 // of those
}

func (f *filling) newBatcher() *batcher {
	b := &batcher{view: f.view, fills: f, account: prefetch.Site, ended: make(chan struct{}, batchesOut)}
	if f.view.looksAhead() {
		b.account = prefetch.Link
	}
	return b
}

type batch struct {
	ids          []block.ID
	length, paid int64
}

// run brings a fill into memory while the cache has room. Look-ahead doesn't wait for room: it sends a batch as far as the stores,
// and comes back for it later. run reports whether a fair part of what it asked for has come.
func (b *batcher) run(fill prefetch.Fill) bool {
	var later []batch
	var laterBytes int64
	for next := range b.batches(b.wanted(fill)) {
		if b.account == prefetch.Link && (fill.HydrateOnly || laterBytes > 0 || !b.fits(next)) {
			b.hydrate(next, fill.Long)
			if laterBytes += next.length; !fill.HydrateOnly && laterBytes < bestRatio*b.view.host.memory.Capacity() {
				later = append(later, batch{ids: next.ids, length: next.length})
			}
		} else if !b.bring(next) {
			break
		}
	}
	for len(later) > 0 {
		if b.bring(later[0]) {
			later = later[1:]
		} else if !b.fills.guide.awaitRoom() {
			break
		}
	}
	b.await(func() bool { return false })
	return 8*b.brought.Load() > b.asked
}

// await waits for batches to end until there is enough of something, and reports whether there is.
// Compression gives back most of the room and of the budget that each took.
func (b *batcher) await(enough func() bool) bool {
	for ; b.out == batchesOut || !enough(); b.out-- {
		if b.out == 0 {
			return false
		}
		<-b.ended
	}
	return b.view.ctx.Err() == nil
}

// wanted yields the blocks of a fill, without those that are where it would bring them.
func (b *batcher) wanted(fill prefetch.Fill) iter.Seq[block.ID] {
	v, selection := b.view, prefetch.NewSelection(fill)
	v.walkGuessable(v.ctx, fill.Dir, func(_ []byte, e *tree.Entry) bool {
		selection.Add(e, b.fills.hasOpened(e.Stub()))
		return true
	})
	return func(yield func(block.ID) bool) {
		for id := range selection.Blocks() {
			if there := v.host.hasLocal(id) || fill.HydrateOnly && b.fills.forecast.has(id); !there && !yield(id) {
				return
			}
		}
	}
}

// batches cuts blocks into batches, and pays for each, as far as the budget goes.
func (b *batcher) batches(ids iter.Seq[block.ID]) iter.Seq[batch] {
	v, full := b.view, max(min(batchBytes, b.view.host.memory.Capacity()/4), block.Size)
	return func(yield func(batch) bool) {
		var next batch
		for id := range ids {
			if len(next.ids) == batchBlocks || next.length+int64(id.Len()) > next.paid {
				if len(next.ids) > 0 && !yield(b.trim(next)) {
					return
				}
				b.await(func() bool { return v.budget.Spare(b.account) >= full })
				if next = (batch{paid: v.budget.Take(b.account, full)}); next.paid < block.Size || v.ctx.Err() != nil {
					break
				}
			}
			next.ids, next.length, b.asked = append(next.ids, id), next.length+int64(id.Len()), b.asked+1
		}
		if next = b.trim(next); len(next.ids) > 0 {
			yield(next)
		}
	}
}

// trim gives back what a batch has paid beyond its length.
func (b *batcher) trim(c batch) batch {
	b.view.budget.Refund(b.account, c.paid-c.length)
	return batch{c.ids, c.length, c.length}
}

func (b *batcher) fits(c batch) bool {
	cache := b.view.host.memory
	return c.length <= cache.Capacity()/8*7-cache.UnreadBytes()-b.reserved.Load()
}

func (b *batcher) ask() site.Ask {
	return site.Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: b.view.job, HydratedOnly: b.account == prefetch.Site}
}

// bring starts to bring a batch into memory, unless the cache has no room for it even when the others have ended.
func (b *batcher) bring(c batch) bool {
	v, ask := b.view, b.ask()
	if !b.await(func() bool { return b.fits(c) }) {
		v.budget.Refund(b.account, c.paid)
		return false
	}
	if !ask.HydratedOnly {
		b.fills.forecast.add(c.ids)
	}
	b.reserved.Add(c.length)
	b.start(c, func() int64 {
		var received, length atomic.Int64
		outcome, _ := v.bring(v.ctx, want{Ask: ask, tally: &v.stats.region, took: func(frame block.Frame) {
			received.Add(int64(len(frame)))
			length.Add(int64(frame.ID().Len()))
			b.reserved.Add(-int64(frame.ID().Len())) // The cache counts it now.
			b.brought.Add(1)
		}}, slices.DeleteFunc(c.ids, v.host.hasLocal))
		b.reserved.Add(length.Load() - c.length)
		if ask.HydratedOnly {
			return received.Load()
		}
		return outcome.PulledWireBytes
	})
	return true
}

// hydrate starts to bring a batch to the stores. counts says that this is as good as memory.
func (b *batcher) hydrate(c batch, counts bool) {
	v := b.view
	ids := slices.DeleteFunc(slices.Clone(c.ids), b.fills.forecast.has)
	b.fills.forecast.add(ids)
	if counts {
		b.brought.Add(int64(len(ids)))
	}
	b.start(c, func() int64 {
		outcome, _ := v.host.site.Hydrate(v.ctx, b.ask(), ids)
		return outcome.PulledWireBytes
	})
}

// start makes a batch's call, which returns what it has cost.
func (b *batcher) start(c batch, call func() (spent int64)) {
	b.out++
	go func() {
		spent := call()
		if b.account == prefetch.Link {
			b.view.stats.prefetchedWire.Add(spent)
		}
		b.view.budget.Refund(b.account, c.paid-spent)
		b.ended <- struct{}{}
	}()
	monitor.Sleep(b.view.ctx, time.Duration(len(c.ids))*blockGap)
}
