package catalog_test

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func TestAFailedScanOfAnOlderTreeLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	c := open(t, vfs.NewMem())
	defer func() { require.NoError(t, c.Close()) }()
	model := catalogtest.New(1)
	model.Mutate(10)
	older, scanOlder := model.Take(1, catalog.Full)
	model.Mutate(10)
	newer, scanNewer := model.Take(2, catalog.Full)
	var err error
	newer.Snapshot, err = c.Fold(ctx, newer.Snapshot, catalog.Full, scanNewer)
	require.NoError(t, err)
	before := c.StoredKeys()

	_, err = c.Fold(ctx, older.Snapshot, catalog.Full, func(tree.Emit) error { return fs.ErrClosed })
	require.ErrorIs(t, err, fs.ErrClosed)
	require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return true }))
	require.Equal(t, before, c.StoredKeys())

	older.Snapshot, err = c.Fold(ctx, older.Snapshot, catalog.Full, scanOlder)
	require.NoError(t, err)
	older.Check(t, c)
	newer.Check(t, c)
}
