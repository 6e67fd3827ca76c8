package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
)

func TestOnlyEndedJobsMakeWayForALargeWarm(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		onlyEndedJobsMakeWay(t, restart)
	}
}

func onlyEndedJobsMakeWay(t *testing.T, restart bool) {
	r := newRig(t, 1, 1, func(r *rig) { r.capacity, r.cache = 32<<20, 1 })
	ended, running := r.pin(), r.pin()
	old, used := files(16, 100_000), files(16, 100_000)
	r.read(fmt.Sprint("0:", ended), old)
	r.read(fmt.Sprint("0:", running), used)
	r.unpin(ended)
	if restart {
		r.nodes[0].kill()
		r.nodes[0].start()
	}
	_, err := r.nodes[0].rpc.MakeWay(r.ctx, &pb.Empty{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	for range 10 {
		r.read("0:warm", files(50, 100_000))
	}
	assert.Zero(t, r.copiesOf(old))
	assert.Equal(t, 1, r.copiesOf(used))
}

func TestFrozenFetchers(t *testing.T) {
	var f fetchers
	f.load("testdata/fetchers-1")
	require.Equal(t, []string{"1000:job", "0:n\xffme"}, f.all())
}
