package control

import (
	"context"
	"maps"
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// followList repeats the changes to pins that the source has heard of, and a restore has undone.
func (n *Node) followList(ctx context.Context, mark *pb.PinMark) error {
	err := inBatches(ctx, n, slices.Collect(maps.Keys(mark.GetClosed())), func(tx *quorum.Tx, id string) {
		if pin := getPin(tx, id); pin != nil && pin.Shared() && mark.Closed[id] > pin.Changed {
			pin.Sharing, pin.Changed = pb.Sharing_SHARING_PRIVATE, mark.Closed[id]
			addPin(tx, pin, lastOfName(tx, pin) == id)
		}
	})
	if err != nil {
		return err
	}
	return n.dropUnlisted(ctx, mark)
}

// dropUnlisted removes the named pins that have ended since a backup, by the source's list. That
// is the only witness if the stores were restored too. As with a store's word, it counts only until
// the state is vouched for, and leaves no record, so a later copy can bring a pin back.
func (n *Node) dropUnlisted(ctx context.Context, mark *pb.PinMark) error {
	if len(mark.GetLineage()) == 0 {
		return nil
	}
	state, err := n.State(ctx)
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, claim := range mark.Pins {
		listed[claim.Id] = true
	}
	unlisted := slices.DeleteFunc(state.Pins, func(pin *pb.Pin) bool { return pin.Name == "" || listed[pin.Id] })
	return inBatches(ctx, n, unlisted, func(tx *quorum.Tx, asked *pb.Pin) {
		pin, ours := getPin(tx, asked.Id), getCustody(tx).Lineage
		// A pin that an agent has handed back may be later than the list.
		if pin != nil && unvouched(tx) && continues(mark.Lineage, ours) && hasHad(ours, pin) && pin.Changed != handedBack {
			remove(tx, pin)
		}
	})
}

// continues reports whether a state with the later lineage has gone on from one with the earlier.
// That is false of one that is only as new, and of another copy of the site once both have changed.
func continues(later, earlier []*pb.Span) bool {
	last := newestOf(earlier)
	return newestOf(later) > last && last >= later[0].Epoch && covers(later, last)
}
