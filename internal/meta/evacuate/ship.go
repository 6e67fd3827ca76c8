package evacuate

import (
	"context"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// Batches grow, since the stores fetch one before they know whether it fits: an
	// attempt that finds them full then costs little.
	firstBatchBlocks, maxBatchBlocks = 64, 8192
	// maxWaitingBlocks bounds the batches of all slices together, to 40 MB.
	maxWaitingBlocks = 1 << 20
	// batchesAtOnce lets slices share their waits for the link.
	batchesAtOnce = 32
)

// shipment is a slice's blocks on their way to the stores, one batch at a time.
type shipment struct {
	batch   []block.ID
	shipped int
	result  chan error // of the batch under way, or nil
	err     error
	lost    int // blocks; the batch under way adds to it
}

// sound reports whether no batch is known to have failed.
func (s *shipment) sound() bool { return s.err == nil }

func (s *shipment) await() {
	if s.result != nil {
		s.err, s.result = <-s.result, nil
	}
}

// shipper has the stores keep blocks while the search goes on. It is for one goroutine.
type shipper struct {
	keep  Keep
	limit int // of a batch
	calls errgroup.Group
}

func newShipper(keep Keep, slices int) *shipper {
	out := &shipper{keep: keep, limit: min(maxBatchBlocks, maxWaitingBlocks/max(slices, 1))}
	out.calls.SetLimit(batchesAtOnce)
	return out
}

func (out *shipper) add(ctx context.Context, s *slice, file *tree.Attr) {
	for id := range block.Data(file.Stub(), file.Holes) {
		if !s.sound() {
			return
		}
		if s.batch = append(s.batch, id); len(s.batch) >= min(firstBatchBlocks+s.shipped, out.limit) {
			out.ship(ctx, s)
		}
	}
}

func (out *shipper) ship(ctx context.Context, s *slice) {
	batch := s.batch
	s.batch = nil
	s.await()
	if len(batch) == 0 || !s.sound() {
		return
	}
	result := make(chan error, 1)
	s.result, s.shipped = result, s.shipped+len(batch)
	out.calls.Go(func() error {
		lost, err := out.keep(ctx, s.uid, s.pinIDs, batch)
		s.lost += lost
		result <- err
		return nil
	})
}

// finish ships the rest, and returns when each slice has its outcome.
func (out *shipper) finish(ctx context.Context, all []*slice) {
	for _, s := range all {
		out.ship(ctx, s)
	}
	for _, s := range all {
		s.await()
	}
}
