package catalog_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/tree"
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
	tables, err := filepath.Glob(filepath.Join(dir, "v1", "*.sst"))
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
		require.NoError(t, os.Rename(table, filepath.Join(dir, "v1", filepath.Base(table))))
	}
	manifests, err := filepath.Glob(filepath.Join(dir, "v1", "MANIFEST-*"))
	require.NoError(t, err)
	require.Len(t, manifests, 1)
	manifest, err := os.ReadFile(manifests[0])
	require.NoError(t, err)

	wentBack := 0
	for offset := 0; offset < len(manifest); offset += 20 {
		damaged := t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(dir)))
		manifest[offset] ^= 4
		require.NoError(t, os.WriteFile(filepath.Join(damaged, "v1", filepath.Base(manifests[0])), manifest, 0o600))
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
