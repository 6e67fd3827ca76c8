// Package team lets several machines that see the same snapshots be one source.
//
// One, the taker, runs the whole daemon; package reign says which. The others are readers. A reader keeps its
// source.dir a copy of the taker's, and serves reads from that. An old copy does no harm: a stub never names two
// contents, the driver checks each read, and a reader never says that anything is gone. So it needs no lease, and
// goes on while the taker is down. A handover starts the daemon on that copy, as on a restored backup.
package team

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/stuck"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/reign"
)

const (
	rosterFile   = "machines.json"
	rosterFormat = 1
	maxMachines  = 32

	// lookInterval is the time between looks at who reigns, and lookTimeout how long one is waited for.
	lookInterval, lookTimeout = 500 * time.Millisecond, 5 * time.Second
	// claimTimeout is how long the beginning of a reign is waited for. It takes up to 10 s on an idle CephFS.
	claimTimeout = 2 * time.Minute
)

// Member is this machine, in either role.
type Member struct {
	cfg           *config.Source
	id            *wire.Identity
	self          *pb.SourceMachine
	shelter       driver.Folder
	looks, claims *stuck.Calls

	mu        monitor.Monitor
	appointed *reign.Reign       // the last that the operator has given it
	yielded   *reign.Reign       // the last that a restored taker handed over
	roster    *pb.SourceMachines // replaced, never changed
	limits    *pb.LinkLimits     // what the operator has set at the last taker
}

// Join returns the member that cfg describes. It changes nothing.
func Join(cfg *config.Config, id *wire.Identity) (*Member, error) {
	deployment, err := driver.DeploymentOf(cfg.TLS)
	if err != nil {
		return nil, err
	}
	s := cfg.Source
	m := &Member{
		cfg: s, id: id, shelter: driver.ChosenFolder(s, deployment), roster: &pb.SourceMachines{},
		looks: stuck.New("source.catalog_copy", lookTimeout, 2), claims: stuck.New("source.catalog_copy", claimTimeout, 1),
		self: &pb.SourceMachine{Address: s.Advertise, PeerAddress: cmp.Or(s.PeerAdvertise, s.Advertise)},
	}
	err = durable.Load(filepath.Join(s.Dir, rosterFile), rosterFormat, m.roster)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) { // The machines enrol again.
		err = nil
	}
	return m, err
}

// Others returns where this machine calls that holder, if any, and the others that it knows of.
func (m *Member) Others(holder reign.Holder) (addresses []string) {
	roster := proto.CloneOf(m.machines())
	if holder.Machine.GetAddress() != "" {
		enrol(roster, holder.Machine)
	}
	for _, machine := range slices.DeleteFunc(roster.Machines, at(m.self.Address)) {
		addresses = append(addresses, machine.PeerAddress)
	}
	return addresses
}

func (m *Member) has(name string) bool {
	_, err := os.Lstat(filepath.Join(m.cfg.Dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (m *Member) machines() *pb.SourceMachines {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.roster
}

func (m *Member) amendRoster(change func(*pb.SourceMachines)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := proto.CloneOf(m.roster)
	if change(next); proto.Equal(next, m.roster) {
		return
	}
	m.roster = next
	m.mu.NotifyLocked()
	if err := durable.Save(filepath.Join(m.cfg.Dir, rosterFile), rosterFormat, next); err != nil {
		slog.Warn("can't record the source's machines; check source.dir", "error", err)
	}
}

func at(address string) func(*pb.SourceMachine) bool {
	return func(m *pb.SourceMachine) bool { return m.Address == address }
}
