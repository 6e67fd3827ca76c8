package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// tellAtOnce keeps the stores of a large site that starts from drowning each other in handshakes. They
// would take each other for dead, and word of that makes more calls.
const tellAtOnce = 8

// dialsPerTick bounds the connections that are made for news which can wait.
const dialsPerTick = 2

// steadyTicks is how long first meetings wait after a store has joined a large site. While many are
// enrolling, most calls would reach a store that hasn't heard of the caller, and be made again.
const steadyTicks = 5

// talk is the state of the heartbeats between this store and another.
type talk struct {
	told    atomic.Pointer[news] // nil if it is due a heartbeat anyway
	telling atomic.Bool
	called  atomic.Bool // so this store has a connection to it

	order sync.Mutex
	heard uint64 // the last sequence number
}

// news is what one store must know of another.
type news struct {
	run     uint64
	yourRun uint64 // A store that has restarted needs the rest again.
	offered bool   // that run has been offered all that it should have
	condition
}

// condition is why a store leaves its cold blocks to others, if it does.
type condition struct{ unlinked, lagging bool }

func (s *Store) condition() condition { return condition{s.unlinked.Load(), s.disk.Lags()} }

// run is never zero, and changes whenever this store may have lost blocks that it
// didn't mean to: at a restart, and on damage. The others then offer theirs again.
func (s *Store) run() uint64 { return s.firstRun + 2*uint64(s.disk.Stats().Losses()) }

// sendHeartbeats calls one store at random each tick, and those for which it has news. So a quiet
// site makes one call a store and tick, and each store is called about as often. A heartbeat
// names the stores that are down, and its receiver then calls those itself: word of a death
// reaches n stores in about log n ticks, and none takes another's word for it.
//
// The answer has the other's news, so two stores that start together need only one handshake.
func (s *Store) sendHeartbeats(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	turns := make(chan struct{}, tellAtOnce)
	for monitor.Sleep(ctx, s.timing.tick) {
		var up []*peer
		var down []string
		r := s.roster.Load()
		if s.leftOut(r) {
			continue
		}
		for _, p := range r.others() {
			if p.health.DownFor(0) {
				down = append(down, p.name)
			} else {
				up = append(up, p)
			}
		}
		if len(up) > tellAtOnce && time.Since(r.grew) < steadyTicks*s.timing.tick {
			up = slices.DeleteFunc(up, func(p *peer) bool { return p.run.Load() == 0 })
		}
		s.tellThoseDue(ctx, &calls, turns, up, down)
	}
}

// tellThoseDue starts one tick's calls. While all turns are taken, it leaves out those that can wait.
func (s *Store) tellThoseDue(ctx context.Context, calls *sync.WaitGroup, turns chan struct{}, up []*peer, down []string) {
	run, dials, busy := s.run(), 0, len(turns) == cap(turns)
	rand.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
	for i, p := range up {
		chosen := i == 0 && !busy
		told, now := p.told.Load(), p.news(run, s.condition())
		switch {
		case chosen || told == nil || told.run != run || told.condition != now.condition:
		case *told == now:
			continue
		case !p.called.Load():
			if dials++; busy || dials > dialsPerTick {
				continue // It will most likely call first.
			}
		}
		if p.telling.CompareAndSwap(false, true) {
			calls.Go(func() {
				turns <- struct{}{}
				defer func() { <-turns; p.telling.Store(false) }()
				if chosen || p.told.Load() == told { // or else it has called meanwhile
					s.tell(ctx, p, down)
				}
			})
		}
	}
}

// isHeard reports whether a heartbeat of that store has arrived.
func (p *peer) isHeard() bool { return p.run.Load() != 0 }

func (p *peer) news(run uint64, c condition) news {
	n := news{run: run, yourRun: p.run.Load(), condition: c}
	n.offered = p.offered.Load() == n.yourRun && !p.owed.Load()
	return n
}

// heartbeatFor returns what another store is to be told now.
func (s *Store) heartbeatFor(p *peer) (*pb.StoreHeartbeat, *news) {
	run := s.run()
	p.order.Lock()
	defer p.order.Unlock()
	n := p.news(run, s.condition())
	heartbeat := &pb.StoreHeartbeat{Name: s.name, Run: n.run, Sequence: s.heartbeats.Add(1), Store: p.name, Unlinked: n.unlinked}
	// This is no news, or all would tell all of each new store. The heartbeats at random spread it.
	if r := s.roster.Load(); s.knowsAll.Load() && len(r.unlisted) == 0 {
		heartbeat.WholeAt = r.site.Revision
	}
	if n.offered {
		heartbeat.OfferedRun = n.yourRun
	}
	heartbeat.Regrouped = s.disk.Grouped()
	writes := s.disk.Pace()
	heartbeat.WriteCostNanos, heartbeat.WriteWaitNanos, heartbeat.Lagging = int64(writes.Cost), int64(writes.Wait), n.lagging
	stats := s.disk.Stats()
	heartbeat.Failing = stats.Failure != nil || stats.ReadFailure != nil
	return heartbeat, &n
}

// hear takes another store's call or answer.
func (s *Store) hear(p *peer, heartbeat *pb.StoreHeartbeat) {
	run := s.run()
	p.order.Lock()
	defer p.order.Unlock()
	if heartbeat.Run == 0 || heartbeat.Run == p.run.Load() && heartbeat.Sequence < p.heard {
		return
	}
	p.heard = heartbeat.Sequence
	p.unlinked.Store(heartbeat.Unlinked)
	p.failing.Store(heartbeat.Failing)
	p.hearPace(heartbeat)
	p.regrouped.Store(heartbeat.Regrouped)
	p.run.Store(heartbeat.Run)
	p.settled.Store(heartbeat.OfferedRun == run)
	if heartbeat.WholeAt != 0 && heartbeat.WholeAt == s.roster.Load().site.GetRevision() {
		s.knowsAll.Store(true)
	}
}

func (s *Store) tell(ctx context.Context, p *peer, down []string) {
	ctx, done := p.whileUp(ctx)
	defer done()
	heartbeat, n := s.heartbeatFor(p)
	heartbeat.Down = down
	p.called.Store(true)
	answer, err := p.client.Heartbeat(ctx, heartbeat)
	if code := status.Code(err); code == codes.NotFound {
		p.displaced.CompareAndSwap(nil, new(time.Now()))
	} else if code == codes.OK || code == codes.FailedPrecondition {
		p.displaced.Store(nil)
	}
	if err != nil {
		p.told.Store(nil)
	} else {
		p.told.Store(n)
		s.hear(p, answer)
	}
}

func (v service) Heartbeat(_ context.Context, heartbeat *pb.StoreHeartbeat) (answer *pb.StoreHeartbeat, _ error) {
	if err := v.isMeant(heartbeat.Store); err != nil {
		return nil, err
	}
	if heartbeat.Name == v.s.name && heartbeat.Run != v.s.firstRun {
		v.s.twin.Store(&twin{heartbeat.Address, time.Now()})
		return nil, status.Errorf(codes.AlreadyExists, "a store named %q runs at %s", v.s.name, v.s.address)
	}
	r := v.s.roster.Load()
	err := status.Errorf(codes.FailedPrecondition, "store %q hasn't heard of store %q yet", v.s.name, heartbeat.Name)
	for _, p := range r.others() {
		if p.name == heartbeat.Name {
			v.s.hear(p, heartbeat)
			ours, n := v.s.heartbeatFor(p)
			p.told.Store(n) // If the answer is lost, it calls again.
			answer, err = ours, nil
		} else if slices.Contains(heartbeat.Down, p.name) {
			p.told.Store(nil)
		}
	}
	return answer, err
}
