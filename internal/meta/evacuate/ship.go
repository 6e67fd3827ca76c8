package evacuate

import (
	"context"
	"fmt"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/store"
)

// Batches grow, since the stores fetch one before they know whether it fits: an
// attempt that finds them full then costs little.
const firstBatchBlocks, maxBatchBlocks = 64, 8192

// shipment is a part's blocks on their way to the stores, one batch at a time.
type shipment struct {
	*Evacuator
	part *part
	move store.Move

	batch                     []block.ID
	shipped, lost, unreadable int
	example                   block.ID // of the unreadable
}

// ship has the stores keep the part's files, and counts the blocks that exist nowhere.
func (e *Evacuator) ship(ctx context.Context, p *part) (lost int, err error) {
	move := p.move
	move.Rescue = p.single.Load()
	return e.shipAs(ctx, p, move)
}

func (e *Evacuator) shipAs(ctx context.Context, p *part, move store.Move) (lost int, err error) {
	out := &shipment{Evacuator: e, part: p, move: move}
	err = e.eachFile(ctx, p, func(f file) error { return out.addFile(ctx, f) })
	if err == nil {
		err = out.flush(ctx)
	}
	if err == nil && out.unreadable > 0 {
		err = fmt.Errorf("%w: %d, such as %v", ErrUnreadable, out.unreadable, out.example)
	}
	return out.lost, err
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
	if out.batch = append(out.batch, id); len(out.batch) < min(firstBatchBlocks+out.shipped, maxBatchBlocks) {
		return nil
	}
	return out.flush(ctx)
}

func (out *shipment) flush(ctx context.Context) error {
	if len(out.batch) == 0 {
		return nil
	}
	short, err := out.keep(ctx, out.batch)
	out.shipped, out.batch = out.shipped+len(out.batch), nil
	out.lost, out.unreadable = out.lost+len(short.Lost), out.unreadable+len(short.Unreadable)
	if len(short.Unreadable) > 0 {
		out.example = short.Unreadable[0]
	}
	return err
}

func (out *shipment) keep(ctx context.Context, ids []block.ID) (store.Shortfall, error) {
	waited := false
	waiting := func(why error) {
		waited = true
		out.part.heldUp.Store(why != nil)
		for _, s := range out.part.members {
			out.Leader.Waiting(s.pins, s.explain(why))
		}
	}
	short, err := out.Stores.Keep(ctx, out.move, ids, waiting)
	if waited {
		waiting(nil)
	}
	return short, err
}
