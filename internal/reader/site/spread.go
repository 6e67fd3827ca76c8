package site

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// A stream needs every store in turn, so from the owners alone it goes at the pace of the
// busiest. It therefore reads some stripes from their second copies.

// busyWait is the least wait at which an owner is relieved. Below it, a block in the
// memory of two stores would cost more than it saves.
const busyWait = 10 * time.Millisecond

// spread is run, but for the blocks that their second holders are to send.
func (e *errand) spread(ctx context.Context, ids []block.ID) {
	l := e.site.layout.Load()
	e.spreading = e.ask.Class == pb.Class_CLASS_AHEAD && l.site.GetCopies() > 1 && len(l.stores) > 1
	if !e.spreading {
		e.run(ctx, ids)
		return
	}
	each(l.relieve(ids), func(second *peer, ids []block.ID) {
		if second != nil {
			ids = e.readCopies(ctx, l, second, ids)
		}
		e.run(ctx, ids)
	})
}

// relieve gives each block to its second holder, or to nil for its owner. Neighbouring
// blocks with the same holders stay together.
func (l *layout) relieve(ids []block.ID) map[*peer][]block.ID {
	shares := map[*peer][]block.ID{}
	var last [2]int
	var second *peer
	for _, id := range ids {
		first := l.ring.Best(id, func(int) bool { return true })
		if holders := [2]int{first, l.ring.Best(id, func(i int) bool { return i != first })}; holders != last {
			if last, second = holders, l.stores[holders[1]]; !second.relieves(l.stores[first]) {
				second = nil
			}
		}
		shares[second] = append(shares[second], id)
	}
	return shares
}

// relieves draws a lot that favours the less busy of the two. Workers that read in step see
// the same waits, and without chance would all turn to the same store.
func (p *peer) relieves(owner *peer) bool {
	if !p.sound() || !owner.sound() || time.Duration(owner.wait.Load()) < busyWait {
		return false
	}
	mine, theirs := p.load(), owner.load()
	return rand.Float64()*(mine*mine+theirs*theirs) < theirs*theirs
}

// load is in proportion to how long one more call would take.
func (p *peer) load() float64 { return float64(p.reading.Load()+1) * float64(p.wait.Load()) }

// readCopies returns the blocks that a second holder didn't send. It fetches nothing. Owners
// decide what to evict by the jobs that they see, so they hear of the job, and it doesn't.
func (e *errand) readCopies(ctx context.Context, l *layout, second *peer, ids []block.ID) []block.ID {
	owed := newDebt(ids)
	nameless := &errand{site: e.site, ask: Ask{Class: e.ask.Class}, deliver: e.deliver, spreading: true}
	for chunk := range slices.Chunk(ids, pb.MaxCallBlocks) {
		c := call{errand: nameless, to: second, among: l.stores, withFrames: true, hydratedOnly: true}
		ended := c.try(ctx, owed, chunk, true)
		e.tellOwners(l, owed.settled(chunk))
		if !ended {
			break
		}
	}
	return owed.left()
}

// tellOwners has them note the job's use of blocks. It doesn't wait, since their answers queue like frames.
func (e *errand) tellOwners(l *layout, ids []block.ID) {
	for owner, ids := range split(ids, l.stores, l.ring, func(*peer) bool { return true }) {
		c := call{errand: &errand{site: e.site, ask: e.ask}, to: owner, hydratedOnly: true}
		go func() { _ = c.run(e.site.ctx, newDebt(ids), ids) }()
	}
}
