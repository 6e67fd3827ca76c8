package source

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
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

// isOriginal is false of a ledger that was put back from a backup, and in doubt.
func isOriginal(dir string, ledger *pb.SourceLedger) bool {
	identity, err := durable.IdentityOf(filepath.Join(dir, ledgerFile))
	return err == nil && identity+mountOf(dir) == ledger.Identity
}

// mountOf names the mount that dir is on. An old image of its disk has the same files, but needs a new mount.
func mountOf(dir string) string {
	var st unix.Statx_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &st) != nil {
		return " " + uuid.NewString()
	}
	return fmt.Sprintf(" %s/%d", bytes.TrimSpace(boot), st.Mnt_id)
}

// noteRestore comes before the ledger's first write, which takes the signs of a restore with it.
// It keeps what ours.lostWith needs until each destination has called, through any restart.
func (s *daemon) noteRestore() {
	if s.original {
		return
	}
	for _, name := range s.destinationsLocked() {
		s.ledger = amend(s.ledger, name, func(d *pb.DestinationLedger) { d.HighestAtRestore = cmp.Or(d.HighestAtRestore, s.highestBefore) })
	}
}

// amend returns a ledger in which a destination's page has been changed.
func amend(ledger *pb.SourceLedger, name string, change func(*pb.DestinationLedger)) *pb.SourceLedger {
	next := proto.CloneOf(ledger)
	if next.Destinations == nil {
		next.Destinations = map[string]*pb.DestinationLedger{}
	}
	if next.Destinations[name] == nil {
		next.Destinations[name] = &pb.DestinationLedger{}
	}
	d := next.Destinations[name]
	change(d)
	next.Highest = max(next.Highest, d.Acknowledged.GetNumber(), d.Offer.GetNumber(), d.Adopted.GetNumber())
	return next
}

// recordLocked makes a change that takes effect only once it is on disk.
func (s *daemon) recordLocked(name string, change func(*pb.DestinationLedger)) error {
	return s.commitLocked(amend(s.ledger, name, change))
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

func (s *daemon) saveLocked(ledger *pb.SourceLedger) error {
	if proto.Equal(ledger, s.saved) {
		return nil
	}
	err := durable.SaveWithIdentity(filepath.Join(s.cfg.Dir, ledgerFile), ledgerFormat, func(identity string) any {
		stamped := proto.CloneOf(ledger)
		stamped.Identity = identity + mountOf(s.cfg.Dir)
		return stamped
	})
	s.failures.Note("write the ledger", "make room in source.dir, or mend its disk", err)
	if err != nil {
		return fmt.Errorf("the source can't write its ledger: %w", err)
	}
	s.saved = ledger
	return nil
}

// useLocked makes a change take effect, whether or not it is on disk.
func (s *daemon) useLocked(ledger *pb.SourceLedger) {
	if !proto.Equal(ledger, s.ledger) {
		s.ledger = ledger
		s.refreshLocked()
	}
}

func (s *daemon) destinationsLocked() []string { return destinations(s.ledger) }

func (s *daemon) allRetiredLocked() bool {
	return len(s.ledger.Destinations) > 0 && len(s.destinationsLocked()) == 0
}

// destinations returns the names of those not retired, in order.
func destinations(ledger *pb.SourceLedger) []string {
	var names []string
	for name, d := range ledger.GetDestinations() {
		if !d.Retired {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
