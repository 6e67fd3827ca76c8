// Package source is the daemon at the primary site. It takes snapshots, folds
// them into its catalog, offers them to destinations, and holds them for as long
// as a destination's stubs need them.
//
// What keeps a hold from going by mistake is not the ledger on disk, which may be
// old, but a rule: whatever is found held at start stays until every destination
// has said that it doesn't need it, unless the file system itself bears witness
// that it was never offered.
package source

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/trouble"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/audit"
	"farsnap/internal/catalog/forecast"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/fresh"
	"farsnap/internal/source/joblist"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/link"
	"farsnap/internal/source/publish"
	"farsnap/internal/source/reign"
	"farsnap/internal/source/retain"
	"farsnap/internal/source/serve"
	"farsnap/internal/source/team"
)

const catalogCacheSize = 512 << 20

type daemon struct {
	pb.UnimplementedSourceServer
	jobs      joblist.Lists
	cfg       *config.Source
	id        *wire.Identity
	driver    driver.Driver
	catalog   *catalog.Catalog
	growth    forecast.Watch
	link      *link.Server
	shareDisk func() (done func()) // the link's
	files     serve.Files
	publisher *publish.Publisher
	team      *team.Taker // nil for a single source

	// holding serialises the driver's Take, Held and Release with the updates to
	// held. It comes before mu.
	holding sync.Mutex
	// mending keeps an audit's verdicts apart from the folds, so that each later snapshot mends what it has found. It comes before mu.
	mending sync.Mutex
	// rolling serialises the writes of the roll. It comes after mu, and changing roll or marks takes both.
	rolling sync.Mutex
	// finding serialises the looks for missed holds, and guards foundUnlisted. It comes before holding.
	finding       sync.Mutex
	foundUnlisted bool // the driver has found some that held lacks

	original      bool      // the ledger that it started with was no copy, so it has the highest number given
	highestBefore uint64    // the ledger's highest number at the start
	givenBefore   uint64    // the highest number on record beside the holds at the start
	unserved      []string  // the destinations that were offered none of those
	lastFound     uuid.UUID // the newest hold at the start
	configPath    string
	started       time.Time
	pause         pauseState
	failures      trouble.Log

	mu           monitor.Monitor
	ledger       *pb.SourceLedger // replaced, never changed
	written      ledger.Writer    // what is on disk may lack the last acknowledgement
	stalled      bool             // the last write of the ledger was given up
	roll         []string         // as on disk
	marks        ledger.Marks     // likewise, unless that write failed
	rollKnown    bool             // no destination has been forgotten with the source's directory
	swept        bool             // the driver has no strays
	history      tree.History     // the catalog's snapshots
	spare        *catalog.Catalog // serves reads while a recovery rebuilds the catalog
	held         []driver.Snapshot
	sight        sight
	guard        publish.Guard
	doubted      map[uuid.UUID]bool // held until every destination gives its word
	unknownHolds bool               // as of refreshLocked, a hold in doubt is unknown to the catalog
	unsure       bool               // unsureLocked, as of then
	audited      uuid.UUID          // held while an audit lists it
	noted        uuid.UUID          // the last offer that the driver was told of
	contacts     map[string]*contact
	loop         loopState
	fresh        fresh.Rounds
	audits       auditState
	space        retain.Meter
	backup       catalogcopy.Copy
	restore      restoreState
	sheltered    shelterState

	keptUnserved keptUnservedState
}

// take runs the daemon, until ctx or the reign ends. A single source has no reign.
func (m *machine) take(ctx context.Context, listener net.Listener, r *reign.Reign) (err error) {
	cfg := m.cfg
	s := &daemon{
		cfg: cfg.Source, id: m.id, started: time.Now(),
		doubted: map[uuid.UUID]bool{}, contacts: map[string]*contact{},
		loop: loopState{regained: map[uuid.UUID]bool{}}, configPath: cfg.Path,
		fresh: fresh.New(time.Duration(cfg.Source.FreshInterval)),
	}
	if s.ledger, err = ledger.Load(s.cfg.Dir); err != nil {
		return err
	}
	s.original, s.highestBefore = ledger.IsOriginal(s.cfg.Dir, s.ledger), s.ledger.Highest
	s.loop.young = s.ledger.Young && s.original
	if s.driver, err = m.open(m.driverConfig(r), filepath.Join(s.cfg.Dir, driverDir), true); err != nil {
		return err
	}
	defer s.driver.Close()
	if reholder, ok := s.driver.(driver.Reholder); ok && !s.original {
		reholder.MayBeOld()
	}
	if s.backup.Shelter, err = chooseShelter(cfg, s.driver); err != nil {
		return err
	}
	s.files.RulesOut = s.rulesOutUnlisted
	s.link = link.NewServer(s.files.Open, int64(s.cfg.LinkRate), int64(s.cfg.ReadRate))
	s.shareDisk, s.link.InputsPercent = s.link.ShareDisk, s.cfg.InputsPercent
	s.link.IsLost, s.link.PathOf, s.link.StillMatch = s.isLost, s.files.PathOf, s.files.StillMatch
	if s.catalog, err = m.openCatalog(s.link); err != nil {
		return err
	}
	defer s.catalog.Close()
	s.backup.Config, s.backup.Catalog, s.backup.Mu, s.backup.Failures = s.cfg, s.catalog, &s.mu, &s.failures
	s.backup.OwnDisk = !s.backsUpEvacuations() || s.cfg.CatalogCopy != ""
	s.files.Driver, s.files.Index = s.driver, s.indexOf(s.catalog)
	s.publisher = publish.New(s.cfg, s.driver, s.catalog)
	s.driver.UseCatalog(s.publisher.Listing)
	s.driver.UseGuard(s.floor)
	if err := s.openAudits(); err != nil {
		return err
	}
	s.dropSpare() // A crash may have left one.
	defer s.dropSpare()
	if err := s.pause.load(s.cfg.Dir); err != nil {
		return err
	}
	if r == nil {
		return s.serve(ctx, listener, team.RegisterAlone)
	}
	s.backup.Gate = r.Gate()
	if err := s.pause.inherit(ctx, r, s.cfg.Dir); err != nil {
		return err
	}
	if s.team, err = m.member.Take(r, s, s.driver, s.link); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.team.Run(ctx) })
	group.Go(func() error { return s.serve(ctx, listener, s.team.Register) })
	return group.Wait()
}

// indexOf wakes the snapshot loop, which drops a damaged catalog.
func (s *daemon) indexOf(c *catalog.Catalog) serve.Index {
	return serve.IndexOf(c, func() { s.mu.Update(func() {}) })
}

func (s *daemon) serve(ctx context.Context, listener net.Listener, registerMachines func(*wire.Server)) error {
	s.written.Saved, s.history, s.loop.activity = s.ledger, s.catalog.Snapshots(), waiting
	defer s.mu.Update(func() {
		s.written.Wait()
		s.outlastStallLocked()
	})
	s.noteRestore()
	if err := s.loadRoll(); err != nil {
		return err
	}
	var err error
	if s.space, err = retain.LoadMeter(s.cfg.Dir); err != nil {
		return err
	}
	if len(s.ledger.Broken) > 0 { // The last run may have just broken one for the floor.
		s.space.Breaking()
	}
	if err := s.guard.Load(s.cfg.Dir); err != nil {
		return err
	}
	if err := s.findElsewhere(ctx); err != nil {
		return err
	}
	if err := s.listHeld(ctx); err != nil {
		return err
	}
	s.loop.restoring = len(s.history) == 0 && !s.backsUpEvacuations() // See restoreFirst.
	s.loop.mustScan = s.hasFlag(rescanFile)
	// The roll may lack a retirement. The status shows a failure.
	s.mu.Update(func() { _ = s.saveRollLocked(s.ledger) })
	if err := s.recallUnsheltered(); err != nil {
		return err
	}
	defer s.awaitSheltered()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if err := s.openShelter(ctx, stop); err != nil {
		return err
	}
	s.findUnserved(ctx)
	if len(s.held) > 0 {
		s.lastFound = s.held[len(s.held)-1].UUID
	}
	server := s.id.NewServer()
	s.link.Register(server)
	registerMachines(server)
	transfer.NewSender(s.catalog, s.paceTree).Register(server, pki.Catalog, pki.Source)
	audit.Register(server, s.catalog, s, pki.Source)
	server.Register(&pb.Comparer_ServiceDesc, serve.NewComparer(&s.files, s.link, s), wire.Access{"Compare": {pki.Store}})
	operator, destination := []pki.Role{pki.Source}, []pki.Role{pki.Catalog}
	server.Register(&pb.Source_ServiceDesc, s, wire.Access{
		"Sync": destination, "Freshen": destination, "NameJobs": destination, "Lend": destination, "Report": {pki.Source, pki.Catalog},
		"Take": operator, "Pause": operator, "Holds": operator, "Break": operator, "Forget": operator, "TakeOver": operator,
	})

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop(nil)
	s.goSheltered(func() { s.roomLoop(ctx) })
	go s.growth.Run(ctx, s.catalog, s.cfg.Dir)
	tasks.Go(func() { s.link.Run(ctx) })
	tasks.Go(func() { s.snapshotLoop(ctx) })
	tasks.Go(func() { s.retentionLoop(ctx) })
	tasks.Go(func() { s.auditLoop(ctx) })
	tasks.Go(func() { s.watchLoop(ctx) })
	tasks.Go(func() { s.publisher.WatchMounts(ctx) })
	tasks.Go(func() { s.backupLoop(ctx) })
	tasks.Go(func() { s.backup.Watch(ctx) })
	if sharer, ok := s.driver.(driver.Sharer); ok {
		tasks.Go(func() { sharer.RenewHolds(ctx) })
	}
	slog.Info("the source is serving", "listen", s.cfg.Listen, "newest", s.catalog.Newest().Number)
	err = server.Serve(ctx, listener)
	if refusal := context.Cause(ctx); errors.Is(refusal, driver.ErrNoShelter) {
		return refusal
	}
	return err
}
