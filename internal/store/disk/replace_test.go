package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

func TestAReplacedFrameStaysGoneFromARebuiltIndex(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(20, 5000)
	d := mustOpen(t, vfs.Default, dir, 1<<30)
	written := make(chan error)
	d.Put(block.Seal(nil, ids[0], noise()[block.Size:][:5000], block.Plain), 1, Urgent, func(err error) { written <- err })
	require.NoError(t, <-written)
	require.NoError(t, put(d, Urgent, ids[1:]))
	_, stale, _ := d.locate(ids[0])

	require.NoError(t, d.Replace(frameOf(ids[0])))
	require.Equal(t, len(ids), present(t, d, ids))
	require.NoError(t, d.Close())

	// Of two good frames, the one in the segment that was written last would win.
	require.NoError(t, os.Chtimes(filepath.Join(dir, stale.name()), time.Time{}, time.Now().Add(time.Hour)))
	require.NoError(t, os.RemoveAll(filepath.Join(dir, indexDir)))
	d = mustOpen(t, vfs.Default, dir, 1<<30)
	defer d.Close()
	require.Equal(t, len(ids), present(t, d, ids))
}
