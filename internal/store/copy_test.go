package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/wire/pb"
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
				return p.slow.Load() || p.name != r.nodes[0].name && !p.settled.Load()
			})
		})
	})
	r.read("job", ids)
	assert.EqualValues(t, len(ids), r.reads.Load())
}

func TestRetiringHandsOverAndLeaves(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1)
	cached, kept := mixed(), mixed()
	r.read("job", cached)
	require.NoError(t, Keep(r.ctx, r.worker, []string{r.pin()}, kept))
	r.wan.Cut()
	_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: r.nodes[0].name})
	require.NoError(t, err)
	r.eventually("it to leave", func() bool { return len(r.control.Site().GetStores()) == 2 })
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

func TestAWindowFullOfColdBlocksHidesNoSecondCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, ids := r.nodes[0], files(2, 4<<20)
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.settle()
	n.disk.Remove(ids)
	r.wan.Cut()
	defer r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, waited, "job", files(1, 2*windowBytes)) })()
	r.eventually("a full window", func() bool {
		n.flights.mu.Lock()
		defer n.flights.mu.Unlock()
		return n.flights.windows[waited][1].waiting > 0
	})
	ctx, cancel := context.WithTimeout(r.ctx, hang/2)
	defer cancel()
	got, err := n.readFrom(ctx, waited, "job", ids)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
}
