package warm

import (
	"errors"
	"fmt"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/reader/view"
)

// The batches under way cover 1 GiB, a third more than 100 Gb/s carries in 60 ms, or 131,000
// small files. The stores' credits and windows decide how much of that is in flight.
const (
	batchBytes  = 8 << 20
	batchBlocks = 1024
	batchesOut  = 128
)

// batch is some blocks of one view, each with its part of its file's bytes.
type batch struct {
	view   *view.View
	ids    []block.ID
	bytes  []int64
	total  int64
	length int64 // of the blocks, holes included
}

// sum returns the bytes of some of the batch's blocks.
func (b *batch) sum(some []block.ID) (total int64) {
	wanted := make(map[block.ID]bool, len(some))
	for _, id := range some {
		wanted[id] = true
	}
	for i, id := range b.ids {
		if wanted[id] {
			total += b.bytes[i]
		}
	}
	return total
}

// batcher does a warm. It cuts files into batches, and has the stores fetch each.
type batcher struct {
	*callPool
	totals *tally
	next   batch
}

func (b *batcher) add(v *view.View, files []file) error {
	if v != b.next.view {
		b.flush()
	}
	for _, f := range files {
		b.addFile(v, f)
	}
	return b.ctx.Err()
}

func (b *batcher) addFile(v *view.View, f file) {
	for id := range block.Data(f.stub, f.holes) {
		if b.ctx.Err() != nil {
			return
		}
		share := f.share(id)
		b.next = batch{v, append(b.next.ids, id), append(b.next.bytes, share), b.next.total + share, b.next.length + int64(id.Len())}
		if len(b.next.ids) == batchBlocks || b.next.length >= batchBytes {
			b.flush()
		}
	}
}

func (b *batcher) flush() {
	if full := b.next; len(full.ids) > 0 {
		b.next = batch{}
		b.calls.Go(func() error { return b.do(&full) })
	}
}

func (b *batcher) do(work *batch) error {
	// Hydrated blocks are asked for too, so that the stores see who wants them.
	fetched, err := work.view.Warm(b.ctx, work.ids)
	if errors.Is(err, view.ErrStale) {
		return fmt.Errorf("%w; warm a live pin, or the newest snapshot", err)
	} else if err != nil {
		return err
	}
	// A block that was asked of a second store has been counted twice.
	lacked := min(fetched.ColdBytes, work.length) * work.total / work.length
	failed := work.sum(slices.Concat(fetched.Gone, fetched.Failed))
	b.totals.update(func(r *Report) {
		r.DoneBytes += work.total
		r.MissingBytes += max(lacked, failed)
		r.WireBytes += fetched.PulledWireBytes
		r.FailedBytes += failed
	})
	return nil
}
