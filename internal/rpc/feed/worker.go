package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// maxSends bounds what a worker sends to a multiple of what it receives.
	maxSends = 4
	// A worker leaves a feed that its own jobs haven't used for membership. From then on its
	// machine does nothing for it.
	membership  = time.Minute
	maxJoined   = 1024
	joinTimeout = 5 * time.Second
)

var servedBytes atomic.Int64

// PassedOn returns the bytes of feeds that this process has sent to other workers.
func PassedOn() int64 { return servedBytes.Load() }

var _ = promauto.NewCounterFunc(prometheus.CounterOpts{
	Name: "farsnap_neighbour_served_bytes_total", Help: "Bytes of feeds that this worker passed on to other workers.",
}, func() float64 { return float64(PassedOn()) })

// Site is what feeds need of a site.Site.
type Site interface {
	HomeLists() pb.ListsClient
	Stores(block.ID) []string
	Stretch(time.Duration) time.Duration
	MayRepeat() bool
	Read(context.Context, site.Ask, []block.ID, func(block.Frame)) (site.Outcome, error)
}

// member is a worker's place in one feed.
type member struct {
	joined chan struct{} // closed when place is set
	place  *pb.JoinReply
	used   time.Time // guarded by Worker.mu
}

// Worker is a worker's part in feeds. It is safe for concurrent use.
type Worker struct {
	*Packs
	site    Site
	parents *parents
	address atomic.Pointer[string]

	mu      sync.Mutex
	members *lru.Cache[list.Feed, *member]
}

// NewWorker returns a worker that takes feeds until ctx ends, and passes none on.
func NewWorker(ctx context.Context, s Site, network Network) *Worker {
	w := &Worker{site: s, parents: newParents(network, s), members: lru.New[list.Feed, *member](maxJoined)}
	w.address.Store(new(""))
	w.Packs = newPacks(ctx, s, 0, w.fetch)
	w.maySend, w.sent = w.mayPassOn, func(bytes int) { servedBytes.Add(int64(bytes)) }
	return w
}

// Offer has the worker hold up to so many bytes of packs for others, who reach its Packs at address.
func (w *Worker) Offer(address string, bytes int64) {
	w.Packs.mu.Lock()
	defer w.Packs.mu.Unlock()
	w.capacity = bytes
	w.address.Store(&address)
}

// Get returns a segment's pack, for a view with that turn.
func (w *Worker) Get(ctx context.Context, segment list.Segment, job string, turn int) (*Pack, error) {
	w.join(segment.Feed, list.WaveOf(turn))
	return w.Packs.Get(ctx, segment, job)
}

// Popular reports whether so many workers read a file that it is best taken as a feed. It
// doesn't wait, so it says no until the home node has answered.
func (w *Worker) Popular(feed list.Feed) bool { return w.join(feed, 0).hasParents() }

func (m *member) hasParents() bool {
	if m == nil {
		return false
	}
	select {
	case <-m.joined:
		return !m.place.Direct
	default:
		return false
	}
}

func (w *Worker) member(feed list.Feed) *member {
	w.mu.Lock()
	defer w.mu.Unlock()
	if m, found := w.members.Peek(feed); found && time.Since(m.used) < membership {
		return m
	}
	return nil
}

func (w *Worker) join(feed list.Feed, wave int) *member {
	w.mu.Lock()
	defer w.mu.Unlock()
	m, found := w.members.Get(feed)
	if !found || time.Since(m.used) >= membership {
		m = &member{joined: make(chan struct{})}
		w.members.Add(feed, m)
		go func() {
			defer close(m.joined)
			m.place = w.findPlace(feed, wave)
		}()
	}
	m.used = time.Now()
	return m
}

func (w *Worker) findPlace(feed list.Feed, wave int) *pb.JoinReply {
	ctx, cancel := site.WithTimeout(w.ctx, joinTimeout, w.site.Stretch)
	defer cancel()
	request := &pb.JoinRequest{Feed: pb.FromSegment(list.Segment{Feed: feed}), Wave: int32(wave), Address: *w.address.Load(), Stores: int32(len(w.site.Stores(block.ID{})))}
	place, err := w.site.HomeLists().Join(ctx, request)
	if err != nil {
		return &pb.JoinReply{Direct: feed.List == 0, Store: rand.Uint32()}
	}
	return place
}

func (w *Worker) fetch(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	m := w.member(segment.Feed)
	if m != nil {
		<-m.joined
	}
	order := storeOrder(w.site, segment)
	if !m.hasParents() || len(order) == 0 {
		return nil, errBusy
	}
	stores := storesOf(m.place, order)
	level := depth(slices.Index(order, stores[0])) + 1 + int(m.place.Level)
	return w.parents.fetch(ctx, route{rank: m.place.Rank, level: level, workers: m.place.Parents, stores: stores, last: true}, segment, job)
}

// storesOf returns a worker's store for a segment, and the one that stands in for it. The first workers
// take a position in each segment's tree, so that few stores handle a small crowd's packs. Once those
// are used up, a worker keeps to the same store, so that connections don't grow as workers times stores.
func storesOf(place *pb.JoinReply, order []string) []string {
	n, step := uint32(len(order)), uint32(1)
	if place.Store >= n { // Neighbouring addresses may fail together.
		order, step = slices.Sorted(slices.Values(order)), n/2
	}
	return slices.Compact([]string{order[place.Store%n], order[(place.Store%n+step)%n]})
}

// mayPassOn refuses a child that doesn't rank after this worker. That can follow a restart:
//
//	A joins. B joins, and gets A as a parent.
//	A restarts, joins again, and gets B as a parent.
//	Each would now wait for the other.
//
// A child can ask before its parent has heard its own rank. It has then joined later.
func (w *Worker) mayPassOn(segment list.Segment, rank int64, sends int) bool {
	m := w.member(segment.Feed)
	return m != nil && sends < maxSends && (!m.hasParents() || m.place.Rank < rank)
}
