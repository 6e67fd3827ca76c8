package store

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// fill is the stores' size, and how much is read to fill them.
type fill struct {
	capacity      config.Size
	shared, scans int
}

var (
	smallStores = fill{8 << 20, 120, 4}
	// Small stores may evict a block that has only just come.
	roomyStores = fill{16 << 20, 300, 12}
)

// newFullRig has stores that have evicted for a while, and then lost the link. What
// jobs have shared is by then on its owner alone. It returns all that is hydrated.
func newFullRig(t *testing.T, f fill) (*rig, []block.ID) {
	r := newRig(t, 0, 2, func(r *rig) { r.capacity, r.cache = f.capacity, 1 })
	for range 3 {
		n := r.plan()
		n.useCrashableDisk()
		n.start()
	}
	r.settle()
	shared := files(f.shared, 40_000)
	r.read("a", shared)
	r.read("b", shared)
	for range f.scans {
		r.read("scan", files(100, 40_000))
		r.settle()
	}
	r.wan.Cut()
	evicted := int64(-1)
	r.eventually("eviction to end", func() bool {
		time.Sleep(1500 * time.Millisecond) // The disk looks for work every second.
		before := evicted
		evicted = r.total((*pb.StoreReport).GetEvictedBytes)
		return evicted == before
	})
	require.Positive(t, evicted)
	return r, r.hydrated()
}

func (r *rig) hydrated() []block.ID {
	all := map[block.ID]bool{}
	for _, n := range r.live() {
		require.NoError(r, n.disk.Walk(func(ids []block.ID) error {
			for _, id := range ids {
				all[id] = true
			}
			return nil
		}))
	}
	return slices.Collect(maps.Keys(all))
}

func (r *rig) assertHydrated(ids []block.ID) {
	r.Helper()
	r.settle()
	time.Sleep(1500 * time.Millisecond)
	now := r.hydrated()
	lost := slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return slices.Contains(now, id) })
	assert.Zero(r, len(lost), "blocks lost, of %d", len(ids))
}

func TestPowerLossCostsFullStoresNoBlock(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string]int{"one": 1, "all": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, ids := newFullRig(t, smallStores)
			for _, n := range r.nodes[:restarted] {
				n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
				n.kill()
			}
			for _, n := range r.nodes[:restarted] {
				n.start()
			}
			r.assertHydrated(ids)
		})
	}
}

func TestALongAbsenceCostsFullStoresNoBlock(t *testing.T) {
	t.Parallel()
	r, ids := newFullRig(t, smallStores)
	r.nodes[0].kill()
	time.Sleep(2 * r.timing.copiesLost)
	r.settle()
	r.nodes[0].start()
	r.assertHydrated(ids)
}

// Readers go to a store that isn't the owner while the stores come up one by one.
func TestReadingThroughAnotherFullStoreCostsNoBlock(t *testing.T) {
	t.Parallel()
	r, ids := newFullRig(t, smallStores)
	got, err := r.nodes[0].readFrom(r.ctx, waited, "job", ids)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
	r.assertHydrated(ids)
}

func TestAFullStoreMakesRoomForKeptBlocksFromAnother(t *testing.T) {
	t.Parallel()
	r, _ := newFullRig(t, roomyStores)
	r.wan.Heal()
	ids := files(100, 40_000)
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	require.NoError(t, r.keepFor(0, ids, r.pin()))
	r.wan.Cut()
	r.nodes[0].wipe()
	r.awaitTwoCopies(ids)
}

func TestRetiringCostsFullStoresNoBlockForSecondCopies(t *testing.T) {
	t.Parallel()
	r, ids := newFullRig(t, roomyStores)
	n := r.nodes[0]
	n.disk.Remove(slices.DeleteFunc(ids, func(id block.ID) bool { return r.copiesOf([]block.ID{id}) > 1 }))
	ids = r.hydrated()
	n.retire()
	n.wipe()
	r.assertHydrated(ids)
}

func TestFullStoresMakeRoomForARetiringOnesOnlyCopies(t *testing.T) {
	t.Parallel()
	r, _ := newFullRig(t, roomyStores)
	n, ids := r.nodes[0], files(60, 40_000)
	n.disk.Remove(r.hydrated())
	n.plant(ids)
	n.retire()
	n.wipe()
	r.assertHydrated(ids)
}

// A retiring store goes by this count.
func TestABlockIsUncopiedUntilItsCopyIsMade(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	r.settle()
	for _, id := range files(5, 40_000) {
		r.read("job", []block.ID{id})
		r.eventually("the fresh copies", func() bool {
			return !slices.ContainsFunc(r.live(), func(n *node) bool { return n.uncopied.Load() > 0 })
		})
		for _, n := range r.nodes {
			_, has := n.disk.Has(id)
			assert.True(t, has)
		}
	}
}

func TestQueuedCopiesCostFullStoresNoBlockWhileTheLinkIsCut(t *testing.T) {
	t.Parallel()
	r, ids := newFullRig(t, smallStores)
	for _, n := range r.nodes {
		for _, id := range ids {
			if _, has := n.disk.Has(id); has {
				n.queueCopy(&flight{id: id}, 0, func() {})
			}
		}
	}
	for _, n := range r.nodes {
		r.eventually("the queue to drain", func() bool { return n.uncopied.Load() == 0 })
	}
	r.assertHydrated(ids)
}

// plantUntilFull gives each of the stores blocks until one of them has no room to spare.
func plantUntilFull(limit int, nodes ...*node) (ids []block.ID) {
	for len(ids) < limit && !slices.ContainsFunc(nodes, func(n *node) bool { return n.Report().UsedBytes > n.capacity/4*3 }) {
		id := files(1, 100_000)
		for _, n := range nodes {
			n.plant(id)
		}
		ids = append(ids, id...)
	}
	return ids
}

func TestFullHeirsDropSecondCopiesAndNoOnlyOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, func(r *rig) { r.capacity = 16 << 20 })
	r.wan.Cut()
	ids := slices.Concat(plantUntilFull(20, r.nodes[1]), plantUntilFull(20, r.nodes[2]), plantUntilFull(1000, r.nodes[1:]...), plantUntilFull(70, r.nodes[0]))
	r.nodes[0].retire()
	r.nodes[0].wipe()
	r.assertHydrated(ids)
}

func TestAnHeirThatIsFullAndNeverIdleTakesAHandOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity = 8 << 20 })
	n, heir := r.nodes[0], r.plan()
	heir.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(50 * time.Millisecond) // This only spares the cores.
		}
		return nil
	}))
	heir.start()
	r.settle()
	defer r.background(func(ctx context.Context) {
		var write func(error) // Each write queues the next, so some always wait.
		write = func(err error) {
			if id := files(1, block.Size)[0]; ctx.Err() == nil && err == nil {
				heir.disk.Put(block.Seal(nil, id, contents(id), block.Plain), 0, disk.Bulk, write)
			}
		}
		for range 16 {
			write(nil)
		}
		for monitor.Sleep(ctx, r.timing.tick) {
			_, _ = heir.readFrom(ctx, waited, "job", files(1, 100))
		}
	})()
	r.eventually("the heir to be full", func() bool { return heir.Report().EvictedBytes > 0 })
	n.plant(files(8, block.Size))
	n.retire()
}

func TestAnHeirWhoseDiskIsBehindItsFetchesTakesAHandOverAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.capacity = 16 << 20 })
	heir, ids := r.nodes[1], files(24, block.Size)
	plantUntilFull(1000, heir)
	r.nodes[0].plant(ids)
	handOver := func() error {
		return r.nodes[0].copier.give(r.ctx, r.nodes[0].roster.Load().others()[0], ids, noRest, func() *pb.StoreFrames {
			return &pb.StoreFrames{IfRoom: true, Thin: true}
		})
	}
	require.ErrorContains(t, handOver(), "full")
	heir.link.AddBacklog(64 << 20)
	r.eventually("the hand-over", func() bool { return handOver() == nil })
}

func TestRetiringWaitsForTheLinkIfItsBlocksDoNotFit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.capacity = 16 << 20 })
	r.wan.Cut()
	n, ids := r.nodes[0], slices.Concat(plantUntilFull(1000, r.nodes[0]), plantUntilFull(1000, r.nodes[1]))
	n.beginRetiring()
	n.awaitProblem("the other stores are full")
	assert.Len(t, r.hydrated(), len(ids))
	r.wan.Heal()
	r.eventually("it to leave", func() bool { return len(r.control.Site().GetStores()) == 1 })
}

func TestASecondReaderCostsFullStoresNoBlock(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, func(r *rig) { r.capacity = 16 << 20 })
	n := r.nodes[0]
	shared, others := plantUntilFull(1000, n), plantUntilFull(1000, r.nodes[1])
	roster := n.roster.Load()
	_ = n.tellShared(r.ctx, roster.others()[0], shared)
	assert.True(t, hydratedOn(others, r.nodes[1]))
}
