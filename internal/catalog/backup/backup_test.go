package backup

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func open(t *testing.T) *catalog.Catalog {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	return c
}

func save(t *testing.T, c *catalog.Catalog, dir string) {
	saved, err := Save(t.Context(), c, filepath.Join(t.TempDir(), "scratch"), dir, "", 1<<60)
	require.NoError(t, err)
	require.EqualValues(t, c.Snapshots(), saved)
}

// fill adds two snapshots, and saves after each.
func fill(t *testing.T, c *catalog.Catalog, seed uint64, dir string) {
	model := catalogtest.New(seed)
	model.Fill("data", 10)
	model.Fold(t, c, catalog.Full)
	save(t, c, dir)
	model.Mutate(10)
	model.Fold(t, c, catalog.Changes)
	save(t, c, dir)
}

// restored requires that the copy has its two snapshots whole.
func restored(t *testing.T, dir string) (tree.History, error) {
	listed, err := Snapshots(dir)
	if err != nil {
		return nil, err
	}
	c := open(t)
	require.NoError(t, Restore(t.Context(), c, dir))
	require.Len(t, listed, 2)
	require.True(t, slices.EqualFunc(listed, c.Snapshots(), tree.Snapshot.Same))
	for _, snapshot := range listed {
		require.NoError(t, c.Verify(t.Context(), snapshot))
	}
	return listed, nil
}

func TestFrozen(t *testing.T) {
	frozen.Format{
		Write:     func(t *testing.T, dir string) { fill(t, open(t), 1, dir) },
		Read:      func(t *testing.T, dir string) error { _, err := restored(t, dir); return err },
		Supersede: frozen.StateFile(indexName, format),
	}.Test(t)
}

func TestACopyFollowsAWipedCatalogAndLeavesNothingBehind(t *testing.T) {
	c, dir := open(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "another's"), nil, 0o600))
	fill(t, c, 1, dir)
	require.NoError(t, c.Wipe())
	fill(t, c, 2, dir)
	listed, err := restored(t, dir)
	require.NoError(t, err)
	require.True(t, listed.Has(c.Newest()))

	require.NoError(t, os.RemoveAll(filepath.Join(dir, RoomName)))
	x, err := load(dir)
	require.NoError(t, err)
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, entries, len(x.Files)+2)
	require.NoError(t, Remove(dir, ""))
	entries, err = os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestAWriterWhoseGateHasGoneLeavesTheCopyWhole(t *testing.T) {
	late, next, dir := open(t), open(t), t.TempDir()
	fill(t, late, 1, dir)
	fill(t, next, 2, dir)
	gone := durable.Gate(filepath.Join(dir, "gone"))
	_, err := Save(t.Context(), late, filepath.Join(t.TempDir(), "scratch"), dir, gone, 1<<60)
	require.Error(t, err)
	require.NoError(t, Retire(t.Context(), dir, gone))
	listed, err := restored(t, dir)
	require.NoError(t, err)
	require.True(t, listed.Has(next.Newest()))
}

func TestADamagedCopyLeavesAnEmptyCatalog(t *testing.T) {
	dir := t.TempDir()
	fill(t, open(t), 1, dir)
	x, err := load(dir)
	require.NoError(t, err)
	maps.DeleteFunc(x.Files, func(_, path string) bool { return !strings.HasSuffix(path, ".sst") })
	for name := range x.Files {
		require.NoError(t, os.Truncate(filepath.Join(dir, name), 10))
	}
	c := open(t)
	require.Error(t, Restore(t.Context(), c, dir))
	require.Empty(t, c.Snapshots())
	catalogtest.New(1).Fold(t, c, catalog.Full)
}

func TestACopyTakesNoMoreThanIsSpared(t *testing.T) {
	c, dir := open(t), t.TempDir()
	model := catalogtest.New(1)
	model.Fill("data", 10)
	model.Fold(t, c, catalog.Full)
	_, err := Save(t.Context(), c, filepath.Join(t.TempDir(), "scratch"), dir, "", 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestACopyIsWrittenIntoItsRoomOnAFullDisk(t *testing.T) {
	testenv.NeedRoot(t)
	c, dir := open(t), t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=2m"))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	require.NoError(t, SetAside(t.Context(), dir, 2*Slack))
	require.ErrorIs(t, os.WriteFile(filepath.Join(dir, "the site's"), make([]byte, 2<<20), 0o600), syscall.ENOSPC)
	model := catalogtest.New(1)
	model.Fill("data", 10)
	for _, mode := range []catalog.Mode{catalog.Full, catalog.Changes} {
		model.Mutate(10)
		model.Fold(t, c, mode)
		_, err := Save(t.Context(), c, filepath.Join(t.TempDir(), "scratch"), dir, "", 0)
		require.NoError(t, err)
	}
	_, err := restored(t, dir)
	require.NoError(t, err)
	before := Footprint(dir)
	require.NoError(t, Retire(t.Context(), dir, ""))
	require.Equal(t, before, Room(dir))
}
