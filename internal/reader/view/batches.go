package view

import (
	"iter"
	"slices"
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	batchBytes  = 32 << 20
	batchBlocks = 2048
	// batchesOut keeps a worker's network busy, and is all that a view still takes once it has no more use for them.
	batchesOut = 4
)

// unpaid stands for the account of hydrated blocks with look-ahead, when only the link has a budget.
const unpaid prefetch.Account = -1

// batcher brings blocks that the job hasn't asked for into memory. Each batch is paid for in advance, and has room in the cache.
type batcher struct {
	view     *View
	fills    *filling
	ask      site.Ask
	account  prefetch.Account
	out      int // batches under way
	ended    chan struct{}
	reserved atomic.Int64 // of the cache, for those
	asked    int64        // blocks
	brought  atomic.Int64 // of those
}

func (f *filling) newBatcher(ask site.Ask, account prefetch.Account) *batcher {
	ask.Class, ask.Job = pb.Class_CLASS_LOOK_AHEAD, f.view.job
	return &batcher{view: f.view, fills: f, ask: ask, account: account, ended: make(chan struct{}, batchesOut)}
}

type batch struct {
	ids          []block.ID
	length, paid int64
}

// run brings blocks as far as the budget and the room go, and then finishes.
func (b *batcher) run(ids iter.Seq[block.ID]) bool {
	for next := range b.batches(ids) {
		if !b.bringWhenRoom(next) {
			b.refund(next.paid)
			break
		}
	}
	return b.finish()
}

// finish waits for all batches, and reports whether a fair part of what they asked for has come.
func (b *batcher) finish() bool {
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

// batches cuts blocks into batches, and pays for each, as far as the budget goes.
func (b *batcher) batches(ids iter.Seq[block.ID]) iter.Seq[batch] {
	full := max(min(batchBytes, b.view.host.memory.Capacity()/4), block.Size)
	return func(yield func(batch) bool) {
		var next batch
		for id := range ids {
			if len(next.ids) == batchBlocks || next.length+int64(id.Len()) > next.paid {
				if len(next.ids) > 0 && !yield(b.trim(next)) {
					return
				}
				if next = (batch{paid: b.pay(full)}); next.paid < block.Size || b.view.ctx.Err() != nil {
					break
				}
			}
			next.ids, next.length = append(next.ids, id), next.length+int64(id.Len())
		}
		if next = b.trim(next); len(next.ids) > 0 {
			yield(next)
		}
	}
}

// pay takes up to so many bytes from the budget.
func (b *batcher) pay(bytes int64) int64 {
	if b.account == unpaid {
		return bytes
	}
	b.await(func() bool { return b.view.budget.Spare(b.account) >= bytes })
	return b.view.budget.Take(b.account, bytes)
}

func (b *batcher) refund(bytes int64) {
	if b.account != unpaid {
		b.view.budget.Refund(b.account, bytes)
	}
}

// trim gives back what a batch has paid beyond its length.
func (b *batcher) trim(c batch) batch {
	b.refund(c.paid - c.length)
	return batch{c.ids, c.length, c.length}
}

func (b *batcher) fits(c batch) bool {
	cache := b.view.host.memory
	return c.length <= cache.Capacity()/8*7-cache.UnreadBytes()-b.reserved.Load()
}

// bringWhenRoom is bring that, with look-ahead, waits for as long as a loader is making room.
func (b *batcher) bringWhenRoom(c batch) bool {
	for !b.bring(c) {
		if b.account == prefetch.Site || !b.fills.guide.awaitRoom() {
			return false
		}
	}
	return true
}

// bring starts to bring a batch, unless the cache has no room for it even when the others have ended.
func (b *batcher) bring(c batch) bool {
	v := b.view
	if !b.await(func() bool { return b.fits(c) }) {
		return false
	}
	if !b.ask.HydratedOnly {
		b.fills.forecast.add(c.ids)
	}
	b.reserved.Add(c.length)
	b.asked += int64(len(c.ids))
	b.out++
	go func() {
		var received, length atomic.Int64
		outcome, _ := v.bring(v.ctx, want{Ask: b.ask, tally: &v.stats.region, took: func(frame block.Frame) {
			received.Add(int64(len(frame)))
			length.Add(int64(frame.ID().Len()))
			b.reserved.Add(-int64(frame.ID().Len())) // The cache counts it now.
			b.brought.Add(1)
		}}, slices.DeleteFunc(c.ids, v.host.hasLocal))
		b.reserved.Add(length.Load() - c.length)
		v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
		if b.ask.HydratedOnly {
			b.refund(c.paid - received.Load())
		} else {
			b.refund(c.paid - outcome.PulledWireBytes)
		}
		b.ended <- struct{}{}
	}()
	return true
}
