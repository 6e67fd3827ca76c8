package source

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/recovery"
)

// findMissedHolds comes before a destination's word is judged, since a snapshot that it needs and the source
// doesn't hold then counts as gone.
func (s *daemon) findMissedHolds(ctx context.Context, t recovery.Theirs, needs []*pb.Need) error {
	finder, ok := s.driver.(driver.Witness)
	if !ok {
		return nil
	}
	ids := []uuid.UUID{t.Head.UUID, t.Catalog.Newest().UUID}
	s.mu.Lock()
	for _, need := range needs {
		ids = append(ids, s.retentionLocked().HoldOf(need))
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
	roll, earlier := ledger.SplitRoll(stored)
	var err error
	s.mu.Update(func() {
		s.loop.taken, s.givenBefore = max(s.loop.taken, earlier.Given), max(s.givenBefore, earlier.Given)
		s.takeRollLocked(roll, func(ledger.Entry) bool { return true })
		err = s.saveRollLocked(s.ledger)
	})
	if err != nil {
		return err
	}
	return s.mark(func() ledger.Marks {
		own := slices.Concat(s.marks.Own, earlier.Own)
		return ledger.Marks{Own: own[:min(len(own), maxOwn)], Given: max(s.marks.Given, earlier.Given)}
	})
}
