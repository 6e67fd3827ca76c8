package zfs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
)

func TestTheShelterOutlastsTheSourcesDirectory(t *testing.T) {
	needZFS(t)
	for _, options := range []string{"", encrypted(t)} {
		s := newSite(t, newPool(t), options)
		with := func(create bool, use func(file string) error) error {
			d, err := Open(s.config, Home{Deployment: "one", Dir: t.TempDir()})
			require.NoError(t, err)
			defer d.Close()
			taken, err := d.Take(t.Context())
			require.NoError(t, err)
			require.Equal(t, 1, d.current()[0].count, "the shelter is in no hold")
			require.NoError(t, d.Release(t.Context(), taken.UUID))
			return d.Shelter(t.Context(), create, func(dir string) error { return use(filepath.Join(dir, ".farsnap-file")) })
		}
		require.ErrorIs(t, with(false, os.Remove), driver.ErrNoShelter)
		if options != "" {
			require.ErrorContains(t, with(true, os.Remove), "first child")
			_, err := FindShelter(t.Context(), s.config.Dataset)
			require.ErrorIs(t, err, driver.ErrNoShelter)
			s.shell("zfs create -o canmount=off $D/empty")
		}
		require.NoError(t, with(true, func(file string) error { return os.WriteFile(file, []byte("kept"), 0o600) }))
		state := strings.Fields(s.shell("zfs list -Ho name,encryption,mounted -r $P | grep /.farsnap-"))
		require.Equal(t, options == "", state[1] == "off")
		require.Equal(t, "no", state[2])
		// OpenZFS 2.1 can crash the kernel at the first mount of an encrypted dataset that was received raw: see journal/flaky-tests.md.
		if options == "" || !strings.HasPrefix(s.shell("cat "+versionFile), "2.1.") {
			s.shell("S=" + state[0] + "; zfs snapshot $S@backup; zfs send -Rw $S@backup >/tmp/shelter; zfs destroy -r $S; zfs receive $S </tmp/shelter; zfs destroy $S@backup")
			if _, key, encrypted := strings.Cut(options, "keylocation="); encrypted {
				s.shell("zfs load-key -L " + key + " " + state[0])
			}
		}
		require.NoError(t, with(true, func(string) error { return nil }), "it was restored")
		require.NoError(t, with(false, func(file string) error {
			got, err := os.ReadFile(file)
			require.NoError(t, err)
			require.Equal(t, "kept", string(got))
			return os.Remove(file)
		}))
		require.NotContains(t, s.shell("zfs list -Ho name -r $P"), ".farsnap-")
	}
}

func TestAnEvacuatedPinOutlivesBothCatalogs(t *testing.T) {
	needZFS(t)
	const fill = "head -c 8000000 /dev/urandom >file; zpool sync; "
	expected := t.TempDir() + "/expected"
	l := startLab(newSite(t, newPool(t), ""), fill+"cp file "+expected, "--hold-budget=1MB")
	job := l.mount("job")
	l.shell(fill)
	l.snapshot()
	l.await("farsnap holds " + l.source + ` --json >/tmp/holds && ! grep -Eq '"number": ?1\b' /tmp/holds`)
	for _, action := range []string{"wipe", "start"} {
		farsnap(t, "lab", action, l.dir, "source")
		farsnap(t, "lab", action, l.dir, "catalog-0")
	}
	l.snapshot()
	l.shell("cmp " + job + "/file " + expected)
}
