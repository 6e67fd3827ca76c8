package zfs

import (
	"os"
	"testing"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
)

func TestTheWaysLeadToWhereTheTopIsOrWouldBe(t *testing.T) {
	closed := t.TempDir()
	require.NoError(t, os.Chmod(closed, 0o750))
	at := func(mountpoint string) []row { return []row{{"name": "tank/data", "mountpoint": mountpoint}} }
	mounted := []*mountinfo.Info{{ID: 2, Parent: 1, FSType: "zfs", Root: "/", Source: "tank/data", Mountpoint: closed + "/data"}}
	for _, s := range []survey{{rows: at(closed + "/data")}, {rows: at("legacy"), table: mounted}} {
		_, ways, err := s.ways()
		require.NoError(t, err)
		require.NotEmpty(t, ways)
		assert.Equal(t, closed, ways[0][0].Name)
	}
	for _, mountpoint := range []string{"legacy", "none", closed + "/unmounted/data"} {
		_, _, err := survey{rows: at(mountpoint)}.ways()
		assert.ErrorIs(t, err, driver.ErrNoPath)
	}
}

func TestABareMountPointIsNoWay(t *testing.T) {
	s := newSite(t, newPool(t), "")
	s.harness()
	s.shell("cd /; zfs unmount $D")
	_, err := s.driver.Ways(t.Context(), uuid.Nil)
	require.NoError(t, err)
	s.shell("cd /; zfs unmount $P; mkdir -p /$P")
	_, err = s.driver.Ways(t.Context(), uuid.Nil)
	require.ErrorIs(t, err, driver.ErrNoPath)
}
