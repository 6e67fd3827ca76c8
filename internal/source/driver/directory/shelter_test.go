package directory

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestTheShelterIsOneDeploymentsAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f")
	d := h.Driver.(*Driver)
	write := func(dir string) error { return os.WriteFile(dir+"/file", nil, 0o600) }
	find := func(dir string) error { _, err := os.Stat(dir + "/file"); return err }
	d.UseDeployment("one")
	require.ErrorIs(t, d.Shelter(t.Context(), true, write), driver.ErrNoShelter, "the base may be a bare mount point")
	h.Take()
	require.NoError(t, d.Shelter(t.Context(), true, write))
	require.NoError(t, d.Shelter(t.Context(), false, find))
	requireNothingNew(t, h)

	s.shell("chmod 777 " + shelterOf(s.config, "one"))
	require.ErrorIs(t, d.Shelter(t.Context(), false, find), driver.ErrNoShelter)
	require.ErrorIs(t, d.Shelter(t.Context(), true, write), errShared)
	d.UseDeployment("two")
	require.ErrorIs(t, d.Shelter(t.Context(), false, find), driver.ErrNoShelter)
}

func TestTheShelterHidesNoRename(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1") + "; sleep 0.05")
	adopt := func(deployment string) {
		d, err := Open(s.config, t.TempDir())
		require.NoError(t, err)
		defer d.Close()
		d.UseDeployment(deployment)
		_, err = d.Take(t.Context())
		require.NoError(t, err)
		require.NoError(t, d.Shelter(t.Context(), true, func(string) error { return nil }))
	}
	adopt("one")
	adopt("two")
	require.NoError(t, RemoveShelter(s.config, "one"))
	require.NoDirExists(t, shelterOf(s.config, "one"))
	adopt("three")
}

func TestTheShelterIsInNoSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	s.shell("mkdir data/snaps elsewhere; btrfs subvolume snapshot -r data data/snaps/1")
	s.config.Follow = s.dir + "/data/snaps/*"
	for _, place := range []string{"", s.dir + "/elsewhere"} {
		s.config.CatalogCopy = place
		d, err := Open(s.config, t.TempDir())
		require.NoError(t, err)
		defer d.Close()
		d.UseDeployment("one")
		_, err = d.Take(t.Context())
		require.NoError(t, err)
		err = d.Shelter(t.Context(), true, func(string) error { return nil })
		if place == "" {
			require.ErrorIs(t, err, driver.ErrNoShelter)
			require.Contains(t, fmt.Sprint(d.Notes()), "catalog_copy")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestTheShelterIsNotInTheLiveTree(t *testing.T) {
	t.Parallel()
	for folder, shown := range map[string]string{".snapshots": "other", "old/daily": "old/daily"} {
		s := newSite(t, t.TempDir())
		s.shell(fmt.Sprintf("mkdir -p data/%s/.new/%s; publish data/%[1]s/.new; mv data/%[1]s/.new data/%[1]s/1; sleep 0.05", folder, shown))
		s.config.Follow = s.dir + "/data/" + folder + "/*"
		d, err := Open(s.config, t.TempDir())
		require.NoError(t, err)
		defer d.Close()
		d.UseDeployment("one")
		_, err = d.Take(t.Context())
		require.NoError(t, err)
		require.ErrorIs(t, d.Shelter(t.Context(), true, func(string) error { return nil }), driver.ErrNoShelter, folder)
	}
}
