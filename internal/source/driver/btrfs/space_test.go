package btrfs

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
)

const (
	mib    = 1 << 20
	leaves = 64 << 10 // more than the trees of a few files take
)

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
	require.InDelta(t, 19*mib, space.Held, leaves)
	cost := func(space driver.Space, s *drivertest.Taken, referenced, exclusive int) {
		t.Helper()
		require.InDelta(t, referenced, space.Snapshots[s.UUID].Referenced, leaves)
		require.InDelta(t, exclusive, space.Snapshots[s.UUID].Exclusive, leaves)
	}
	cost(space, a, 3*mib, 1*mib)
	cost(space, b, 18*mib, 16*mib)
	require.Zero(t, space.Snapshots[c.UUID])
	require.InDelta(t, 1*mib, space.Snapshots[a.UUID].Last, leaves)
	require.InDelta(t, 18*mib, space.Snapshots[b.UUID].Last, leaves)

	fs.Btrfs("balance", "start", "--full-balance", fs.Mount)
	require.InDelta(t, 19*mib, measured(t, h).Held, leaves, "after a balance")

	require.NoError(t, os.Remove(fs.Mount+"/elsewhere"))
	fs.Btrfs("subvolume", "snapshot", "-r", h.Path(a.Snapshot), fs.Mount+"/theirs")
	require.InDelta(t, 16*mib, measured(t, h).Held, leaves, "with a snapshot of the site's")
	fs.Btrfs("subvolume", "delete", fs.Mount+"/theirs")
	require.InDelta(t, 27*mib, measured(t, h).Held, leaves, "before btrfs has cleaned that up")

	h.Release(b)
	space, err := h.Driver.Space(t.Context())
	require.NoError(t, err)
	require.Less(t, space.Held, int64(11*mib+leaves), "never the figure from before a release")
	cost(measured(t, h), a, 11*mib, 11*mib)

	fs.Btrfs("subvolume", "delete", fs.Subvolume)
	fs.Btrfs("subvolume", "create", fs.Subvolume)
	h.Take()
	require.InDelta(t, 15*mib, measured(t, h).Held, leaves, "after the subvolume was replaced")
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
	require.Zero(t, before.Freeing)
	r, err := h.Driver.Open(t.Context(), a.UUID, a.Ref("0"))
	require.NoError(t, err)
	h.Release(a)
	fs.Btrfs("filesystem", "sync", fs.Mount)
	require.NotZero(t, measured(t, h).Freeing, "while a file is open")
	require.NoError(t, r.Close())
	fs.Btrfs("filesystem", "sync", fs.Mount) // wakes the cleaner
	after := measured(t, h)
	for deadline := time.Now().Add(2 * time.Minute); !after.Freeing.IsZero() && time.Now().Before(deadline); after = measured(t, h) {
		time.Sleep(10 * time.Millisecond)
	}
	require.InEpsilon(t, after.Free-before.Free, before.Held, 0.15) // Held is sampled, and counts leaves too.
}

// Newer kernels remove the group themselves, so this bites only on one such as 6.1.
func TestAReleaseLeavesNoQuotaGroup(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	shell(t, fs.Mount, "btrfs quota enable .; btrfs quota rescan -W .")
	h := drivertest.New(t, childSubvolume(t, fs))
	groups := func() string {
		shell(t, fs.Mount, "btrfs qgroup show --sync . | awk '{print $1}' >groups")
		text, err := os.ReadFile(fs.Mount + "/groups")
		require.NoError(t, err)
		return string(text)
	}
	before := groups()
	writeRandom(t, fs.Subvolume+"/file", mib)
	taken := h.Take()
	require.NotEqual(t, before, groups())
	h.Release(taken)
	shell(t, fs.Mount, "btrfs filesystem sync .; btrfs subvolume sync .")
	require.Zero(t, measured(t, h).Freeing)
	require.Equal(t, before, groups())

	// The source stops before the clean-up. Newer kernels keep no group, so only the note shows there.
	h.Release(h.Take())
	h.Restart(func() { shell(t, fs.Mount, "btrfs filesystem sync .; btrfs subvolume sync .") })
	require.Len(t, notedReleases(h.Driver.(*Driver).dir()), 1)
	require.Zero(t, measured(t, h).Freeing)
	require.Equal(t, before, groups())
	require.Empty(t, notedReleases(h.Driver.(*Driver).dir()))
}

// TestSpaceCountsLeaves has files so small that all of their bytes are in the
// tree, and takes the truth from the file system's quota groups.
func TestSpaceCountsLeaves(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	const files = 6000
	var older *drivertest.Taken
	for _, stride := range []int{1, 1, 7, 100} {
		for i := 0; i < files; i += stride {
			writeRandom(t, fmt.Sprintf("%s/%d", fs.Subvolume, i), 300)
		}
		newer := h.Take()
		if older != nil {
			shell(t, fs.Mount, "btrfs quota enable .; btrfs quota rescan -W .; btrfs qgroup show --sync --raw -f "+h.Path(older.Snapshot)+" | awk 'END {print $3}' >exclusive; btrfs quota disable .")
			text, err := os.ReadFile(fs.Mount + "/exclusive")
			require.NoError(t, err)
			var exclusive int64
			_, err = fmt.Sscan(string(text), &exclusive)
			require.NoError(t, err)
			require.InEpsilon(t, exclusive, measured(t, h).Held, 0.5, "one file in %d overwritten", stride)
			h.Release(older)
			shell(t, fs.Mount, "btrfs filesystem sync .; btrfs subvolume sync .")
		}
		older = newer
	}
}
