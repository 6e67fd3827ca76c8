package source

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// findMissedHolds comes before a destination's word is judged, since a snapshot that it needs and the source
// doesn't hold then counts as gone.
func (s *daemon) findMissedHolds(ctx context.Context, t theirs, needs []*pb.Need) error {
	finder, ok := s.driver.(driver.Witness)
	if !ok {
		return nil
	}
	ids := []uuid.UUID{t.head.UUID, t.catalog.Newest().UUID}
	s.mu.Lock()
	for _, need := range needs {
		ids = append(ids, s.holdOfLocked(need))
	}
	held := driver.SetOf(s.held)
	s.mu.Unlock()
	if ids = slices.DeleteFunc(ids, func(id uuid.UUID) bool { return id == uuid.Nil || held[id] }); len(ids) == 0 {
		return nil
	}
	s.finding.Lock() // Another destination may need the same holds.
	defer s.finding.Unlock()
	found, err := finder.Find(ids, s.enrolEarlier)
	if s.foundUnlisted = s.foundUnlisted || found; s.foundUnlisted && err == nil {
		err = s.listHeld(ctx)
		s.foundUnlisted = err != nil
	}
	return err
}

// enrolEarlier adds an earlier run's roll to this one's, durably, so that its holds stay until all of its destinations have called.
func (s *daemon) enrolEarlier(stored []string) error {
	roll, earlier := splitRoll(stored)
	var err error
	s.mu.Update(func() {
		s.loop.taken, s.givenBefore = max(s.loop.taken, earlier.given), max(s.givenBefore, earlier.given)
		s.takeRollLocked(roll, func(rollEntry) bool { return true })
		err = s.saveRollLocked(s.ledger)
	})
	if err != nil {
		return err
	}
	return s.mark(func() marks {
		own := slices.Concat(s.marks.own, earlier.own)
		return marks{own[:min(len(own), maxOwn)], max(s.marks.given, earlier.given)}
	})
}
