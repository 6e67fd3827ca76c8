package catalog_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

// Pebble takes any damaged record of its manifest for the end of it. What comes before
// must then be a catalog that once was, and not a mix of that and later deletions.
func TestADamagedManifestShowsOnlyWholeSnapshots(t *testing.T) {
	t.Parallel()
	dir, options := t.TempDir(), catalog.Options{CacheSize: 1 << 20}
	c, err := catalog.Open(dir, options)
	require.NoError(t, err)
	model := catalogtest.New(2)
	model.Fill("many", 100)
	states := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
	for range 2 {
		model.Mutate(30)
		states = append(states, model.Fold(t, c, catalog.Changes))
	}
	// Pebble deletes replaced tables some time later, so they may all still be there.
	replaced := t.TempDir()
	tables, err := filepath.Glob(filepath.Join(dir, "v2", "*.sst"))
	require.NoError(t, err)
	for _, table := range tables {
		// A compaction may have replaced and deleted it since the listing.
		if err := os.Link(table, filepath.Join(replaced, filepath.Base(table))); !os.IsNotExist(err) {
			require.NoError(t, err)
		}
	}
	tables, err = filepath.Glob(filepath.Join(replaced, "*.sst"))
	require.NoError(t, err)
	for _, dropped := range states[:2] {
		require.NoError(t, c.Reclaim(ctx, func(s tree.Snapshot) bool { return s != dropped.Snapshot }))
	}
	require.NoError(t, c.Close())
	for _, table := range tables {
		require.NoError(t, os.Rename(table, filepath.Join(dir, "v2", filepath.Base(table))))
	}
	found, err := filepath.Glob(filepath.Join(dir, "v2", "MANIFEST-*"))
	require.NoError(t, err)
	require.Len(t, found, 1)
	manifest, err := os.ReadFile(found[0])
	require.NoError(t, err)

	wentBack := 0
	for offset := 0; offset < len(manifest); offset += 20 {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(dir)))
		manifest[offset] ^= 4
		require.NoError(t, os.WriteFile(filepath.Join(damaged, "v2", filepath.Base(found[0])), manifest, 0o600))
		manifest[offset] ^= 4
		c, err := catalog.Open(damaged, options)
		if err != nil {
			require.ErrorIs(t, err, catalog.ErrCorrupt)
			continue
		}
		if c.Has(states[0].Snapshot.Version()) {
			wentBack++
		}
		for _, s := range states {
			if c.Has(s.Snapshot.Version()) {
				s.Check(t, c)
			}
		}
		require.NoError(t, c.Close())
	}
	require.Positive(t, wentBack)
}

// A manifest that replaces another begins with the list of tables, and has Pebble's
// sequence number only in its second record.
func TestADamagedLaterManifestShowsOnlyWholeSnapshots(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	options := catalog.Options{FS: disk, CacheSize: 1 << 20}.RotatingOften()
	model, random := catalogtest.New(3), rand.New(rand.NewPCG(3, 3))
	model.Fill("many", 100)
	var states []*catalogtest.State
	for mode := catalog.Full; len(states) < 12; mode = catalog.Changes {
		c, err := catalog.Open("catalog", options)
		require.NoError(t, err)
		model.Mutate(30)
		states = append(states, model.Fold(t, c, mode))
		require.NoError(t, c.Close())

		for range 20 {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			flipBit(t, damaged, slices.Max(manifests(t, damaged)), random)
			c, err := catalog.OpenOrEmpty("catalog", catalog.Options{FS: damaged, CacheSize: 1 << 20})
			require.NoError(t, err)
			next := model.Resume(t, c, states)
			model.Mutate(30)
			model.Fold(t, c, next).Check(t, c)
			require.NoError(t, c.Close())
		}
		model.Restore(states[len(states)-1])
	}
}

func TestTheManifestStopsGrowing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	c := open(t, disk)
	model := catalogtest.New(4)
	model.Fold(t, c, catalog.Full)
	for range 1000 {
		model.Fold(t, c, catalog.Changes)
	}
	require.NoError(t, c.Close())
	var size int64
	for _, name := range manifests(t, disk) {
		info, err := disk.Stat(name)
		require.NoError(t, err)
		size += info.Size()
	}
	require.Less(t, size, int64(130<<10))
}

func manifests(t *testing.T, disk vfs.FS) (paths []string) {
	names, err := disk.List("catalog/v2")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			paths = append(paths, "catalog/v2/"+name)
		}
	}
	return paths
}
