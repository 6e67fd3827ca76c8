package btrfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

// follower plays the site and the source's guard.
type follower struct {
	*drivertest.Harness
	t         *testing.T
	fs        *btrfstest.FS
	published driver.Age
}

func newFollower(t *testing.T) *follower {
	f := &follower{t: t, fs: btrfstest.New(t, 300<<20)}
	cfg := f.fs.Config()
	cfg.Follow = f.fs.Mount + "/site-*"
	s := subject(t, f.fs, cfg)
	open := s.Open
	s.Open = func() driver.Driver {
		d := open()
		d.UseGuard(func() driver.Age { return f.published })
		return d
	}
	f.Harness = drivertest.New(t, s)
	return f
}

func (f *follower) snapshot(name string) {
	shell(f.t, f.fs.Mount, "sleep 0.02; echo "+name+" >data/"+name+"; btrfs subvolume snapshot -r data site-"+name)
}

func (f *follower) publishes(name string) *drivertest.Taken {
	f.t.Helper()
	taken := f.Take()
	require.Contains(f.t, taken.Truth, name)
	require.False(f.t, taken.Age.Before(f.published), "the source would refuse it")
	f.published = taken.Age
	return taken
}

func (f *follower) answers(want error) {
	f.t.Helper()
	_, err := f.Driver.Take(f.t.Context())
	require.ErrorIs(f.t, err, want)
}

func TestGoingBackToASnapshotThatIsStillHeld(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.snapshot("good")
	first := f.publishes("good")
	f.snapshot("bad")
	bad := f.publishes("bad")
	shell(t, f.fs.Mount, "mv site-bad aside")
	f.answers(driver.ErrOlder)

	f.published = driver.Age{}
	again := f.publishes("good")
	require.NotContains(t, again.Truth, "bad")
	f.Restart(func() {})
	f.answers(driver.ErrNothingNew)
	held, err := f.Driver.Held(t.Context())
	require.NoError(t, err)
	require.Equal(t, []driver.Snapshot{first.Snapshot, bad.Snapshot, again.Snapshot}, held)

	shell(t, f.fs.Mount, "mv aside site-bad")
	f.publishes("bad")
}

func TestFollowingGoesOnAfterTheDiskIsRestored(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.snapshot("1")
	restore := f.fs.Image()
	shell(t, f.fs.Subvolume, "for n in $(seq 40); do echo $n >f; sync -f .; done")
	f.snapshot("2")
	lost := f.publishes("2")
	undo := f.fs.Image()

	f.Restart(restore)
	f.answers(driver.ErrOlder)
	f.snapshot("3")
	require.Less(t, f.publishes("3").Age.Transaction, lost.Age.Transaction)

	f.Restart(undo)
	f.Release(lost)
	f.answers(driver.ErrOlder) // Its transaction is higher, but it is older.
	f.snapshot("4")
	f.publishes("4")
}

func TestGoingBackToTheLatestHoldOfARestoredDisk(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.snapshot("kept")
	f.publishes("kept")
	restore := f.fs.Image()
	f.snapshot("lost")
	f.publishes("lost")
	f.Restart(restore)
	f.answers(driver.ErrOlder)

	f.published = driver.Age{}
	require.NotContains(t, f.publishes("kept").Truth, "lost")
	f.answers(driver.ErrNothingNew)
	f.published = driver.Age{}
	f.answers(driver.ErrNothingNew)
}
