package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// startSyncing adds a store that calls sync before it syncs any frames.
func (r *rig) startSyncing(sync func()) *node {
	n := r.plan()
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
			sync()
		}
		return nil
	}))
	n.start()
	r.settle()
	return n
}

func TestCopiesDoNotWaitBehindABusyDisksFetches(t *testing.T) {
	t.Parallel()
	for name, copyTo := range map[string]func(owner, second *node, ids []block.ID){
		"fresh": func(owner, _ *node, ids []block.ID) { owner.r.read("job", ids) },
		"evacuated": func(owner, second *node, ids []block.ID) {
			owner.plant(ids)
			require.NoError(owner.r, second.evacuation.copyFrom(owner.r.ctx, owner.address, ids, func(*pb.Reply) error { return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 2, func(r *rig) { r.capacity, r.timing.copyLate = 16<<20, time.Hour })
			owner, second := r.nodes[0], r.startSyncing(func() { time.Sleep(100 * time.Millisecond) })
			const queue = 1600 // over a minute of that disk
			var written atomic.Int64
			fetched := files(1, block.Size)[0]
			frame := block.Seal(nil, fetched, contents(fetched), block.Plain)
			for range queue {
				second.disk.Put(frame, 12345, disk.Bulk, func(error) { written.Add(1) })
			}
			copyTo(owner, second, r.ordered(files(50, block.Size), owner)[:1])
			assert.Positive(t, second.Report().PeerBytes)
			assert.Less(t, written.Load(), int64(queue/10*9))
		})
	}
}

func TestPrefetchWaitsForACopyAsLongAsItsOwnDiskTook(t *testing.T) {
	t.Parallel()
	const slow = time.Second
	r := newRig(t, 0, 2, func(r *rig) { r.timing.copyLate = time.Millisecond })
	var synced atomic.Pointer[time.Time]
	owner := r.startSyncing(func() {
		time.Sleep(slow)
		synced.CompareAndSwap(nil, new(time.Now()))
	})
	r.startSyncing(func() { time.Sleep(slow) })
	got, err := owner.readFrom(r.ctx, pb.Class_CLASS_LOOK_AHEAD, "job", r.ordered(files(50, 100), owner)[:1])
	require.NoError(t, err)
	require.Equal(t, 1, got)
	assert.GreaterOrEqual(t, time.Since(*synced.Load()), slow)
}
