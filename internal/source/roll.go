package source

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// The roll names the destinations for which snapshots are held. It is kept with the
// holds, so that it is as current as they are, whatever becomes of the ledger. A driver
// that is no driver.Witness has its holds in its own directory.
const (
	driverDir  = "driver"
	rollFile   = "destinations.json"
	rollFormat = 1
)

// loadRoll gives the ledger a page for each destination that it has forgotten.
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
	for _, entry := range s.roll {
		s.ledger = enrol(s.ledger, entry)
	}
	s.rollKnown = len(s.ledger.Destinations) > 0
	return nil
}

// rollOf returns NAME@SITE for each destination, or only NAME if its site's id isn't known.
func rollOf(ledger *pb.SourceLedger) []string {
	entries := destinations(ledger)
	for i, name := range entries {
		if site := ledger.Destinations[name].Site; len(site) > 0 {
			entries[i] = fmt.Sprintf("%s@%x", name, site)
		}
	}
	return entries
}

var rollEntry = regexp.MustCompile(`(?s)^(.*)@((?:[0-9a-f]{2}){8,})$`)

func parseEntry(entry string) (name string, site []byte) {
	parts := rollEntry.FindStringSubmatch(entry)
	if parts == nil {
		return entry, nil
	}
	site, _ = hex.DecodeString(parts[2]) // The pattern has checked it.
	return parts[1], site
}

func enrol(ledger *pb.SourceLedger, entry string) *pb.SourceLedger {
	name, site := parseEntry(entry)
	return amend(ledger, name, func(d *pb.DestinationLedger) {
		if d.Retired = false; site != nil {
			d.Site = site
		}
	})
}

// hearRollLocked takes the roll back from a destination, where it may have been lost with the source's directory.
func (s *daemon) hearRollLocked(c *contact, roll []string) {
	if _, safe := s.driver.(driver.Witness); safe || len(roll) == 0 {
		return
	}
	s.rollKnown = s.rollKnown || !c.answered // Later calls only repeat this run's own.
	for _, entry := range roll {
		if name, _ := parseEntry(entry); s.ledger.Destinations[name] == nil && len(s.ledger.Destinations) < maxDestinations {
			s.useLocked(enrol(s.ledger, entry))
		}
	}
}

// rollLostLocked reports whether there may be a destination that the source knows nothing of.
func (s *daemon) rollLostLocked() bool { return s.loop.recovered && !s.rollKnown }

func (s *daemon) saveRoll(names []string) error {
	if witness, ok := s.driver.(driver.Witness); ok {
		return witness.NoteDestinations(names)
	}
	dir := filepath.Join(s.cfg.Dir, driverDir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Save(filepath.Join(dir, rollFile), rollFormat, names)
}

// SharesHolds reports whether the holds of the source that ran in dir may be another's too, since
// the roll beside them has a destination that it never served.
func SharesHolds(dir string, witness driver.Witness) (bool, error) {
	roll, err := witness.Destinations()
	if err != nil {
		return false, err
	}
	ledger, err := loadLedger(dir)
	return slices.ContainsFunc(roll, func(entry string) bool {
		name, _ := parseEntry(entry)
		d := ledger.GetDestinations()[name]
		return len(roll) > 1 && d.GetAcknowledged().GetNumber() == 0 && d.GetOffer().GetNumber() == 0 || d == nil && ledger.GetHighest() > 0
	}), err
}
