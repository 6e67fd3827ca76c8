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
			if tries.Add(1) == 1 {
				time.AfterFunc(time.Second, func() { full.Store(false) })
			}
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
	require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false })) // It waits for a flush.
	state.Check(t, c)
	require.Positive(t, tries.Load())
	require.Less(t, tries.Load(), int64(20))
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
