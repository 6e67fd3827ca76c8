package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

func TestThinningEndsThoughOtherWritesOutrunIt(t *testing.T) {
	t.Parallel()
	for _, spare := range []int{0, 1} { // blocks of each segment
		d := mustOpen(t, vfs.NewMem(), "/s", MinCapacity)
		require.NoError(t, put(d, Bulk, fresh(MinCapacity/100_000, 100_000)))
		segments := 0
		enough, err := d.Thin(2<<20, func() bool { return true }, func(ids []block.ID) []block.ID {
			segments++
			require.Less(t, segments, 20)
			require.NoError(t, put(d, Bulk, fresh(10, 100_000)))
			return ids[:min(spare, len(ids))]
		})
		require.NoError(t, err)
		require.True(t, enough)
		require.NoError(t, d.Close())
	}
}
