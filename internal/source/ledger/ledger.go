// Package ledger has what the source records of its destinations: the ledger, with each one's head and
// needs, and the roll and the highest number, which are kept where they outlast it.
//
// A ledger is replaced, and never changed.
package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/boot"
	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// The ledger's file in source.dir.
const (
	File   = "ledger.json"
	Format = 2
)

// Load treats a damaged ledger as a lost one: the destinations can tell
// all that it said.
func Load(dir string) (*pb.SourceLedger, error) {
	ledger, path := &pb.SourceLedger{}, filepath.Join(dir, File)
	err := durable.LoadSince(path, 1, Format, ledger)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the ledger is damaged; keeping every hold until the destination calls", "path", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return ledger, nil
}

// Save replaces the ledger in dir, and stamps it for IsOriginal.
func Save(dir string, ledger *pb.SourceLedger) error {
	return durable.SaveWithIdentity(filepath.Join(dir, File), Format, func(identity string) any {
		stamped := proto.CloneOf(ledger)
		stamped.Identity = identity + mountOf(dir)
		return stamped
	})
}

// IsOriginal is false of a ledger that was put back from a backup, and in doubt.
func IsOriginal(dir string, ledger *pb.SourceLedger) bool {
	identity, err := durable.IdentityOf(filepath.Join(dir, File))
	return err == nil && identity+mountOf(dir) == ledger.Identity
}

// mountOf names the mount that dir is on. An old image of its disk has the same files, but needs a new mount.
func mountOf(dir string) string {
	var st unix.Statx_t
	if boot.ID() == "" || unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID|unix.STATX_MNT_ID_UNIQUE, &st) != nil {
		return " " + uuid.NewString()
	}
	return fmt.Sprintf(" %s/%d", boot.ID(), st.Mnt_id)
}

// Amend returns a ledger in which a destination's page has been changed.
func Amend(ledger *pb.SourceLedger, name string, change func(*pb.DestinationLedger)) *pb.SourceLedger {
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

// Destinations returns the names of those not retired, in order.
func Destinations(ledger *pb.SourceLedger) []string {
	var names []string
	for name, d := range ledger.GetDestinations() {
		if !d.Retired {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// NumbersUsed returns the snapshots whose trees those destinations may ask for.
func NumbersUsed(destinations ...*pb.DestinationLedger) map[uint64]bool {
	used := map[uint64]bool{}
	for _, d := range destinations {
		used[d.GetAcknowledged().GetNumber()], used[d.GetOffer().GetNumber()] = true, true
		for _, need := range d.GetNeeds() {
			used[need.Hold] = true
			for _, pin := range need.Pins {
				used[pin.Snapshot] = true
			}
		}
	}
	return used
}
