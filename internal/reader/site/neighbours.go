package site

import (
	"context"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

const (
	// maxPopular bounds the files that are remembered as popular, for popularFor.
	maxPopular = 1024
	popularFor = time.Minute
)

// neighbours is one immutable state of this worker's group, itself included.
type neighbours struct {
	peers []*peer
	ring  place.Ring
}

// Attend offers this worker, which serves at address, to its neighbours for the next
// few seconds, and has Read ask them for popular blocks. Calls may not overlap.
func (s *Site) Attend(ctx context.Context, address string) error {
	reply, err := pb.NewNeighbourhoodClient(firstCatalog{s}).Attend(ctx, &pb.Attendance{Address: address})
	if err != nil {
		return err
	}
	group := &neighbours{}
	if len(reply.Addresses) > 1 {
		group.ring = place.NewRing(reply.Addresses)
		for _, address := range reply.Addresses {
			group.peers = append(group.peers, s.peer(address, pki.Worker))
		}
	}
	old := s.neighbours.Swap(group)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range old.peers {
		if !slices.Contains(group.peers, p) {
			delete(s.peers, peerKey{p.address, pki.Worker})
			_ = p.conn.Close()
		}
	}
	return nil
}

// askNeighbours reads popular blocks through the neighbours that look after them, and
// returns the blocks that are left for the stores. Root on a neighbour could send anything,
// so a frame counts only if a store has vouched for it.
func (e *errand) askNeighbours(ctx context.Context, ids []block.ID) []block.ID {
	group, l := e.site.neighbours.Load(), e.site.layout.Load()
	if len(group.peers) == 0 {
		return ids
	}
	// A reader that gave up on slow stores' digests would ask them for the frames.
	popular, vouchers := ids, l.leastBusy((*peer).trusted)
	if !e.ask.Popular {
		vouchers, popular = byRing(l.stores, l.ring, (*peer).trusted), slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
			said, _ := e.site.popular.Peek(id.Stub.Ino)
			return time.Since(said) > popularFor
		})
	}
	if len(popular) == 0 {
		return ids
	}
	owed, vouched := newDebt(ids), &digests{set: make(map[block.Digest]bool, len(popular))}
	call{errand: e, relayed: true, collects: vouched}.relay(ctx, owed, popular, spareRelays, vouchers)
	if len(vouched.set) > 0 {
		call{errand: e, relayed: e.ask.Popular, demands: vouched}.relay(ctx, owed, popular, spareRelays, byRing(group.peers, group.ring, (*peer).sound))
	}
	return owed.left()
}

// digests are filled by several calls, and then only read.
type digests struct {
	mu  sync.Mutex
	set map[block.Digest]bool
}

func (d *digests) add(packed []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; len(packed) >= block.DigestSize; packed = packed[block.DigestSize:] {
		d.set[block.Digest(packed)] = true
	}
}
