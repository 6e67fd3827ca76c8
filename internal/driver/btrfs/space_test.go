package btrfs

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/driver"
	"farsnap/internal/driver/btrfs/btrfstest"
	"farsnap/internal/driver/drivertest"
)

const mib = 1 << 20

func writeRandom(t *testing.T, name string, size int) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	require.NoError(t, os.WriteFile(name, data, 0o644))
}

// measured waits for a measurement that starts after the call.
func measured(t *testing.T, h *drivertest.Harness) (space driver.Space) {
	m := &h.Driver.(*Driver).meter
	m.stop()
	m.last, m.due = nil, time.Time{}
	require.Eventually(t, func() bool {
		var err error
		space, err = h.Driver.Space(t.Context())
		return err != nil || space.Held >= 0
	}, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, space.Held, int64(0))
	return space
}

func TestSpaceCountsWhatOnlyHoldsKeep(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	at := func(name string) string { return fs.Subvolume + "/" + name }
	for name, size := range map[string]int{"first": 1, "both": 2, "stays": 4, "cloned": 8} {
		writeRandom(t, at(name), size*mib)
	}
	a := h.Take()
	writeRandom(t, at("first"), 16*mib)
	b := h.Take()
	shell(t, fs.Subvolume, "cp --reflink=always cloned ../elsewhere; rm first both cloned")
	c := h.Take()

	space := measured(t, h)
	require.EqualValues(t, 19*mib, space.Held)
	require.Equal(t, driver.SnapshotSpace{Referenced: 3 * mib, Exclusive: 1 * mib}, space.Snapshots[a.UUID])
	require.Equal(t, driver.SnapshotSpace{Referenced: 18 * mib, Exclusive: 16 * mib}, space.Snapshots[b.UUID])
	require.Zero(t, space.Snapshots[c.UUID])

	fs.Btrfs("balance", "start", "--full-balance", fs.Mount)
	require.Equal(t, space.Snapshots, measured(t, h).Snapshots, "after a balance")

	require.NoError(t, os.Remove(fs.Mount+"/elsewhere"))
	fs.Btrfs("subvolume", "snapshot", "-r", h.Path(a.Snapshot), fs.Mount+"/theirs")
	require.EqualValues(t, 16*mib, measured(t, h).Held, "with a snapshot of the site's")
	fs.Btrfs("subvolume", "delete", fs.Mount+"/theirs")
	require.EqualValues(t, 27*mib, measured(t, h).Held, "before btrfs has cleaned that up")

	h.Release(b)
	space, err := h.Driver.Space(t.Context())
	require.NoError(t, err)
	require.Contains(t, []int64{-1, 11 * mib}, space.Held, "never the figure from before a release")
	require.Equal(t, driver.SnapshotSpace{Referenced: 11 * mib, Exclusive: 11 * mib}, measured(t, h).Snapshots[a.UUID])

	fs.Btrfs("subvolume", "delete", fs.Subvolume)
	fs.Btrfs("subvolume", "create", fs.Subvolume)
	h.Take()
	require.EqualValues(t, 15*mib, measured(t, h).Held, "after the subvolume was replaced")
}

func TestSpaceAgreesWithWhatAReleaseFrees(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	const files = 3 * sampleSize
	for i := range files {
		writeRandom(t, fmt.Sprintf("%s/%d", fs.Subvolume, i), 4096<<(i%3))
	}
	a := h.Take()
	shell(t, fs.Subvolume, "find . -type f -delete")
	h.Take()
	before := measured(t, h)
	require.False(t, before.Freeing)
	r, err := h.Driver.Open(t.Context(), a.UUID, a.Ref("0"))
	require.NoError(t, err)
	h.Release(a)
	fs.Btrfs("filesystem", "sync", fs.Mount)
	require.True(t, measured(t, h).Freeing, "while a file is open")
	require.NoError(t, r.Close())
	fs.Btrfs("filesystem", "sync", fs.Mount) // wakes the cleaner
	after := measured(t, h)
	for deadline := time.Now().Add(2 * time.Minute); after.Freeing && time.Now().Before(deadline); after = measured(t, h) {
		time.Sleep(10 * time.Millisecond)
	}
	require.InEpsilon(t, after.Free-before.Free, before.Held, 0.1) // six standard errors
}

func TestSpaceCountsInlineFiles(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	h.Take()
	writeRandom(t, fs.Subvolume+"/small", 1000)
	s := h.Take()
	writeRandom(t, fs.Subvolume+"/small", 500)
	h.Take()
	space := measured(t, h)
	require.EqualValues(t, 1000+inlineStart, space.Held)
	require.Equal(t, space.Held, space.Snapshots[s.UUID].Exclusive)
}
