package source

import (
	"slices"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// A site whose stores have no copy of its state, and whose head is below a number that an earlier run gave,
// takes itself for restored. A site that comes from d25255d has no such copies yet. So the source
// tells it of no earlier numbers while it can show that it has offered it none of them.

// findUnservedLocked comes before the first snapshot and the first call.
func (s *daemon) findUnservedLocked() {
	_, witness := s.driver.(driver.Witness)
	upgraded := s.ledger.Identity == "" && s.givenBefore == 0
	// A Witness has the id of each site that was served, even if the ledger is an old copy.
	current := (s.original || witness) && s.history.Newest().Number >= s.givenBefore
	ledger := s.ledger
	for name, d := range s.ledger.Destinations {
		unserved := len(d.Site) == 0 && (upgraded || d.Unserved && current)
		if unserved {
			s.unserved = append(s.unserved, name)
		}
		if unserved != d.Unserved {
			ledger = amend(ledger, name, func(d *pb.DestinationLedger) { d.Unserved = unserved })
		}
	}
	if ledger != s.ledger {
		s.useLocked(ledger)
		_ = s.commitLocked(ledger) // The status shows a failure.
	}
}

// givenToLocked returns the highest number that an earlier run may have offered to a destination.
func (s *daemon) givenToLocked(name string) uint64 {
	if slices.Contains(s.unserved, name) {
		return 0
	}
	return s.givenBefore
}
