package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

func TestOnlyEndedJobsMakeWayForALargeWarm(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		onlyEndedJobsMakeWay(t, restart)
	}
}

func TestAStoreSparesOnlyWhatEndedJobsHaveRead(t *testing.T) {
	t.Parallel()
	const capacity, filled = 32 << 20, 240 * 100_000
	for name, c := range map[string]struct{ warms, ends, spares bool }{
		"an ended job": {false, true, true}, "a running job": {false, false, false}, "a warm": {true, true, false},
	} {
		r := newRig(t, 1, 1, func(r *rig) { r.capacity, r.cache = capacity, 1 })
		pin := r.pin()
		job, ids := fmt.Sprint("0:", pin), files(240, 100_000)
		if c.warms {
			_, err := r.worker.Hydrate(r.ctx, site.Ask{Job: job}, ids)
			require.NoError(t, err)
		} else {
			r.read(job, ids)
		}
		if c.ends {
			r.unpin(pin)
		}
		room, err := service{s: r.nodes[0].Store}.Spare(r.ctx, &pb.Empty{})
		require.NoError(t, err)
		assert.Equal(t, c.spares, room.Bytes > filled, name)
		assert.Equal(t, c.spares, room.Bytes > capacity-filled, name)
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
