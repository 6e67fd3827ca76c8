package directory

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

func TestAReceiveIsAdoptedOnlyOnceItHasEnded(t *testing.T) {
	t.Parallel()
	// A stream's header has 17 bytes. A command's has 10, and begins with the length of the rest. The last has no rest.
	const begun, nearlyEnded = "$((27 + $(od -An -tu4 -j17 -N4 stream)))", "-10"
	for _, below := range []string{"", "/*", "/*/d"} {
		t.Run(below, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, btrfstest.New(t, 300<<20).Mount)
			s.config.Follow += below
			first, second := "snaps/1", "snaps/2"
			if below == "" {
				first, second = "snaps", "snaps"
			}
			h := drivertest.New(t, s.subject(""))
			s.shell(fmt.Sprintf(`mkdir -p data/d %s %s; echo 1 >data/d/one; btrfs subvolume snapshot -r data a; echo 2 >data/d/two
				btrfs subvolume snapshot -r data b; btrfs send a | btrfs receive %[1]s; btrfs send -f stream -p a b`, first, second))
			requireAdopts(t, h, "one")
			for _, length := range []string{begun, nearlyEnded} {
				s.shell("head -c " + length + " stream | btrfs receive " + second + " || true; btrfs property set -f -ts " + second + "/b ro false")
				requireNothingNew(t, h)
				requireProblem(t, h, "half made")
				s.shell("mv " + second + "/b " + second + "/rotated")
				requireRefused(t, h, "rotated", errUnsealed)
				s.shell("btrfs subvolume delete " + second + "/rotated")
			}
			s.shell("btrfs receive -f stream " + second)
			requireAdopts(t, h, "two")
		})
	}
}

// requireRefused requires that nothing is adopted, and that both the error and the status name the match and the reason.
func requireRefused(t *testing.T, h *drivertest.Harness, name string, why error) {
	t.Helper()
	_, err := h.Driver.Take(t.Context())
	require.ErrorIs(t, err, driver.ErrNothingNew)
	require.ErrorContains(t, err, name)
	require.ErrorContains(t, err, why.Error())
	requireProblem(t, h, name)
}

func TestOnlyPublishingMakesACopyWhole(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 300<<20)
	for name, c := range map[string]struct {
		script string
		why    error
	}{
		"made in place":               {"cp -a data snaps/next", errUnsealed},
		"renamed":                     {"cp -a data snaps/.new; sync -f .; mv snaps/.new snaps/next", errUnsealed},
		"copied from a sealed one":    {"cp -a snaps/2 snaps/next", errUnsealed},
		"linked to a sealed one":      {"cp -al snaps/1 snaps/next", errUnsealed},
		"a writable snapshot":         {"btrfs subvolume create live; btrfs subvolume snapshot live snaps/next", errUnsealed},
		"a bare mount point":          {"mkdir snaps/next", errUnsealed},
		"recycled":                    {"mv snaps/1 snaps/next; echo half >snaps/next/d/f", errEdited},
		"written to once published":   {fmt.Sprintf(publish, "snaps/next") + "; echo two >snaps/next/d/f", errEdited},
		"half deleted, time put back": {fmt.Sprintf(publish, "snaps/next") + "; rm -r snaps/next/d; touch -r data snaps/next", errEdited},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, err := os.MkdirTemp(fs.Mount, "")
			require.NoError(t, err)
			s := newSite(t, dir)
			h := drivertest.New(t, s.subject(publish))
			s.shell("mkdir data/d; echo one >data/d/f")
			h.Take()
			h.Take()
			s.shell(c.script)
			requireRefused(t, h, "snaps/next", c.why)
			h.Restart(func() {})
			requireRefused(t, h, "snaps/next", c.why)
			s.shell("touch snaps/next/last; publish snaps/next")
			requireAdopts(t, h, "last")
			requireProblem(t, h, "")
		})
	}
}

func TestASealThatWasCopiedAlongVouchesForNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	s.config.Follow += "/data"
	h := drivertest.New(t, s.subject(""))
	s.shell(`touch data/one; btrfs subvolume create snaps/1; cp -a data snaps/1; publish snaps/1/data
		btrfs subvolume snapshot snaps/1 snaps/2; cp -a snaps/1 snaps/3; mv snaps/3/.farsnap-seal-* snaps/3/.farsnap-seal-$(stat -c %i snaps/3/data) || true`)
	requireAdopts(t, h, "one")
	require.Equal(t, s.dir+"/snaps/1/data", string(h.Driver.(*Driver).state.get().Newest))
	requireRefused(t, h, "snaps/", errUnsealed)
}

func TestAPlantedSealDoesNotCount(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t)
	for name, plant := range map[string]string{
		"another user's":  "chown 1234 $seal",
		"open to others":  "chmod o+w $seal",
		"a link":          "mv $seal real; ln -s ../real $seal",
		"a pipe":          "rm $seal; mkfifo $seal",
		"cut by the disk": "truncate -s 20 $seal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, h := copying(t)
			s.shell("touch data/f; " + fmt.Sprintf(publish, "snaps/1") + "; seal=$(echo snaps/.farsnap-seal-*); " + plant)
			requireRefused(t, h, "doesn't count", errUnsealed)
			s.shell("publish snaps/1; chown 1234 snaps snaps/.farsnap-seal-*") // The folder's owner may publish.
			requireAdopts(t, h, "f")
		})
	}
}

func TestPublicationsKeepTheirOrderWhateverTheClock(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/one; " + fmt.Sprintf(publish, "snaps/z"))
	path, err := sealPath(s.dir + "/snaps/z")
	require.NoError(t, err)
	ahead, err := loadSeal(path, 0)
	require.NoError(t, err)
	ahead.Published = ahead.Published.Add(time.Hour) // as by another machine
	require.NoError(t, durable.SaveForAll(path, sealFormat, ahead))
	requireAdopts(t, h, "one")
	h.Restart(func() {
		s.shell("touch data/two; " + fmt.Sprintf(publish, "snaps/y") + "; rm -r snaps/z; touch data/three; " + fmt.Sprintf(publish, "snaps/x"))
	})
	requireAdopts(t, h, "three")
	seals, _ := filepath.Glob(s.dir + "/snaps/" + sealPrefix + "*")
	require.Len(t, seals, 2, "a deleted copy's seal goes too")
}

func TestPublishingAgainWithOtherRightsKeepsTheOrder(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("touch data/one; " + fmt.Sprintf(publish, "snaps/1") + "; touch data/two; " + fmt.Sprintf(publish, "snaps/2"))
	makePartial(t, s.dir+"/snaps/1")
	requireAdopts(t, h, "two")
	s.shell("publish snaps/1")
	requireNothingNew(t, h)
	s.shell("touch snaps/1/three; publish snaps/1")
	requireAdopts(t, h, "three")
}

func TestAPublishedCopyOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	testenv.NeedPrograms(t, "xfs_io")
	s := mounting(t)
	s.shell("echo one >data/f; mkfs.ext4 -q img 16M >/dev/null; mount -o loop img snaps; rmdir snaps/lost+found; cp -a data snaps/1; publish snaps/1; " +
		"xfs_io -x -c shutdown snaps; cp img after; " + unmount + "snaps; mount -o loop after snaps; cmp data/f snaps/1/f")
	requireAdopts(t, drivertest.New(t, s.subject("")), "f")
}

func TestCopiesThatWereAdoptedWithoutASealStayHeld(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f; " + fmt.Sprintf(publish, "snaps/0"))
	a, b := h.Take(), h.Take()
	old := h.Driver.(*Driver).state.get()
	h.Restart(func() {
		s.shell("rm snaps/.farsnap-seal-*")
		require.NoError(t, durable.Save(s.stateDir+"/directory.json", 3, old))
	})
	requireNothingNew(t, h)
	requireProblem(t, h, "")
	h.RequireHeld(a, b)
	h.ReadAll(a)
	_, err := h.Driver.(driver.Reholder).TakeAgain(t.Context())
	require.NoError(t, err)
	s.shell("mv snaps/0 snaps/recycled")
	requireRefused(t, h, "recycled", errUnsealed)
	require.True(t, h.Changes(b, h.Take())[b.Inos["f"]].SameContents)
	requireProblem(t, h, "")
}

func TestFrozenSeal(t *testing.T) {
	t.Parallel()
	for name, top := range map[string]tree.Digest{"seal-1.json": {}, "seal-2.json": {Hi: 6, Lo: 7}} {
		text, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "seal")
		require.NoError(t, os.WriteFile(path, text, 0o644))
		got, err := loadSeal(path, 0)
		require.NoError(t, err)
		require.Equal(t, &seal{time.Unix(1e9, 1).UTC(), 2, uuid.UUID{3}, 0, fingerprint{tree.Digest{Hi: 4, Lo: 1 << 63}, top, true, 5}}, got)
	}
}

// makePartial has a copy's seal be as that of a user to whom a directory is closed.
func makePartial(t *testing.T, dir string) {
	path, err := sealPath(dir)
	require.NoError(t, err)
	s, err := loadSeal(path, 0)
	require.NoError(t, err)
	s.Partial, s.Marks = true, tree.Digest{}
	require.NoError(t, durable.SaveForAll(path, sealFormat, s))
}

func TestAPartialSealCoversNoDeletion(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("mkdir data/d data/e; touch data/d/f; " + fmt.Sprintf(publish, "snaps/1"))
	makePartial(t, s.dir+"/snaps/1")
	requireAdopts(t, h, "f")
	s.shell(fmt.Sprintf(publish, "snaps/2") + "; rm -r snaps/2/d")
	makePartial(t, s.dir+"/snaps/2")
	requireRefused(t, h, "snaps/2", errEdited)
}

func TestAnUnmountedSnapshotKeepsItsSeal(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h := drivertest.New(t, s.subject(ext4Images))
	h.Release(h.Take())
	s.shell(unmount + "snaps/1; rmdir snaps/1")
	h.Take()
	s.shell("mkdir snaps/1; mount -o loop,ro img-1 snaps/1")
	done, err := Publish(t.Context(), s.dir+"/snaps/1")
	require.NoError(t, err)
	require.True(t, done.Already)
}

func TestAMountWhoseTopHasChangedIsPublishedAnew(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("n=snaps/a; mkdir $n; mount -t tmpfs -o ro none $n; publish $n; mount -o remount,rw $n; sleep 0.02; touch $n/f; rm $n/f; mount -o remount,ro $n")
	done, err := Publish(t.Context(), s.dir+"/snaps/a")
	require.NoError(t, err)
	require.False(t, done.Already)
}

func TestARotatedMountKeepsItsPlace(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	twoImages(t, s)
	s.shell(unmount + "snaps/1; mkdir snaps/2; mount -o loop,ro old snaps/2; mount -o loop,ro new snaps/1; publish snaps/1")
	done, err := Publish(t.Context(), s.dir+"/snaps/2")
	require.NoError(t, err)
	require.True(t, done.Already)
}
