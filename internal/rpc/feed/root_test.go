package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

func TestAFilesPackDoesNotKeepHydratedBlocksWaitingForColdOnes(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		w, segment, started := newWorld(t, 1, 1), list.FileSegment(block.ID{Stub: popular}), time.Now()
		w.cold = func(id block.ID) bool { return id.Index >= 3 }
		pack, err := w.workers[0].Get(t.Context(), segment, "job", 0)
		require.NoError(t, err)
		assert.Equal(t, segment.FileBlocks()[:3], idsOf(pack))
		assert.Equal(t, hop+coldWait, time.Since(started))

		_, err = w.workers[0].Get(t.Context(), list.FileSegment(block.ID{Stub: popular, Index: segment.To}), "job", 0)
		assert.Error(t, err, "a segment that is all cold is waited for, and gives no empty pack")
	})
}
