package source

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/durable"
	"farsnap/internal/wire/pb"
)

const (
	ledgerFile   = "ledger.json"
	ledgerFormat = 1
)

// loadLedger treats a damaged ledger as a lost one: the destinations can tell
// all that it said.
func loadLedger(dir string) (*pb.SourceLedger, error) {
	ledger, path := &pb.SourceLedger{}, filepath.Join(dir, ledgerFile)
	err := durable.Load(path, ledgerFormat, ledger)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the ledger is damaged; keeping every hold until the destination calls", "path", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return ledger, nil
}

// recordLocked changes a destination's page of the ledger. The change takes
// effect only once it is on disk.
func (s *daemon) recordLocked(name string, change func(*pb.DestinationLedger)) error {
	next := proto.CloneOf(s.ledger)
	if next.Destinations == nil {
		next.Destinations = map[string]*pb.DestinationLedger{}
	}
	if next.Destinations[name] == nil {
		next.Destinations[name] = &pb.DestinationLedger{}
	}
	d := next.Destinations[name]
	change(d)
	next.Highest = max(next.Highest, d.Acknowledged.GetNumber(), d.Offer.GetNumber(), d.Adopted.GetNumber())
	if proto.Equal(next, s.ledger) {
		return nil
	}
	err := durable.Save(filepath.Join(s.cfg.Dir, ledgerFile), ledgerFormat, next)
	s.failures.Note("write the ledger", "make room in source.dir, or mend its disk", err)
	if err != nil {
		return fmt.Errorf("the source can't write its ledger: %w", err)
	}
	s.ledger = next
	s.mu.NotifyLocked()
	return nil
}

// destinationsLocked returns the names of those not retired, in order.
func (s *daemon) destinationsLocked() []string {
	var names []string
	for name, d := range s.ledger.Destinations {
		if !d.Retired {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
