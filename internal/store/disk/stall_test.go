package disk

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
)

func TestAStalledWriteLeavesItsCallersBufferAlone(t *testing.T) {
	t.Parallel()
	gate, ids := make(chan struct{}), fresh(2, 1000)
	d := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, segmentSuffix) {
			<-gate
		}
		return nil
	})), "/s", MinCapacity)
	defer d.Close()
	buffer, done := frameOf(ids[0]), make(chan error)
	d.Put(buffer, 1, Bulk, func(err error) { done <- err })
	assert.ErrorIs(t, <-done, errStuck)
	d.failure.Store(nil) // as the success of another lane's write does
	assert.ErrorIs(t, d.WriteFailure(), errStuck)
	copy(buffer, frameOf(ids[1])[:500])
	close(gate)
	require.Eventually(t, func() bool { return !d.Lacks(ids[0]) || !d.Lacks(ids[1]) }, time.Minute, time.Millisecond)
	assert.True(t, d.Lacks(ids[1]))
	assert.Equal(t, 1, present(t, d, ids))
}

func TestASlowBatchThatGetsOnDoesNotStall(t *testing.T) {
	for name, test := range map[string]struct {
		slow   []errorfs.OpKind
		blocks int
	}{
		"it has several steps":  {[]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileSyncData}, 1},
		"it waits for eviction": {[]errorfs.OpKind{errorfs.OpRemove}, 2 * MinCapacity / block.Size},
	} {
		testenv.Synctest(t, func(t *testing.T) {
			d := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slices.Contains(test.slow, op.Kind) && strings.HasSuffix(op.Path, segmentSuffix) {
					time.Sleep(stallLimit * 2 / 3)
				}
				return nil
			})), "/s", MinCapacity)
			defer d.Close()
			done := make(chan error, test.blocks)
			for _, id := range fresh(test.blocks, block.Size) {
				d.Put(frameOf(id), 1, Bulk, func(err error) { done <- err })
			}
			for range test.blocks {
				require.NoError(t, <-done, name)
			}
		})
	}
}
