package source

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/recovery"
)

// The roll names the destinations for which snapshots are held, and those that were retired. It is
// kept with the holds, so that it is as current as they are, whatever becomes of the ledger. A driver
// that is no driver.Witness has its holds in its own directory, so the destinations keep copies.
const (
	driverDir  = "driver"
	rollFile   = "destinations.json"
	rollFormat = 1
)

// loadRoll gives the ledger what it has forgotten.
func (s *daemon) loadRoll() (err error) {
	if witness, ok := s.driver.(driver.Witness); ok {
		s.roll, err = witness.Destinations()
	} else {
		err = durable.Load(filepath.Join(s.cfg.Dir, driverDir, rollFile), rollFormat, &s.roll)
	}
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the list of destinations is damaged; going by the ledger", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.roll, s.marks = ledger.SplitRoll(s.roll)
	s.loop.taken, s.givenBefore = s.marks.Given, s.marks.Given
	for _, text := range s.roll {
		if e := ledger.ParseEntry(text); e.Decided >= s.ledger.Destinations[e.Name].GetDecided() {
			s.ledger = e.Enrol(s.ledger)
		}
	}
	s.rollKnown = len(s.ledger.Destinations) > 0
	return nil
}

// rollForLocked returns the roll that a destination is to keep. One that is refused may have moved
// to another source, which would take this one's decisions for its own.
func (s *daemon) rollForLocked(name string, c *contact) []string {
	if c.conflict != nil && !s.history.Has(c.Head) && !s.ledger.Destinations[name].GetAcknowledged().Tree().Same(c.Head) && !recovery.IsAncestor(s.cfg.Dir, c.Head) {
		return nil
	}
	return ledger.RollOf(s.ledger)
}

// justAdoptedLocked reports whether a destination has yet to leave the head with which it came. The source
// that it came from still knows that head, so its roll may be that one's.
func (s *daemon) justAdoptedLocked(name string, c *contact) bool {
	return c.takeOver || c.Head.Number > 0 && s.ledger.Destinations[name].GetAdopted().Tree().Same(c.Head)
}

// hearRollLocked takes the roll back from a destination, where it may have been lost with the source's
// directory. One that is in conflict may have another source's, so it can speak only of its own retirement.
// It reports whether the ledger has changed.
func (s *daemon) hearRollLocked(name string, c *contact, roll []string, inConflict bool) (changed bool) {
	if _, safe := s.driver.(driver.Witness); safe || len(roll) == 0 {
		return false
	}
	s.rollKnown = s.rollKnown || !c.answered && !inConflict // Later calls only repeat this run's own.
	return s.takeRollLocked(roll, func(e ledger.Entry) bool {
		return !inConflict || e.Name == name && s.ledger.Destinations[name].GetRetired()
	})
}

// takeRollLocked gives the ledger those entries of a copy that are news, and that it trusts.
func (s *daemon) takeRollLocked(roll []string, trusts func(ledger.Entry) bool) (changed bool) {
	for _, text := range roll {
		e := ledger.ParseEntry(text)
		d := s.ledger.Destinations[e.Name]
		isNew := d == nil && len(s.ledger.Destinations) < ledger.MaxDestinations
		isLater := d != nil && e.Decided > d.Decided
		if !trusts(e) || !isNew && !isLater {
			continue
		}
		s.useLocked(e.Enrol(s.ledger))
		if changed = true; e.Retired {
			s.dismissLocked(e.Name)
		}
	}
	if changed {
		_ = s.commitLocked(s.ledger) // The status shows a failure, and the next call tries again.
	}
	return changed
}

// rollLostLocked reports whether there may be a destination that the source knows nothing of.
func (s *daemon) rollLostLocked() bool { return s.loop.recovered && !s.rollKnown }

// saveRollLocked comes before the ledger is saved.
func (s *daemon) saveRollLocked(book *pb.SourceLedger) error {
	roll := ledger.RollOf(book)
	if slices.Equal(roll, s.roll) {
		return nil
	} else if _, apart := s.driver.(driver.Witness); !apart && s.written.Stalled() {
		return fmt.Errorf("the source can't record its destinations in source.dir: %w", ledger.ErrStalled)
	}
	s.rolling.Lock()
	defer s.rolling.Unlock()
	err := s.writeRoll(roll)
	s.failures.Note("record the destinations", "make room on the source's file system, or run `farsnap holds break`", err)
	if err != nil {
		return fmt.Errorf("the source can't record its destinations: %w", err)
	}
	s.roll = roll
	s.mu.NotifyLocked()
	return nil
}

// writeRoll needs s.rolling.
func (s *daemon) writeRoll(roll []string) error {
	if witness, ok := s.driver.(driver.Witness); ok {
		return witness.NoteDestinations(ledger.JoinRoll(roll, s.marks))
	}
	dir := filepath.Join(s.cfg.Dir, driverDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Save(filepath.Join(dir, rollFile), rollFormat, roll)
}

// SharesHolds reports whether the holds of the source that ran in dir may be another's too, since
// the roll beside them has a destination that it never served.
func SharesHolds(dir string, witness driver.Witness) (bool, error) {
	roll, err := witness.Destinations()
	if err != nil {
		return false, err
	}
	roll, _ = ledger.SplitRoll(roll)
	roll = slices.DeleteFunc(roll, func(text string) bool { return ledger.ParseEntry(text).Retired })
	book, err := ledger.Load(dir)
	return slices.ContainsFunc(roll, func(text string) bool {
		d := book.GetDestinations()[ledger.ParseEntry(text).Name]
		return len(roll) > 1 && d.GetAcknowledged().GetNumber() == 0 && d.GetOffer().GetNumber() == 0 || d == nil && book.GetHighest() > 0
	}), err
}
