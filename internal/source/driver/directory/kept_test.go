package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// loseState runs script while the source is down.
func loseState(s *site, h *drivertest.Harness, script string) *Driver {
	h.Restart(func() { s.shell("rm -r " + s.stateDir + "; " + script) })
	return h.Driver.(*Driver)
}

func TestARenamedCopyIsFoundWithoutTheState(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	loseState(s, h, "true") // A run that holds nothing must keep the record.
	require.True(t, loseState(s, h, "mv snaps/1 snaps/daily").Recognizes(a.UUID))
	rehold(t, h, a)
	h.ReadAll(a)
	requireNothingNew(t, h)
}

func TestASnapshotOnNoRecordIsInDoubtUntilItIsFound(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	h.Take()
	loseState(s, h, "mv snaps/1 attic; rm -r "+string(s.shelter))
	d := loseState(s, h, "true")
	require.ErrorIs(t, d.Rehold(t.Context(), a.Snapshot, h.Listing(a)), driver.ErrUnrecorded)
	s.shell("mv attic snaps/1")
	rehold(t, h, a)
	h.ReadAll(a)
}

func TestACopyThatIsMovedOutOfSightIsNotGone(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject(publish))
	s.shell("echo one >data/f; mkdir attic")
	a := h.Take()
	s.shell("mv snaps/1 attic/old")
	h.ReadAll(a)
}

func TestTheListBesideTheConfigMovesToTheShelter(t *testing.T) {
	t.Parallel()
	s, h := copying(t)
	s.shell("echo one >data/f")
	a := h.Take()
	list := fmt.Sprintf("%s/farsnap.toml.origins-%016x.json", s.dir, hash("one"))
	origin := map[string]any{"uuid": a.UUID, "path": []byte(s.dir + "/snaps/1"), "identity": hash(h.Driver.(*Driver).state.get().Holds[0].Identity)}
	h.Restart(func() {
		s.shell("mv snaps/1 snaps/daily; rm -r " + s.stateDir + " " + string(s.shelter))
		require.NoError(t, durable.Save(list, 1, []any{origin}))
	})
	require.True(t, loseState(s, h, "test ! -e "+list).Recognizes(a.UUID))
	rehold(t, h, a)
	h.ReadAll(a)
}

func TestATwinIsNotTakenForADeletedSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 2<<30).Mount)
	h := drivertest.New(t, s.subject("btrfs subvolume snapshot -r data %s"))
	s.shell("echo one >data/f")
	a := h.Take()
	d := loseState(s, h, "btrfs subvolume snapshot -r snaps/1 snaps/twin; btrfs subvolume delete snaps/1")
	require.False(t, d.Recognizes(a.UUID))
	require.ErrorIs(t, d.Rehold(t.Context(), a.Snapshot, h.Listing(a)), driver.ErrGone)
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
	d := loseState(s, h, "mv snaps/20200102 snaps/kept")
	rehold(t, h, head)
	require.Equal(t, "20200102000000", d.state.get().Last.Rank)
	requireNothingNew(t, h)
}

func TestAnOldStatesUnfinishedAdoptionEndsNoHold(t *testing.T) {
	t.Parallel()
	for _, copyToo := range []bool{false, true} {
		s := newSite(t, t.TempDir())
		s.markHolds()
		h := drivertest.New(t, s.subject(publish))
		h.Take()
		files := s.stateDir + "/directory.json"
		if copyToo {
			files += " " + string(s.shelter) + "/" + keptFile
		}
		s.shell("mkdir backup; echo 'cp " + files + " backup' >after-hold")
		pinned := h.Take()
		h.Restart(func() { s.shell("for f in " + files + "; do cp backup/${f##*/} $f; done; " + nextHourly) })
		h.Driver.(*Driver).MayBeOld()
		requireAdopts(t, h, "f")
		s.requireMarked("1 2 h.0")
		if !copyToo {
			s.shell("mv snaps/2 snaps/3")
		}
		rehold(t, h, pinned)
		require.NoError(t, h.Driver.(*Driver).ReleaseStrays(t.Context()))
		s.shell("[ $(ls marks | wc -l) = 3 ]")
	}
}
