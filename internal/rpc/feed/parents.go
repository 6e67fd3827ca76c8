package feed

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// A parent is judged by the time that packs lately take from any, so nothing is asked twice
// when all are equally busy, or when the child itself is.
const (
	// A parent is left after minSilence without a sign of life, plus that time.
	minSilence = 3 * heartbeatInterval
	// One that shows life but brings no pack is left after minStall, plus that time. Each level
	// down adds half as much again, so that the fault's own child leaves first, and those below it stay.
	minStall = 4 * heartbeatInterval
	maxLevel = 8
	// It is then avoided for firstBackOff, and twice as long each time in a row.
	firstBackOff = 4 * time.Second
	maxBackOff   = 30 * time.Second
	// A store is passed over while its packs take slowFactor times that time, plus minSilence.
	slowFactor = 2
	// untried is the time for a pack that is assumed of a parent that has sent none.
	untried = 10 * time.Millisecond
)

var (
	errSlowParent    = errors.New("a parent was silent or slow")
	errWaitingParent = errors.New("a parent was itself waiting for the pack")
)

// parent is guarded by parents.mu.
type parent struct {
	Peer
	calls   int           // under way
	took    time.Duration // for a pack, lately; zero if unknown
	lost    time.Duration // on its last failure, which counts against it until it is tried again
	signs   int           // of life, on any call
	backOff time.Duration
	avoided time.Time // until
	atFault bool      // since its last pack, it has failed other than by waiting for one further up
}

// wait is in proportion to how long one more pack would take.
func (p *parent) wait() time.Duration { return time.Duration(p.calls+1)*max(p.took, untried) + p.lost }

func (p *parent) isSoundStore() bool { return p.Role == pki.Store && !p.atFault }

// route is whom to ask for a pack.
type route struct {
	rank    int64    // the asker's
	level   int      // the machines between it and the top of the tree
	workers []string // the quickest is asked first
	stores  []string // in order, after the workers
	// last says that nobody else will bring the pack, so that even a parent that is being avoided is asked.
	last bool
	// delayed, if set, is called when a parent says that it is still waiting for the pack.
	delayed func()
}

// parents is what a machine knows of those from which it takes packs. It is safe for concurrent use.
type parents struct {
	network Network
	site    Site
	caller  uint64

	mu    sync.Mutex
	known *lru.Cache[Peer, *parent]
	took  time.Duration // for a pack, lately
	// lastTook is the time of the latest pack, which came at lastCame.
	lastTook time.Duration
	lastCame time.Time
	lastLeft time.Time // a parent that was sending
}

func newParents(network Network, s Site) *parents {
	return &parents{network: network, site: s, caller: rand.Uint64(), known: lru.New[Peer, *parent](maxPeers)}
}

// fetch asks one parent after another. It first tries the workers that are ready, then waits for one that is behind, and
// then goes to the stores. If it has nobody else, it tries them all once more.
func (ps *parents) fetch(ctx context.Context, r route, segment list.Segment, job string) (pack *Pack, err error) {
	request := &pb.PackRequest{Segment: pb.FromSegment(segment), Rank: r.rank, Job: job, Caller: ps.caller}
	var tried, behind []*parent
	now, again := route{workers: r.workers}, false
	for err = errSlowParent; err != nil && ctx.Err() == nil; {
		p := ps.choose(now, tried)
		if p == nil && !request.Insist {
			now, request.Insist = r, true
			tried = slices.DeleteFunc(tried, func(p *parent) bool { return slices.Contains(behind, p) })
			continue
		} else if p == nil && r.last && !again && status.Code(err) != codes.Unavailable {
			tried, again = nil, true // The first may have waited for a fault further up, which has passed.
			continue
		} else if p == nil {
			break
		}
		tried = append(tried, p)
		started := time.Now()
		var bytes []byte
		only := again && len(tried) == len(r.workers)+len(r.stores)
		if bytes, err = ps.ask(ctx, p, request, r, only); err == nil {
			pack, err = open(ps.network, segment, bytes)
		}
		ps.judge(p, time.Since(started), err)
		if status.Code(err) == codes.FailedPrecondition {
			behind = append(behind, p)
		} else if p.Role == pki.Store && status.Code(err) == codes.NotFound {
			break // Another store would do no better.
		}
	}
	return pack, err
}

func (ps *parents) choose(r route, tried []*parent) *parent {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	workers := ps.findLocked(r.workers, pki.Worker)
	slices.SortStableFunc(workers, func(a, b *parent) int { return cmp.Compare(a.wait(), b.wait()) })
	left := slices.DeleteFunc(append(workers, ps.findLocked(r.stores, pki.Store)...), func(p *parent) bool { return slices.Contains(tried, p) })
	now := time.Now()
	for _, p := range left {
		if p.calls == 0 && now.After(p.avoided) { // One bad moment mustn't keep a parent from ever being tried again.
			p.took, p.lost = p.took-max(p.took-ps.took, 0)/16, p.lost-p.lost/16
		}
	}
	at := slices.IndexFunc(left, func(p *parent) bool {
		return now.After(p.avoided) && (p.Role == pki.Worker || p.took+p.lost < minSilence+slowFactor*ps.took)
	})
	// A store that passes over its parents gathers the pack itself, which repeats their work.
	if at < 0 && (r.last || slices.ContainsFunc(left, (*parent).isSoundStore) && !ps.site.MayRepeat()) {
		at = lastResort(left)
	}
	if at < 0 {
		return nil
	}
	left[at].calls++
	return left[at]
}

// lastResort picks among parents that are all being avoided. One fault further up does that to
// sound ones too, and they come before one that has itself failed.
func lastResort(left []*parent) int {
	for at, p := range slices.Backward(left) {
		if !p.atFault {
			return at
		}
	}
	return len(left) - 1
}

func (ps *parents) findLocked(addresses []string, role pki.Role) (found []*parent) {
	for _, address := range addresses {
		p, known := ps.known.Get(Peer{address, role})
		if !known {
			p = &parent{Peer: Peer{address, role}}
			ps.known.Add(p.Peer, p)
		}
		found = append(found, p)
	}
	return found
}

// ask fetches from one parent, and gives up if it is silent, or slow and not the only one left.
// Time is counted in ticks, so that a stall of this process isn't held against the parent.
func (ps *parents) ask(ctx context.Context, p *parent, request *pb.PackRequest, r route, only bool) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silent, waited time.Duration
	var tick *time.Timer
	stalled, level, began := errWaitingParent, r.level, time.Now()
	ps.mu.Lock()
	signs := p.signs
	tick = time.AfterFunc(heartbeatInterval, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		silent, waited = silent+heartbeatInterval, waited+heartbeatInterval
		if p.signs != signs {
			silent, signs = 0, p.signs
		}
		stall := (ps.site.Stretch(minStall) + ps.took) * time.Duration(2+min(level, maxLevel)) / 2
		if request.Segment.List == 0 {
			stall += ps.site.Stretch(coldWait) // A file's pack waits for the link.
		}
		late := waited > stall && !only
		var fault error
		if silent > ps.site.Stretch(minSilence)+ps.took {
			fault = errSlowParent
		} else if late && (errors.Is(stalled, errWaitingParent) || ps.blamesSenderLocked(began, stall)) {
			fault = stalled
		}
		// To leave a worker costs the stores one call at most. To leave a store may have another gather the pack again.
		if fault != nil && (p.Role == pki.Worker || ps.site.MayRepeat()) {
			cancel(fault)
		} else if ctx.Err() == nil {
			tick.Reset(heartbeatInterval)
		}
	})
	ps.mu.Unlock()
	defer tick.Stop()
	bytes, err := ps.network.Fetch(ctx, p.Peer, request, func(sending bool) {
		if !sending && r.delayed != nil {
			r.delayed()
		}
		ps.mu.Lock()
		defer ps.mu.Unlock()
		p.signs++
		if sending && errors.Is(stalled, errWaitingParent) { // Nothing further up excuses it now.
			stalled = errSlowParent
			if level > 0 {
				level, waited = 0, 0
			}
		}
	})
	if err != nil && errors.Is(context.Cause(ctx), errWaitingParent) {
		err = errWaitingParent
	}
	return bytes, err
}

// blamesSenderLocked reports whether to give up a pack that is coming slowly, since that may be this machine's own fault.
// It does if another has just come much sooner. Failing that, one pack in each stall tries another parent.
func (ps *parents) blamesSenderLocked(began time.Time, stall time.Duration) bool {
	if ps.lastCame.After(began) {
		return slowFactor*ps.lastTook < time.Since(began)
	} else if time.Since(ps.lastLeft) < stall {
		return false
	}
	ps.lastLeft = time.Now()
	return true
}

func (ps *parents) judge(p *parent, took time.Duration, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	switch p.calls--; {
	case err == nil:
		if !p.atFault { // The fault further up has passed.
			p.avoided = time.Time{}
		}
		p.took, p.backOff, p.lost, p.atFault = cmp.Or(p.took, took), 0, 0, false
		p.took += (took - p.took) / 4
		ps.lastTook, ps.lastCame = took, time.Now()
		ps.took += (min(took, 2*ps.took+minSilence) - ps.took) / 16 // A fault further up says little of the rest.
	case status.Code(err) == codes.ResourceExhausted, status.Code(err) == codes.FailedPrecondition:
		p.lost += untried // It has sent its share of that pack, or is behind.
	case status.Code(err) == codes.NotFound: // The fault lies further up.
	default:
		p.atFault = p.atFault || !errors.Is(err, errWaitingParent)
		if time.Now().After(p.avoided) {
			p.backOff = min(max(2*p.backOff, firstBackOff), maxBackOff)
			p.avoided, p.lost = time.Now().Add(p.backOff), took
		}
	}
}
