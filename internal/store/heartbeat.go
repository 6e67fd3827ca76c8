package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// tellAtOnce keeps the stores of a large site that starts from drowning each other in handshakes. They
// would take each other for dead, and word of that makes more calls.
const tellAtOnce = 8

// news is what one store must know of another.
type news struct {
	run      uint64
	yourRun  uint64 // A store that has restarted needs the rest again.
	offered  bool   // that run has been offered all that it should have
	unlinked bool
}

// run is never zero, and changes whenever this store may have lost blocks that it
// didn't mean to: at a restart, and on damage. The others then offer theirs again.
func (s *Store) run() uint64 { return s.firstRun + 2*uint64(s.disk.Stats().Losses()) }

// sendHeartbeats calls one store at random each tick, and those for which it has news. So a quiet
// site makes one call a store and tick, and each store is called about as often. A heartbeat
// names the stores that are down, and its receiver then calls those itself: word of a death
// reaches n stores in about log n ticks, and none takes another's word for it.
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
		run := s.run()
		rand.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
		for i, p := range up {
			if told := p.told.Load(); (i == 0 || told == nil || *told != p.news(run, s.unlinked.Load())) && p.telling.CompareAndSwap(false, true) {
				calls.Go(func() {
					turns <- struct{}{}
					defer func() { <-turns }()
					s.tell(ctx, p, p.news(run, s.unlinked.Load()), down)
				})
			}
		}
	}
}

func (p *peer) news(run uint64, unlinked bool) news {
	n := news{run: run, yourRun: p.run.Load(), unlinked: unlinked}
	n.offered = p.offered.Load() == n.yourRun && !p.owed.Load()
	return n
}

// tell has one call at a time under way to a store, so that news arrives in order.
func (s *Store) tell(ctx context.Context, p *peer, n news, down []string) {
	defer p.telling.Store(false)
	ctx, done := p.whileUp(ctx)
	defer done()
	heartbeat := &pb.StoreHeartbeat{Name: s.name, Run: n.run, Down: down, Store: p.name, Unlinked: n.unlinked}
	// This is no news, or all would tell all of each new store. The heartbeats at random spread it.
	if r := s.roster.Load(); s.knowsAll.Load() && len(r.unlisted) == 0 {
		heartbeat.WholeAt = r.site.Revision
	}
	if n.offered {
		heartbeat.OfferedRun = n.yourRun
	}
	heartbeat.Groups, heartbeat.Regrouped = true, s.disk.Grouped()
	_, err := p.client.Heartbeat(ctx, heartbeat)
	if code := status.Code(err); code == codes.NotFound {
		p.displaced.CompareAndSwap(nil, new(time.Now()))
	} else if code == codes.OK || code == codes.FailedPrecondition {
		p.displaced.Store(nil)
	}
	if err != nil {
		p.told.Store(nil)
	} else {
		p.told.Store(&n)
	}
}

func (v service) Heartbeat(_ context.Context, heartbeat *pb.StoreHeartbeat) (*pb.Empty, error) {
	if err := v.isMeant(heartbeat.Store); err != nil {
		return nil, err
	}
	if heartbeat.Name == v.s.name && heartbeat.Run != v.s.firstRun {
		v.s.twin.Store(&twin{heartbeat.Address, time.Now()})
		return nil, status.Errorf(codes.AlreadyExists, "a store named %q runs at %s", v.s.name, v.s.address)
	}
	r := v.s.roster.Load()
	if r.known() && heartbeat.WholeAt == r.site.Revision && heartbeat.WholeAt != 0 {
		v.s.knowsAll.Store(true)
	}
	err := status.Errorf(codes.FailedPrecondition, "store %q hasn't heard of store %q yet", v.s.name, heartbeat.Name)
	for _, p := range r.others() {
		if p.name == heartbeat.Name {
			p.unlinked.Store(heartbeat.Unlinked)
			p.groups.Store(heartbeat.Groups)
			p.regrouped.Store(heartbeat.Regrouped)
			p.run.Store(heartbeat.Run)
			p.settled.Store(heartbeat.OfferedRun == v.s.run())
			err = nil
		} else if slices.Contains(heartbeat.Down, p.name) {
			p.told.Store(nil)
		}
	}
	return &pb.Empty{}, err
}
