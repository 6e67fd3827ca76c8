package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	// echoTimeout is far longer than `status` can wait, so that it can be told who is only slow.
	echoTimeout = 15 * time.Second
	// slowEcho is a round trip with which a report, on a new connection, may come too late.
	slowEcho = 400 * time.Millisecond
)

// echoes keeps one ping under way to each node of the site.
type echoes struct {
	mu sync.Mutex
	of map[string]*echo // by address
}

type echo struct {
	waiting  bool
	answered time.Time // zero if the last ping failed
	took     time.Duration
}

// watchNodes finds out which nodes are slow, and whether this one reaches half of the witnesses,
// which must know of each head.
func (r *Replica) watchNodes(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ok := true; ok; ok = monitor.Sleep(ctx, heartbeat) {
		site, pings := r.control.Site(), map[string]func(context.Context) error{}
		for _, m := range slices.Concat(site.GetCatalogs(), site.GetMirrors()) {
			pings[m.Address] = func(ctx context.Context) error { return wire.Ping(ctx, r.site.CatalogNode(m.Address)) }
		}
		for _, m := range site.GetStores() {
			pings[m.Address] = func(ctx context.Context) error { return r.site.PingStore(ctx, m.Address) }
		}
		r.echoes.send(ctx, &calls, pings)
		voters := r.control.Witnesses()
		witnesses := slices.DeleteFunc(slices.Clone(site.GetStores()), func(m *pb.Member) bool { return len(voters) > 0 && !slices.Contains(voters, m.Name) })
		reached := r.echoes.reached(witnesses)
		r.mu.Lock()
		r.reachesStores = 2*reached >= len(witnesses)
		r.mu.Unlock()
	}
}

// send starts each ping that isn't under way, and forgets all other addresses.
func (e *echoes) send(ctx context.Context, calls *sync.WaitGroup, pings map[string]func(context.Context) error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	old := e.of
	e.of = map[string]*echo{}
	for address, ping := range pings {
		last := cmp.Or(old[address], &echo{})
		if e.of[address] = last; last.waiting {
			continue
		}
		last.waiting = true
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, echoTimeout)
			defer cancel()
			sent, now := time.Now(), echo{}
			if ping(ctx) == nil {
				now = echo{answered: time.Now(), took: time.Since(sent)}
			}
			e.mu.Lock()
			defer e.mu.Unlock()
			*last = now
		})
	}
}

// reached counts the nodes that answer in time for a call that must be made of them.
func (e *echoes) reached(nodes []*pb.Member) (count int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, m := range nodes {
		if last := e.of[m.Address]; last != nil && last.took < reportTimeout && time.Since(last.answered) < reportTimeout+heartbeat {
			count++
		}
	}
	return count
}

// slow returns the addresses whose last answer came late, unless the next is so much later
// that they have fallen silent.
func (e *echoes) slow() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.of)), func(address string) bool {
		last := e.of[address]
		return last.took < slowEcho || time.Since(last.answered) > heartbeat+2*last.took
	})
}
