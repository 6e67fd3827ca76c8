package directory

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

// twoImages makes two snapshots of a block device, old and new, whose tops are alike. It adopts the first, at snaps/1.
func twoImages(t *testing.T, s *site) (*drivertest.Harness, *drivertest.Taken) {
	s.shell(`mkdir live snaps/1; echo one >data/f; mkfs.ext4 -q -d data img 8M >/dev/null; cp img old; mount -o loop,ro old snaps/1
		mount -o loop img live; echo second >live/f; sync -f live; mount -o remount,ro live; cp img new`)
	h := drivertest.New(t, s.subject("publish %s"))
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
	h := drivertest.New(t, s.subject("n=%s; mkdir $n; bindfs -r -o attr_timeout=0 data $n; publish $n"))
	s.shell("echo one >data/f; echo same >data/g")
	a := h.Take()
	h.Restart(func() { s.shell("echo second >data/f") })
	rehold(t, h, a)
	require.NoError(t, h.Read(a, "g"))
	require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
}

func TestASnapshotIsKnownWhateverIsMountedInIt(t *testing.T) {
	t.Parallel()
	const child = "mount -t tmpfs -o ro child snaps/1/child"
	for name, c := range map[string]struct{ before, after string }{"unmounted": {child, ":"}, "mounted": {":", child}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			s.shell("mkdir data/child snaps/1; echo one >data/f; touch data/child/note; mkfs.ext4 -q -d data img 8M >/dev/null; cp img same; mount -o loop,ro img snaps/1; " + c.before + "; publish snaps/1")
			h := drivertest.New(t, s.subject(""))
			snapshot, err := h.Driver.Take(t.Context())
			require.NoError(t, err)
			a := h.Listed(snapshot)
			h.Restart(func() { s.shell(unmount + "snaps/1; mount -o loop,ro same snaps/1; " + c.after) })
			rehold(t, h, a)
			held, err := h.Driver.Held(t.Context())
			require.NoError(t, err)
			require.Len(t, held, 1)
			require.NoError(t, held[0].Doubt)
		})
	}
}

func TestARestartCostsAnEditedMountOnlyThatFile(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("mkdir snaps/1; echo one >data/f; echo same >data/g; mkfs.ext4 -q -d data img 8M >/dev/null; mount -o loop img snaps/1; mount -o remount,ro snaps/1")
	h := drivertest.New(t, s.subject("publish %s"))
	a := h.Take()
	h.Restart(func() { s.shell("mount -o remount,rw snaps/1; echo second >snaps/1/f; mount -o remount,ro snaps/1") })
	rehold(t, h, a)
	if st, _ := lstat(s.dir); st.Mask&unix.STATX_MNT_ID_UNIQUE == 0 { // Nothing tells it from a later snapshot.
		requireDoubt(t, h, a)
		return
	}
	require.NoError(t, h.Read(a, "g"))
	require.ErrorIs(t, h.Read(a, "f"), driver.ErrGone)
}

func TestARotationOfMountsDuringAReleaseEndsNoOtherHold(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]string{"at once": "", "slowly": "exit; "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := mounting(t)
			script := `cd ` + s.dir + `; [ ! -e rotate ] || { mv rotate running; sh running; }; mark=marks/$(cat $1/f); if [ $0 = hold ]; then touch $mark; else rm -f $mark; fi`
			s.config.Hold, s.config.Release = []string{"sh", "-c", script, "hold"}, []string{"sh", "-c", script, "release"}
			s.shell("mkdir marks")
			h, a := twoImages(t, s)
			s.shell("mkdir snaps/2; mount -o loop,ro new snaps/2; publish snaps/2")
			b, err := h.Driver.Take(t.Context())
			require.NoError(t, err)
			s.shell("echo '" + unmount + "snaps/1 snaps/2; mkdir snaps/0; mount -o loop,ro old snaps/0; " + last + "mount -o loop,ro new snaps/1' >rotate")
			if last != "" {
				s.shell("rm marks/second") // The command hits it at a moment when it is mounted.
			}
			require.NoError(t, h.Driver.Release(t.Context(), a.UUID))
			if last != "" {
				s.shell("mount -o loop,ro new snaps/1")
				d := h.Driver.(*Driver)
				require.NoError(t, d.Rehold(t.Context(), b, nil))
				d.holdUnheld(t.Context())
			}
			s.shell(`ls marks; [ "$(ls marks)" = second ]`)
		})
	}
}

func TestARotatedMountIsFoundThoughNoRecordHasIt(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	h, a := twoImages(t, s)
	h.Listing(a)
	s.shelter = driver.FolderIn(t.TempDir(), "one", "")
	loseState(s, h, unmount+"snaps/1; mkdir snaps/2; mount -o loop,ro old snaps/2; mount -o loop,ro new snaps/1")
	rehold(t, h, a)
	h.ReadAll(a)
}
