package source

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// The source can't tell an old copy of its directory from a current one. Only a destination
// can, by being ahead, and the recovery that follows throws away what the source did alone.
// So the source waits for their word: briefly before a diff, and without limit before a scan.

const (
	// callTimeout is time enough for a destination that is up to call.
	callTimeout = 5 * time.Second
	// stragglerTimeout is how long one destination's word waits for the others'.
	stragglerTimeout = 15 * time.Second
)

// awaitPlace comes before the first snapshot on a catalog that may be old or lost.
func (s *daemon) awaitPlace(ctx context.Context) {
	s.setActivity(waiting)
	s.mu.AwaitFor(ctx, callTimeout, func() bool {
		return !s.unknownHolds && !s.unsureLocked() || s.loop.recovering || !s.firstAnswerLocked().IsZero()
	})
	s.mu.Lock()
	hasBase := driver.SetOf(s.held)[s.history.Newest().UUID]
	s.mu.Unlock()
	if !hasBase { // Taking the snapshot may itself be a walk.
		s.awaitScan(ctx)
	}
	s.awaitDestination(ctx, func() bool { return !s.crowdedLocked() || s.loop.requested }, func() *pb.Problem {
		return &pb.Problem{
			What:   "the source holds snapshots from several restarts, which only the destination can release, and takes no more for now",
			Remedy: "start the destination or mend the link",
		}
	})
}

// awaitScan waits while a destination might spare the source a full scan. It reports
// whether ctx is still live, which a round's is not once a recovery is due.
func (s *daemon) awaitScan(ctx context.Context) bool {
	s.setActivity(waiting)
	var first time.Time
	s.awaitDestination(ctx, func() bool {
		first = s.firstAnswerLocked()
		return s.aloneLocked() || s.loop.recovering || !first.IsZero()
	}, s.scanProblemLocked)
	s.mu.AwaitFor(ctx, time.Until(first.Add(stragglerTimeout)), func() bool {
		return s.loop.recovering || len(s.unheardLocked()) == 0
	})
	return ctx.Err() == nil
}

// aloneLocked reports whether no destination can have the source's catalog. Holds that the catalog doesn't know
// show that one may. A driver that loses its holds with the ledger shows nothing, so it needs the operator's word.
func (s *daemon) aloneLocked() bool {
	if s.allRetiredLocked() && s.loop.owed > s.loop.ended {
		return true
	}
	mayBeLost := s.unsureLocked() && len(s.ledger.Destinations) == 0 && s.loop.owed <= s.loop.ended
	return len(s.destinationsLocked()) == 0 && !s.unknownHolds && !mayBeLost
}

func (s *daemon) scanProblemLocked() *pb.Problem {
	const mend = "start the destination or mend the link, and the source recovers from there"
	for name, c := range s.contacts {
		if c.inStep && c.unvouched {
			return &pb.Problem{
				What:   fmt.Sprintf("both sites have lost their catalogs, and the source waits for the stores of %q to say what is pinned", name),
				Remedy: "start those stores, or retire them if they are gone",
			}
		}
	}
	for _, name := range s.knownNamesLocked() {
		if c := s.contacts[name]; c != nil && c.conflict != nil && len(s.unheardLocked()) == 0 {
			return &pb.Problem{What: fmt.Sprintf("the source starts no full scan while destination %q is refused", name), Remedy: c.conflict.Remedy}
		}
	}
	if names := s.destinationsLocked(); len(names) > 0 {
		return &pb.Problem{
			What: fmt.Sprintf("the source has no snapshot to compare the next with, and waits for destination %s, which may spare it a full scan",
				printable.Few(names)),
			Remedy: mend + "; if the destination is gone for good, run `farsnap holds retire NAME`",
		}
	}
	if !s.unknownHolds {
		return &pb.Problem{
			What:   "source.dir is new or was lost, and the source waits for a destination, which may spare it a full scan",
			Remedy: "start the destination or mend the link; to scan now, run `farsnap snapshot`",
		}
	}
	return &pb.Problem{What: "the source holds snapshots that its catalog doesn't know, and takes no more for now", Remedy: mend}
}

// awaitDestination waits until done. Once that has taken long, the log and the status say why.
func (s *daemon) awaitDestination(ctx context.Context, done func() bool, why func() *pb.Problem) {
	if s.mu.AwaitFor(ctx, time.Until(s.started.Add(callTimeout)), done) || ctx.Err() != nil {
		return
	}
	defer s.mu.Update(func() { s.loop.awaited = nil })
	s.mu.Await(ctx, func() bool {
		if done() {
			return true
		}
		if s.loop.awaited == nil {
			s.loop.awaited = why
			problem := why()
			slog.Warn(problem.What, "remedy", problem.Remedy)
		}
		return false
	})
}

// firstAnswerLocked returns when a destination first showed that it has nothing to recover
// from, or zero. One in conflict counts only once the operator asks for a snapshot, since a
// takeover would scan again.
func (s *daemon) firstAnswerLocked() (first time.Time) {
	for _, c := range s.contacts {
		if len(s.history) == 0 && s.awaitsWitnessesLocked(c) {
			continue
		}
		if (c.inStep || c.conflict != nil && s.loop.owed > s.loop.ended) && (first.IsZero() || c.since.Before(first)) {
			first = c.since
		}
	}
	return first
}

// unheardLocked returns the destinations that have yet to say where they stand.
func (s *daemon) unheardLocked() []string {
	return slices.DeleteFunc(s.destinationsLocked(), func(name string) bool {
		c := s.contacts[name]
		return c != nil && (c.inStep || c.lends || c.conflict != nil)
	})
}

// placedLocked reports whether the numbers that the source gives will stand. They may not
// while a destination that has yet to call could be ahead.
func (s *daemon) placedLocked() bool {
	switch {
	case s.allRetiredLocked():
		return true
	case s.loop.recovering:
		return false
	case !s.loop.placed:
		return !s.unknownHolds && (s.original || !s.unsureLocked())
	}
	// One has called. Another can be ahead of it only by a later hold.
	return len(s.unheardLocked()) == 0 || !s.doubted[s.lastFound] || s.retentionLocked().Knows(s.lastFound)
}
