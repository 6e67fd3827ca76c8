package zfs

import (
	"os"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

func TestTheWaysLeadToWhereTheTopIsOrWouldBe(t *testing.T) {
	closed := t.TempDir()
	require.NoError(t, os.Chmod(closed, 0o750))
	at := func(mountpoint string) []row { return []row{{"name": "tank/data", "mountpoint": mountpoint}} }
	mounted := []*mountinfo.Info{{ID: 2, Parent: 1, FSType: "zfs", Root: "/", Source: "tank/data", Mountpoint: closed + "/data"}}
	for _, s := range []survey{{rows: at(closed + "/data"), table: mounted}, {rows: at("legacy"), table: mounted}} {
		_, ways, err := s.ways(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, ways)
		assert.Equal(t, closed, ways[0][0].Name)
	}
	for _, mountpoint := range []string{"legacy", "none"} {
		_, _, err := survey{rows: at(mountpoint)}.ways(t.Context())
		assert.ErrorIs(t, err, driver.ErrNoPath)
	}
	for top, want := range map[string]error{closed + "/data": nil, closed + "/unmounted/data": driver.ErrNoPath} {
		ways, err := survey{}.waysTo(top, nil)
		require.ErrorIs(t, err, want)
		require.NotEmpty(t, ways)
		assert.Equal(t, closed, ways[0][0].Name)
	}
}

func TestUnmountedDatasetsAboveTheTopGuardIt(t *testing.T) {
	s := newSite(t, newPool(t), "")
	s.shell("cd /; zfs create " + encrypted(t) + ` $P/clinic; zfs rename $D $P/clinic/data; mkdir /$P/clinic/ward
		zfs set mountpoint=/$P/clinic/ward/data $P/clinic/data; chmod 710 /$P; chmod 700 /$P/clinic; chmod 750 /$P/clinic/ward`)
	s.config.Dataset = s.pool + "/clinic/data"
	s.harness()
	mounted, err := s.driver.Ways(t.Context(), uuid.Nil)
	require.NoError(t, err)
	require.Len(t, mounted[0], 3)
	for _, step := range []string{"zfs unmount $D", "zfs unmount $P/clinic; mkdir -p /$P/clinic; chmod 0 /$P/clinic", "zfs unmount $P; rm -rf /$P"} {
		s.shell("cd /; " + step)
		ways, err := s.driver.Ways(t.Context(), uuid.Nil)
		require.NoError(t, err, step)
		require.Len(t, ways, 1, step)
		require.ElementsMatch(t, mounted[0], ways[0], step)
	}

	s.shell("zfs unload-key $P/clinic")
	ways, err := s.driver.Ways(t.Context(), uuid.Nil)
	require.ErrorIs(t, err, driver.ErrNoPath)
	require.Equal(t, tree.RootOnly, ways)
	require.Contains(t, s.driver.Problems()[0].What, "/clinic: its encryption key")
	s.shell("zfs load-key $P/clinic; zfs mount -a")
	_, err = s.driver.Ways(t.Context(), uuid.Nil)
	require.NoError(t, err)
	require.Empty(t, s.driver.Problems())
}

func TestAHoldKeepsItsWays(t *testing.T) {
	s := newSite(t, newPool(t), encrypted(t))
	h := s.harness()
	ways := tree.Ways{{{Attr: tree.Attr{Mode: 0o40750, UID: 7, GID: 8}}}}
	open, closed, long := h.Take(), h.Take(), h.Take()
	require.NoError(t, s.driver.KeepWays(t.Context(), closed.UUID, ways))
	require.NoError(t, s.driver.KeepWays(t.Context(), long.UUID, slices.Repeat(ways, 2000)))
	h.Restart(func() {})
	for id, want := range map[uuid.UUID]tree.Ways{open.UUID: nil, closed.UUID: ways, long.UUID: tree.RootOnly} {
		kept, err := s.driver.KeptWays(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, want.Encode(), kept.Encode())
	}
}

func TestAReleaseLeavesNoPropertyOnTheSitesSnapshot(t *testing.T) {
	s := following(t, "zfs snapshot $D@auto1")
	taken, err := s.driver.Take(t.Context())
	require.NoError(t, err)
	require.NoError(t, s.driver.KeepWays(t.Context(), taken.UUID, tree.RootOnly))
	properties := func() string {
		all, err := run(t.Context(), "zfs", "get", "-H", "-s", "local", "all", s.config.Dataset+"@auto1")
		require.NoError(t, err)
		return all
	}
	require.Contains(t, properties(), waysProperty)
	require.NoError(t, s.driver.Release(t.Context(), taken.UUID))
	require.Empty(t, properties())
}

func TestFrozenWays(t *testing.T) {
	require.Equal(t, "farsnap:ways-", waysProperty)
	require.Equal(t, tree.Ways{{{Attr: tree.Attr{Mode: 0o40750, UID: 7, GID: 8}}}}, decodeWays("ASYAAAAAAAAA6IMBBwgA"))
	require.Equal(t, tree.RootOnly, decodeWays("not base64"))
}
