package site

import (
	"context"
	"slices"
	"time"

	"farsnap/internal/block"
	"farsnap/internal/pki"
	"farsnap/internal/place"
	"farsnap/internal/wire/pb"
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

// askNeighbours reads popular blocks through the neighbours that look after them.
func (e *errand) askNeighbours(ctx context.Context, group *neighbours, owed *debt) {
	popular := owed.ids
	if !e.ask.Popular {
		popular = slices.DeleteFunc(slices.Clone(popular), func(id block.ID) bool {
			said, _ := e.site.popular.Peek(id.Stub.Ino)
			return time.Since(said) > popularFor
		})
	}
	e.relay(ctx, owed, popular, spareRelays, func(ids []block.ID) (map[*peer][]block.ID, []*peer) {
		return split(ids, group.peers, group.ring, (*peer).sound), group.peers
	})
}
