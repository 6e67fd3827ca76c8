package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/printable"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/retain"
)

// A hold that can't be seen stays in s.held, with its Doubt. Its readers wait, no pin moves
// onto it, and it goes as any other does: when nobody needs it, or on the operator's word.

// patience is how long a fault must last before the source stops taking it for a passing one.
const patience = 10 * time.Second

// sight is what the looks at the holds have shown.
type sight struct {
	at     time.Time               // when the last that succeeded began
	unseen map[uuid.UUID]time.Time // since when each hold has been in doubt
	lost   map[uuid.UUID]bool      // needed, and the driver can't hold them again
	retry  time.Time               // no hold is given to the driver again before this
}

// listHeld asks the driver what is held. That finds the snapshots of an earlier
// run, and notices those deleted by hand.
func (s *daemon) listHeld(ctx context.Context) error {
	s.holding.Lock()
	defer s.holding.Unlock()
	return s.look(ctx, true)
}

// watchLoop looks at the holds while a long Take or Release keeps listHeld waiting.
func (s *daemon) watchLoop(ctx context.Context) {
	for monitor.Sleep(ctx, retain.MeasureInterval) {
		s.mu.Lock()
		s.outlastStallLocked()
		s.mu.Unlock()
		if time.Since(s.files.Holds().Seen) > retain.MeasureInterval {
			_ = s.look(ctx, false) // The retention loop reports the failure.
		}
	}
}

// look takes in new holds only if its caller has s.holding, since they may be a Take's.
func (s *daemon) look(ctx context.Context, discover bool) error {
	s.mu.Lock()
	began, before := time.Now(), driver.SetOf(s.held)
	for _, h := range s.held {
		if errors.Is(h.Doubt, errElsewhere) { // This run has yet to see it.
			delete(before, h.UUID)
		}
	}
	s.mu.Unlock()
	listed, err := s.driver.Held(ctx)
	if err != nil {
		return err
	}
	var strangers []driver.Snapshot
	witness, _ := s.driver.(driver.Witness)
	for _, h := range listed {
		if discover && !before[h.UUID] && (witness == nil || !witness.NeverOffered(h.UUID)) {
			strangers = append(strangers, h)
		}
	}
	var lost, pruned []uuid.UUID
	s.mu.Update(func() {
		if !discover && began.Before(s.sight.at) {
			return
		}
		now := driver.SetOf(s.held)
		held := slices.DeleteFunc(listed, func(h driver.Snapshot) bool { return !discover && !now[h.UUID] })
		for _, h := range s.held {
			switch {
			case slices.ContainsFunc(held, driver.Is(h.UUID)):
			case !before[h.UUID] || forgotten(h):
				held = withHold(held, h)
			case s.budgetLocked().MayBePruned(h):
				lost, pruned = append(lost, h.UUID), append(pruned, h.UUID)
			default:
				lost = append(lost, h.UUID)
			}
		}
		s.noteBrokenLocked(lost, pruned...)
		s.held, s.sight.at = held, began
		s.doubtLocked(strangers)
		s.refreshLocked()
	})
	if len(lost) > 0 {
		s.link.CloseFiles() // Whoever deleted it wants its space.
	}
	return nil
}

// isGoneLocked reports whether one of the catalog's snapshots is known not to be held.
func (s *daemon) isGoneLocked(snapshot tree.Snapshot) bool {
	return snapshot.Number > 0 && s.history.Has(snapshot) && !s.unsureLocked() && !slices.ContainsFunc(s.held, driver.Is(snapshot.UUID))
}

// withHold returns a new list, in which h has its place by age.
func withHold(held []driver.Snapshot, h driver.Snapshot) []driver.Snapshot {
	i := len(held)
	for i > 0 && held[i-1].Taken.After(h.Taken) {
		i--
	}
	return slices.Insert(slices.Clone(held), i, h)
}

// loseLocked keeps the source from giving a snapshot to the driver again.
func (s *daemon) loseLocked(id uuid.UUID) {
	if s.sight.lost == nil {
		s.sight.lost = map[uuid.UUID]bool{}
	}
	s.sight.lost[id] = true
}

// noteUnseenLocked returns the doubt about each hold that has one.
func (s *daemon) noteUnseenLocked() map[uuid.UUID]error {
	doubts, since := map[uuid.UUID]error{}, map[uuid.UUID]time.Time{}
	for _, h := range s.held {
		if h.Doubt != nil {
			doubts[h.UUID], since[h.UUID] = h.Doubt, time.Now()
		}
	}
	maps.DeleteFunc(s.sight.unseen, func(id uuid.UUID, _ time.Time) bool { return doubts[id] == nil })
	maps.Copy(since, s.sight.unseen)
	s.sight.unseen = since
	return doubts
}

// longUnseen reports whether a hold has been in doubt for longer than a passing fault lasts.
func (s *daemon) longUnseen(id uuid.UUID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	since, unseen := s.sight.unseen[id]
	return unseen && time.Since(since) > patience
}

// unseenProblemsLocked names the holds in doubt, and the cause of the first.
func (s *daemon) unseenProblemsLocked() []*pb.Problem {
	var names []string
	var cause error
	for i, h := range s.retentionLocked().Holds() {
		if doubt := s.held[i].Doubt; doubt != nil {
			names = append(names, console.Hold{Number: h.Number, UUID: h.Uuid}.Name())
			if cause == nil || errors.Is(cause, driver.ErrForgotten) {
				cause = doubt
			}
		}
	}
	if cause == nil {
		return nil
	}
	public := fmt.Sprintf("the source can't see snapshot %s, which it holds, so cold reads there wait", printable.Few(names))
	return []*pb.Problem{{
		What: printable.Line(fmt.Sprintf("%s: %v", public, cause)), Public: public,
		Remedy: "mount or mend its file system; if it is gone for good, run `farsnap holds break` with its number",
	}}
}
