package store

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/store/disk"
)

func TestARetirementPassesAnHeirsQueuedFetches(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 2, func(r *rig) { r.capacity = 64 << 20 })
	n, heir := r.nodes[0], r.plan()
	slow, speedUp := context.WithCancel(r.ctx)
	defer speedUp()
	var queued atomic.Int64
	heir.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && queued.Load() > 0 {
			monitor.Sleep(slow, 2*time.Second)
		}
		return nil
	}))
	heir.start()
	r.settle()

	// Each takes a batch, so these last longer than the test would wait.
	id := files(1, block.Size)[0]
	frame := block.Seal(nil, id, contents(id), block.Plain)
	for range 250 {
		queued.Add(1)
		heir.disk.Put(frame, 0, disk.Bulk, func(error) { queued.Add(-1) })
	}
	var own []block.ID
	for len(own) < 2 {
		if id := files(1, block.Size)[0]; n.roster.Load().above(id) == nil {
			own = append(own, id)
		}
	}
	r.read("job", own)
	require.Positive(t, n.uncopied.Load(), "second copies wait for the heir's spare time")
	n.retire()
	require.Positive(t, queued.Load())
	require.Equal(t, 2, r.copiesOf(own))
}
