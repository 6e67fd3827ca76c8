package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

func TestCopiesAreRestoredWithoutTheLink(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 2)
	ids := mixed()
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.wan.Cut()

	r.nodes[0].wipe()
	r.nodes[0].start()
	r.awaitTwoCopies(ids)
	for _, n := range r.nodes[1:3] {
		n.wipe()
		r.read("job", ids)
		r.awaitTwoCopies(ids)
	}
	assert.EqualValues(t, len(ids), r.reads.Load())
}

func TestNewOwnersAskEarlierOnes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ids := mixed()
	r.read("job", ids)
	// The first store hands nothing over, as if it had far to go.
	r.nodes[0].kill()
	r.timing.tick = time.Hour
	r.nodes[0].start()
	r.timing = testTiming
	for range 5 {
		r.plan().start()
	}
	r.eventually("six stores", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *node) bool {
			roster := n.roster.Load()
			return len(roster.members) < 6 || n != r.nodes[0] && slices.ContainsFunc(roster.others(), func(p *peer) bool {
				return p.lost(0) || p.name != r.nodes[0].name && !p.settled.Load()
			})
		})
	})
	r.read("job", ids)
	assert.EqualValues(t, len(ids), r.reads.Load())
}

// retire returns once the store has left the site.
func (n *node) retire() {
	n.beginRetiring()
	n.r.eventually("it to leave", n.hasLeft)
}

func TestRetiringHandsOverAndLeaves(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1)
	cached, kept := mixed(), mixed()
	r.read("job", cached)
	require.NoError(t, r.keepFor(0, kept, r.pin()))
	r.wan.Cut()
	r.nodes[0].retire()
	r.settle()
	assert.Len(t, r.control.Site().GetStores(), 2, "it doesn't enrol again")
	r.nodes[0].wipe()
	assert.Equal(t, 1, r.copiesOf(cached))
	assert.Equal(t, 2, r.copiesOf(kept))
}

func TestRepairDoesNotFightEviction(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, func(r *rig) { r.capacity = 8 << 20 })
	for range 8 {
		r.read("job", files(1, 4<<20))
	}
	r.nodes[0].wipe()
	r.eventually("the loss", func() bool {
		return !slices.ContainsFunc(r.live(), func(n *node) bool {
			return !slices.ContainsFunc(n.roster.Load().others(), func(p *peer) bool { return p.lost(2 * r.timing.copiesLost) })
		})
	})
	moved := int64(-1)
	r.eventually("copying to stop", func() bool {
		r.settle()
		time.Sleep(20 * r.timing.tick) // long enough for many more passes
		before := moved
		moved = r.total((*pb.StoreReport).GetPeerBytes)
		return moved == before
	})
	assert.Less(t, moved, int64(3*32<<20))
}

// mustServeBehindAFullWindow cuts the link, and has the same job fill n's window first.
func (n *node) mustServeBehindAFullWindow(t *testing.T, ids []block.ID) {
	r := n.r
	r.wan.Cut()
	defer r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, waited, "job", files(1, 2*windowBytes)) })()
	n.awaitQueue(1)
	ctx, cancel := context.WithTimeout(r.ctx, hang/2)
	defer cancel()
	got, err := n.readFrom(ctx, waited, "job", ids)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
}

func TestAWindowFullOfColdBlocksHidesNoSecondCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, ids := r.nodes[0], files(2, 4<<20)
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.settle()
	n.disk.Remove(ids)
	n.mustServeBehindAFullWindow(t, ids)
}

// ordered returns those of ids whose order begins with the given stores.
func (r *rig) ordered(ids []block.ID, first ...*node) []block.ID {
	roster := r.nodes[0].roster.Load()
	ids = slices.DeleteFunc(ids, func(id block.ID) bool {
		return !slices.EqualFunc(roster.ring.Order(id)[:len(first)], first, func(i int, n *node) bool { return roster.site.Stores[i].Name == n.name })
	})
	require.NotEmpty(r, ids)
	return ids
}

// plant puts blocks on one store's disk, and tells no other.
func (n *node) plant(ids []block.ID) {
	for _, id := range ids {
		written := make(chan error, 1)
		n.disk.Put(block.Seal(nil, id, contents(id), block.Plain), 0, disk.Bulk, func(err error) { written <- err })
		require.NoError(n.r, <-written)
	}
}

func TestAWindowFullOfColdBlocksHidesNoStrayCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	ids := r.ordered(files(200, 100<<10), r.nodes[0], r.nodes[1])
	r.eventually("the third store to be an unlikely one", func() bool { return len(r.nodes[0].roster.Load().likely(ids[0])) == 1 })
	r.nodes[2].plant(ids)
	r.nodes[0].mustServeBehindAFullWindow(t, ids)
}

func TestAStoreIsRepairingAsSoonAsItKnowsOfALoss(t *testing.T) {
	t.Parallel()
	for name, copies := range map[string]int{"second copies": 2, "evacuated": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3, copies, func(r *rig) {
				r.timing.tick, r.timing.evacuatedLost, r.timing.copiesLost = time.Second/2, time.Hour, time.Hour
			})
			ids := files(100, 100)
			if r.read("job", ids); copies == 1 {
				r.evacuate(ids, r.pin())
			}
			r.awaitTwoCopies(ids)
			r.settle()
			r.nodes[0].wipe()
			_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: r.nodes[0].name, Gone: true})
			require.NoError(t, err)
			r.eventually("the stores to know, and to report no repairs", func() bool {
				return !slices.ContainsFunc(r.live(), func(n *node) bool { return len(n.roster.Load().members) > 2 || n.Report().Repairing })
			})
			assert.Equal(t, 2, r.copiesOf(ids))
		})
	}
}

func TestBothCopiesKnowTheirReaders(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 2), files(20, 1000)
	awaitUse := func(shared bool) {
		r.eventually("both stores to know the readers", func() bool {
			return !slices.ContainsFunc(ids, func(id block.ID) bool {
				first, _ := r.nodes[0].disk.Has(id)
				second, _ := r.nodes[1].disk.Has(id)
				return first != second || first.Job == 0 || first.Shared != shared
			})
		})
	}
	r.read("a", ids)
	awaitUse(false)
	defer r.nodes[1].disk.PauseTidying()() // That would trade the flag for a place in the protected pool.
	r.nodes[1].disk.Remove(r.ordered(slices.Clone(ids), r.nodes[0]))
	r.read("b", ids)
	awaitUse(true)
	r.nodes[0].wipe()
	r.nodes[0].start()
	awaitUse(true)
}

func TestLargePutsDoWithoutDirectConnections(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 1), files(1, 3*putBytes)
	from, to := r.nodes[0], r.nodes[1]
	from.plant(ids)
	p := from.newPeer(to.name, to.address)
	p.direct = from.newPeer(to.name, r.freeAddress()).direct
	require.NoError(t, from.copier.give(r.ctx, p, ids, noRest, func() *pb.StoreFrames { return &pb.StoreFrames{} }))
	r.wan.Cut()
	from.wipe()
	to.mustServe(t, ids)
}
