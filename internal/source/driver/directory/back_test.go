package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

const snapshotAChange = "sleep 0.02; touch data/$$; btrfs subvolume snapshot -r data %s"

func TestALaterImageOfTheDiskIsOlderThanWhatFollowedTheFirst(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 300<<20)
	s := newSite(t, fs.Mount)
	h := drivertest.New(t, s.subject(snapshotAChange))
	h.Take()
	early := fs.Image()
	s.shell("for n in $(seq 40); do echo $n >data/f; sync -f .; done")
	h.Take()
	late := fs.Image()
	h.Restart(early)
	h.Take()
	h.Restart(late)
	requireOlder(t, h)
	h.Take()
}

func TestASwapAboveTheMatchIsNewThoughTheLastSnapshotIsGone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ setUp, swap string }{
		"rename": {"mv new current", "mv current new; mv old current"},
		"link":   {"ln -s new current", "ln -sfn old current"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, btrfstest.New(t, 300<<20).Mount)
			s.config.Follow += "/current/tree"
			d, err := Open(s.config, s.stateDir)
			require.NoError(t, err)
			defer d.Close()
			s.shell("cd data; mkdir -p old/tree; sleep 0.02; mkdir -p new/tree; " + c.setUp + "; btrfs subvolume snapshot -r . ../snaps/1")
			first, err := d.Take(t.Context())
			require.NoError(t, err)
			s.shell("cd data; sleep 0.02; " + c.swap + "; btrfs subvolume snapshot -r . ../snaps/2; btrfs subvolume delete ../snaps/1")
			second, err := d.Take(t.Context())
			require.NoError(t, err)
			require.True(t, second.Age.Time.After(first.Age.Time), "other file systems have only the time to go by")
		})
	}
}

func TestGoingBackToAMatchThatIsStillHeld(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject(snapshotAChange))
	good := h.Take()
	h.Take()
	s.shell("btrfs subvolume delete snaps/2")
	h.Driver.UseGuard(func() driver.Age { return driver.Age{} })
	again, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, good.UUID, again.UUID)
	require.Equal(t, good.Age.Transaction, again.Age.Transaction)
	requireNothingNew(t, h)
}
