package source

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/stuck"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/console"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
	"farsnap/internal/source/reign"
	"farsnap/internal/source/team"
)

const checkPatience = 5 * time.Second

// Opener opens the driver, which may keep state of its own in stateDir. Unless it takes snapshots, it must leave the shelter alone.
type Opener func(cfg *config.Config, stateDir string, takes bool) (driver.Driver, error)

// machine is what a process keeps as it goes from one role to the other.
type machine struct {
	cfg    *config.Config
	id     *wire.Identity
	open   Opener
	member *team.Member
}

// Run serves as the source, or as one of its machines, until ctx ends. It touches nothing on disk before it
// has its port.
func Run(ctx context.Context, cfg *config.Config, open Opener) (err error) {
	if cfg.Source == nil {
		return console.NoSection(cfg)
	}
	m := &machine{cfg: cfg, open: open}
	if m.id, err = wire.LoadIdentity(cfg.TLS); err != nil {
		return err
	}
	go m.id.Follow(ctx)
	listener, err := wire.Listen("source.listen", cfg.Source.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	lock, err := dirlock.Take("source.dir", cfg.Source.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = stuck.New("source.catalog_copy", checkPatience, 1).Do(ctx, func() error { return CheckCatalogCopy(cfg.Source) })
	if errors.Is(err, driver.ErrNoShelter) { // One that hangs is checked once it answers.
		return refuse(err)
	}
	if m.member, err = team.Join(cfg, m.id); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return lock.Watch(ctx) })
	group.Go(func() error {
		if cfg.Source.Advertise != "" {
			return m.alternate(ctx, listener.(*net.TCPListener))
		} else if err := m.member.GoAlone(ctx); err != nil {
			return err
		}
		return m.take(ctx, listener, nil)
	})
	return group.Wait()
}

// alternate takes snapshots while this machine reigns, and otherwise only serves reads.
func (m *machine) alternate(ctx context.Context, port *net.TCPListener) error {
	socket, err := port.File()
	if err != nil {
		return err
	}
	defer socket.Close()
	for r := m.member.Resume(ctx); err == nil && ctx.Err() == nil; {
		var listener net.Listener // Each role's server closes its own, while callers queue at the port.
		if listener, err = net.FileListener(socket); err != nil {
			return err
		}
		if r == nil {
			r, err = m.read(ctx, listener)
		} else if err = m.take(ctx, listener, r); errors.Is(err, team.ErrDeposed) {
			slog.Warn("this machine no longer takes the snapshots")
			hideGauges()
			r, err = nil, nil
		}
		listener.Close()
	}
	return err
}

func (m *machine) read(ctx context.Context, listener net.Listener) (*reign.Reign, error) {
	d, err := m.open(m.cfg, filepath.Join(m.cfg.Source.Dir, driverDir), false)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	return m.member.Read(ctx, listener, d, m.openCatalog)
}

func (m *machine) openCatalog(server *link.Server) (*catalog.Catalog, error) {
	return catalog.OpenOrEmpty(filepath.Join(m.cfg.Source.Dir, "catalog"), catalog.Options{CacheSize: catalogCacheSize, GiveWay: server.GiveWay, ReadIfFull: true})
}

// driverConfig puts the driver's shelter, with its copy of the holds, in the reign's folder. The daemon's own stays where
// it is, since the catalog's copy is too large to move. That is changed through the reign's gate.
func (m *machine) driverConfig(r *reign.Reign) *config.Config {
	if r == nil {
		return m.cfg
	}
	cfg, source := *m.cfg, *m.cfg.Source
	cfg.Source, source.CatalogCopy = &source, r.Folder()
	return &cfg
}

// Sync implements pb.SourceServer.
func (s *daemon) Sync(ctx context.Context, req *pb.SyncRequest) (*pb.SyncReply, error) {
	if s.team == nil {
		return s.sync(ctx, req)
	} else if err := s.team.Admit(ctx, req); err != nil {
		return nil, err
	}
	reply, err := s.sync(ctx, req)
	if err != nil {
		return nil, err
	}
	return reply, s.team.Vouch(ctx)
}

// Trees implements team.Daemon.
func (s *daemon) Trees(ctx context.Context, newest tree.Snapshot) (trees team.Trees) {
	settled := func() bool { return !s.unsureLocked() && !s.loop.recovering && !s.loop.restoring }
	s.mu.Await(ctx, func() bool { return settled() && !s.history.Newest().Same(newest) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if !settled() || len(s.history) == 0 {
		return trees
	}
	trees = team.Trees{History: s.history, Held: s.files.Holds().Snapshots}
	trees.Needed = trees.Held.With(s.history.Newest())
	for _, name := range s.destinationsLocked() {
		trees.Needed = trees.Needed.With(s.treesLocked(s.ledger.Destinations[name])...)
	}
	return trees
}

// Footing implements team.Daemon.
func (s *daemon) Footing() team.Footing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return team.FootingOf(s.ledger, s.history)
}

// awaitReader keeps a head that several machines serve from being replaced by one that would stop with this machine.
// While the source is unsure it tells the readers nothing, so the wait is left to a later round.
func (s *daemon) awaitReader(ctx context.Context) {
	s.mu.Lock()
	due, shared, newest := s.awaitsReaderLocked(), s.loop.shared, s.history.Newest().Number
	s.mu.Unlock()
	if due {
		s.team.AwaitReader(ctx, shared, newest)
		s.mu.Update(func() { s.loop.unshared = false })
	}
}

func (s *daemon) awaitsReaderLocked() bool { return s.loop.unshared && !s.unsureLocked() }

// paceTree spares the source's other machines, which aren't across the link.
func (s *daemon) paceTree(ctx context.Context, bytes int) error {
	if !pki.HasRole(wire.Caller(ctx), pki.Catalog) {
		return nil
	}
	return s.link.PaceTree(ctx, bytes)
}
