// Package team lets several machines that see the same snapshots be one source.
//
// One, the taker, runs the whole daemon; package reign says which. The others are readers. A reader keeps its
// source.dir a copy of the taker's, and serves reads from that. An old copy does no harm: a stub never names two
// contents, the driver checks each read, and a reader never says that anything is gone. So it needs no lease, and
// goes on while the taker is down. A handover starts the daemon on that copy, as on a restored backup.
package team

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/reign"
)

const (
	rosterFile   = "machines.json"
	rosterFormat = 1
	maxMachines  = 32

	// lookInterval is the time between looks at who reigns, and lookTimeout how long one is waited for.
	lookInterval, lookTimeout = 500 * time.Millisecond, 5 * time.Second
)

// Member is this machine, in either role.
type Member struct {
	cfg   *config.Source
	id    *wire.Identity
	self  *pb.SourceMachine
	place reign.Place
	looks singleflight.Group

	mu     monitor.Monitor
	roster *pb.SourceMachines // replaced, never changed
}

// Join returns the member that cfg describes. It changes nothing.
func Join(cfg *config.Config, id *wire.Identity) (*Member, error) {
	deployment, err := driver.DeploymentOf(cfg.TLS)
	if err != nil {
		return nil, err
	}
	s := cfg.Source
	m := &Member{
		cfg: s, id: id, place: reign.PlaceBeside(driver.ChosenFolder(s, deployment)), roster: &pb.SourceMachines{},
		self: &pb.SourceMachine{Address: s.Advertise, PeerAddress: cmp.Or(s.PeerAdvertise, s.Advertise)},
	}
	err = durable.Load(filepath.Join(s.Dir, rosterFile), rosterFormat, m.roster)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) { // The machines enrol again.
		err = nil
	}
	return m, err
}

// Look returns who reigns. If the shared file system hangs, only one thread does.
func (m *Member) Look(ctx context.Context) (reign.Holder, error) {
	select {
	case found := <-m.looks.DoChan("", func() (any, error) { return m.place.Look() }):
		return found.Val.(reign.Holder), found.Err
	case <-time.After(lookTimeout):
		return reign.Holder{}, errors.New("source.catalog_copy doesn't answer")
	case <-ctx.Done():
		return reign.Holder{}, ctx.Err()
	}
}

// CheckAlone refuses a config without source.advertise if its source has several machines. Nothing would keep it from being a second taker.
func (m *Member) CheckAlone(ctx context.Context) error {
	if m.cfg.CatalogCopy == "" {
		return nil
	}
	if holder, err := m.Look(ctx); err == nil {
		return fmt.Errorf("this source has several machines, and %s takes its snapshots; set source.advertise, "+
			"or to go back to one machine, stop them all and delete %q", holder.Machine.Address, m.place)
	}
	return nil
}

// Resume begins a reign if the last was this machine's, or if it has been a single source until now. Otherwise it returns nil.
func (m *Member) Resume(ctx context.Context) *reign.Reign {
	r, _ := m.resume(m.Look(ctx)) // A reader tries again, and reports the failure.
	return r
}

// resume takes a new reign, and not the old, in case that one's process still runs somewhere.
func (m *Member) resume(holder reign.Holder, unseen error) (*reign.Reign, error) {
	if unseen == nil && holder.Machine.Address == m.self.Address {
		return m.place.Succeed(holder.Number, m.self)
	}
	if errors.Is(unseen, reign.ErrNone) && m.WasAlone() {
		return m.place.Found(m.self)
	}
	if unseen == nil {
		return nil, m.place.Vacate(m.self.Address) // It may have died in a release.
	}
	return nil, unseen
}

// WasAlone reports whether source.dir is that of a single source.
func (m *Member) WasAlone() bool { return m.has(ledger.File) && !m.has(rosterFile) }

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
