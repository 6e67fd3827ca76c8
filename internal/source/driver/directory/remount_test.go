package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

// twoImages makes two snapshots of a block device, old and new, whose tops are alike. It adopts the first, at snaps/1.
func twoImages(t *testing.T, s *site) (*drivertest.Harness, *drivertest.Taken) {
	s.shell(`mkdir live snaps/1; echo one >data/f; mkfs.ext4 -q -d data img 8M >/dev/null; cp img old; mount -o loop,ro old snaps/1
		mount -o loop img live; echo second >live/f; sync -f live; mount -o remount,ro live; cp img new`)
	h := drivertest.New(t, s.subject(": %s"))
	return h, h.Take()
}

func TestMountsThatRotatedWhileTheSourceWasDownAreFollowed(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]string{"with the manifests": ":", "without them": "rm -r manifests"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			h, a := twoImages(t, s)
			h.Listing(a)
			h.Restart(func() {
				s.shell(unmount + "snaps/1; mkdir snaps/2; mount -o loop,ro old snaps/2; mount -o loop,ro new snaps/1; cd " + s.stateDir + "; " + loss)
			})
			requireDoubt(t, h, a)
			rehold(t, h, a)
			h.ReadAll(a)
		})
	}
}

func TestAHoldOutlastsASlowRotation(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]string{
		"the next takes its place":   "mount -o loop,ro new snaps/1",
		"another file system does":   "mkfs.ext4 -q -d data other 8M >/dev/null; mount -o loop,ro other snaps/1",
		"its mount point is renamed": "mv snaps/1 snaps/2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			h, a := twoImages(t, s)
			s.shell("touch data/added; " + unmount + "snaps/1; " + begin)
			rehold(t, h, a)
			requireDoubt(t, h, a)
			require.NotErrorIs(t, h.Read(a, "f"), driver.ErrForgotten, "the source would take no snapshots")
			s.shell("mkdir -p snaps/2; mount -o loop,ro old snaps/2")
			rehold(t, h, a)
			h.ReadAll(a)
		})
	}
}

func TestASnapshotAtAnUnmountedOnesPlaceGetsItsOwnCommands(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	commands := s.logCommands()
	h, a := twoImages(t, s)
	s.shell(unmount + "snaps/1; mount -o loop,ro new snaps/1")
	s.count = 0
	b := h.Take()
	h.Changes(a, b)
	s.shell("mkdir snaps/2; mount -o loop,ro old snaps/2")
	requireNothingNew(t, h)
	h.Release(a)
	h.Release(b)
	require.Equal(t, "hold 1|hold 1|release 2|release 1|", commands())
}

func TestARestartCostsAChangedFUSEMountOnlyThatFile(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "bindfs")
	s := mounting(t)
	h := drivertest.New(t, s.subject("n=%s; mkdir $n; bindfs -r -o attr_timeout=0 data $n"))
	s.shell("echo one >data/f; echo same >data/g")
	a := h.Take()
	h.Restart(func() { s.shell("echo second >data/f") })
	rehold(t, h, a)
	require.NoError(t, h.Read(a, "g"))
	require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
}
