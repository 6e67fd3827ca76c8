package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A driver.Reholder can lose its record of a hold while the snapshot is whole. So a snapshot
// that is needed counts as held, and in doubt, until the driver has it again or says that it is gone.

func forgotten(h driver.Snapshot) bool { return errors.Is(h.Doubt, driver.ErrForgotten) }

// recallLocked adds to the holds those snapshots that the driver may have forgotten.
func (s *daemon) recallLocked(snapshots tree.History) {
	if _, ok := s.driver.(driver.Reholder); !ok {
		return
	}
	for _, snapshot := range snapshots {
		if !s.retentionLocked().IsBroken(snapshot.UUID) && !s.sight.lost[snapshot.UUID] && !slices.ContainsFunc(s.held, driver.Is(snapshot.UUID)) {
			s.held = withHold(s.held, driver.Snapshot{UUID: snapshot.UUID, Taken: snapshot.Taken, Doubt: driver.ErrForgotten})
			s.sight.retry = time.Time{}
		}
	}
}

// recallNeededLocked also drops the record of losses that no longer matter.
func (s *daemon) recallNeededLocked() {
	needed := s.retentionLocked().Needed()
	maps.DeleteFunc(s.sight.lost, func(id uuid.UUID, _ bool) bool {
		return !slices.ContainsFunc(needed, func(n tree.Snapshot) bool { return n.UUID == id })
	})
	s.recallLocked(needed)
}

// rehold gives the driver the holds that it has forgotten. A failure stays as that hold's doubt.
func (s *daemon) rehold(ctx context.Context) error {
	reholder, ok := s.driver.(driver.Reholder)
	if !ok {
		return nil
	}
	s.holding.Lock()
	defer s.holding.Unlock()
	s.mu.Lock()
	began, history := time.Now(), s.history
	todo := slices.DeleteFunc(slices.Clone(s.held), func(h driver.Snapshot) bool { return !forgotten(h) })
	s.mu.Unlock()
	var failed error
	for _, snapshot := range history {
		if !slices.ContainsFunc(todo, driver.Is(snapshot.UUID)) {
			continue
		}
		listing, err := s.catalog.At(snapshot.Version())
		if err == nil {
			err = reholder.Rehold(ctx, driver.Snapshot{UUID: snapshot.UUID, Taken: snapshot.Taken}, listing)
			listing.Close()
		}
		s.mu.Update(func() { s.noteReholdLocked(snapshot, err) })
		if !errors.Is(err, driver.ErrGone) {
			failed = cmp.Or(failed, err)
		}
	}
	if failed != nil { // An attempt may be a walk of the whole tree.
		s.mu.Update(func() { s.sight.retry = time.Now().Add(10 * time.Since(began)) })
	}
	if len(todo) == 0 {
		return nil
	}
	return s.look(ctx, true)
}

func (s *daemon) noteReholdLocked(snapshot tree.Snapshot, err error) {
	i := slices.IndexFunc(s.held, driver.Is(snapshot.UUID))
	if i < 0 {
		return
	}
	s.held = slices.Clone(s.held)
	switch {
	case err == nil:
		s.held[i].Doubt = nil
		s.swept = false
	case errors.Is(err, driver.ErrGone), errors.Is(err, driver.ErrUnrecorded) && s.takesOverLocked(snapshot):
		slog.Info("a snapshot can't be held again", "snapshot", snapshot.Number, "why", err)
		s.held = slices.Delete(s.held, i, i+1)
		s.loseLocked(snapshot.UUID)
	default:
		s.held[i].Doubt = fmt.Errorf("%w: %w", driver.ErrForgotten, err)
	}
	s.refreshLocked()
}

// takesOverLocked reports whether the operator has just said that a snapshot is of another source's history.
func (s *daemon) takesOverLocked(snapshot tree.Snapshot) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.contacts)), func(c *contact) bool { return c.takeOver && c.Catalog.Has(snapshot) })
}

// reholdIfDue is for the retention loop. A recovery has the catalog meanwhile, and ends with a call of its own.
func (s *daemon) reholdIfDue(ctx context.Context) error {
	s.mu.Lock()
	due := !s.loop.recovering && time.Now().After(s.sight.retry) && slices.ContainsFunc(s.held, forgotten)
	s.mu.Unlock()
	if !due {
		return nil
	}
	return s.rehold(ctx)
}

// releaseStrays waits until all that any destination needs is known, and held again. The catalog's copy may bring back a newer snapshot too.
func (s *daemon) releaseStrays(ctx context.Context) error {
	sweeper, ok := s.driver.(driver.Reholder)
	if !ok {
		return nil
	}
	s.holding.Lock()
	defer s.holding.Unlock()
	s.mu.Lock()
	due := !s.swept && s.restore.weighed && !s.rollLostLocked() && !s.unsureLocked() && s.accountedForLocked()
	s.mu.Unlock()
	if !due {
		return nil
	}
	if err := sweeper.ReleaseStrays(ctx); err != nil {
		return err
	}
	s.mu.Update(func() { s.swept = true })
	return nil
}

// unsureLocked reports whether the driver's record of its holds may have been lost
// with the source's directory. Only a destination can tell.
func (s *daemon) unsureLocked() bool {
	_, forgetful := s.driver.(driver.Reholder)
	return forgetful && (!s.loop.placed || s.loop.recovering)
}

// mayBePinnedLocked reports whether a snapshot that was just adopted may be one that a run
// whose state is lost had adopted too. Releasing it would then end the site's hold under a pin.
func (s *daemon) mayBePinnedLocked(taken driver.Snapshot) bool {
	_, forgetful := s.driver.(driver.Reholder)
	if !forgetful || !s.unsureLocked() && len(s.unheardLocked()) == 0 {
		return false
	}
	// A snapshot of a tree that nobody writes to seems old, so those are bounded.
	return len(s.loop.suspects) == 0 || len(s.loop.suspects) < maxStranded && taken.Age.Time.Before(s.started)
}
