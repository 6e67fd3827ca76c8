// Package site holds a process's connections to the destination. It follows the
// list of nodes, sends each call to a node that can answer it, and tries another
// when one fails, for as long as the caller's context lasts.
package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// retryPause is the wait after every node has been tried. It grows to
	// a tenth of the call's time so far, up to maxRetryPause.
	retryPause    = 100 * time.Millisecond
	crowdedPause  = 4 * time.Second // after a store has had no room for a call to wait
	maxRetryPause = time.Second
	// maxSlack is the longest that a call stays with a catalog node that fails, while another may not.
	maxSlack = 10 * time.Second
)

// Site is safe for concurrent use.
type Site struct {
	id     *wire.Identity
	dial   dialer
	seeds  []string
	spread int // which catalog node this process prefers
	ctx    context.Context
	cancel context.CancelFunc
	layout atomic.Pointer[layout]
	// trouble is why the last attempt on a catalog node failed, until one succeeds.
	trouble   atomic.Pointer[error]
	slowDisks atomic.Pointer[[]string] // see pb.Site

	pulse atomic.Pointer[func() *pb.Pulse] // see SendPulses

	detector detector
	latency  average // as in Peer, of all stores
	stretch  stretch
	repeats  budget

	mu    sync.Mutex
	peers map[peerKey]*Peer
}

// layout is one immutable state of the site.
type layout struct {
	site     *pb.Site // nil until a catalog node has answered
	catalogs []*Peer  // those that vote
	listers  []*Peer  // those and the mirrors
	stores   []*Peer  // those that own blocks, as ring numbers them
	ring     place.Ring
	domains  []string // of those: the rack, or else the machine
	retiring []*Peer  // asked when none of those is left
	replaced chan struct{}
}

// Connect starts to follow the site of those catalog nodes. It doesn't wait for
// them.
func Connect(id *wire.Identity, catalogs []string) (*Site, error) {
	return connect(id, catalogs, DialTCP)
}

func connect(id *wire.Identity, catalogs []string, dial dialer) (*Site, error) {
	if len(catalogs) == 0 {
		return nil, errors.New("destination.catalogs is empty; list the addresses of the catalog nodes")
	}
	s := &Site{id: id, dial: dial, seeds: catalogs, spread: rand.IntN(1 << 20), peers: map[peerKey]*Peer{}}
	s.detector.watches = map[*watch]struct{}{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.layout.Store(s.arrange(nil))
	go s.watch()
	return s, nil
}

// FromConfig connects as the machine that cfg describes.
func FromConfig(cfg *config.Config) (*Site, error) {
	if cfg.Destination == nil {
		return nil, fmt.Errorf("%s has no [destination] section; use the config of a worker or a node", cfg.Path)
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return nil, err
	}
	s, err := Connect(id, cfg.Destination.Catalogs)
	if err == nil {
		go id.Follow(s.ctx)
	}
	return s, err
}

// Close ends all calls and connections.
func (s *Site) Close() {
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		_ = p.conn.Close()
	}
}

// Context returns a context that ends at Close.
func (s *Site) Context() context.Context { return s.ctx }

// Identity returns the certificate with which s connects.
func (s *Site) Identity() *wire.Identity { return s.id }

// Latest returns the site as last heard, or nil.
func (s *Site) Latest() *pb.Site { return s.layout.Load().site }

// Current returns the site as last heard, and waits if nothing has been.
func (s *Site) Current(ctx context.Context) (*pb.Site, error) { return s.Next(ctx, -1) }

// Next waits until the site's revision is another than the one given.
func (s *Site) Next(ctx context.Context, revision int64) (*pb.Site, error) {
	l, err := s.await(ctx, func(l *layout) bool { return l.site != nil && l.site.Revision != revision })
	if err != nil {
		return nil, err
	}
	return l.site, nil
}

// Store returns the client of one store, without failover.
func (s *Site) Store(address string) pb.StoreClient {
	return pb.NewStoreClient(s.peer(address, pki.Store).conn)
}

// Marks is Store for the marks of `farsnap keep`.
func (s *Site) Marks(address string) pb.MarksClient {
	return pb.NewMarksClient(s.peer(address, pki.Store).conn)
}

// PingStore makes one round trip to one store.
func (s *Site) PingStore(ctx context.Context, address string) error {
	return wire.Ping(ctx, s.peer(address, pki.Store).conn)
}

// Stores returns the addresses of the stores that own blocks, in the order in which the block ranks them.
func (s *Site) Stores(id block.ID) []string {
	l := s.layout.Load()
	addresses := make([]string, 0, len(l.stores))
	for _, i := range l.ring.Order(id) {
		addresses = append(addresses, l.stores[i].address)
	}
	return addresses
}

// Trouble says why catalog nodes aren't answering, or returns nil if the last
// one asked did.
func (s *Site) Trouble() error {
	if err := s.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Site) noteTrouble(p *Peer, err error) {
	err = fmt.Errorf("catalog node %s: %s", p.address, status.Convert(err).Message())
	s.trouble.Store(&err)
}

func (s *Site) await(ctx context.Context, good func(*layout) bool) (*layout, error) {
	for {
		l := s.layout.Load()
		if good(l) {
			return l, nil
		}
		select {
		case <-l.replaced:
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		case <-ctx.Done():
			return nil, s.gaveUp(ctx)
		}
	}
}

// gaveUp explains a wait that ctx has ended.
func (s *Site) gaveUp(ctx context.Context) error {
	if trouble := s.Trouble(); trouble != nil {
		return fmt.Errorf("%w (%w)", context.Cause(ctx), trouble)
	}
	return context.Cause(ctx)
}

func (s *Site) arrange(site *pb.Site) *layout {
	l := &layout{site: site, replaced: make(chan struct{})}
	addresses := s.seeds
	if len(site.GetCatalogs()) > 0 {
		addresses = nil
		for _, m := range site.Catalogs {
			addresses = append(addresses, m.Address)
		}
	}
	for _, address := range addresses {
		l.catalogs = append(l.catalogs, s.peer(address, pki.Catalog))
	}
	l.listers = slices.Clone(l.catalogs)
	for _, m := range site.GetMirrors() {
		l.listers = append(l.listers, s.peer(m.Address, pki.Catalog))
	}
	for _, m := range site.GetStores() {
		if p := s.peer(m.Address, pki.Store); m.Retiring {
			l.retiring = append(l.retiring, p)
		} else {
			l.stores = append(l.stores, p)
		}
	}
	places := pb.Places(site.Staying())
	l.ring = place.NewRing(places)
	for _, p := range places {
		l.domains = append(l.domains, cmp.Or(p.Rack, p.Machine))
	}
	return l
}

// Catalogs returns the addresses of the catalog nodes as last heard, and the configured
// ones, which are all that is left if every node that it has heard of is replaced.
func (s *Site) Catalogs() []string {
	var addresses []string
	for _, p := range s.layout.Load().catalogs {
		addresses = append(addresses, p.address)
	}
	for _, address := range s.seeds {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// watch keeps the layout current.
func (s *Site) watch() {
	follower := strconv.FormatUint(rand.Uint64(), 16)
	heard := time.Now()
	for turn := s.spread; s.ctx.Err() == nil; turn++ {
		candidates := s.Catalogs()
		p := s.peer(candidates[turn%len(candidates)], pki.Catalog)
		if err := s.follow(p, follower, &heard); err != nil {
			s.noteTrouble(p, err)
		}
		monitor.Sleep(s.ctx, s.pauseSince(heard)/time.Duration(len(candidates)))
	}
}

// pauseSince returns the wait between two rounds of the catalog nodes, which have failed since then.
func (s *Site) pauseSince(began time.Time) time.Duration {
	return s.Stretch(min(max(time.Since(began)/10, retryPause), maxRetryPause))
}

// follow takes the site from one node, until that fails, or has had no majority for a while.
// heard is when a node last had one. The longer ago that is, the less is gained by moving on.
func (s *Site) follow(p *Peer, follower string, heard *time.Time) error {
	patience := func() time.Duration { return s.Stretch(min(max(time.Since(*heard)/3, catalogTimeout), maxSlack)) }
	ctx, cancel := context.WithCancel(s.ctx)
	var beating sync.WaitGroup
	beating.Go(func() { s.beat(ctx, p, follower) })
	defer beating.Wait()
	defer cancel()
	silence := time.AfterFunc(patience(), cancel)
	defer silence.Stop()
	stream, err := pb.NewControlClient(p.conn).WatchSite(wire.Introduce(ctx, follower), &pb.Empty{})
	unconfirmed, confirmed := false, false
	for err == nil {
		var site *pb.Site
		if site, err = stream.Recv(); confirmed {
			*heard = time.Now()
		}
		if err != nil {
			break
		}
		silence.Stop()
		s.trouble.Store(nil)
		s.slowDisks.Store(new(site.SlowDisks))
		site.SlowDisks = nil
		confirmed = !site.Unconfirmed
		if unconfirmed, site.Unconfirmed = site.Unconfirmed, false; unconfirmed {
			silence.Reset(patience())
		}
		if known := s.Latest(); !proto.Equal(site, known) && (!unconfirmed || known == nil || site.Revision > known.Revision) {
			close(s.layout.Swap(s.arrange(site)).replaced)
		}
	}
	if unconfirmed && ctx.Err() != nil {
		return nil
	}
	return err
}
