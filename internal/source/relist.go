package source

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// When the source's catalog and a destination's are lost together, there is nothing to recover
// from. The destination's witnesses still know its pins, and the highest number that was given.
// The source then lists each pinned hold again under its old number, and goes on above them all.

// hearSeenLocked keeps a number that a destination's witnesses have seen from being given again.
func (s *daemon) hearSeenLocked(seen uint64) {
	if seen <= s.loop.seen {
		return
	}
	s.loop.seen, s.loop.taken = seen, max(s.loop.taken, seen)
	if seen > s.history.Newest().Number || s.reusedLocked() {
		s.loop.requested = true
		s.mu.NotifyLocked()
	}
}

// reusedLocked reports whether the source has started a catalog afresh with a number that
// was taken, and has offered none of it yet.
func (s *daemon) reusedLocked() bool {
	return s.loop.afresh > 0 && s.loop.afresh <= s.loop.taken && s.ledger.Highest == 0
}

// takeFunc returns the driver's way to the next snapshot. A site whose witnesses spoke only after
// the offer starts no job until it has a higher number, and a Follower may have nothing new to give that to.
// An old catalog is not helped so: the snapshots that it has missed may have been deleted.
func (s *daemon) takeFunc() func(context.Context) (driver.Snapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if repeater, ok := s.driver.(driver.Repeater); ok && s.loop.afresh > 0 && s.history.Newest().Number < s.loop.seen {
		return repeater.TakeAgain
	}
	return s.driver.Take
}

// mayOfferLocked holds back the snapshots whose numbers may yet turn out to be taken.
func (s *daemon) mayOfferLocked(c *contact) bool {
	unproven := (s.loop.afresh > 0 || s.backup.restored) && s.ledger.Highest == 0
	awaits := (unproven || s.backup.restored || s.hasUnknownHoldsLocked()) && s.awaitsWitnessesLocked(c)
	return !s.loop.relisting && !s.reusedLocked() && !awaits && s.detourLocked().number == 0
}

// awaitsWitnessesLocked waits only briefly unless the holds show that there was an earlier
// catalog, since a new site has no witnesses until its stores have started.
func (s *daemon) awaitsWitnessesLocked(c *contact) bool {
	return c.unvouched && (s.backup.restored || s.hasUnknownHoldsLocked() || time.Since(c.since) < stragglerTimeout)
}

// unlistedLocked returns the pinned holds that the catalog lacks, and can still take.
func (s *daemon) unlistedLocked() tree.History {
	var unlisted []tree.Snapshot
	for _, name := range s.destinationsLocked() {
		for _, need := range s.ledger.Destinations[name].Needs {
			i := slices.IndexFunc(s.held, is(s.holdOfLocked(need)))
			if i >= 0 && need.Hold > s.history.Newest().Number && !s.knowsLocked(s.held[i].UUID) && !s.mayLendLocked(name, need.Hold) {
				unlisted = append(unlisted, tree.Snapshot{Number: need.Hold, UUID: s.held[i].UUID, Taken: s.held[i].Taken})
			}
		}
	}
	return tree.History(unlisted).With()
}

// relist comes before a round takes its snapshot.
func (s *daemon) relist(ctx context.Context) error {
	s.mu.Lock()
	reused, d := s.reusedLocked(), s.detourLocked()
	s.loop.detour, s.loop.turning = d, d.number > 0
	s.mu.Unlock()
	defer s.mu.Update(func() { s.loop.turning = false })
	if reused {
		slog.Warn("a destination has seen the numbers that the source gave alone; listing the tree again")
		if err := s.dropCatalog(s.catalog.Wipe); err != nil {
			return err
		}
	}
	if err := s.restoreBackup(ctx, d.toBackup); err != nil {
		return err
	}
	if err := s.goBack(ctx, d); err != nil {
		return err
	}
	var unlisted tree.History
	s.mu.Update(func() {
		unlisted = s.unlistedLocked()
		s.loop.relisting = s.loop.relisting || len(unlisted) > 0
	})
	for _, snapshot := range unlisted {
		slog.Warn("neither site has the tree of a pinned snapshot; listing it again", "snapshot", snapshot.Number)
		err := s.add(ctx, snapshot, &pb.FoldReport{Snapshot: snapshot.Number})
		s.reloadHistory()
		if err != nil && !isLoss(err) {
			return err
		}
		s.mu.Update(func() {
			s.loop.regained[snapshot.UUID] = err == nil
		})
	}
	return nil
}
