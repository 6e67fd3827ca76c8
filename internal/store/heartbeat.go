package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// news is what one store must know of another.
type news struct {
	run     uint64
	yourRun uint64 // A store that has restarted needs the rest again.
	offered bool   // that run has been offered all that it should have
}

// run is never zero, and changes whenever this store may have lost blocks that it
// didn't mean to: at a restart, and on damage. The others then offer theirs again.
func (s *Store) run() uint64 { return s.firstRun + 2*uint64(s.disk.Stats().Damaged) }

// sendHeartbeats calls one store at random each tick, and those for which it has news. So a quiet
// site makes one call a store and tick, and each store is called about as often. A heartbeat
// names the stores that are down, and its receiver then calls those itself: word of a death
// reaches n stores in about log n ticks, and none takes another's word for it.
func (s *Store) sendHeartbeats(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for monitor.Sleep(ctx, s.timing.tick) {
		var up []*peer
		var down []string
		for _, p := range s.roster.Load().others() {
			if p.lost(0) {
				down = append(down, p.name)
			} else {
				up = append(up, p)
			}
		}
		run, chosen := s.run(), rand.N(max(len(up), 1))
		for i, p := range up {
			n := news{run: run, yourRun: p.run.Load()}
			n.offered = p.offered.Load() == n.yourRun && !p.owed.Load()
			if told := p.told.Load(); (i == chosen || told == nil || *told != n) && p.telling.CompareAndSwap(false, true) {
				calls.Go(func() { s.tell(ctx, p, n, down) })
			}
		}
	}
}

// tell has one call at a time under way to a store, so that news arrives in order.
func (s *Store) tell(ctx context.Context, p *peer, n news, down []string) {
	defer p.telling.Store(false)
	ctx, done := p.whileUp(ctx)
	defer done()
	heartbeat := &pb.StoreHeartbeat{Name: s.name, Run: n.run, Down: down}
	if n.offered {
		heartbeat.OfferedRun = n.yourRun
	}
	if _, err := p.client.Heartbeat(ctx, heartbeat); err != nil {
		p.told.Store(nil)
	} else {
		p.told.Store(&n)
	}
}

func (v service) Heartbeat(_ context.Context, heartbeat *pb.StoreHeartbeat) (*pb.Empty, error) {
	err := status.Errorf(codes.FailedPrecondition, "store %q hasn't heard of store %q yet", v.s.name, heartbeat.Name)
	for _, p := range v.s.roster.Load().others() {
		if p.name == heartbeat.Name {
			p.run.Store(heartbeat.Run)
			p.settled.Store(heartbeat.OfferedRun == v.s.run())
			err = nil
		} else if slices.Contains(heartbeat.Down, p.name) {
			p.told.Store(nil)
		}
	}
	return &pb.Empty{}, err
}
