package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func TestAScanOfThreeTimesTheStoresLeavesOtherJobsFiles(t *testing.T) {
	const stores, capacity, piece = 2, 32 << 20, 8 << 20
	s := newSite(t)
	for i := range 40 {
		s.write(fmt.Sprint("read/", i), 50_000)
		s.write(fmt.Sprint("warmed/", i), 50_000)
	}
	for i := range 3 * stores * capacity / piece {
		s.write(fmt.Sprint("slice/", i), piece)
	}
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: stores, StoreCapacity: capacity, Workers: 2})
	shell(t, `diff -r "$1/read" "$2/read"`, s.btrfs.Subvolume, s.mount("worker-0"))
	s.Run("worker-0", "warm", "warmed")

	shell(t, `diff -r "$1/slice" "$2/slice"`, s.btrfs.Subvolume, s.mount("worker-1"))
	assert.Greater(t, warmed(t, s.Command("worker-0", "estimate", "slice")).MissingBytes, int64(stores*capacity))
	assert.Zero(t, warmed(t, s.Command("worker-0", "estimate", "read", "warmed")).MissingBytes)
}

func TestTheSitesPruningBreaksNoPin(t *testing.T) {
	s := newSite(t)
	theirs := filepath.Join(s.btrfs.Mount, "hourly")
	require.NoError(t, os.Mkdir(theirs, 0o755))
	take := func(name string) {
		s.btrfs.Btrfs("subvolume", "snapshot", "-r", s.btrfs.Subvolume, filepath.Join(theirs, name))
	}
	first, unchanged := s.write("file", 700_000), s.write("unchanged", 700_000)
	take("1")
	source := s.btrfs.Config()
	source.Follow = theirs + "/*"
	s.Lab = labtest.Up(t, lab.Options{Btrfs: &source, Catalogs: 1, Stores: 1, Workers: 2, Interval: config.Duration(time.Hour)})
	old := s.mount("worker-0")
	s.requireFile(old+"/unchanged", unchanged)

	second := s.write("file", 700_000)
	take("2")
	s.write("file", 10)
	s.btrfs.Btrfs("subvolume", "delete", "--commit-after", theirs+"/1")
	s.btrfs.Btrfs("subvolume", "sync", s.btrfs.Mount)
	s.snapshot()
	s.requireFile(old+"/file", first)
	s.requireFile(s.mount("worker-1")+"/file", second)
	assert.Zero(t, warmed(t, s.Command("worker-0", "estimate", "unchanged")).MissingBytes)

	s.Run("worker-0", "unmount", old)
	take("3")
	s.snapshot()
	require.Eventually(t, func() bool { return slices.Equal(s.held(), []uint64{2, 3}) }, time.Minute, 100*time.Millisecond)
	assert.Equal(t, []string{"2", "3"}, strings.Fields(shell(t, `ls "$1"`, theirs)))
}

// What changed in the deleted snapshot alone must be undone in the next.
func TestDeletingTheNewestSnapshotByHandKeepsHydratedData(t *testing.T) {
	s := newSite(t)
	s.write("d/unchanged", 700_000)
	s.write("d/moved", 700_000)
	s.write("d/overwritten", 700_000)
	s.up()
	s.mount("worker-0")
	shell(t, `cd "$1"; mkdir brief; echo x >brief/file; mv d/moved brief; ln d/unchanged brief/link`, s.btrfs.Subvolume)
	s.write("d/overwritten", 700_000)
	s.snapshot()
	s.Run("worker-0", "warm", "/")
	lost := strings.TrimSpace(shell(t, `ls -d "$1"/*/brief`, s.btrfs.Config().Snapshots))
	s.btrfs.Btrfs("subvolume", "delete", filepath.Dir(lost))

	shell(t, `cd "$1"; mv brief/moved d; rm -r brief`, s.btrfs.Subvolume)
	s.write("d/overwritten", 700_000)
	s.snapshot()
	assert.Zero(t, warmed(t, s.Command("worker-0", "estimate", "d/unchanged", "d/moved")).MissingBytes)
	shell(t, `diff -r "$1" "$2"`, s.btrfs.Subvolume, s.mount("worker-1"))
	s.Run("source", "verify")
}
