package site

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
)

// Workers that start together want the same blocks in the same second. Asked of their
// owners, each batch would be a call to every store, and would wait for the slowest.
// So a worker asks a few stores of its own choosing, which relay the blocks.
const (
	// relayStores is how many it uses. The least busy gets the next piece, so the
	// faster stores do more.
	relayStores = 4
	pieceBytes  = 4 << 20
	piecesOut   = 2 * relayStores // at once, of a process
	// spareRelays are tried before the owners. A relay may be slow only because they
	// are, and all its readers turning to them would make that worse.
	spareRelays = 2
)

// sharing gives blocks to relays, and names the peers whose pace is compared.
type sharing func(ids []block.ID) (shares map[*peer][]block.ID, among []*peer)

// byRing gives each block to its first usable peer.
func byRing(peers []*peer, ring place.Ring, usable func(*peer) bool) sharing {
	return func(ids []block.ID) (map[*peer][]block.ID, []*peer) {
		return split(ids, peers, ring, usable), peers
	}
}

func (p *peer) trusted() bool { return !p.suspect.Load() }
func (p *peer) sound() bool   { return p.trusted() && !p.slow() }

// askRelays reads popular blocks through stores, and returns those that are left for
// their owners.
func (e *errand) askRelays(ctx context.Context, ids []block.ID) []block.ID {
	l := e.site.layout.Load()
	if !e.ask.Popular || len(l.stores) < 2 {
		return ids
	}
	owed := newDebt(ids)
	var pieces sync.WaitGroup
	for len(ids) > 0 && e.site.pieces.Acquire(ctx, 1) == nil {
		var piece []block.ID
		piece, ids = block.Cut(ids, pieceBytes)
		pieces.Go(func() {
			defer e.site.pieces.Release(1)
			call{errand: e, relayed: true}.relay(ctx, owed, piece, spareRelays, l.leastBusy((*peer).sound))
		})
	}
	pieces.Wait()
	return owed.left()
}

// leastBusy gives all to one of this process's relays.
func (l *layout) leastBusy(usable func(*peer) bool) sharing {
	return func(ids []block.ID) (map[*peer][]block.ID, []*peer) {
		var relays []*peer
		for _, p := range l.shuffled {
			if len(relays) < relayStores && usable(p) {
				relays = append(relays, p)
			}
		}
		if len(relays) == 0 {
			return nil, nil
		}
		p := slices.MinFunc(relays, func(a, b *peer) int {
			return cmp.Or(cmp.Compare(a.relaying.Load(), b.relaying.Load()), cmp.Compare(a.wait.Load(), b.wait.Load()))
		})
		return map[*peer][]block.ID{p: ids}, relays
	}
}

// relay makes calls like c to each block's relay, and to so many more if that one fails or is slow.
func (c call) relay(ctx context.Context, owed *debt, ids []block.ID, spares int, share sharing) {
	shares, among := share(ids)
	delete(shares, nil)
	each(shares, func(p *peer, ids []block.ID) {
		p.relaying.Add(1)
		defer p.relaying.Add(-1)
		for chunk := range slices.Chunk(ids, pb.MaxCallBlocks) {
			one := c
			one.to, one.among, one.withFrames, one.hydratedOnly = p, among, true, true
			if !one.try(ctx, owed, chunk, c.collects == nil) {
				if spares > 0 && ctx.Err() == nil {
					c.relay(ctx, owed, owed.among(ids), spares-1, share)
				}
				return
			}
		}
	})
}
