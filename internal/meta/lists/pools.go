package lists

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/lru"
	"farsnap/internal/rpc/pb"
)

const (
	// A worker stays on a pool's list for so long after its last call.
	memberLifetime = 4 * pb.PoolInterval
	maxPools       = 1 << 14
)

// members is the workers that pool their disks for one pin.
type members struct {
	heard map[string]time.Time // by address
	sum   uint64               // of the addresses' hashes
	swept time.Time
}

// pools is only in memory. After a restart it fills again within a pb.PoolInterval.
type pools struct {
	mu    sync.Mutex
	byPin *lru.Cache[uint64, *members]
}

func newPools() *pools { return &pools{byPin: lru.New[uint64, *members](maxPools)} }

// JoinPool implements pb.ListsServer.
func (s *Service) JoinPool(ctx context.Context, r *pb.JoinPoolRequest) (*pb.PoolMembers, error) {
	address, err := reachable(ctx, r.Address)
	if err != nil {
		return nil, err
	}
	return s.pools.join(r, address, time.Now()), nil
}

func (p *pools) join(r *pb.JoinPoolRequest, address string, now time.Time) *pb.PoolMembers {
	p.mu.Lock()
	defer p.mu.Unlock()
	m, found := p.byPin.Get(xxh3.HashString(r.Pin))
	if !found {
		m = &members{heard: map[string]time.Time{}}
		p.byPin.Add(xxh3.HashString(r.Pin), m)
	}
	if now.Sub(m.swept) > pb.PoolInterval {
		m.swept = now
		for other, at := range m.heard {
			if now.Sub(at) > memberLifetime {
				delete(m.heard, other)
				m.sum -= xxh3.HashString(other)
			}
		}
	}
	if _, listed := m.heard[address]; listed {
		m.heard[address] = now
	} else if len(m.heard) < pb.MaxPoolMembers {
		m.heard[address], m.sum = now, m.sum+xxh3.HashString(address)
	}
	reply := &pb.PoolMembers{Own: address, Sum: m.sum}
	if r.Sum != m.sum {
		reply.Addresses = slices.Collect(maps.Keys(m.heard))
	}
	return reply
}
