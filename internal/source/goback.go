package source

import (
	"context"
	"log/slog"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// A catalog only grows at its end. If it was restored, or recovered from another destination, it may be
// past a pin that a destination has yet to get back. The source then goes back, and takes that tree
// from the hold or the backup. Whoever has the later trees finds them missing, and lends them again.

// maxReturns bounds the times that the source goes back for one hold. Each settles at least the oldest.
const maxReturns = 16

// detour is what the source must go back for. The zero value is nothing.
type detour struct {
	hold     uuid.UUID // that of the oldest such pin, if it is still held
	number   uint64    // of that pin's snapshot
	toBackup bool      // the backup has some such tree
}

func (s *daemon) detourLocked() (d detour) {
	for _, name := range s.destinationsLocked() {
		c := s.contacts[name]
		if c == nil || !c.inStep || c.apart {
			continue
		}
		// A destination can't be relied on to go back itself. Nor can two trees that were offered have one number.
		open := func(number uint64) bool {
			_, taken := s.history.Numbered(number)
			return number > c.catalog.With(c.head).Newest().Number && (!taken || number > s.ledger.Highest)
		}
		note := func(number uint64, hold uuid.UUID) {
			if d.number == 0 || number < d.number {
				d.number, d.hold = number, hold
			}
		}
		for _, need := range s.ledger.Destinations[name].Needs {
			id := s.holdOfLocked(need)
			listed, tried := s.loop.regained[id]
			if open(need.Hold) && need.Hold <= s.history.Newest().Number && !s.knowsLocked(id) && (listed || !tried) &&
				slices.ContainsFunc(s.held, is(id)) && s.loop.returns[id] < maxReturns {
				note(need.Hold, id)
			}
			for _, pin := range need.Pins {
				saved, found := s.backup.snapshots.Numbered(pin.Snapshot)
				if found && open(pin.Snapshot) && !s.knowsLocked(saved.UUID) && !s.backup.tried {
					note(pin.Snapshot, uuid.Nil)
					d.toBackup = true
				}
			}
		}
	}
	return d
}

// hearDetourLocked starts a round for a detour that is new.
func (s *daemon) hearDetourLocked() {
	if d := s.detourLocked(); d != s.loop.detour {
		s.loop.detour, s.loop.requested = d, s.loop.requested || d.number > 0
		s.mu.NotifyLocked()
	}
}

// shortOfDetourLocked leaves out of a path what would tell a destination that a pin's tree is lost.
func (s *daemon) shortOfDetourLocked(path tree.History) tree.History {
	d := s.detourLocked()
	return slices.DeleteFunc(path, func(snapshot tree.Snapshot) bool { return d.number > 0 && snapshot.Number >= d.number })
}

// goBack leaves the catalog so that relist can add the hold.
func (s *daemon) goBack(ctx context.Context, d detour) error {
	var to tree.Snapshot
	all := tree.History(s.catalog.Snapshots())
	if there, _ := all.Numbered(d.number); d.hold == uuid.Nil || there.UUID == d.hold || all.Newest().Number < d.number {
		return nil
	}
	for _, snapshot := range all {
		if snapshot.Number < d.number {
			to = snapshot
		}
	}
	slog.Warn("the catalog has passed a pinned snapshot that no destination has; going back for it", "snapshot", d.number)
	s.mu.Update(func() { s.loop.returns[d.hold]++; s.backup.tried = true }) // The backup has no more use, and may have what is undone.
	return s.dropCatalog(func() error {
		if to.Number == 0 {
			return s.catalog.Wipe()
		}
		return s.catalog.Rollback(ctx, to)
	})
}

// mayLendLocked reports whether a destination may have a tree that the source has dropped in going back.
// Listing that again would give it other stubs.
func (s *daemon) mayLendLocked(name string, number uint64) bool {
	c := s.contacts[name]
	return len(s.loop.returns) > 0 && (c == nil || number <= c.catalog.With(c.head).Newest().Number)
}

// lastRegained returns the newest tree below a number that this run has got back for pins, if that is after base.
func (s *daemon) lastRegained(base tree.Snapshot, below uint64) tree.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, snapshot := range s.catalog.Snapshots() {
		if snapshot.Number > base.Number && snapshot.Number < below && s.loop.regained[snapshot.UUID] {
			base = snapshot
		}
	}
	return base
}
