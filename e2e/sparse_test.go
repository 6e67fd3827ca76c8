package e2e

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func TestHolesCostNothing(t *testing.T) {
	const size, island = 100 << 40, 1 << 20
	s := newSite(t)
	file, err := os.Create(s.live("sparse"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	islands := map[int64][]byte{}
	for _, offset := range []int64{4096, 7<<40 + 12345, size - 2*island} {
		islands[offset] = make([]byte, island)
		_, _ = rand.Read(islands[offset])
		_, err := file.WriteAt(islands[offset], offset)
		require.NoError(t, err)
	}
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 2, Workers: 1, HoldBudget: 1 << 20})
	view := s.mount("worker-0", "--pin", "old", "--read-timeout", "20s")
	require.NoError(t, file.Chmod(0o600)) // The stub then outlives a snapshot.
	s.snapshot()

	moved := s.Moved(func() {
		for offset := range islands {
			_, err := file.WriteAt(make([]byte, island), offset)
			require.NoError(t, err)
		}
		_, err := file.WriteAt([]byte("new"), 50<<40)
		require.NoError(t, err)
		s.snapshot()
		s.awaitHeld(func(held []uint64) bool { return slices.Equal(held, []uint64{3}) })
	})
	assert.InDelta(t, len(islands)*island, moved, island/2, "evacuation moves the data alone")

	s.link(lab.LinkCut)
	old, err := os.Open(view + "/sparse")
	require.NoError(t, err)
	defer old.Close()
	requireAt := func(offset int64, want []byte) {
		got := make([]byte, len(want))
		_, err := old.ReadAt(got, offset)
		require.NoError(t, err)
		require.True(t, slices.Equal(want, got), "other bytes at %d", offset)
	}
	for offset, data := range islands {
		before := min(offset, island)
		requireAt(offset-before, slices.Concat(make([]byte, before), data, make([]byte, island)))
	}
	requireAt(50<<40, make([]byte, island))

	// cp finds the data with SEEK_DATA and SEEK_HOLE.
	shell(t, `timeout 60 cp "$1" "$2"`, view+"/sparse", s.live("copy"))
	old, err = os.Open(s.live("copy"))
	require.NoError(t, err)
	defer old.Close()
	for offset, data := range islands {
		requireAt(offset-1, slices.Concat([]byte{0}, data, make([]byte, island)))
	}
	assert.Zero(t, warmed(t, s.Command("worker-0", "warm", "--pin", "old", "sparse")).MissingBytes)
}
