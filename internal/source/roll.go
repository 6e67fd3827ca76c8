package source

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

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
	for _, name := range s.roll {
		s.ledger = amend(s.ledger, name, func(d *pb.DestinationLedger) { d.Retired = false })
	}
	return nil
}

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
