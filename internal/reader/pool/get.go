package pool

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// callsAtOnce is for each home in one Get. It leaves connections for other readers.
const callsAtOnce = maxCalls / 2

// Lacking is the blocks that their homes didn't send.
type Lacking struct {
	IDs []block.ID

	member *Member
	self   *peer
	mu     sync.Mutex // until Get returns
	wanted map[block.ID]*peer
}

// IsHome reports whether this worker is a block's home.
func (m *Member) IsHome(id block.ID) bool {
	h := m.homes.Load()
	return h.of(id) == h.self
}

// Get asks the blocks' homes, and waits so long for each call. It lends deliver, from several
// goroutines, each frame that was asked for and that a store has signed.
func (m *Member) Get(ctx context.Context, ids []block.ID, patience time.Duration, deliver func(block.Frame)) *Lacking {
	h, shares := m.homes.Load(), map[*peer][]block.ID{}
	for _, id := range ids {
		home := h.of(id)
		shares[home] = append(shares[home], id)
	}
	lacking := &Lacking{member: m, self: h.self, wanted: map[block.ID]*peer{}}
	lacking.add(h.self, shares[h.self], func(id block.ID) bool { return m.pool.cache.Wants(m.job, id) })
	delete(shares, h.self)
	var homes sync.WaitGroup
	for home, ids := range shares {
		if _, rest := cut(ids); len(shares) == 1 && len(rest) == 0 {
			lacking.ask(ctx, home, ids, patience, deliver)
			break
		}
		homes.Go(func() {
			var calls errgroup.Group
			calls.SetLimit(callsAtOnce)
			for part, rest := cut(ids); len(part) > 0; part, rest = cut(rest) {
				calls.Go(func() error { lacking.ask(ctx, home, part, patience, deliver); return nil })
			}
			_ = calls.Wait()
		})
	}
	homes.Wait()
	return lacking
}

// cut returns the blocks of one call, and the rest.
func cut(ids []block.ID) (first, rest []block.ID) {
	first, _ = block.Cut(ids[:min(len(ids), callBlocks)], callBytes)
	return first, ids[len(first):]
}

func (l *Lacking) ask(ctx context.Context, home *peer, ids []block.ID, patience time.Duration, deliver func(block.Frame)) {
	var reply pb.PoolBlocks
	lent := &wire.Lent{Message: &reply, Field: signedField}
	defer lent.Release()
	if home.call(ctx, patience, pb.Pool_Get_FullMethodName, &pb.PoolRequest{Pin: l.member.pin, Ids: block.PackIDs(ids)}, lent) != nil {
		l.add(home, ids, func(block.ID) bool { return false })
		return
	}
	left := slices.Clone(ids)
	allProven := l.member.pool.eachProven(lent.Bytes, func(frame block.Frame, _ []byte) {
		if i := slices.Index(left, frame.ID()); i >= 0 {
			left = slices.Delete(left, i, i+1)
			deliver(frame)
		}
	})
	wanted, _ := block.UnpackIDs(reply.Wanted) // It is only a hint.
	// A proof lapses with its store's certificate, and the home then needs a new one.
	l.add(home, left, func(id block.ID) bool { return !allProven || slices.Contains(wanted, id) })
}

func (l *Lacking) add(home *peer, ids []block.ID, wants func(block.ID) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.IDs = append(l.IDs, ids...)
	for _, id := range ids {
		if wants(id) {
			l.wanted[id] = home
		}
	}
}

// Giver returns what takes the frames that a store then sends, with their proofs, to their homes.
// It is nil if no home has room for any.
func (l *Lacking) Giver() func(frame block.Frame, proof []byte) {
	if len(l.wanted) == 0 {
		return nil
	}
	return func(frame block.Frame, proof []byte) {
		switch home, wanted := l.wanted[frame.ID()]; {
		case !wanted || len(proof) > block.MaxProofSize:
		case home == l.self:
			l.member.pool.cache.PutSigned(l.member.job, frame, proof)
		default:
			l.member.give(home, frame, proof)
		}
	}
}
