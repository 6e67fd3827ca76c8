package disk

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestHoldingsAreTheBlocksOfTheInodesInOrder(t *testing.T) {
	d := mustOpen(t, vfs.NewMem(), "store", 1<<30)
	defer d.Close()
	var all []block.ID
	inodes := []tree.Ino{1, 2, 255, 256, 1 << 40, math.MaxUint64}
	for i, ino := range inodes {
		for version := range uint64(1 + i%2*(pageSize+1)) {
			all = append(all, block.ID{Stub: tree.Stub{Ino: ino, Version: tree.Version{Number: version}, Size: 1}})
		}
	}
	require.NoError(t, put(d, Spare, all))
	require.Len(t, d.Remove(all[2:10]), 8)
	all = slices.Delete(all, 2, 10)

	rapid.Check(t, func(t *rapid.T) {
		asked := rapid.SliceOfDistinct(rapid.SampledFrom(append(inodes, 0, 3, 1<<50)), rapid.ID).Draw(t, "inodes")
		slices.Sort(asked)
		var got []block.ID
		require.NoError(t, alone(d).Holdings(asked, func(page []block.ID) error {
			got = append(got, page...)
			return nil
		}))
		want := slices.DeleteFunc(slices.Clone(all), func(id block.ID) bool { return !slices.Contains(asked, id.Stub.Ino) })
		require.True(t, slices.Equal(want, got), "%d blocks, not %d", len(got), len(want))
	})
}

func TestHoldingsMissNoBlockThatIsBeingMoved(t *testing.T) {
	d := mustOpen(t, vfs.NewMem(), "store", 1<<30)
	defer d.Close()
	var ids []block.ID
	for version := range uint64(pageSize - 1) {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: 1, Version: tree.Version{Number: version}, Size: 1}})
	}
	last := len(ids) - 1 // It has a segment of its own, and is listed long after a page has begun.
	require.NoError(t, put(d, Spare, ids[:last]))
	for _, seg := range d.space.all() {
		if w := d.space.writerOf(seg); w != nil {
			w.seal(seg)
		}
	}
	require.NoError(t, put(d, Spare, ids[last:]))

	var over, missed atomic.Bool
	var lister sync.WaitGroup
	defer lister.Wait()
	defer over.Store(true)
	lister.Go(func() {
		for !over.Load() {
			count := 0
			if err := alone(d).Holdings([]tree.Ino{1}, func(page []block.ID) error { count += len(page); return nil }); err != nil || count != len(ids) {
				missed.Store(true)
			}
		}
	})
	for range 200 {
		_, seg, ok := d.locate(ids[last])
		require.True(t, ok)
		require.NoError(t, d.empty(seg, false))
	}
	require.False(t, missed.Load())
}
