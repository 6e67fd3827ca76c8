package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestOnlyEndedJobsMakeWayForALargeWarm(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity, r.cache = 32<<20, 1 })
	ended, running := r.pin(), r.pin()
	old, used := files(16, 100_000), files(16, 100_000)
	r.read(fmt.Sprint("0:", ended), old)
	r.read(fmt.Sprint("0:", running), used)
	r.unpin(ended)
	_, err := r.nodes[0].rpc.MakeWay(r.ctx, &pb.Empty{})
	require.NoError(t, err)
	for range 10 {
		r.read("0:warm", files(50, 100_000))
	}
	assert.Zero(t, r.copiesOf(old))
	assert.Equal(t, 1, r.copiesOf(used))
}
