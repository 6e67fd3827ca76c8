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
	// spareNeighbours are tried before the stores. A keeper may be slow only because they
	// are, and a whole group turning to them would make that worse.
	spareNeighbours = 2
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

// askNeighbours reads popular blocks through the neighbours that look after them,
// and returns the blocks that are left for the stores.
func (e *errand) askNeighbours(ctx context.Context, ids []block.ID) []block.ID {
	group := e.site.neighbours.Load()
	if len(group.peers) == 0 {
		return ids
	}
	popular := ids
	if !e.ask.Popular {
		popular = slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
			said, _ := e.site.popular.Peek(id.Stub.Ino)
			return time.Since(said) > popularFor
		})
	}
	owed := newDebt(ids)
	e.goRound(ctx, group, owed, popular, spareNeighbours)
	return owed.left()
}

// goRound asks each block's keeper, and so many more if that one fails or is slow.
func (e *errand) goRound(ctx context.Context, group *neighbours, owed *debt, ids []block.ID, spares int) {
	shares := split(ids, group.peers, group.ring, func(p *peer) bool { return !p.suspect.Load() && !p.slow() })
	delete(shares, nil)
	each(shares, func(p *peer, ids []block.ID) {
		for chunk := range slices.Chunk(ids, pb.MaxCallBlocks) {
			c := call{errand: e, to: p, among: group.peers, withFrames: true, hydratedOnly: true}
			if !c.try(ctx, owed, chunk, true) {
				if spares > 0 && ctx.Err() == nil {
					e.goRound(ctx, group, owed, owed.among(ids), spares-1)
				}
				return
			}
		}
	})
}
