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
	for _, p := range e.divide(ctx, slicesOf(evacuated)) {
		lost, err := e.ship(ctx, p)
		for _, s := range p.members {
			for _, id := range s.pinIDs() {
				outcomes[id] = Outcome{outcomes[id].Lost || lost > 0, cmp.Or(outcomes[id].Err, err)}
			}
		}
	}
	return outcomes
}

// looking is stores that keep nothing.
type looking struct{ Stores }

func (l looking) Keep(ctx context.Context, _ store.Move, ids []block.ID, _ func(error)) (store.Shortfall, error) {
	return l.Find(ctx, ids)
}
