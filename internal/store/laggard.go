package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pace"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// A store whose disks all lag (package disk) is left out of cold reads as a dead one is: the next in a block's
// order fetches it, and another takes the second copy. It keeps its place otherwise, so nothing is moved, and it
// still serves what it has. Once it keeps up again, a repair pass gives it what it has missed.

// paceLife is how long a store's word on its pace counts. Heartbeats bring those of a few in that time, however many there are.
const paceLife = 2 * time.Second

// writing is what a store has last said of its disks.
type writing struct {
	lagging atomic.Bool
	pace    atomic.Pointer[heardPace]
}

type heardPace struct {
	pace.Pace
	at time.Time
}

func (p *peer) hearPace(heartbeat *pb.StoreHeartbeat) {
	p.pace.Store(&heardPace{pace.Pace{Cost: time.Duration(heartbeat.WriteCostNanos), Wait: time.Duration(heartbeat.WriteWaitNanos)}, time.Now()})
	if lagged := p.lagging.Swap(heartbeat.Lagging); lagged && !heartbeat.Lagging {
		p.owed.Store(true)
	}
}

// otherPaces is disk.Options.OtherStores.
func (s *Store) otherPaces() (paces []pace.Pace) {
	for _, p := range s.roster.Load().others() {
		if heard := p.pace.Load(); heard != nil && time.Since(heard.at) < paceLife {
			paces = append(paces, heard.Pace)
		}
	}
	return paces
}

// standsIn reports whether the store can take a laggard's cold blocks.
func (m member) standsIn() bool {
	return m.active() && m.fetches() && !m.lagging.Load() && !m.failing.Load()
}

// givesWay reports whether this store lags, and another can take its cold blocks.
func (s *Store) givesWay() bool {
	return s.disk.Lags() && slices.ContainsFunc(s.roster.Load().members, member.standsIn)
}

// fetcherOf is above, without the laggards, which would refuse.
func (s *Store) fetcherOf(r *roster, f *flight) *peer {
	owner := r.above(f.id)
	if owner == nil || !owner.lagging.Load() {
		return owner
	}
	return r.first(f.id, func(m member) bool { return m.peer == nil || m.active() && !m.lagging.Load() })
}

// freshHolders is holders for a block that this store has just fetched.
func (r *roster) freshHolders(id block.ID, lostAfter time.Duration) (peers []*peer) {
	for _, p := range r.holders(id, lostAfter) {
		if p.lagging.Load() {
			if r.site.GetCopies() <= 1 {
				continue
			}
			p = cmp.Or(r.insteadOf(p, id), p)
		}
		if !slices.Contains(peers, p) {
			peers = append(peers, p)
		}
	}
	return peers
}

// insteadOf returns the store that takes a laggard's copy. It is nil if the others are all nearer to this one, since
// a late copy is better than one that a single fault would take too.
func (r *roster) insteadOf(laggard *peer, id block.ID) *peer {
	indexOf := func(p *peer) int { return slices.IndexFunc(r.members, func(m member) bool { return m.peer == p }) }
	self := indexOf(nil)
	if self < 0 {
		return nil
	}
	other := r.ring.Second(id, self, func(i int) bool { return r.members[i].standsIn() })
	if other < 0 || r.ring.Distance(self, other) < r.ring.Distance(self, indexOf(laggard)) {
		return nil
	}
	return r.members[other].peer
}

// laggardsTurn is how long a repair pass spends on a laggard, before it goes on to the stores that are waiting.
const laggardsTurn = 10 * time.Second

var errTurnOver = errors.New("its turn is over")

// whileItsTurn returns a context that ends with errTurnOver if the store lags at the end of a turn.
func (p *peer) whileItsTurn(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for monitor.Sleep(ctx, laggardsTurn) {
			if p.lagging.Load() {
				cancel(errTurnOver)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
