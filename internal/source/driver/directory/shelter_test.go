package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// beside returns a driver that has no chosen shelter.
func beside(follow, deployment string) *Driver {
	return &Driver{pattern: parsePattern(follow), deployment: deployment}
}

func doNothing(string) error { return nil }

func TestTheShelterIsOneDeploymentsAlone(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	d := beside(s.config.Follow, "one")
	require.ErrorIs(t, d.Shelter(t.Context(), true, doNothing), errNoMatch, "the base may be a bare mount point")
	h.Take()
	require.NoError(t, d.Shelter(t.Context(), true, doNothing))
	path := fmt.Sprintf("%s/snaps/.farsnap-copy-%016x", s.dir, hash("one", s.config.Follow))
	require.DirExists(t, path)
	requireNothingNew(t, h)

	require.ErrorIs(t, beside(s.config.Follow, "two").Shelter(t.Context(), false, doNothing), driver.ErrNoShelter)
	s.shell("chmod 777 " + path)
	require.ErrorIs(t, d.Shelter(t.Context(), true, doNothing), driver.ErrNoShelter)
	require.NoError(t, RemoveShelter(s.config.Follow, "one"))
	require.NoDirExists(t, path)
}

func requireNoShelter(t *testing.T, follow string) {
	t.Helper()
	_, err := FindShelter(follow, "one")
	require.ErrorIs(t, err, driver.ErrNoShelter)
	require.ErrorIs(t, beside(follow, "one").Shelter(t.Context(), true, doNothing), driver.ErrNoShelter)
}

func TestTheShelterIsInNoSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	s.shell("mkdir data/snaps; btrfs subvolume snapshot -r data data/snaps/1")
	requireNoShelter(t, s.dir+"/data/snaps/*")
}

func TestTheShelterIsNotInTheLiveTree(t *testing.T) {
	t.Parallel()
	for folder, shown := range map[string]string{".snapshots": "other", "old/daily": "old/daily"} {
		s := newSite(t, t.TempDir())
		s.shell(fmt.Sprintf("mkdir -p data/%s/1/%s", folder, shown))
		requireNoShelter(t, s.dir+"/data/"+folder+"/*")
	}
}
