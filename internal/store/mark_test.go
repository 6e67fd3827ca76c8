package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// mark repeats itself, as the leader does, if a store was passed over.
func (r *rig) mark(ids []block.ID, astray bool) {
	r.eventually("the blocks are marked", func() bool {
		short, err := Remote{r.worker}.Mark(r.ctx, "7:(keep)", ids, false)
		return err == nil && short.Astray == astray
	})
}

func (r *rig) marksOf(id block.ID) (marks int) {
	for _, n := range r.live() {
		if use, _ := n.disk.Has(id); use.Marked() {
			marks++
		}
	}
	return marks
}

func TestBothCopiesAreMarkedAndStayWhileNobodyAnswersForTheRules(t *testing.T) {
	t.Parallel()
	r, ids := newRig(t, 2, 2), files(40, 1000)
	assert.False(t, r.read("job", ids[:10]).Marked)
	r.eventually("a first pass to say what is cold", func() bool {
		short, err := Remote{r.worker}.Mark(r.ctx, "7:(keep)", ids[5:15], true)
		return err == nil && len(short.Lost) == 5 && !slices.ContainsFunc(short.Lost, func(id block.ID) bool { return !slices.Contains(ids[10:15], id) })
	})
	r.mark(ids[:20], false)
	for _, n := range r.nodes {
		_, err := r.worker.Store(n.address).Evict(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids)})
		require.NoError(t, err)
	}
	for _, id := range ids[:20] {
		require.Equal(t, 2, r.marksOf(id))
	}
	assert.True(t, r.read("job", ids[:10]).Marked)

	r.nodes[0].kill()
	r.mark(ids, true)
	for _, id := range ids {
		require.Equal(t, 1, r.marksOf(id))
	}
}

func TestARuleMakesNoStoreEvictInAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.capacity = 16 << 20 })
	r.wan.Cut()
	ruled, others := plantUntilFull(1000, r.nodes[0]), plantUntilFull(1000, r.nodes[1])
	r.mark(ruled, true)
	assert.True(t, hydratedOn(others, r.nodes[1]))
}

func TestAStandInProtectsWhatTheOwnerLacks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	owner, standIn := r.nodes[0], r.nodes[1]
	ids := r.ordered(files(40, 100), owner)
	assert.Equal(t, ids, standIn.covered(slices.Clone(ids)))
	owner.plant(ids)
	r.eventually("it to let go", func() bool { return len(standIn.covered(slices.Clone(ids))) == 0 })
}
