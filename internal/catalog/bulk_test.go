package catalog

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Pebble promises external iterators only for tables without sequence numbers.
// This holds it to tables in every level, with deletions of both kinds.
func TestBulkCursorShowsWhatWasFlushed(t *testing.T) {
	t.Parallel()
	keys := rapid.Custom(func(t *rapid.T) string { return fmt.Sprintf("k%03d", rapid.IntRange(0, 300).Draw(t, "key")) })
	rapid.Check(t, func(t *rapid.T) {
		c, err := Open("catalog", Options{FS: vfs.NewMem(), CacheSize: 1 << 20})
		require.NoError(t, err)
		defer c.Close()
		written, flushed, writes := map[string]string{}, map[string]string{}, 0
		bounds := func(t *rapid.T) (lo, hi string) {
			a, b := keys.Draw(t, "a"), keys.Draw(t, "b")
			return min(a, b), max(a, b) + "z"
		}
		flush := func(t *rapid.T) {
			require.NoError(t, c.db.Flush())
			flushed = maps.Clone(written)
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keys, 1, 100).Draw(t, "keys") {
					writes++
					written[key] = fmt.Sprint(writes)
					require.NoError(t, c.db.Set([]byte(key), []byte(written[key]), pebble.NoSync))
				}
				flush(t)
			},
			"delete": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(keys, 1, 30).Draw(t, "keys") {
					delete(written, key)
					require.NoError(t, c.db.Delete([]byte(key), pebble.NoSync))
				}
			},
			"delete a range": func(t *rapid.T) {
				lo, hi := bounds(t)
				maps.DeleteFunc(written, func(key, _ string) bool { return lo <= key && key < hi })
				require.NoError(t, c.db.DeleteRange([]byte(lo), []byte(hi), pebble.NoSync))
			},
			"flush": flush,
			"compact": func(t *rapid.T) {
				flush(t)
				lo, hi := bounds(t)
				require.NoError(t, c.db.Compact(t.Context(), []byte(lo), []byte(hi), false))
			},
			"": func(t *rapid.T) {
				require.NoError(t, c.readBulk(func(cur *cursor) error {
					for range 4 {
						lo, hi := bounds(t)
						var want, got []string
						for _, key := range slices.Sorted(maps.Keys(flushed)) {
							if lo <= key && key < hi {
								want = append(want, key, flushed[key])
							}
						}
						require.NoError(t, cur.each([]byte(lo), []byte(hi), func(key, value []byte) bool {
							got = append(got, string(key), string(value))
							return true
						}))
						require.Equal(t, want, got)
					}
					return nil
				}))
			},
		})
	})
}

func TestTableSetOutlastsCompaction(t *testing.T) {
	t.Parallel()
	c, err := Open("catalog", Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer c.Close()
	for i := range 100 {
		require.NoError(t, c.db.Set(fmt.Appendf(nil, "k%03d", i), Present, pebble.NoSync))
	}
	require.NoError(t, c.db.Flush())
	require.NoError(t, c.readBulk(func(cur *cursor) error {
		require.NoError(t, c.db.DeleteRange([]byte("k"), []byte("l"), pebble.NoSync))
		require.NoError(t, c.db.Compact(t.Context(), []byte("k"), []byte("l"), false))
		c.db.TestOnlyWaitForCleaning()
		count := 0
		err := cur.each([]byte("k"), []byte("l"), func(_, _ []byte) bool { count++; return true })
		require.Equal(t, 100, count)
		require.NotNil(t, cur.bulk.direct, "the scan should have left the cache")
		return err
	}))
}

func TestABulkCursorReadsManyBlocksAtOnce(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	c, err := Open("catalog", Options{CacheSize: 1 << 20, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))})
	require.NoError(t, err)
	defer c.Close()
	const blocks = 500
	for i := range blocks {
		require.NoError(t, c.db.Set(fmt.Appendf(nil, "k%03d", i), make([]byte, 16<<10), pebble.NoSync))
	}
	require.NoError(t, c.db.Flush())
	found := 0
	require.NoError(t, c.readBulk(func(cur *cursor) error {
		return cur.each([]byte("k"), []byte("l"), func(_, _ []byte) bool { found++; return true })
	}))
	require.Equal(t, blocks, found)
	require.Less(t, reads.Load(), int64(blocks/5))
}
