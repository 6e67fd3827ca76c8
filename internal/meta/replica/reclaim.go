package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/model/tree"
)

// Reclaiming makes a large diff several times slower to apply. So it waits for a
// lull in transfers, though not for ever. A small diff counts as a lull.
const (
	reclaimLull    = 5 * time.Second
	reclaimOverdue = 2 * time.Minute
	smallDiff      = 10_000 // records
)

// reclaim drops the snapshots below the head that no pin has.
func (r *Replica) reclaim(ctx context.Context) {
	unfinished := true // a crash may have interrupted a round
	for tidy := time.Now(); monitor.Sleep(ctx, reclaimLull); {
		r.mu.Lock()
		keep, history := r.keepLocked(), r.history
		lull := r.transfers.current == nil && (time.Since(r.transfers.ended) >= reclaimLull || r.transfers.last.GetRecords() < smallDiff)
		r.mu.Unlock()
		if keep == nil {
			continue
		}
		if !unfinished && !slices.ContainsFunc(history, func(s tree.Snapshot) bool { return !keep(s) }) {
			tidy = time.Now()
			continue
		}
		if !lull && time.Since(tidy) < reclaimOverdue {
			continue
		}
		err := r.catalog.Reclaim(ctx, keep)
		if ctx.Err() == nil {
			r.failures.Note("reclaim old catalog versions on node "+r.cfg.Node.Name, "make room in node.dir, or mend its disk", err)
		}
		unfinished, tidy = err != nil, time.Now()
		r.reloadHistory()
	}
}

// keepLocked returns nil while nothing may go: when pins may be missing from the
// state, or the source is copying the catalog. It spares each node's newest, so
// that one which was away can take a diff, and what each is fetching.
func (r *Replica) keepLocked() func(tree.Snapshot) bool {
	live, known := r.liveLocked()
	if r.mirrored != nil {
		if restoring(live) {
			return nil
		}
		return mirrorKeeps(r.wantedLocked(live))
	}
	if !known || !r.state.Complete || r.lastSync.lend() {
		return nil
	}
	from, spared := r.state.Head.Number, r.wantedLocked(live).With(r.history.Newest()).With(r.followed...)
	for _, n := range r.neighbours {
		if !n.asked {
			return nil
		}
		spared = spared.With(n.snapshots.Newest(), n.fetching)
		if !n.heard { // Whatever was spared for it before the restart is among these.
			spared = spared.With(r.inherited...)
		}
	}
	// A round of evacuation goes through the trees of all its pins, and would fail for all.
	moving := map[uint64]bool{}
	for _, pin := range r.moving {
		moving[pin.Snapshot.GetNumber()], moving[pin.Hold] = true, true
	}
	return func(s tree.Snapshot) bool { return s.Number >= from || spared.Has(s) || moving[s.Number] }
}

// Settled returns the head's number if this node has the head and every pinned tree. Contents
// of that age that none of its trees has are then in no later one either, even if the state is
// stale. Until then its trees may have gaps, or be another set-up's.
func (r *Replica) Settled() (head uint64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lacks := func(pins pinset.Group) bool { return !r.history.Has(pins.Snapshot) }
	if r.state == nil || !r.state.Complete || !r.history.Has(r.state.Head) || slices.ContainsFunc(r.state.Pins.Groups(), lacks) {
		return 0, errors.New("this catalog node may lack a tree that jobs need")
	}
	return r.state.Head.Number, nil
}
