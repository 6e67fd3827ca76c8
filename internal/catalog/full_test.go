package catalog_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func TestACatalogOpensForReadingOnAFullDisk(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpMkdirAll) && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	c, model := open(t, disk), catalogtest.New(7)
	first := model.Fold(t, c, catalog.Full)
	model.Mutate(5)
	second := model.Fold(t, c, catalog.Changes)
	full.Store(true)
	_, err := c.Checkpoint("copy")
	require.ErrorIs(t, err, syscall.ENOSPC)
	full.Store(false)
	require.NoError(t, c.Close())
	full.Store(true)

	c, err = catalog.Open("catalog", catalog.Options{FS: disk, CacheSize: 1 << 20, ReadIfFull: true})
	require.NoError(t, err)
	defer c.Close()
	require.ErrorIs(t, c.Mend(), syscall.ENOSPC)
	require.Error(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	first.Check(t, c)
	second.Check(t, c)

	full.Store(false)
	require.NoError(t, c.Mend())
	model.Mutate(5)
	model.Fold(t, c, catalog.Changes).Check(t, c)
	first.Check(t, c)
}
