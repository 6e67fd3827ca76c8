package directory

import (
	"fmt"
	"os"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestOnlyItsOwnSourceRecognizesASnapshotOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1"))
	withoutState := func(deployment string) *Driver {
		d, err := Open(s.config, t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, d.Close()) })
		d.UseDeployment(deployment)
		return d
	}
	d := withoutState("one")
	_, err := d.Take(t.Context())
	require.NoError(t, err)
	id := d.state.get().Holds[0].Manifest
	d.state.amend(func(s *state) { s.Holds[0].UUID = id }) // as in format 1
	nothing := func(string) error { return nil }
	require.NoError(t, d.Shelter(t.Context(), true, nothing))

	d = withoutState("one")
	require.NoError(t, d.Shelter(t.Context(), true, nothing))
	require.True(t, d.Recognizes(id))
	require.False(t, d.Recognizes(uuid.New()), "another source adopted the same directory")
	require.False(t, withoutState("two").Recognizes(id))

	// No archive can keep the inode in a key, so this stands for a frozen sample.
	matches, _ := d.matches()
	stored, err := os.ReadFile(shelterOf(s.config, "one") + "/.farsnap-places.json")
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf(`"%s":\s*%d\b`, id, matches[0].key()), string(stored))

	s.shell("mv snaps/1 away; cp -a away snaps/1")
	require.False(t, d.Recognizes(id), "another directory has its name")
}

func TestASourceWithoutAShelterListsThosePlacesBesideItsConfig(t *testing.T) {
	t.Parallel()
	s, config := newSite(t, t.TempDir()), t.TempDir()+"/source.toml"
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/1"))
	s.config.CatalogCopy = t.TempDir() + "/absent"
	withoutState := func(deployment string) *Driver {
		d, err := Open(s.config, t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, d.Close()) })
		d.UseDeployment(deployment)
		d.UseConfigPath(config)
		return d
	}
	d := withoutState("one")
	_, err := d.Take(t.Context())
	require.NoError(t, err)
	id := d.state.get().Holds[0].Manifest
	d.state.amend(func(s *state) { s.Holds[0].UUID = id }) // as in format 1
	require.Error(t, d.Shelter(t.Context(), true, func(string) error { return nil }))
	require.True(t, withoutState("one").Recognizes(id))
	require.False(t, withoutState("two").Recognizes(id))
}
