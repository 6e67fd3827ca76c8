package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
)

const ledgerTask = "write the ledger"

// noteRestore comes before the ledger's first write, which takes the signs of a restore with it.
// It keeps what ours.lostWith needs until each destination has called, through any restart.
func (s *daemon) noteRestore() {
	if s.original {
		return
	}
	s.endYouthLocked()
	for _, name := range s.destinationsLocked() {
		s.ledger = ledger.Amend(s.ledger, name, func(d *pb.DestinationLedger) { d.HighestAtRestore = cmp.Or(d.HighestAtRestore, s.highestBefore) })
	}
}

// recordLocked makes a change that takes effect only once it is on disk.
func (s *daemon) recordLocked(name string, change func(*pb.DestinationLedger)) error {
	return s.commitLocked(ledger.Amend(s.ledger, name, change))
}

func (s *daemon) commitLocked(next *pb.SourceLedger) error {
	if err := s.saveRollLocked(next); err != nil {
		return err
	}
	if err := s.saveLocked(next); err != nil {
		return err
	}
	s.useLocked(next)
	return nil
}

func (s *daemon) saveLocked(book *pb.SourceLedger) error {
	before := s.written.Saved
	err := s.written.Save(s.cfg.Dir, book)
	if s.stalled = errors.Is(err, ledger.ErrStalled); err != nil || s.written.Saved != before { // Otherwise nothing was tried.
		s.failures.Note(ledgerTask, "make room in source.dir, or mend its disk", err)
	}
	if err != nil {
		return fmt.Errorf("the source can't write its ledger: %w", err)
	}
	return nil
}

// outlastStallLocked follows a write that was given up, and takes back a retirement that was refused for it.
// An offer may stay, so that a slow disk makes progress.
func (s *daemon) outlastStallLocked() {
	if !s.stalled || s.written.Stalled() {
		return
	}
	if s.stalled = false; s.written.Saved != nil {
		s.failures.Note(ledgerTask, "", nil)
	}
	if roll := ledger.RollOf(s.ledger); s.written.Saved == nil || !slices.Equal(roll, s.roll) || !slices.Equal(roll, ledger.RollOf(s.written.Saved)) {
		_ = s.commitLocked(s.ledger) // The status shows a failure.
	}
}

// useLocked makes a change take effect, whether or not it is on disk.
func (s *daemon) useLocked(book *pb.SourceLedger) {
	if !proto.Equal(book, s.ledger) {
		s.ledger = book
		s.refreshLocked()
	}
}

func (s *daemon) destinationsLocked() []string { return ledger.Destinations(s.ledger) }

func (s *daemon) allRetiredLocked() bool {
	return len(s.ledger.Destinations) > 0 && len(s.destinationsLocked()) == 0
}
