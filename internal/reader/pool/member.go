package pool

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
	"farsnap/internal/rpc/pb"
)

const (
	// A worker keeps its blocks' home for so long after it was last listed. So the restart of an
	// agent, or of the catalog node with the list, moves nothing.
	absence = time.Minute
	// stripeBlocks of a file in a row share a home.
	stripeBlocks = 16

	// A worker sends others at most sendFactor times what its own job has read, and firstCredit.
	sendFactor, firstCredit = 4, 256 << 20
	// With Pool.Early, a worker joins once its job has taken joinAfter bytes of data from the stores, and uses the pool after useAfter.
	// A start takes less, since its lists and look-ahead don't count.
	joinAfter, useAfter = 6 << 20, 12 << 20
)

// Member is a worker's place in the pool of one pin. A nil one is never active.
type Member struct {
	pool  *Pool
	pin   string
	job   evict.Job
	ctx   context.Context
	stop  context.CancelFunc
	from  time.Time
	views int // guarded by Pool.mu

	homes  atomic.Pointer[homes]
	credit atomic.Int64  // bytes that it may yet send
	taken  atomic.Int64  // see Took
	due    chan struct{} // is signalled once that has come to joinAfter
}

// homes is the pool's workers.
type homes struct {
	peers []*peer
	self  *peer // nil if this worker is none of them
}

// of returns the worker with the highest score for a block. So one that joins or leaves moves only its own share.
func (h *homes) of(id block.ID) (home *peer) {
	key, best := mix(mix(uint64(id.Stub.Ino))+uint64(id.Index/stripeBlocks)), uint64(0)
	for _, p := range h.peers {
		if score := mix(key ^ p.seed); score >= best {
			home, best = p, score
		}
	}
	return home
}

func mix(x uint64) uint64 { return rand.NewPCG(x, x).Uint64() }

// Active reports whether there are other workers, and it is time to use them. Only then may it be asked for blocks.
func (m *Member) Active() bool {
	if m == nil {
		return false
	}
	h := m.homes.Load()
	return h != nil && (len(h.peers) > 1 || h.self == nil) && (m.taken.Load() >= useAfter || !time.Now().Before(m.from))
}

// Read notes that this worker's own job has read bytes, from wherever.
func (m *Member) Read(bytes int64) {
	if m != nil {
		m.credit.Add(sendFactor * bytes)
	}
}

// Took notes that the stores have sent bytes of data that the job is reading, which it may deal out anew in its next epoch.
func (m *Member) Took(bytes int64) {
	if m != nil && m.pool.Early && m.taken.Load() < useAfter && m.taken.Add(bytes) >= joinAfter {
		monitor.Signal(m.due)
	}
}

// follow keeps the homes up to date. A worker that reads too little to send its share drops off the others' lists.
func (m *Member) follow(delay time.Duration) {
	peers, listedAt := map[string]*peer{}, map[string]time.Time{}
	var last *pb.PoolMembers
	select {
	case <-time.After(delay):
	case <-m.due:
		delay = 0
	case <-m.ctx.Done():
	}
	for ; m.ctx.Err() == nil; monitor.Sleep(m.ctx, delay) {
		delay = min(2*delay+10*time.Millisecond, pb.PoolInterval)
		reply := m.askMembers(last)
		if len(reply.GetAddresses()) == 0 {
			continue
		}
		now := time.Now()
		for _, address := range reply.Addresses {
			if listedAt[address] = now; peers[address] == nil {
				peers[address] = newPeer(address, m.pool.dial(address))
			}
		}
		for address, at := range listedAt {
			if now.Sub(at) > absence {
				delete(peers, address)
				delete(listedAt, address)
			}
		}
		last = reply
		m.homes.Store(&homes{slices.Collect(maps.Values(peers)), peers[reply.Own]})
	}
}

// askMembers returns nil if it has no news.
func (m *Member) askMembers(last *pb.PoolMembers) *pb.PoolMembers {
	address := m.pool.address.Load()
	if address == nil || m.credit.Load() <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, pb.PoolInterval)
	defer cancel()
	reply, err := m.pool.lists.JoinPool(ctx, &pb.JoinPoolRequest{Pin: m.pin, Address: *address, Sum: last.GetSum()})
	if err == nil && reply.Sum == last.GetSum() {
		return last
	}
	return reply
}
