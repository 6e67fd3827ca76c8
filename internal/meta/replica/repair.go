package replica

import (
	"context"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// repair deals with pins whose trees nobody has. Stores and agents hand those back after
// the site was set up again, or when the source has lost its catalog too.
func (r *Replica) repair(ctx context.Context) {
	var pins []*pb.Pin
	var answer *syncResult
	for r.mu.Await(ctx, func() bool { pins, answer = r.treelessLocked(), r.lastSync; return len(pins) > 0 }) {
		// The next answer shows what is left, if this fails.
		_ = r.control.Repair(ctx, pins, func(pin *pb.Pin) *pb.Snapshot {
			if listed, found := answer.snapshots.Numbered(pin.Snapshot.Number); found && listed.UUID == pin.Snapshot.Tree().UUID {
				return pb.FromSnapshot(listed)
			}
			return nil
		})
		monitor.Sleep(ctx, retryDelay)
	}
}

// treelessLocked returns the pins whose trees are proved lost: every voter has said what it has,
// and the source, which was asked for them, has gone past their numbers without them.
func (r *Replica) treelessLocked() (pins []*pb.Pin) {
	answer := r.lastSync
	live, known := r.liveLocked()
	if answer == nil || len(answer.state.Site) == 0 || !known || len(live) < len(r.state.Catalogs)-1 {
		return nil
	}
	for _, group := range answer.state.Pins.Groups() {
		want := group.Snapshot
		if want.Number <= answer.snapshots.Newest().Number && !answer.snapshots.Has(want) && !r.history.Has(want) &&
			!slices.ContainsFunc(live, func(n holdings) bool { return n.snapshots.Has(want) }) {
			pins = slices.AppendSeq(pins, group.Pins())
		}
	}
	return pins
}
