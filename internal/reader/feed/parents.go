package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// A parent is judged beside the others, so nothing is asked twice when all are equally
// busy, or when the child itself is.
const (
	// A parent is left after minSilence without a sign of life, plus the time that a pack
	// lately takes from the fastest.
	minSilence = 3 * heartbeatInterval
	// One that shows life but brings no pack is left after minStall, plus stallFactor such times.
	minStall    = 15 * heartbeatInterval
	stallFactor = 4
	// It is then avoided for firstBackOff, and twice as long each time in a row.
	firstBackOff = 4 * time.Second
	maxBackOff   = 30 * time.Second
	// untried is the time for a pack that is assumed of a parent that has sent none.
	untried = 10 * time.Millisecond
)

var errSlowParent = errors.New("a parent was silent or slow")

// parent is guarded by parents.mu.
type parent struct {
	Peer
	calls   int           // under way
	took    time.Duration // for a pack, lately; zero if unknown
	lost    time.Duration // on its last failure, which counts against it until it is tried again
	signs   int           // of life, on any call
	backOff time.Duration
	avoided time.Time // until
}

// parents are the machines from which one feed comes. It is safe for concurrent use.
type parents struct {
	network Network
	rank    int64

	mu      sync.Mutex
	usual   []*parent
	reserve []*parent // for when none of those will do
}

func newParents(network Network, rank int64, usual, reserve []Peer) *parents {
	wrap := func(peers []Peer) (wrapped []*parent) {
		for _, peer := range peers {
			wrapped = append(wrapped, &parent{Peer: peer})
		}
		return wrapped
	}
	return &parents{network: network, rank: rank, usual: wrap(usual), reserve: wrap(reserve)}
}

func stores(addresses []string) (peers []Peer) {
	for _, address := range addresses {
		peers = append(peers, Peer{address, pki.Store})
	}
	return peers
}

// fetch asks one parent after another, each at most once.
func (ps *parents) fetch(ctx context.Context, segment list.Segment, job string) (pack *Pack, err error) {
	request := &pb.PackRequest{Segment: pb.FromSegment(segment), Rank: ps.rank, Job: job}
	var tried []*parent
	for err = errSlowParent; err != nil && ctx.Err() == nil; {
		p := ps.choose(tried)
		if p == nil {
			break
		}
		tried = append(tried, p)
		started := time.Now()
		var bytes []byte
		if bytes, err = ps.ask(ctx, p, request); err == nil {
			pack, err = open(ps.network, segment, bytes)
		}
		ps.judge(p, time.Since(started), err)
		if p.Role == pki.Store && status.Code(err) == codes.NotFound {
			break // Another store would do no better.
		}
	}
	return pack, err
}

func (ps *parents) allAvoided() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return !slices.ContainsFunc(ps.usual, func(p *parent) bool { return time.Now().After(p.avoided) })
}

// choose returns the parent that should be quickest with one more pack.
func (ps *parents) choose(tried []*parent) (best *parent) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now := time.Now()
	wait := func(p *parent) time.Duration { return time.Duration(p.calls+1)*max(p.took, untried) + p.lost }
	for _, evenAvoided := range []bool{false, true} {
		for _, among := range [][]*parent{ps.usual, ps.reserve} {
			for _, p := range among {
				if !slices.Contains(tried, p) && (evenAvoided || now.After(p.avoided)) && (best == nil || wait(p) < wait(best)) {
					best = p
				}
			}
			if best != nil {
				best.calls++
				return best
			}
		}
	}
	return nil
}

// ask fetches from one parent, and gives up if it is silent or slow. Time is counted in
// ticks, so that a stall of this process isn't held against the parent.
func (ps *parents) ask(ctx context.Context, p *parent, request *pb.PackRequest) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silent, waited time.Duration
	var tick *time.Timer
	ps.mu.Lock()
	signs := p.signs
	tick = time.AfterFunc(heartbeatInterval, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if silent, waited = silent+heartbeatInterval, waited+heartbeatInterval; p.signs != signs {
			silent, signs = 0, p.signs
		}
		if usual := ps.fastestLocked(); silent > minSilence+usual || waited > minStall+stallFactor*usual {
			cancel(errSlowParent)
		} else if ctx.Err() == nil {
			tick.Reset(heartbeatInterval)
		}
	})
	ps.mu.Unlock()
	defer tick.Stop()
	return ps.network.Fetch(ctx, p.Peer, request, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		p.signs++
	})
}

func (ps *parents) fastestLocked() (fastest time.Duration) {
	for _, p := range ps.usual {
		if p.took > 0 && (fastest == 0 || p.took < fastest) {
			fastest = p.took
		}
	}
	return fastest
}

func (ps *parents) judge(p *parent, took time.Duration, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	switch p.calls--; {
	case status.Code(err) == codes.ResourceExhausted:
		p.took += untried // It has sent its share of that pack.
	case status.Code(err) == codes.NotFound: // The fault lies further up.
	case err != nil:
		if now := time.Now(); now.After(p.avoided) {
			p.backOff = min(max(2*p.backOff, firstBackOff), maxBackOff)
			p.avoided, p.lost = now.Add(p.backOff), took
		}
	case p.took == 0:
		p.took, p.lost = took, 0
	default:
		p.took, p.backOff, p.lost = p.took+(took-p.took)/4, 0, 0
		// One bad moment mustn't keep a parent from ever being tried again.
		for _, other := range ps.usual {
			if other.calls == 0 {
				other.took, other.lost = other.took-max(other.took-p.took, 0)/16, other.lost-other.lost/16
			}
		}
	}
}
