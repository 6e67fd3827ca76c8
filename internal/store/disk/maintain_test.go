package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestABlocksReadersOutlastAPowerLoss(t *testing.T) {
	t.Parallel()
	fs, ids := vfs.NewCrashableMem(), fresh(2, 100)
	d := mustOpen(t, fs, "/s", MinCapacity)
	defer d.Close()
	require.NoError(t, put(d, Bulk, ids))
	d.Note(ids[0], 2)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		after := mustOpen(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/s", MinCapacity)
		defer after.Close()
		for i, want := range []Use{{Job: 1, Shared: true}, {Job: 1}} {
			use, _ := after.Has(ids[i])
			assert.Equal(t, want, use)
		}
	}, 9*saveInterval, saveInterval/10)
}
