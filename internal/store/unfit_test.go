package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

func TestAStoreThatCannotWriteFetchesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n := r.plan()
	var failing atomic.Bool
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".seg") {
			return syscall.EROFS
		}
		return nil
	}))
	n.start()
	r.settle()
	failing.Store(true)
	r.read("job", r.ordered(files(50, 100), n)[:1])
	before, ids := r.reads.Load(), mixed()
	r.read("job", ids)
	assert.EqualValues(t, len(ids), r.reads.Load()-before)

	failing.Store(false)
	r.eventually("it to find its disk mended", func() bool { return n.disk.WriteFailure() == nil })
	n.mustServe(t, mixed())
}

func TestAStoreWhoseDiskHangsOnReadsSaysSoAndGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.cache = 1 })
	n, gate := r.plan(), make(chan struct{})
	var hanging atomic.Bool
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hanging.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") {
			<-gate
		}
		return nil
	}))
	n.start()
	r.settle()
	resume := sync.OnceFunc(func() { close(gate) })
	defer resume()
	ids := r.ordered(files(50, 100), n)
	r.read("job", ids)
	hanging.Store(true)
	r.read("job", ids)
	n.awaitProblem("is stuck")
	_, err := n.readFrom(r.ctx, waited, "job", ids)
	assert.Equal(t, codes.Unavailable, status.Code(err))

	resume()
	r.eventually("the store to be well", func() bool { return len(n.Report().Problems) == 0 })
	n.mustServe(t, ids)
}

func TestOthersFetchForAStoreThatCannotReachTheSource(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.timing.linkLost = 8 * r.timing.tick })
	n, settings := r.plan(), r.settings
	settings.Source = r.freeAddress()
	n.cfg.Destination = &settings
	n.start()
	r.settle()
	r.read("job", mixed())
	r.evacuate(mixed(), r.pin())
	n.awaitProblem("can't reach the source")
}

func TestARetiringStoreServesWhileItsHeirIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	ids := mixed()
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.nodes[1].kill()
	_, err := r.worker.Control().Retire(r.ctx, &pb.RetireRequest{Name: r.nodes[0].name})
	require.NoError(t, err)
	r.eventually("the reader to know", func() bool { return r.worker.Latest().Stores[0].Retiring })
	r.read("job", slices.Concat(ids, mixed()))
}

func TestACapacityUnderWhatIsKeptLeavesRoomForColdReads(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity = 64 << 20 })
	n, ids := r.nodes[0], files(3, 4<<20)
	r.evacuate(ids, r.pin())
	n.kill()
	n.cfg.Node.Store.Capacity = 8 << 20
	n.start()
	n.awaitProblem("more evacuated data than its capacity allows")
	r.read("job", slices.Concat(files(3, 4<<20), ids))
}
