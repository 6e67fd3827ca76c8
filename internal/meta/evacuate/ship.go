package evacuate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/store"
)

// Batches grow, since the stores fetch one before they know whether it fits: an
// attempt that finds them full then costs little.
const firstBatchBlocks, maxBatchBlocks = 64, 8192

var errAllLeft = errors.New("no move waits for the rest")

// shipment is a lot's blocks on their way to the stores, one batch at a time. Each member gets its receipt
// once its own have arrived, so that the oldest holds go first, and wait for no later pin's files.
type shipment struct {
	*Evacuator
	lot     *lot
	move    store.Move
	waiting []*slice // the members that have no receipt yet
	deliver func(*slice, receipt)

	needed  uint64 // that of the file in hand
	batch   []block.ID
	reasons map[tree.Stub]uint64 // the needed of each file in the batch
	shipped int                  // blocks
	// A batch ends early where a member's files do, but ever more seldom: that for each of 300 members of 300 lots would be too many calls.
	ends, nextEnd int

	lostFrom, unreadableFrom uint64 // the least needed of such a block
	unreadable               int
	example                  block.ID // of the unreadable
}

func (e *Evacuator) newShipment(l *lot, members []*slice, deliver func(*slice, receipt)) *shipment {
	out := &shipment{
		Evacuator: e, lot: l, move: l.move, waiting: members, deliver: deliver,
		reasons: map[tree.Stub]uint64{}, nextEnd: 1, lostFrom: math.MaxUint64, unreadableFrom: math.MaxUint64,
	}
	out.move.Rescue = l.single.Load()
	return out
}

// ship makes a pass of its own over a lot, for some of its members.
func (e *Evacuator) ship(ctx context.Context, l *lot, members []*slice, deliver func(*slice, receipt)) {
	out := e.newShipment(l, members, deliver)
	out.settle(math.MaxUint64, out.send(ctx))
}

// send leaves the last receipts to settle.
func (out *shipment) send(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := out.lot.eachFile(ctx, func(f file) error {
		if err := out.advance(ctx, f.needed); err != nil {
			return err
		}
		return out.addFile(ctx, f)
	})
	if err != nil {
		return err
	}
	return out.flush(ctx)
}

// advance comes before each file.
func (out *shipment) advance(ctx context.Context, needed uint64) error {
	if needed == out.needed {
		return nil
	}
	if out.needed != 0 {
		out.ends++
	}
	out.needed = needed
	if out.ends < out.nextEnd && needed <= out.waiting[len(out.waiting)-1].snapshot.Number {
		return nil
	}
	out.nextEnd = 2 * max(out.ends, 1)
	if err := out.flush(ctx); err != nil {
		return err
	}
	return out.settleBehind()
}

// settleBehind gives their receipts to the members that need nothing from the file in hand on.
func (out *shipment) settleBehind() error {
	out.settle(out.needed, nil)
	if !slices.ContainsFunc(out.waiting, func(s *slice) bool { return !s.gone.Load() }) {
		return errAllLeft
	}
	return nil
}

// settle gives their receipts to the members on snapshots before one.
func (out *shipment) settle(before uint64, err error) {
	for ; len(out.waiting) > 0 && out.waiting[0].snapshot.Number < before; out.waiting = out.waiting[1:] {
		s := out.waiting[0]
		r := receipt{lot: out.lot, lossy: out.lostFrom <= s.snapshot.Number, err: err}
		if err == nil && out.unreadableFrom <= s.snapshot.Number {
			r.err = fmt.Errorf("%w: %d, such as %v", ErrUnreadable, out.unreadable, out.example)
		}
		out.deliver(s, r)
	}
}

func (out *shipment) addFile(ctx context.Context, f file) error {
	var unlisted int64 // bytes outside the listed holes
	for data := range f.holes.Data(tree.Range{End: f.stub.Size}) {
		unlisted += data.Len()
	}
	if unlisted/2-f.allocated > block.MappedSize {
		return out.addSparse(ctx, f)
	}
	for id := range block.Data(f.stub, f.holes) {
		if err := out.add(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// addSparse keeps the file's maps, and the blocks in which those show data.
func (out *shipment) addSparse(ctx context.Context, f file) error {
	const mapsAtOnce = 256
	var maps []block.ID
	addMapped := func() error {
		short, err := out.keep(ctx, maps)
		for _, id := range maps {
			var bitmap block.Bitmap // Without one, as for a pin that an earlier release evacuated, all is data.
			if err == nil && !slices.Contains(short.Lost, id) && !slices.Contains(short.Unreadable, id) {
				bitmap, err = out.Stores.Map(ctx, id)
			}
			if err == nil {
				err = out.addCovered(ctx, f, id, bitmap)
			}
		}
		maps = nil
		return err
	}
	for id := range block.Maps(f.stub, f.holes) {
		if maps = append(maps, id); len(maps) == mapsAtOnce {
			if err := addMapped(); err != nil {
				return err
			}
		}
	}
	return addMapped()
}

func (out *shipment) addCovered(ctx context.Context, f file, id block.ID, bitmap block.Bitmap) error {
	from, to := id.Covers()
	for first, end := range block.Runs(f.stub, f.holes) {
		for i := max(first, from); i < min(end, to); i++ {
			if bitmap != nil && !bitmap.Has(i) {
				continue
			}
			if err := out.add(ctx, block.ID{Stub: f.stub, Index: i}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (out *shipment) add(ctx context.Context, id block.ID) error {
	out.batch, out.reasons[id.Stub] = append(out.batch, id), out.needed
	if len(out.batch) < min(firstBatchBlocks+out.shipped, maxBatchBlocks) {
		return nil
	}
	if err := out.flush(ctx); err != nil {
		return err
	}
	return out.settleBehind()
}

func (out *shipment) flush(ctx context.Context) error {
	if len(out.batch) == 0 {
		return nil
	}
	short, err := out.keep(ctx, out.batch)
	for _, id := range short.Lost {
		out.lostFrom = min(out.lostFrom, out.reasons[id.Stub])
	}
	for _, id := range short.Unreadable {
		if needed := out.reasons[id.Stub]; needed < out.unreadableFrom {
			out.unreadableFrom, out.example = needed, id
		}
	}
	out.shipped, out.unreadable, out.batch = out.shipped+len(out.batch), out.unreadable+len(short.Unreadable), nil
	clear(out.reasons)
	return err
}

func (out *shipment) keep(ctx context.Context, ids []block.ID) (store.Shortfall, error) {
	waited := false
	waiting := func(why error) {
		waited = true
		out.lot.heldUp.Store(why != nil)
		for _, s := range out.waiting {
			out.Leader.Waiting(s.pins, s.explain(why))
		}
	}
	short, err := out.Stores.Keep(ctx, out.move, ids, waiting)
	if waited {
		waiting(nil)
	}
	return short, err
}
