package disk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

// The index is mostly in memory until a restart writes it out, and it counts as used.
func TestAFullDiskEvictsOnlyForANewFrame(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	d := mustOpen(t, fs, "/s", MinCapacity)
	var ids []block.ID
	fill := func(putIfRoom func(*Set, block.Frame, uint32, Priority, func(error)) bool) {
		for full := false; !full; {
			results := make(chan error, 100)
			asked := 0
			for _, id := range fresh(cap(results), 500) {
				if full = !putIfRoom(alone(d), frameOf(id), 0, Spare, func(err error) { results <- err }); !full {
					ids, asked = append(ids, id), asked+1
				}
			}
			for range asked {
				require.NoError(t, <-results)
			}
		}
	}
	fill((*Set).PutIfRoom)
	require.Greater(t, d.Stats().Used, int64(MinCapacity/2))
	for range 2 {
		require.NoError(t, d.Close())
		d = mustOpen(t, fs, "/s", MinCapacity)
		time.Sleep(surveyInterval + surveyInterval/2)
		assert.Equal(t, len(ids), present(t, d, ids))
	}
	fill((*Set).PutMoved) // After a slow fill the index was on the disk already, and may have shrunk.
	require.Zero(t, d.Stats().Evicted)
	require.NoError(t, put(d, Bulk, fresh(1, 500)))
	require.Eventually(t, func() bool { return d.Stats().Evicted > 0 }, time.Minute, pollInterval)
	require.NoError(t, d.Close())
}

func TestAFileSystemFarSmallerThanTheCapacityStillHoldsFrames(t *testing.T) {
	var s space
	s.init(1 << 30)
	s.survey(0, 48<<20, 0)
	assert.EqualValues(t, 45<<20, s.usable())
}
