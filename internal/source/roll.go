package source

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// The roll names the destinations for which snapshots are held, and those that were retired. It is
// kept with the holds, so that it is as current as they are, whatever becomes of the ledger. A driver
// that is no driver.Witness has its holds in its own directory, so the destinations keep copies.
const (
	driverDir  = "driver"
	rollFile   = "destinations.json"
	rollFormat = 1
)

// rollEntry is the part of a destination's page that the roll has.
type rollEntry struct {
	name    string
	site    []byte
	retired bool
	decided uint64 // of two entries, the later counts
}

var entrySyntax = regexp.MustCompile(`(?s)^(.*?)(?:@((?:[0-9a-f]{2}){8,}))?(?: #(retired|resumed)=(\d{1,18}))?$`)

func parseEntry(text string) rollEntry {
	parts := entrySyntax.FindStringSubmatch(text) // It matches any text, and checks the numbers.
	site, _ := hex.DecodeString(parts[2])
	decided, _ := strconv.ParseUint(parts[4], 10, 64)
	return rollEntry{name: parts[1], site: site, retired: parts[3] == "retired", decided: decided}
}

func (e rollEntry) String() string {
	text := e.name
	if len(e.site) > 0 {
		text += fmt.Sprintf("@%x", e.site)
	}
	if e.retired {
		text += fmt.Sprintf(" #retired=%d", e.decided)
	} else if e.decided > 0 {
		text += fmt.Sprintf(" #resumed=%d", e.decided)
	}
	return text
}

// enrol returns a ledger that agrees with the entry.
func (e rollEntry) enrol(ledger *pb.SourceLedger) *pb.SourceLedger {
	return amend(ledger, e.name, func(d *pb.DestinationLedger) {
		if setRetired(d, e.retired, e.decided); len(e.site) > 0 {
			d.Site = e.site
		}
	})
}

func setRetired(d *pb.DestinationLedger, retired bool, decided uint64) {
	if d.Retired, d.Decided = retired, decided; retired {
		d.Offer, d.Needs = nil, nil
	}
}

// rollOf leaves out the oldest retirements if there is no room for them, since it must fit an xattr.
func rollOf(ledger *pb.SourceLedger) (roll []string) {
	pages, names := ledger.GetDestinations(), destinations(ledger)
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(pages)), func(name string) bool { return !pages[name].Retired })
	slices.SortStableFunc(retired, func(a, b string) int { return cmp.Compare(pages[b].Decided, pages[a].Decided) })
	for _, name := range append(names, retired[:min(len(retired), max(maxDestinations-len(names), 0))]...) {
		d := pages[name]
		roll = append(roll, rollEntry{name, d.Site, d.Retired, d.Decided}.String())
	}
	return roll
}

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
	s.roll, s.marks = splitRoll(s.roll)
	s.loop.taken, s.givenBefore = s.marks.given, s.marks.given
	for _, text := range s.roll {
		if e := parseEntry(text); e.decided >= s.ledger.Destinations[e.name].GetDecided() {
			s.ledger = e.enrol(s.ledger)
		}
	}
	s.rollKnown = len(s.ledger.Destinations) > 0
	return nil
}

// rollForLocked returns the roll that a destination is to keep. One that is refused may have moved
// to another source, which would take this one's decisions for its own.
func (s *daemon) rollForLocked(name string, c *contact) []string {
	if c.conflict != nil && !s.history.Has(c.head) && !s.ledger.Destinations[name].GetAcknowledged().Tree().Same(c.head) && !s.isAncestor(c.head) {
		return nil
	}
	return rollOf(s.ledger)
}

// justAdoptedLocked reports whether a destination has yet to leave the head with which it came. The source
// that it came from still knows that head, so its roll may be that one's.
func (s *daemon) justAdoptedLocked(name string, c *contact) bool {
	return c.takeOver || c.head.Number > 0 && s.ledger.Destinations[name].GetAdopted().Tree().Same(c.head)
}

// hearRollLocked takes the roll back from a destination, where it may have been lost with the source's
// directory. One that is in conflict may have another source's, so it can speak only of its own retirement.
// It reports whether the ledger has changed.
func (s *daemon) hearRollLocked(name string, c *contact, roll []string, inConflict bool) (changed bool) {
	if _, safe := s.driver.(driver.Witness); safe || len(roll) == 0 {
		return false
	}
	s.rollKnown = s.rollKnown || !c.answered && !inConflict // Later calls only repeat this run's own.
	return s.takeRollLocked(roll, func(e rollEntry) bool {
		return !inConflict || e.name == name && s.ledger.Destinations[name].GetRetired()
	})
}

// takeRollLocked gives the ledger those entries of a copy that are news, and that it trusts.
func (s *daemon) takeRollLocked(roll []string, trusts func(rollEntry) bool) (changed bool) {
	for _, text := range roll {
		e := parseEntry(text)
		d := s.ledger.Destinations[e.name]
		isNew := d == nil && len(s.ledger.Destinations) < maxDestinations
		isLater := d != nil && e.decided > d.Decided
		if !trusts(e) || !isNew && !isLater {
			continue
		}
		s.useLocked(e.enrol(s.ledger))
		if changed = true; e.retired {
			s.dismissLocked(e.name)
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
func (s *daemon) saveRollLocked(ledger *pb.SourceLedger) error {
	roll := rollOf(ledger)
	if slices.Equal(roll, s.roll) {
		return nil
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
		return witness.NoteDestinations(joinRoll(roll, s.marks))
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
	roll, _ = splitRoll(roll)
	roll = slices.DeleteFunc(roll, func(text string) bool { return parseEntry(text).retired })
	ledger, err := loadLedger(dir)
	return slices.ContainsFunc(roll, func(text string) bool {
		d := ledger.GetDestinations()[parseEntry(text).name]
		return len(roll) > 1 && d.GetAcknowledged().GetNumber() == 0 && d.GetOffer().GetNumber() == 0 || d == nil && ledger.GetHighest() > 0
	}), err
}
