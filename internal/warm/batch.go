package warm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"farsnap/internal/block"
	"farsnap/internal/site"
	"farsnap/internal/wire/pb"
)

// The batches under way cover 384 MiB, five times what 10 Gb/s carries in 60 ms,
// or 49,000 small files.
const (
	batchBytes  = 8 << 20
	batchBlocks = 1024
	batchesOut  = 48
	// evictWait is how long one store may take over a batch before the next is asked.
	evictWait = 30 * time.Second
)

// batch is some blocks of one job, each with its part of its file's bytes.
type batch struct {
	job   string
	ids   []block.ID
	bytes []int64
	total int64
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

// batcher cuts files into batches, and does the task's verb to each.
type batcher struct {
	task   *Task
	totals *tally
	ctx    context.Context
	calls  *errgroup.Group
	next   batch
}

func newBatcher(ctx context.Context, task *Task, totals *tally) *batcher {
	b := &batcher{task: task, totals: totals}
	b.calls, b.ctx = errgroup.WithContext(ctx)
	b.calls.SetLimit(batchesOut)
	return b
}

func (b *batcher) add(f file) error {
	if f.job != b.next.job {
		b.flush()
	}
	// The tree doesn't say where the holes are, so the blocks share the bytes.
	left, blocks := f.bytes, block.Count(f.stub.Size)
	for i := int64(0); i < blocks && b.ctx.Err() == nil; i++ {
		id := block.ID{Stub: f.stub, Index: i}
		share := int64(id.Len())
		if f.bytes < f.stub.Size {
			share = left / (blocks - i)
		}
		left -= share
		b.next = batch{f.job, append(b.next.ids, id), append(b.next.bytes, share), b.next.total + share}
		// Only a fetch costs by the byte.
		if len(b.next.ids) == batchBlocks || b.next.total >= batchBytes && b.task.Verb == pb.WarmVerb_WARM_VERB_WARM {
			b.flush()
		}
	}
	return b.ctx.Err()
}

func (b *batcher) flush() {
	if full := b.next; len(full.ids) > 0 {
		b.next = batch{}
		b.calls.Go(func() error { return b.do(&full) })
	}
}

// wait returns a batch's error before the walk's, which it may have caused.
func (b *batcher) wait(walkErr error) error {
	if walkErr != nil {
		b.calls.Go(func() error { return walkErr })
	}
	return b.calls.Wait()
}

func (b *batcher) do(work *batch) error {
	missing, err := b.missing(work.ids)
	if err != nil {
		return err
	}
	var fetched site.Outcome
	lacked, left := work.sum(missing), work.total
	switch b.task.Verb {
	case pb.WarmVerb_WARM_VERB_WARM:
		// Hydrated blocks are asked for too, so that the stores see who wants them.
		fetched, err = b.task.Site.Hydrate(b.ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND, Job: work.job}, work.ids)
	case pb.WarmVerb_WARM_VERB_EVICT:
		if err = b.evict(work.ids); err == nil {
			missing, err = b.missing(work.ids)
			left -= work.sum(missing)
		}
	}
	if err != nil {
		return err
	}
	failed := work.sum(slices.Concat(fetched.Gone, fetched.Failed))
	if failed == 0 { // Blocks of a sparse file may count for nothing, yet their loss must show.
		failed = int64(len(fetched.Gone) + len(fetched.Failed))
	}
	b.totals.update(func(r *Report) {
		r.DoneBytes += work.total
		r.MissingBytes += max(lacked, failed)
		r.WireBytes += fetched.PulledWireBytes
		r.FailedBytes += failed
		if b.task.Verb == pb.WarmVerb_WARM_VERB_EVICT {
			r.EvictedBytes += max(work.total-lacked-left, 0)
			r.KeptBytes += left
		}
	})
	return nil
}

// missing names no job, so that the stores don't take the question for a use.
func (b *batcher) missing(ids []block.ID) ([]block.ID, error) {
	outcome, err := b.task.Site.Hydrate(b.ctx, site.Ask{HydratedOnly: true}, ids)
	return outcome.Missing, err
}

// evict asks the first store that answers, which passes the word to the others.
func (b *batcher) evict(ids []block.ID) error {
	current, err := b.task.Site.Current(b.ctx)
	if err != nil {
		return err
	}
	for _, store := range current.Stores {
		ctx, cancel := context.WithTimeout(b.ctx, evictWait)
		_, err = b.task.Site.Store(store.Address).Evict(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids)})
		if cancel(); err == nil {
			return nil
		}
	}
	return cmp.Or(b.ctx.Err(), fmt.Errorf("no store answers (%s); see `farsnap status`", status.Convert(err).Message()))
}
