package directory

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/reign"
)

const rotate = "for n in 3 2 1 0; do [ ! -e snaps/h.$n ] || mv snaps/h.$n snaps/h.$((n + 1)); done; "

var nextHourly = rotate + fmt.Sprintf(publish, "snaps/h.0")

// markHolds gives the site holds that follow renames. Each command runs the scripts before-VERB and after-VERB once, if they exist.
func (s *site) markHolds() {
	script := `cd ` + s.dir + `; once() { [ ! -e $1 ] || { mv $1 running; sh running; }; }; once before-$0; mark=marks/$(stat -c %d-%i "$1")
		if [ $0 = hold ]; then touch $mark; else rm -f $mark; fi; once after-$0`
	s.config.Hold, s.config.Release = []string{"sh", "-c", script, "hold"}, []string{"sh", "-c", script, "release"}
	s.shell("mkdir marks; echo one >data/f")
}

func (s *site) requireMarked(names string) {
	s.t.Helper()
	s.shell(`cd snaps; held=$(for n in *; do [ ! -e ../marks/$(stat -c %d-%i $n) ] || echo $n; done | xargs); echo "held: $held"; [ "$held" = "` + names + `" ]`)
}

func TestAHoldOutOfSightStandsForNoOtherAtItsPath(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	s.shell("mkdir old; mount -t tmpfs none old; mount --bind old snaps; " + nextHourly)
	requireAdopts(t, h, "f")
	s.shell(unmount + "snaps; " + nextHourly)
	taken, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	s.requireMarked("h.0")
	require.NoError(t, h.Driver.Release(t.Context(), taken.UUID))
	s.requireMarked("")
}

func TestAnUnfinishedAdoptionStandsForNoOtherAtItsPath(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	s.shell(nextHourly + "; echo touch snaps/h.0/late >after-hold")
	requireRefused(t, h, "h.0", errEdited)
	h.Restart(func() { s.shell(nextHourly) })
	requireAdopts(t, h, "f")
	s.requireMarked("h.0 h.1")
	require.NoError(t, h.Driver.(driver.Reholder).ReleaseStrays(t.Context()))
	s.requireMarked("h.0")
}

func TestARotationDuringAnAdoptionLeaksNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(publish))
	h.Take()
	s.shell(nextHourly + "; echo '" + rotate + "' >after-hold")
	requireRefused(t, h, "h.0", errMoved)
	s.requireMarked("1")
}

func TestARotationDuringAReleaseEndsNoOtherHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	s.shell(nextHourly)
	first, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	s.shell(nextHourly)
	requireAdopts(t, h, "f")
	s.shell("echo '" + rotate + "' >before-release")
	require.NoError(t, h.Driver.Release(t.Context(), first.UUID))
	s.requireMarked("h.1")
}

func TestACopyWithoutAnIdentityIsFollowedByItsSeal(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "bindfs")
	s := mounting(t)
	s.shell("echo one >data/f; mkdir client; bindfs snaps client")
	s.config.Follow = s.dir + "/client/*"
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	s.shell("mv snaps/1 snaps/old; mkdir snaps/1; stat --cached=never client/1")
	require.NoError(t, h.Read(a, "f"))
}

func TestALossOfStateGivesNoSnapshotMoreTime(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	loseState(s, h, "true")
	rehold(t, h, a)
	held, err := h.Driver.Held(t.Context())
	require.NoError(t, err)
	require.Equal(t, a.Made, held[0].Made)
}

func TestAReleaseThatTheFenceStoppedIsStillDue(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	commands := s.logCommands()
	h := drivertest.New(t, s.subject(publish))
	h.Take()
	r, err := reign.Place(s.dir+"/machines").Found(0, &pb.SourceMachine{})
	require.NoError(t, err)
	h.Driver.(*Driver).UseFence(r)
	s.shell("rm -r snaps/1; mv machines away; touch data/f; " + nextHourly)
	_, err = h.Driver.Take(t.Context())
	require.Error(t, err)
	s.shell("mv away machines")
	requireAdopts(t, h, "f")
	require.Equal(t, "hold 1|release 1|hold h.0|", commands())
}

func TestARotationBeforeAHoldCommandLeaksNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(publish))
	h.Take()
	s.shell(nextHourly + "; echo '" + rotate + "mkdir snaps/h.0' >before-hold")
	requireRefused(t, h, "h.0", errMoved)
	s.requireMarked("1")
}

func TestACachedNameHidesNoRotation(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	testenv.NeedPrograms(t, "bindfs")
	s := mounting(t)
	commands := s.logCommands()
	s.shell("echo one >data/f; mkdir client; bindfs -o attr_timeout=600,entry_timeout=600 snaps client")
	s.config.Follow = s.dir + "/client/*"
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	s.shell("stat client/1; mv snaps/1 snaps/old; mkdir snaps/1")
	require.NoError(t, h.Read(a, "f"))
	s.shell("stat client/old; mv snaps/old snaps/older; mkdir snaps/old")
	require.NoError(t, h.Driver.Release(t.Context(), a.UUID))
	require.Equal(t, "hold 1|release older|", commands())
}

func TestARotationDuringARenewalLeaksNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	d := h.Driver.(*Driver)
	s.shell(nextHourly)
	requireAdopts(t, h, "f")
	renewDuringRotation := func() {
		s.shell("echo '" + rotate + "mkdir snaps/h.0' >before-hold")
		d.renew(t.Context())
		requireRefused(t, h, "h.0", errUnsealed)
	}
	renewDuringRotation()
	s.requireMarked("h.0 h.1") // A state that is lost may have held it for a job.
	require.NoError(t, d.ReleaseStrays(t.Context()))
	s.requireMarked("h.1")
	renewDuringRotation()
	s.requireMarked("h.2")
}

func TestASweepKeepsAHoldWhoseNameItCannotLearn(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	d := h.Driver.(*Driver)
	s.shell(nextHourly)
	requireAdopts(t, h, "f")
	d.state.amend(func(s *state) { s.Holds[0].Ready, s.Holds[0].Inherited = false, true })
	s.shell(rotate + "mkdir snaps/h.0")
	d.probes.stuck.Store(d.state.get().Holds[0].Manifest.String(), true)
	require.NoError(t, d.ReleaseStrays(t.Context()))
	d.probes.stuck.Clear()
	require.NoError(t, d.sweep(t.Context(), isAbandoned))
	s.requireMarked("")
}

func TestAnUnfinishedAdoptionWithOnlyANameLeaksNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	for range 2 {
		s.shell(nextHourly)
		requireAdopts(t, h, "f")
	}
	h.Driver.(*Driver).state.amend(func(s *state) {
		s.Holds[1] = hold{Manifest: s.Holds[1].Manifest, Taken: s.Holds[1].Taken, Path: s.Holds[1].Path}
	})
	h.Restart(func() { s.shell(nextHourly) })
	requireAdopts(t, h, "f")
	require.NoError(t, h.Driver.(*Driver).ReleaseStrays(t.Context()))
	s.requireMarked("h.0 h.2")
}

func TestARotationDuringTheFirstHoldOfARunLeaksNoHold(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	s.shell(nextHourly + "; echo '" + rotate + "mkdir snaps/h.0' >before-hold")
	requireRefused(t, h, "h.0", errMoved)
	require.NoError(t, h.Driver.(*Driver).ReleaseStrays(t.Context()))
	s.requireMarked("")
}

func TestANewHoldCommandIsRunOnWhatIsHeld(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.shell("echo one >data/f")
	h := drivertest.New(t, s.subject(publish))
	h.Take()
	h.Restart(s.markHolds)
	d := h.Driver.(*Driver)
	d.holdUnheld(t.Context())
	s.requireMarked("1")
	s.shell("rm marks/*")
	d.holdUnheld(t.Context())
	s.requireMarked("") // Once is enough.
}

func TestAReleaseEndsNoHoldOnTheSameSnapshotByAnotherPath(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.markHolds()
	h := drivertest.New(t, s.subject(publish))
	first := h.Take()
	h.Restart(func() {
		s.shell("mkdir other; mount --bind snaps other")
		s.config.Follow = s.dir + "/other/*"
	})
	h.Driver.UseGuard(func() driver.Age { return driver.Age{} }) // as with --allow-older
	_, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.NoError(t, h.Driver.Release(t.Context(), first.UUID))
	s.requireMarked("1")
}

func TestAGoneHoldsNameIsReleasedOnlyOnceAllHoldsAreKnown(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(""))
	for range 2 {
		s.shell(nextHourly)
		requireAdopts(t, h, "f")
	}
	// A run that this state knows nothing of has held what is now h.1.
	h.Restart(func() {
		s.shell("rm -r marks/* snaps/h.1; " + nextHourly + "; touch marks/$(stat -c %d-%i snaps/h.0); " + nextHourly)
	})
	requireAdopts(t, h, "f")
	s.requireMarked("h.0 h.1")
}

func TestARestartForgetsNoFailedRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.shell("echo one >data/f")
	s.config.Hold, s.config.Release = []string{"true"}, []string{"false"}
	h := drivertest.New(t, s.subject(publish))
	require.Error(t, h.Driver.Release(t.Context(), h.Take().UUID))
	h.Restart(func() {})
	late, err := h.Driver.(*Driver).lateReleases(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, late)
}

func TestARecycledCopyIsHeldThoughAnOldRecordHasIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.markHolds()
	h := drivertest.New(t, s.subject(publish))
	h.Take()
	h.Restart(func() { s.shell("rm marks/*; echo second >snaps/1/f; publish snaps/1; mv snaps/1 snaps/2") })
	requireAdopts(t, h, "f")
	s.requireMarked("2")
}

func TestACopyIsFollowedThroughALinkAndOutOfItsFolder(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.shell("echo one >data/f; mkdir -p mnt/pool; mount -t tmpfs none mnt/pool; mkdir mnt/pool/snaps mnt/pool/old; rmdir snaps; ln -s mnt/pool/snaps snaps")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	for _, move := range [][2]string{{"snaps/1", "snaps/2"}, {"snaps/2", "snaps/3"}, {"snaps/3", "mnt/pool/old/3"}, {"mnt/pool/old/3", "mnt/pool/old/4"}} {
		s.shell("mv " + move[0] + " " + move[1])
		require.NoError(t, h.Read(a, "f"), move)
		require.Equal(t, s.dir+"/"+move[1], string(h.Driver.(*Driver).state.get().Holds[0].Path))
	}
}

func TestARotatedCopyIsFoundThoughNoRecordHasIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	s.shell("echo one >data/f")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	s.shelter = driver.FolderIn(t.TempDir(), "one", "")
	loseState(s, h, "mv snaps/1 snaps/2; "+fmt.Sprintf(publish, "snaps/1"))
	require.True(t, h.Driver.(*Driver).Recognizes(a.UUID))
	rehold(t, h, a)
	h.ReadAll(a)
}

func TestANewHoldCommandThatMissesIsRunAgainAndOneThatFailsIsAProblem(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir())
	h := drivertest.New(t, s.subject(""))
	s.shell("echo one >data/f; " + nextHourly)
	requireAdopts(t, h, "f")
	d := h.Driver.(*Driver)
	d.doubtHeld(&d.state.get().Holds[0]) // as an earlier release left it
	d.RenewHolds(t.Context())
	h.Restart(func() { s.config.Hold, s.config.Release = []string{"false"}, []string{"false"} })
	h.Driver.(*Driver).holdUnheld(t.Context())
	require.Len(t, h.Driver.Problems(), 1)

	h.Restart(s.markHolds)
	s.shell("echo '" + rotate + "' >before-hold")
	for range 2 {
		h.Driver.(*Driver).holdUnheld(t.Context())
	}
	s.requireMarked("h.1")
	require.Empty(t, h.Driver.Problems())
}

func TestOnlyABreakLetsTheReleaseOfAnUnseenSnapshotFail(t *testing.T) {
	t.Parallel()
	s := mounting(t)
	s.config.Hold, s.config.Release = []string{"ls"}, []string{"ls"}
	s.shell("echo one >data/f; mount -t tmpfs none snaps")
	h := drivertest.New(t, s.subject(publish))
	a := h.Take()
	s.shell(unmount + "snaps")
	require.Error(t, h.Driver.Release(t.Context(), a.UUID))
	require.NoError(t, h.Driver.Release(driver.AsBreak(t.Context()), a.UUID))
}

// rotating is a listing that rotates the names when it is first asked for a file.
type rotating struct {
	driver.Listing
	rotate func()
}

func (r rotating) Lookup(dir tree.Ino, name string) (tree.Entry, error) {
	r.rotate()
	return r.Listing.Lookup(dir, name)
}

func TestARotationDuringARecoveryLosesNoCopy(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	listing := rotating{h.Listing(a), sync.OnceFunc(func() { s.shell("sleep 0.05; mv snaps/1 snaps/2") })}
	require.NoError(t, loseState(s, h, "true").Rehold(t.Context(), a.Snapshot, listing))
	require.NoError(t, h.Read(a, "f"))
}
