package store

import (
	"context"
	"slices"
	"sync"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/link"
)

// firsts is this store's part of an index that is placed by contents. A key is a made-up block ID.
type firsts struct {
	mu    sync.Mutex
	byKey *lru.Cache[block.ID, block.ID]
}

// Claim takes pairs of a key and a block, and returns the first block that each key came with.
func (v service) Claim(_ context.Context, request *pb.BlockRequest) (*pb.BlockReply, error) {
	ids, err := block.UnpackIDs(request.Ids)
	x, reply := &v.s.firsts, &pb.BlockReply{}
	x.mu.Lock()
	defer x.mu.Unlock()
	for pair := range slices.Chunk(ids[:len(ids)&^1], 2) {
		first, known := x.byKey.Get(pair[0])
		if !known {
			first = pair[1]
			x.byKey.Add(pair[0], first)
		}
		reply.Done = first.Append(reply.Done)
	}
	return reply, err
}

// claim turns the batch's keys into first copies, and fetches the blocks that are first themselves.
func (s *Store) claim(b *referralBatch) {
	r, shares := s.roster.Load(), map[*peer][]referred{}
	for key, all := range b.byFirst {
		p := r.above(key)
		shares[p] = append(shares[p], all...)
	}
	clear(b.byFirst)
	var calls sync.WaitGroup
	for p, share := range shares {
		calls.Go(func() {
			request := &pb.BlockRequest{}
			for _, r := range share {
				request.Ids = r.id.Append(r.First.Append(request.Ids))
			}
			ctx, cancel := context.WithTimeout(s.ctx, peerTimeout)
			defer cancel()
			var reply *pb.BlockReply
			if p == nil {
				reply, _ = service{s: s}.Claim(ctx, request)
			} else {
				reply, _ = p.client.Claim(ctx, request)
			}
			found, _ := block.UnpackIDs(reply.GetDone())
			s.flights.mu.Lock()
			defer s.flights.mu.Unlock()
			for i, r := range share {
				if i < len(found) && found[i] != r.id {
					r.First = found[i]
					b.byFirst[r.First] = append(b.byFirst[r.First], r)
				} else if !r.decided.Load() {
					s.fetchLocked(r.flight, link.Terms{})
				}
			}
		})
	}
	calls.Wait()
}
