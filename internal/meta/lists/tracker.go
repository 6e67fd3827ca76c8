package lists

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
)

// Workers are seated in their order of arrival. The first take a feed from the stores. Each
// of the others gets a few parents from a stretch of earlier seats, and asks the one that
// serves it fastest, so faster machines end up sending more.
//
// Each wave of views has its own tree. In one tree, a late job's worker would fetch the whole feed
// at once for an early child, and every machine's network would be full while the first wave
// loads. The first wave has the most seats at the stores, and the others a quarter as many.
const (
	// A feed has one seat for each storesPerSeat stores. Each further feed at the same time gets half as many
	// as the last, and minRoots at least. Every pack needs frames from nearly every store, so one store that
	// is kept busy with sending packs would set the pace of the whole crowd.
	storesPerSeat = 8
	minRoots      = parents
	parents       = 4
	// seatsPerPlace share a place in each pack's tree of stores, so that few stores handle a pack.
	seatsPerPlace = 4
	// maxChildren is nearly three times a seat's mean, which chance would now and then exceed in a large tree.
	maxChildren = 4 * parents
	// Each level has 3/2 as many workers as the one above, so a parent sends 3/2 of what it
	// receives. Wider trees are shallower, but load their upper machines more.
	growthOver, growthUnder = 3, 2

	// seatLifetime is how long a worker is given new children. Its packs go soon after.
	seatLifetime = time.Minute
	// feedLength is how long a feed is taken to load the stores.
	feedLength = 20 * time.Second
	maxSeats   = 1 << 16
	maxFeeds   = 1 << 14
)

type seat struct {
	address string
	rank    int64 // its time of arrival
	level   int32
	// children counts those that took a seat themselves.
	children int32
}

// wave has the seats of one tree.
type wave []seat

type audience struct {
	waves [list.Waves]wave
	roots int // seats at the stores; zero until it has a feed
	// A feed that began beside another has one tree. With a tree for each wave, 30 programs would
	// have 16 seats each, however few the stores.
	oneTree bool
	fed     int // the arrivals that have stores as parents
	latest  time.Time
}

type tracker struct {
	mu     sync.Mutex
	feeds  *lru.Cache[list.Feed, *audience]
	recent []time.Time // when the latest feeds began
}

func newTracker() *tracker { return &tracker{feeds: lru.New[list.Feed, *audience](maxFeeds)} }

// Join implements pb.ListsServer.
func (s *Service) Join(ctx context.Context, r *pb.JoinRequest) (*pb.JoinReply, error) {
	feed, err := r.Feed.Feed()
	if err != nil {
		return nil, err
	}
	address := r.Address
	if address != "" {
		if address, err = reachable(ctx, address); err != nil {
			return nil, err
		}
	}
	now := time.Now()
	if feed.List == 0 && !s.streams.isPopular(feed.File, r, now) {
		return &pb.JoinReply{Direct: true}, nil
	}
	return s.tracker.join(feed, int(uint32(r.Wave)%list.Waves), address, max(int(r.Stores), 1), now), nil
}

// reachable returns the address at which others reach a calling worker that listens at this one.
func reachable(ctx context.Context, address string) (string, error) {
	given, err := netip.ParseAddrPort(address)
	if err != nil || given.Addr().Zone() != "" {
		return "", status.Error(codes.InvalidArgument, "a worker's address must be an IP address without a zone, and a port; check agent.peer_listen")
	}
	if caller, known := peer.FromContext(ctx); known && given.Addr().IsUnspecified() {
		given = netip.AddrPortFrom(caller.Addr.(*net.TCPAddr).AddrPort().Addr().Unmap(), given.Port())
	}
	return given.String(), nil
}

func (t *tracker) join(feed list.Feed, number int, address string, stores int, now time.Time) *pb.JoinReply {
	t.mu.Lock()
	defer t.mu.Unlock()
	a, known := t.feeds.Get(feed)
	if !known || now.Sub(a.latest) > seatLifetime {
		a = &audience{}
		t.feeds.Add(feed, a)
	}
	a.latest = now
	if a.roots == 0 {
		t.recent = slices.DeleteFunc(t.recent, func(began time.Time) bool { return now.Sub(began) > feedLength })
		a.roots = max(stores/storesPerSeat>>len(t.recent), minRoots)
		a.oneTree = len(t.recent) > 0
		t.recent = append(t.recent[max(len(t.recent)-bits.UintSize, 0):], now)
	}
	if a.oneTree {
		number = 0
	}
	seats := a.waves[number]
	for len(seats) > 0 && (seats[0].rank < now.Add(-seatLifetime).UnixNano() || len(seats) >= maxSeats) {
		seats = seats[1:]
	}
	roots := a.roots
	if number > 0 {
		roots = max(roots/list.Waves, minRoots)
	}
	reply := &pb.JoinReply{Rank: now.UnixNano(), Store: rand.Uint32()}
	if len(seats) > 0 {
		reply.Rank = max(reply.Rank, seats[len(seats)-1].rank+1)
	}
	if len(seats) >= roots {
		reply.Parents, reply.Level = seats.parentsOfNext(roots, address)
	} else {
		// Places fill in pairs. The second store then learns of a fault at the top along with the workers, and not after them.
		reply.Store = uint32(a.fed/(2*seatsPerPlace)*2 + a.fed/2%2)
		a.fed++
	}
	a.waves[number] = seats
	if address != "" {
		a.waves[number] = append(seats, seat{address: address, rank: reply.Rank, level: reply.Level})
	}
	return reply
}

// parentsOfNext takes one seat from each quarter of a stretch as long as the first level,
// which moves on as workers arrive. Random picks would give some twice the children of others.
func (w wave) parentsOfNext(roots int, address string) (chosen []string, level int32) {
	next, step := len(w), max(roots/parents, 1)
	start := (next - roots) * growthUnder / growthOver
	if address == "" {
		start = rand.IntN(next - roots + 1) // It takes no seat, so the stretch wouldn't move.
	}
	for i := range parents {
		// The stretch is centred on start, and folds back at the first seat.
		at := start + (i-parents/2)*step + rand.IntN(min(step, 8))
		if at < 0 {
			at = -1 - at
		}
		for at < next-1 && w[at].children >= maxChildren {
			at++
		}
		if parent := &w[min(at, next-1)]; parent.address != address && !slices.Contains(chosen, parent.address) {
			chosen, level = append(chosen, parent.address), max(level, parent.level+1)
			if address != "" {
				parent.children++
			}
		}
	}
	return chosen, level
}
