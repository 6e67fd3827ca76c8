package feed

import (
	"context"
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
	maxSends  = 4
	maxJoined = 1024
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
	w.join(segment, list.WaveOf(turn))
	return w.Packs.Get(ctx, segment, job)
}

// Popular reports whether so many workers stream a file that it is best taken as a feed, from the given block on.
// If so, relayed says that other workers bring it. It doesn't wait, so it says no until the home node has answered.
func (w *Worker) Popular(next block.ID) (popular, relayed bool) {
	m := w.join(list.FileSegment(next), 0)
	return m.hasParents(), m.isRelayed()
}

// Ask returns a channel that is closed once Popular has the home node's answer.
func (w *Worker) Ask(next block.ID) (answered <-chan struct{}) {
	return w.join(list.FileSegment(next), 0).joined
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
	r := route{rank: m.place.Rank, level: level, workers: m.place.Parents, stores: stores, last: true}
	if m.isRelayed() {
		leave, err := m.line.enter(ctx, segment)
		if err != nil {
			return nil, err
		}
		defer leave()
		r.delayed = leave // It may be cold, and those behind it hydrated.
	}
	return w.parents.fetch(ctx, r, segment, job)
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
func (w *Worker) mayPassOn(segment list.Segment, request *pb.PackRequest, f *flight) error {
	m := w.member(segment.Feed)
	switch {
	case m == nil || f != nil && f.sends >= maxSends || m.hasParents() && m.place.Rank >= request.Rank:
		return errBusy
	case !request.Insist && m.line.delays(segment, f != nil):
		return errBehind
	}
	return nil
}
