package evacuate

import (
	"cmp"
	"context"

	"farsnap/internal/catalog"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// Outcome is what Audit has found of a pin.
type Outcome struct {
	Lost bool
	Err  error // why some of its blocks weren't looked for
}

// Audit goes through the pins' moves again, from their own snapshots to their holds, but only looks for
// the blocks. The stores can't do that alone: one that is restored loses its labels with its blocks.
func Audit(ctx context.Context, c *catalog.Catalog, stores Stores, pins []*pb.Pin) map[string]Outcome {
	var evacuated []*pb.Pin
	for _, pin := range pins {
		if own := pin.Snapshot.GetNumber(); pin.Hold > own {
			evacuated = append(evacuated, &pb.Pin{Id: pin.Id, Snapshot: pin.Snapshot, Subtree: pin.Subtree, Hold: own, NextHold: pin.Hold})
		}
	}
	e, outcomes := &Evacuator{Catalog: c, Stores: looking{stores}}, map[string]Outcome{}
	note := func(s *slice, r receipt) {
		for _, id := range s.pinIDs() {
			outcomes[id] = Outcome{outcomes[id].Lost || r.lossy, cmp.Or(outcomes[id].Err, r.err)}
		}
	}
	all := slicesOf(evacuated)
	lots, done := e.divide(ctx, all)
	defer done()
	for _, s := range all {
		if s.unsearched != nil {
			note(s, receipt{err: s.unsearched})
		}
	}
	for _, l := range lots {
		e.ship(ctx, l, l.members, note)
	}
	return outcomes
}

// looking is stores that keep nothing.
type looking struct{ Stores }

func (l looking) Keep(ctx context.Context, _ store.Move, ids []block.ID, _ func(error)) (store.Shortfall, error) {
	return l.Find(ctx, ids)
}
