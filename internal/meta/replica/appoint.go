package replica

import (
	"context"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// Beside these, as many again may be handing over.
	reserveCount = 2
	// A reserve that is silent or failing for reserveLost is replaced. That waits out a reboot.
	reserveLost = 5 * time.Minute
	// Nothing waits for a transfer that has taken reserveLost, and slowestEntry for each entry. Its disk may hang.
	slowestEntry = 10 * time.Microsecond
)

func (r *Replica) appointReserves(ctx context.Context) {
	for ctx.Err() == nil {
		var old, next []string
		if r.mu.AwaitFor(ctx, retryDelay, func() bool {
			if r.state != nil {
				old, next = r.state.Reserves, r.nextReservesLocked(r.control.CanReserve)
			}
			return !slices.Equal(old, next)
		}) {
			_ = r.control.SetReserves(ctx, old, next) // The next state shows whether that worked.
			monitor.Sleep(ctx, retryDelay)
		}
	}
}

// nextReservesLocked dismisses none while one may have a pin's last tree. One that fails or retires
// stays until another has the pinned trees that it has.
func (r *Replica) nextReservesLocked(fit func(store string) bool) []string {
	old, settled := r.state.Reserves, r.state.Complete && !r.lacksPinnedLocked()
	suffices := r.lastSync.catalogCopy() == pb.CatalogCopy_CATALOG_COPY_SUFFICES
	if settled && suffices {
		return nil
	}
	var next, leaving []string
	for _, name := range old {
		m, n := r.eligibleLocked(name), r.reserves[name]
		switch {
		case m.GetRetiring() || n != nil && time.Since(n.lastWell) > reserveLost:
			leaving = append(leaving, name)
		case !settled || m != nil && len(next) < reserveCount:
			next = append(next, name)
		}
	}
	// The turn moves with the state, so that a store that is too small, or of an earlier release, isn't chosen for ever.
	wanted := r.needsReservesLocked() || len(leaving) > 0 && !suffices
	others, count := r.candidatesLocked(fit), len(old)
	for ; wanted && len(next) < reserveCount && count < 2*reserveCount && len(others) > 0; count++ {
		i := int(r.state.Revision % int64(len(others)))
		next, others = append(next, others[i]), slices.Delete(others, i, i+1)
	}
	for _, name := range leaving {
		if r.eligibleLocked(name).GetRetiring() {
			if r.handingOverLocked(name, next) {
				next = append(next, name)
			}
		} else if !settled || len(next) < min(len(old), reserveCount) || r.alonePinnedLocked(name, next) {
			next = append(next, name)
		}
	}
	return next
}

// handingOverLocked reports whether a retiring reserve must stay. For trees that the catalog nodes
// have too, it waits only while one of its heirs is at work.
func (r *Replica) handingOverLocked(name string, heirs []string) bool {
	n := r.reserves[name]
	if n == nil || !n.up {
		return n == nil || time.Since(n.lastUp) < reservePatience || r.lacksPinnedLocked()
	}
	mayBeLast := func(s tree.Snapshot) bool {
		return !r.history.Has(s) && !r.anyHasLocked(heirs, s) && (!r.state.Complete || r.pinnedLocked(s))
	}
	return slices.ContainsFunc(n.snapshots, mayBeLast) || r.alonePinnedLocked(name, heirs) && slices.ContainsFunc(heirs, r.atWorkLocked)
}

// alonePinnedLocked reports whether a reserve that is up has a pinned tree which those others lack.
func (r *Replica) alonePinnedLocked(name string, others []string) bool {
	n := r.reserves[name]
	return n.up && slices.ContainsFunc(n.snapshots, func(s tree.Snapshot) bool { return !r.anyHasLocked(others, s) && r.pinnedLocked(s) })
}

// atWorkLocked reports whether a reserve that stays has the head, or can be expected to get it.
func (r *Replica) atWorkLocked(name string) bool {
	m, n := r.eligibleLocked(name), r.reserves[name]
	if m == nil || m.Retiring {
		return false
	}
	limit := reserveLost + time.Duration(r.state.Head.Entries)*slowestEntry
	return n == nil || time.Since(n.lastWell) < reservePatience && time.Since(n.lastAbreast) < limit
}

// keptLocked returns the trees of the reserve that is furthest on, and whether the source's releases
// may wait for one. They may before any is appointed, since it is the source that asks for that.
func (r *Replica) keptLocked(fit func(store string) bool) (kept tree.History, keeping bool) {
	if len(r.state.Reserves) == 0 {
		return nil, len(r.candidatesLocked(fit)) > 0
	}
	for _, name := range r.state.Reserves {
		if n := r.reserves[name]; r.atWorkLocked(name) {
			if keeping = true; n != nil && n.snapshots.Newest().Number > kept.Newest().Number {
				kept = n.snapshots
			}
		}
	}
	return kept, keeping
}

func (r *Replica) candidatesLocked(fit func(store string) bool) (names []string) {
	for _, m := range r.state.Eligible {
		if !m.Retiring && !slices.Contains(r.state.Reserves, m.Name) && fit(m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

func (r *Replica) eligibleLocked(name string) *pb.Member {
	if i := slices.IndexFunc(r.state.Eligible, func(m *pb.Member) bool { return m.Name == name }); i >= 0 {
		return r.state.Eligible[i]
	}
	return nil
}
