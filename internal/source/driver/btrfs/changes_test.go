package btrfs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
	"farsnap/internal/source/driver/drivertest"
	"farsnap/internal/source/driver/history"
)

var histories = flag.Int("histories", 3, "how many random histories to try")

// TestRandomHistories holds the diff against a brute-force walk. A seed sets the
// layout, the mount options and the operations, but not how they race.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			options := []string{"defaults", "compress-force=zstd", "nodatacow"}[(seed+seed/3)%3]
			fs := btrfstest.New(t, imageSize, options)
			h := drivertest.New(t, layouts[seed%3].subject(t, fs))
			random := rand.New(rand.NewPCG(seed, 1))
			mutator := history.NewMutator(h.Live, seed)
			mutate := func(n int) error { _, err := mutator.Mutate(n); return err }
			require.NoError(t, mutate(300))
			held := []*drivertest.Taken{h.Take()}
			for range 12 {
				require.NoError(t, mutate([]int{1, 10, 100}[random.IntN(3)]))
				stop := func() {}
				switch random.IntN(8) {
				case 0:
					h.Restart(fs.Remount)
					require.NoError(t, mutate(30))
				case 1:
					fs.Btrfs("balance", "start", "--full-balance", fs.Mount)
				case 2:
					stop = meanwhile(t, exec.Command("btrfs", "balance", "start", "--full-balance", fs.Mount).Run, 1)
				case 3, 4, 5:
					stop = meanwhile(t, func() error { return mutate(5) }, 60)
				}
				newest := h.Take()
				for _, older := range held {
					h.Changes(older, newest)
				}
				stop()
				if held = append(held, newest); len(held) > 3 {
					i := random.IntN(3)
					h.ReadAll(held[i])
					h.Release(held[i])
					held = slices.Delete(held, i, i+1)
				}
			}
		})
	}
}

// meanwhile repeats do, up to a limit, until stop is called.
func meanwhile(t *testing.T, do func() error, limit int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		for i := 0; i < limit && err == nil && ctx.Err() == nil; i++ {
			err = do()
		}
		return err
	})
	t.Cleanup(func() { _ = group.Wait() })
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

// TestWritersRacingSnapshots overwrites in place while a snapshot is taken, and
// not before the next. A write can then have its times in the one and its bytes
// only in the other.
func TestWritersRacingSnapshots(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	const count, size = 300, 8192
	var writes []func() error
	for i := range count {
		name := fmt.Sprintf("%s/%d", fs.Subvolume, i)
		writeRandom(t, name, size)
		f, err := os.OpenFile(name, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { f.Close() })
		mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapped)) })
		writes = append(writes, func() error { mapped[rand.IntN(size)]++; return nil }, func() error {
			_, err := f.WriteAt([]byte{byte(rand.Int())}, rand.Int64N(size))
			return err
		})
	}
	older := h.Take()
	for range 20 {
		stop := meanwhile(t, func() error {
			time.Sleep(20 * time.Microsecond)
			return writes[rand.IntN(len(writes))]()
		}, 5000)
		raced := h.Take()
		stop()
		quiet := h.Take()
		h.Changes(older, raced)
		h.Changes(raced, quiet)
		h.Release(older)
		h.Release(raced)
		older = quiet
	}
}

// TestSiteSnapshotsInsideTheSubvolume has a directory change in the very
// transaction of the older snapshot, after the tree was copied, and never again.
func TestSiteSnapshotsInsideTheSubvolume(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize, "noatime")
	cfg := fs.Config()
	cfg.Follow = fs.Subvolume + "/site/*"
	h := drivertest.New(t, subject(t, fs, cfg))
	shell(t, fs.Subvolume, "mkdir site; btrfs subvolume snapshot -r . site/1")
	a := h.Take()
	shell(t, fs.Subvolume, "btrfs subvolume snapshot -r . site/2")
	b := h.Take()
	require.Contains(t, h.Changes(a, b), b.Inos["site/1"])
}

func TestOnlyWhatChangedIsEmitted(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "mkdir big; seq 3000 | (cd big; xargs touch); seq 9999 >moved; seq 9999 >mode; echo inline >small")
	a := h.Take()
	shell(t, fs.Subvolume, "mv big bigger; mv moved bigger; chmod 600 mode; ln small link; rm bigger/1500")
	changes := h.Changes(a, h.Take())
	require.Len(t, changes, 6)
	for _, name := range []string{"moved", "mode", "small"} {
		require.True(t, changes[a.Inos[name]].SameContents, name)
	}
}

// TestEmptiedLeaves removes runs of every length, so that some leave no rewritten
// leaf near them.
func TestEmptiedLeaves(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	const files = 24_000
	name := func(i int) string { return fmt.Sprintf("%s/d/%040d", fs.Subvolume, i) }
	require.NoError(t, os.Mkdir(fs.Subvolume+"/d", 0o755))
	for i := range files {
		require.NoError(t, unix.Mknod(name(i), unix.S_IFIFO|0o644, 0))
	}
	first := h.Take()
	older := first
	for _, run := range [][2]int{{0, 1}, {2000, 2200}, {3000, 12_000}, {files - 3000, files}, {1, 1900}} {
		for i := run[0]; i < run[1]; i++ {
			require.NoError(t, os.Remove(name(i)))
		}
		newer := h.Take()
		require.Len(t, h.Changes(older, newer), run[1]-run[0]+1)
		older = newer
	}
	require.NoError(t, os.RemoveAll(fs.Subvolume+"/d"))
	require.Len(t, h.Changes(first, h.Take()), files+2)
}

func TestReusedInodeNumbers(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "echo one >a; mkdir d; mkdir e; touch d/1 d/2 e/3; touch -d @9 a")
	a := h.Take()
	shell(t, fs.Subvolume, "rm -r a d e")
	h.Restart(fs.Remount)
	shell(t, fs.Subvolume, "echo two >a; touch d; mkdir e; touch -d @9 a")
	b := h.Take()
	for _, name := range []string{"a", "d", "e"} {
		require.Equal(t, a.Inos[name], b.Inos[name], "btrfs should reuse the number")
	}
	require.False(t, h.Changes(a, b)[b.Inos["a"]].SameContents)
	_, err := h.Driver.Open(t.Context(), b.UUID, a.Ref("a"))
	require.ErrorIs(t, err, driver.ErrGone)
}

func TestOrphans(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Subvolume, "seq 9999 >open; mkdir dir")
	a := h.Take()
	for _, name := range []string{"/open", "/dir"} {
		f, err := os.Open(fs.Subvolume + name)
		require.NoError(t, err)
		defer f.Close()
		require.NoError(t, os.Remove(f.Name()))
	}
	unnamed, err := os.OpenFile(fs.Subvolume, unix.O_TMPFILE|os.O_RDWR, 0o644)
	require.NoError(t, err)
	defer unnamed.Close()
	_, err = unnamed.WriteString("no name yet")
	require.NoError(t, err)
	b := h.Take()
	fs.Btrfs("filesystem", "sync", fs.Mount) // commits the snapshot's own clean-up of orphans
	require.NoError(t, unix.Linkat(int(unnamed.Fd()), "", unix.AT_FDCWD, fs.Subvolume+"/named", unix.AT_EMPTY_PATH))
	c := h.Take()
	require.Len(t, h.Changes(a, b), 3)
	require.Len(t, h.Changes(b, c), 2)
	h.ReadAll(c)
}

func TestNestedSubvolumes(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	require.Empty(t, h.Driver.Notes())
	var taken []*drivertest.Taken
	for _, script := range []string{
		"mkdir d; seq 9 | xargs touch; btrfs subvolume create d/one; btrfs subvolume create two; touch d/one/hidden",
		"mv two d/three",
		"rm -r d; btrfs subvolume create four",
	} {
		shell(t, fs.Subvolume, script)
		newer := h.Take()
		for _, older := range taken {
			h.Changes(older, newer)
		}
		if taken = append(taken, newer); len(taken) == 1 {
			gaps, err := LiveGaps(fs.Config())
			require.NoError(t, err)
			require.Equal(t, []string{"d/one", "two"}, gaps)
			require.NotContains(t, newer.Inos, "d/one/hidden")
		}
	}
}

func TestRollback(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, imageSize)
	h := drivertest.New(t, childSubvolume(t, fs))
	shell(t, fs.Mount, "echo old >data/f; btrfs subvolume snapshot data saved; echo new >data/f")
	before := h.Take()
	shell(t, fs.Mount, "btrfs subvolume delete data; mv saved data")
	after := h.Take()
	never := func([]driver.File) error { return errors.New("emitted") }
	require.ErrorIs(t, h.Driver.Changes(t.Context(), before.UUID, after.UUID, never), driver.ErrNoDiff)
	h.ReadAll(before)
	shell(t, fs.Mount, "echo newer >data/f")
	last := h.Take()
	h.Changes(after, last)
	require.ErrorIs(t, h.Driver.Changes(t.Context(), last.UUID, after.UUID, never), driver.ErrNoDiff)
}
