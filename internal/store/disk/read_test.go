package disk

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
)

func TestEitherWayLendsJustTheFrame(t *testing.T) {
	d := mustOpen(t, vfs.Default, t.TempDir(), 256<<20)
	defer d.Close()
	ids := append(fresh(3, 100_001), fresh(2, 100)...)
	require.NoError(t, put(d, Bulk, ids))
	for n := range 2 { // The second is stored as an echo.
		putVersion(t, d, version(n + 1)[:1], block.Plain)
		mustLabel(t, d, claimOfVersion(n), version(n + 1)[:1])
		ids = append(ids, version(n + 1)[0])
	}
	for _, way := range []Way{Cached, Direct} {
		for _, id := range ids {
			want, _, _ := d.Get(id)
			lent, _ := d.Lend(id, way)
			require.NotNil(t, lent, "%v", id)
			require.True(t, bytes.Equal(want, lent.ReadOnlyData()), "%v", id)
			lent.Free()
		}
		absent, _ := d.Lend(fresh(1, 100)[0], way)
		require.Nil(t, absent)
	}
}
