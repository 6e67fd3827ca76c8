package store

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReclaimingAsksOnlyAboutWhatHasChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.timing.reclaim = 10 * hang })
	n, ids := r.nodes[0], files(50, 100)
	r.read("job", ids)
	r.catalog.lists.Store(7)
	var sweep sweep
	asked := func() int64 {
		require.NoError(t, n.reclaimer.reclaimOnce(r.ctx, &sweep))
		return r.catalog.asked.Swap(0)
	}
	assert.GreaterOrEqual(t, asked(), int64(len(ids)))
	assert.Zero(t, asked())

	r.catalog.dead.Store(ids[3].Stub, true)
	r.catalog.died.Store(uint64(ids[3].Stub.Ino))
	late := files(1, 100) // It arrives after its death was told.
	r.catalog.dead.Store(late[0].Stub, true)
	r.read("job", late)
	assert.Less(t, asked(), int64(len(ids)))
	assert.True(t, n.disk.Lacks(ids[3]) && n.disk.Lacks(late[0]))

	r.catalog.dead.Store(ids[4].Stub, true)
	r.catalog.lists.Store(9) // The node has restarted.
	asked()
	assert.True(t, n.disk.Lacks(ids[4]))
}
