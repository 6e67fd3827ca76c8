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

func TestGoingBackToAMatchThatIsStillHeld(t *testing.T) {
	t.Parallel()
	s := newSite(t, btrfstest.New(t, 300<<20).Mount)
	h := drivertest.New(t, s.subject(snapshotAChange))
	good := h.Take()
	h.Take()
	s.shell("btrfs subvolume delete snaps/2")
	h.Driver.(driver.Follower).UseGuard(func() driver.Age { return driver.Age{} })
	again, err := h.Driver.Take(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, good.UUID, again.UUID)
	require.Equal(t, good.Age.Transaction, again.Age.Transaction)
	requireNothingNew(t, h)
}
