package btrfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestOffersAreRememberedUntilAnUnmount(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	d, err := Open(fs.Config())
	require.NoError(t, err)
	defer func() { require.NoError(t, d.Close()) }()
	var taken []driver.Snapshot
	take := func() {
		s, err := d.Take(t.Context())
		require.NoError(t, err)
		taken = append(taken, s)
	}
	afterRestart := func(between ...func()) (never []bool) {
		require.NoError(t, d.Close())
		for _, step := range between {
			step()
		}
		d, err = Open(fs.Config())
		require.NoError(t, err)
		for _, s := range taken {
			never = append(never, d.NeverOffered(s.UUID))
		}
		return never
	}
	take()
	take()
	take()
	require.Equal(t, []bool{true, true, true}, afterRestart())
	require.NoError(t, d.NoteOffer(taken[1].UUID))
	require.NoError(t, d.NoteOffer(taken[0].UUID))
	require.Equal(t, []bool{false, false, true}, afterRestart())

	d.mount[0]++
	require.NoError(t, d.setOffered(0))
	require.Equal(t, []bool{false, false, false}, afterRestart(), "with the mark of another boot")
	take()
	require.Equal(t, []bool{false, false, false, true}, afterRestart())
	require.NoError(t, unix.Removexattr(fs.Config().Snapshots, offeredName))
	require.Equal(t, []bool{false, false, false, false}, afterRestart(), "without a mark")
	take()
	require.Equal(t, []bool{false, false, false, false, true}, afterRestart())
	require.Equal(t, []bool{false, false, false, false, false}, afterRestart(fs.Remount), "the disk may be an old image")
}
