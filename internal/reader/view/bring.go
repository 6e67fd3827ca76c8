package view

import (
	"context"
	"slices"
	"weak"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/reader/memory"
	"farsnap/internal/reader/pool"
	"farsnap/internal/rpc/site"
)

// This file is the whole way by which contents reach a view. It has two questions: what does this
// machine have, and who can bring the rest. Reads, read-ahead, fills and feeds differ in their want alone.

// want says on whose behalf blocks are brought.
type want struct {
	site.Ask
	tally   *memory.Tally       // of the kind of prefetch, or nil for a read
	readTo  int64               // where in its file a read ends
	took    func(block.Frame)   // if set, is lent each frame that bring has landed
	sawPack func([]block.Frame) // if set, is shown a pack's frames before bringPack lands them
	// claimed says that the caller has begun the blocks' flights. A fill begins none, since a
	// read would then wait behind the link's lowest classes.
	claimed bool
	// Bring sets these: the pin's workers pool their disks, and the frames come from one of them.
	pooled, fromPeer bool
}

func (w want) finishes(id block.ID) bool { return w.readTo >= id.Offset()+int64(id.Len()) }

// hasLocal reports whether copyLocal would probably find a block. It never waits.
func (h *Host) hasLocal(id block.ID) bool { return h.memory.Has(id) || h.disk.Has(id) }

// copyLocal copies a block's checked contents from skip on, as far as into has space, if this machine
// has them. It never waits for another machine. It may use into's spare capacity after a file's last block.
func (v *View) copyLocal(id block.ID, skip int, into []byte, streaming bool) bool {
	return v.host.memory.Copy(id, skip, into, streaming) || v.copyFromDisk(id, skip, into)
}

// claim begins the flights of the blocks that are neither local nor on their way, and returns those.
func (h *Host) claim(ids []block.ID) []block.ID {
	return slices.DeleteFunc(ids, func(id block.ID) bool { return h.hasLocal(id) || h.flights.begin(id) != nil })
}

// bring asks for blocks at their homes among the pin's workers, and then at the stores. It ends each claimed flight as its block lands.
func (v *View) bring(ctx context.Context, w want, ids []block.ID) (site.Outcome, error) {
	take := func(frame block.Frame, buffer mem.Buffer) {
		v.land(w, memory.Arrival{Frames: []block.Frame{frame}, Size: int64(len(frame)), Lent: true, Buffer: buffer})
		if w.took != nil {
			w.took(frame)
		}
		if w.claimed {
			v.host.flights.end(frame.ID())
		}
	}
	deliver := func(frame block.Frame) { take(frame, nil) }
	if w.pooled = v.pool.Active() && !w.looksAhead(); w.pooled {
		w.fromPeer = true
		lacking := v.pool.Get(ctx, ids, v.hintWait(pool.Patience), deliver)
		if ids, w.Signed, w.fromPeer = lacking.IDs, lacking.Giver(), false; len(ids) == 0 {
			return site.Outcome{Unasked: true}, nil
		}
	}
	w.Buffered = func(frame mem.Buffer) { take(frame.ReadOnlyData(), frame) }
	outcome, err := v.host.site.Read(ctx, w.Ask, ids, deliver)
	if outcome.Marked {
		v.budget.ReadsKept()
	}
	if err == nil {
		ids = slices.Concat(outcome.Missing, outcome.Gone, outcome.Failed)
	}
	if w.claimed {
		v.host.flights.endAll(ids) // After an error this may end another's flight, whose waiters then ask again.
	}
	return outcome, err
}

// bringPack brings a segment of a feed, whose blocks a follower doesn't know until they have come.
func (v *View) bringPack(w want, segment list.Segment) ([]block.Frame, error) {
	pack, err := v.host.feeds.Get(v.ctx, segment, v.job, list.TurnOf(v.id))
	if err != nil {
		return nil, err
	}
	if w.sawPack != nil {
		w.sawPack(pack.Frames)
	}
	if segment.List != 0 {
		v.stats.listBytes.Add(pack.Size())
	}
	v.land(w, memory.Arrival{Frames: pack.Frames, Size: pack.Size(), Joint: pack.Joint, Segment: segment})
	return pack.Frames, nil
}

// land is the one place that keeps checked frames.
func (v *View) land(w want, a memory.Arrival) {
	v.noteArrival(w, a.Size)
	if a.Lent && a.Frames[0].Partial() {
		return
	}
	for _, frame := range a.Frames {
		if !frame.Joined() {
			v.keepOnDisk(w, frame)
		}
	}
	if len(a.Joint) > 0 && v.host.disk != nil {
		a.Unpacked = keepOnDiskLater(weak.Make(v), w)
	}
	v.host.memory.Put(a, w.tally, w.tally == nil && w.finishes(a.Frames[0].ID()))
}

// keepOnDiskLater is for what memory holds, which must not keep a closed view alive.
func keepOnDiskLater(view weak.Pointer[View], w want) func(block.Frame) {
	return func(frame block.Frame) {
		if v := view.Value(); v != nil {
			v.keepOnDisk(w, frame)
		}
	}
}
