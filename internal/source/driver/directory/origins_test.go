package directory

import (
	"encoding/base64"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// loseState lets the driver list its holds, and runs script while the source is down.
func loseState(t *testing.T, s *site, h *drivertest.Harness, script string) *Driver {
	t.Helper()
	config := t.TempDir() + "/source.toml"
	deployed := func() *Driver {
		d := h.Driver.(*Driver)
		d.UseDeployment("one")
		d.UseConfigPath(config)
		_ = d.Shelter(t.Context(), true, func(string) error { return nil }) // Not every site has one.
		return d
	}
	deployed()
	h.Restart(func() { s.shell("rm -r " + s.stateDir + "; " + script) })
	return deployed()
}

func TestARenamedCopyIsFoundWithoutTheState(t *testing.T) {
	t.Parallel()
	for _, sheltered := range []bool{true, false} {
		s := newSite(t, t.TempDir())
		if !sheltered {
			s.config.CatalogCopy = t.TempDir() + "/absent"
		}
		h := drivertest.New(t, s.subject(publish))
		s.shell("echo one >data/f")
		a := h.Take()
		require.True(t, loseState(t, s, h, "mv snaps/1 snaps/daily").Recognizes(a.UUID))
		rehold(t, h, a)
		h.ReadAll(a)
		requireNothingNew(t, h)
		if sheltered { // No archive can keep an identity, so this stands for a frozen sample.
			stored, err := os.ReadFile(shelterOf(s.config, "one") + "/.farsnap-origins.json")
			require.NoError(t, err)
			first := base64.StdEncoding.EncodeToString([]byte(parsePattern(s.config.Follow).base() + "/1"))
			require.Regexp(t, fmt.Sprintf(`"uuid":\s*"%s",\s*"path":\s*"\Q%s\E",\s*"identity":\s*\d+`, a.UUID, first), string(stored))
		}
	}
}

func TestATwinIsNotTakenForARenamedSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject("btrfs subvolume snapshot -r data %s"))
	s.shell("echo one >data/f")
	a := h.Take()
	for hasPlace(a.UUID) { // One in 64 seems random, and is also sought by its top's ctime.
		s.shell("echo more >>data/f")
		last := a
		a = h.Take()
		require.NoError(t, h.Driver.Release(t.Context(), last.UUID))
	}
	path := string(h.Driver.(*Driver).state.get().Newest)
	d := loseState(t, s, h, "btrfs subvolume snapshot -r "+path+" snaps/twin; mv "+path+" snaps/.hidden")
	require.False(t, d.Recognizes(a.UUID))
	require.ErrorIs(t, d.Rehold(t.Context(), a.Snapshot, h.Listing(a)), driver.ErrGone)
	s.shell("mv snaps/.hidden snaps/daily")
	rehold(t, h, a)
	require.Contains(t, string(d.state.get().Newest), "snaps/daily")
}

func TestARenamedHeadLetsNoOlderCopyIn(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject(""))
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/20200102") + "; " + fmt.Sprintf(publish, "snaps/20200101"))
	snapshot, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.Equal(t, "20200102000000", snapshot.Age.Rank)
	head := h.Listed(snapshot)
	d := loseState(t, s, h, "mv snaps/20200102 snaps/kept")
	rehold(t, h, head)
	require.Equal(t, "20200102000000", d.state.get().Last.Rank)
	requireNothingNew(t, h)
	matches, _ := d.matches()
	require.Equal(t, keys(matches), d.state.get().Looked, "the older copy is no candidate")
}
