package disk

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWritesGoRoundADiskThatLagsUntilItRecovers(t *testing.T) {
	t.Parallel()
	s := newShelf(t, 3, 64<<20)
	lagging := func() bool { return s.Parts()[0].Lag != nil }
	s.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(1500 * time.Millisecond)
		}
		return nil
	})
	// The writes don't wait for each other, so that the sound disks always have a pace.
	ids, results := scattered(6000, 100), make(chan error, 6000)
	sent := 0
	for ; !lagging(); sent++ {
		require.Less(t, sent, len(ids), "the disk was never found to lag")
		s.Put(frameOf(ids[sent]), 1, Bulk, func(err error) { results <- err })
		time.Sleep(10 * time.Millisecond)
	}
	for range sent {
		require.NoError(t, <-results)
	}
	require.False(t, s.Lags(), "the other disks keep up")

	onFirst := func() int { return present(t, s.bays[0].disk(forReads), s.fill(scattered(100, 100))) }
	require.Zero(t, onFirst())
	require.Empty(t, s.unreadable(ids[:sent]))

	s.fault.Store(nil)
	require.Eventually(t, func() bool { return !lagging() }, 2*time.Minute, watchTick)
	require.NotZero(t, onFirst())
}
