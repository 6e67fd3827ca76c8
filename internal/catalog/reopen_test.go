package catalog_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

// Whatever has happened to one file, a daemon starts, with whole snapshots or none.
func TestADamagedFileNeverStopsAStart(t *testing.T) {
	t.Parallel()
	whole, options := t.TempDir(), catalog.Options{CacheSize: 1 << 20}
	c, err := catalog.Open(whole, options)
	require.NoError(t, err)
	state := catalogtest.New(6).Fold(t, c, catalog.Full)
	require.NoError(t, c.Close())
	files, err := os.ReadDir(filepath.Join(whole, "v2"))
	require.NoError(t, err)

	for name, harm := range map[string]func([]byte) []byte{
		"deleted":   nil,
		"emptied":   func([]byte) []byte { return nil },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
		"garbled":   func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("leveldb"), []byte("levelda")) },
	} {
		for _, file := range files {
			t.Run(file.Name()+" "+name, func(t *testing.T) {
				dir := t.TempDir()
				require.NoError(t, os.CopyFS(dir, os.DirFS(whole)))
				path := filepath.Join(dir, "v2", file.Name())
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.Remove(path))
				if harm != nil {
					require.NoError(t, os.WriteFile(path, harm(data), 0o600))
				}
				c, err := catalog.OpenOrEmpty(dir, options)
				require.NoError(t, err)
				defer c.Close()
				if c.Has(state.Snapshot.Version()) && c.CheckTables(ctx, func(_, _ int64) {}) == nil {
					state.Check(t, c)
				}
			})
		}
	}
}

// Pebble tries a failed flush again at once, and logs each failure.
func TestAFullDiskIsTriedAgainCalmly(t *testing.T) {
	t.Parallel()
	var tries atomic.Int64
	var full atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && full.Load() {
			tries.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	c := open(t, disk)
	model := catalogtest.New(7)
	model.Fold(t, c, catalog.Full)
	model.Mutate(5)
	state := model.Fold(t, c, catalog.Changes)
	defer c.Close()

	full.Store(true)
	began := time.Now()
	reclaim := func() error { return c.Reclaim(ctx, func(tree.Snapshot) bool { return false }) }
	require.ErrorIs(t, reclaim(), syscall.ENOSPC, "its caller mustn't wait for room, with nothing to report")
	state.Check(t, c)
	require.Eventually(t, func() bool { return tries.Load() > 1 }, time.Minute, time.Millisecond)
	full.Store(false)
	require.Less(t, float64(tries.Load()), 20*max(time.Since(began).Seconds(), 1))
	require.Eventually(t, func() bool { return reclaim() == nil }, time.Minute, 10*time.Millisecond)
	state.Check(t, c)
}

// btrfs and ZFS report a block that fails their checksum as EIO.
func TestAnUnreadableTableIsDamage(t *testing.T) {
	t.Parallel()
	var rotten atomic.Bool
	c := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && rotten.Load() {
			return syscall.EIO
		}
		return nil
	})))
	defer c.Close()
	catalogtest.New(8).Fold(t, c, catalog.Full)
	rotten.Store(true)
	require.ErrorIs(t, c.CheckTables(ctx, func(_, _ int64) {}), catalog.ErrCorrupt)
}

// A fold reads tables round Pebble, and nobody may be running a check.
func TestABadSectorThatAFoldMeetsIsDamage(t *testing.T) {
	t.Parallel()
	var rotten atomic.Bool
	c := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && rotten.Load() {
			return syscall.EIO
		}
		return nil
	})))
	defer c.Close()
	first := catalogtest.New(8).Fold(t, c, catalog.Full).Snapshot
	rotten.Store(true)
	_, err := c.Fold(ctx, tree.Snapshot{Number: first.Number + 1}, catalog.Full, func(tree.Emit) error { return nil })
	require.ErrorIs(t, err, syscall.EIO)
	require.Eventually(t, func() bool { return c.Damage() != nil }, 3*time.Minute, 10*time.Millisecond)
}

func TestACatalogOpensOnADiskThatItsScratchFilesFilled(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	c, err := catalog.Open("/c", catalog.Options{FS: memory})
	require.NoError(t, err)
	left, err := memory.Create("/c/scratch/left", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, left.Close())
	_, err = catalog.Open("/c", catalog.Options{FS: memory})
	require.Error(t, err)
	_, err = memory.Stat("/c/scratch/left")
	require.NoError(t, err, "they are another's while it has the catalog open")
	require.NoError(t, c.Close())

	c, err = catalog.Open("/c", catalog.Options{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := memory.Stat("/c/scratch/left"); err == nil && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))})
	require.NoError(t, err)
	require.NoError(t, c.Close())
}

func TestOnlyItsOwnerMayEnterACatalog(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "catalog")
	for range 2 { // a new one, and one that an earlier release has left open
		c, err := catalog.Open(dir, catalog.Options{CacheSize: 1 << 20})
		require.NoError(t, err)
		require.NoError(t, c.Close())
		info, err := os.Stat(dir)
		require.NoError(t, err)
		require.EqualValues(t, 0o700, info.Mode().Perm())
		require.NoError(t, os.Chmod(dir, 0o755))
	}
}
