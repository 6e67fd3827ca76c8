// Package store is the role that hydrates file contents and serves them.
//
// A block is looked for in memory, on the disk (package disk), on the other
// stores that are likely to have it, and last at the source. All calls that want
// a missing block share one flight, and none is answered before the frame is
// synced, on a second store too unless that is late.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/base/config"
	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/sources"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/disk"
	"farsnap/internal/store/link"
)

// timing holds the intervals of background work, which tests shorten.
type timing struct {
	tick time.Duration // of heartbeats, and of looking for work
	// A store that is silent for this long is lost, and its evacuated blocks or its
	// second copies are made again. Copies wait out a reboot.
	evacuatedLost, copiesLost time.Duration
	copyLate                  time.Duration // after which a fresh block's readers go on without its second copy
	reuseLate                 time.Duration // after which a fetch that a reader is blocked on goes on without another version's block, or a copy's
	linkLost                  time.Duration // after which others fetch for a store that doesn't reach the source
	searchRest                time.Duration // after each call of a search, before one that is only due again
	release                   time.Duration // between looks at the pins
	reclaim                   time.Duration // between searches for dead contents
	scrub                     time.Duration // between checks of all evacuated frames
	// restAfter gives the rest that follows a pass to restore second copies.
	restAfter func(pass time.Duration) time.Duration
	// linger gives how long prefetch waits for a fuller batch.
	linger func(flights, stores int) time.Duration
}

// scrubAllEvery is how many checks of the evacuated frames there are to one of all frames.
const scrubAllEvery = 14

var usualTiming = timing{
	tick: 500 * time.Millisecond, evacuatedLost: 10 * time.Second, copiesLost: 5 * time.Minute,
	copyLate: 500 * time.Millisecond, reuseLate: 2 * time.Second, linkLost: 5 * time.Second,
	searchRest: time.Second / 16, release: 5 * time.Second, reclaim: time.Minute, scrub: 24 * time.Hour,
	restAfter: func(pass time.Duration) time.Duration { return min(pass, time.Minute) },
	linger:    usualLinger,
}

// Store is one store node. Its own methods are the path of a read, and its place in the site.
type Store struct {
	*commons
	copier     *copier
	evacuation *evacuation
	repair     *repair
	auditor    *auditor
	reclaimer  *reclaimer
	lossWatch  *lossWatch

	capacity int64
	firstRun uint64
	// feeds has packs of any owner's frames, which say nothing of this store's disk.
	feeds *feed.Packs

	knowsAll atomic.Bool // no store is missing from both the site and known
	twin     atomic.Pointer[twin]
	fetchers fetchers
	fates    fates
	flights  flights
	admission
	gathering
	versions versionCache
	digested digestCache
	shared   chan block.ID // read by a second job, which their other holders have yet to hear
	late     atomic.Int64  // the uncopied blocks that have waited for timing.copyLate

	changed    chan struct{} // see StateChanged
	heartbeats atomic.Uint64 // see pb.StoreHeartbeat.sequence

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	stopStaying context.CancelFunc
}

// Open opens the store's disks. It can serve at once, whether or not
// the catalog nodes or the source answer.
func Open(cfg *config.Config, id *wire.Identity) (*Store, error) {
	return open(cfg, id, vfs.Default, usualTiming)
}

// CheckFormat refuses a store that another release wrote, as Open does, and changes nothing.
func CheckFormat(node *config.Node) error {
	_, err := loadKnownStores(node)
	_, _, recheckErr := loadRecheck(node)
	if node.Store != nil && len(node.Store.Dirs) > 0 { // Those may hang, so only Open looks at them.
		return cmp.Or(err, recheckErr)
	}
	return cmp.Or(err, recheckErr, disk.CheckFormat(vfs.Default, diskDir(node)))
}

func diskDir(node *config.Node) string { return filepath.Join(node.Dir, disk.Subdir) }

func open(cfg *config.Config, id *wire.Identity, fs vfs.FS, t timing) (_ *Store, err error) {
	if cfg.Node == nil || cfg.Node.Store == nil || cfg.Destination == nil {
		return nil, fmt.Errorf("%s lacks [node.store] or [destination]; use the config of a store node", cfg.Path)
	}
	node := cfg.Node
	t.reclaim = cmp.Or(time.Duration(node.Store.ReclaimInterval), t.reclaim)
	packBytes := int64(node.Store.CacheSize) / 8 * 3
	s := &Store{
		commons: &commons{
			id: id, name: node.Name, address: node.Advertise, timing: t, hot: newHotCache(int64(node.Store.CacheSize) - packBytes),
		},
		capacity: int64(node.Store.Capacity), firstRun: rand.Uint64() | 1,
		changed: make(chan struct{}, 1), shared: make(chan block.ID, maxQueuedShares),
	}
	s.assemble()
	s.flights.byID, s.flights.refused = map[block.ID]*flight{}, make(chan struct{}, 1)
	s.openAdmission()
	s.openGathering()
	s.versions.byStub = lru.New[tree.Stub, cachedVersions](versionsCached)
	s.digested.byHeader = lru.New[[block.HeaderSize]byte, block.Digest](digestsCached)
	s.fetchers.load(node.Dir)
	s.machine, s.rack, s.finder = node.Machine, node.Rack, sources.Open(cfg, id)
	s.roster.Store(&roster{})
	s.staying, s.stopStaying = context.WithCancel(context.Background())
	if s.known, err = loadKnownStores(node); err != nil {
		return nil, err
	}
	s.knowsAll.Store(s.known.exists)
	options := disk.Options{Capacity: s.capacity, FS: fs, Displaced: s.hot.forget, Forgotten: s.hot.forgetAll, Covered: s.covered, Owns: s.owns, Doubled: s.doubled, Scrub: scrubAllEvery * t.scrub}
	options.OtherStores = s.otherPaces
	if len(node.Store.Dirs) == 0 {
		s.disk, err = disk.OpenAlone(node.Dir, options)
	} else {
		s.disk, err = disk.OpenSet(node.Dir, node.Store.Dirs, options)
	}
	if err != nil {
		return nil, err
	}
	if err := s.auditor.openRecheck(node); err != nil {
		return nil, errors.Join(err, s.disk.Close())
	}
	if s.site, err = site.Connect(id, cfg.Destination.Catalogs); err != nil {
		return nil, errors.Join(err, s.disk.Close())
	}
	if s.link, err = link.Dial(id, s.finder.Machines().Taker, cfg.Destination.Name, 0); err != nil {
		s.site.Close()
		return nil, errors.Join(err, s.disk.Close())
	}
	s.coverage.rules.Store(new(pb.NewRulesClient(s.site)))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.feeds = feed.NewRoot(s.ctx, s.site, feed.NewNetwork(s.site), s.address, packBytes, func(sent int) { s.counts.add(servedBytes, sent) })
	return s, nil
}

// assemble makes the parts that work beside reads.
func (s *Store) assemble() {
	s.copier, s.lossWatch = &copier{s.commons}, &lossWatch{commons: s.commons}
	s.auditor = &auditor{commons: s.commons, hydrator: s}
	s.reclaimer = &reclaimer{commons: s.commons, released: make(chan struct{}, 1)}
	s.repair = &repair{commons: s.commons, copier: s.copier}
	s.evacuation = &evacuation{commons: s.commons, hydrator: s, repair: s.repair, auditor: s.auditor, reclaimer: s.reclaimer}
	s.repair.evacuation = s.evacuation
	s.repair.placed.Store(new(""))
	s.evacuation.checkedState.Store(new(""))
	s.evacuation.scrubbed.Store(-1)
}

// Run takes part in the site until ctx ends: it enrols, copies, repairs and frees.
func (s *Store) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context){
		s.followSite, s.rememberStores, s.rememberFetchers, s.sendHeartbeats, s.watchLink, s.followSource, s.search, s.watchWaiting, s.spreadShared,
		s.publishMetrics, s.repair.repairCopies, s.repair.regroup, s.auditor.recheckBlocks, s.auditor.announceMended,
		s.evacuation.repairEvacuated, s.evacuation.releaseEvacuated, s.evacuation.scrubEvacuated, s.lossWatch.reportLosses, s.reclaimer.reclaim,
	} {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Wait()
	return nil
}

// Catalogs returns the addresses of the catalog nodes that the store follows.
func (s *Store) Catalogs() []string { return s.site.Catalogs() }

// Site returns the store's connections to the other nodes.
func (s *Store) Site() *site.Site { return s.site }

// Close comes after Run has returned and the server has stopped.
func (s *Store) Close() error {
	s.flights.mu.Lock()
	s.cancel() // Under the lock, so that spawn starts nothing after it.
	s.flights.mu.Unlock()
	_ = s.link.Close()
	s.site.Close()
	s.running.Wait()
	return s.disk.Close()
}

// work runs fn, unless the store is closing. Close waits for it.
func (s *Store) work(fn func()) {
	s.flights.mu.Lock()
	open := s.ctx.Err() == nil
	if open {
		s.running.Add(1)
		defer s.running.Done()
	}
	s.flights.mu.Unlock()
	if open {
		fn()
	}
}

// spawn runs fn on a goroutine that Close waits for.
func (s *Store) spawn(fn func()) {
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	if s.ctx.Err() == nil {
		s.running.Go(fn)
	}
}
