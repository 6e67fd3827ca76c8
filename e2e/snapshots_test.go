package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/source/driver/history"
)

func TestMountEqualsItsSnapshot(t *testing.T) {
	s := newSite(t)
	testenv.NeedPrograms(t, "rsync")
	mutator := history.NewMutator(s.btrfs.Subvolume, 1)
	_, err := mutator.Mutate(300)
	require.NoError(t, err)
	s.up()
	for range 3 {
		want, err := history.Walk(s.btrfs.Subvolume)
		require.NoError(t, err)
		mount := s.mount("worker-0", "--look-ahead")
		got, err := history.Walk(mount)
		require.NoError(t, err)
		require.NoError(t, want.Compare(got))
		assert.Empty(t, shell(t, `rsync -naicHAX --delete -@-1 --numeric-ids --filter='-x btrfs.*' "$1/" "$2/"`, s.btrfs.Subvolume, mount))
		_, err = mutator.Mutate(100)
		require.NoError(t, err)
		s.snapshot()
	}
}

func TestAFileCrossesOnceAndAlone(t *testing.T) {
	const size, chatter = 3 << 20, 200_000
	s := newSite(t)
	want := s.write("d/wanted", size)
	s.write("d/neighbour", size)
	s.up()
	mounts := []string{s.mount("worker-0"), s.mount("worker-1")}
	assert.Less(t, s.Moved(func() { shell(t, `find "$1" -ls; du "$1"`, mounts[0]) }), int64(chatter))
	assert.InDelta(t, size, s.Moved(func() {
		var readers sync.WaitGroup
		for _, mount := range mounts {
			readers.Go(func() { s.requireFile(mount+"/d/wanted", want) })
		}
		readers.Wait()
	}), chatter)

	require.NoError(t, os.Rename(s.live("d/wanted"), s.live("renamed")))
	require.NoError(t, os.Chmod(s.live("renamed"), 0o600))
	require.NoError(t, s.Wipe("worker-0"))
	require.NoError(t, s.Start(t.Context(), "worker-0"))
	assert.Less(t, s.Moved(func() {
		s.snapshot()
		s.requireFile(s.mount("worker-0")+"/renamed", want)
	}), int64(chatter))
}

func TestAPinnedJobReadsItsOwnSnapshot(t *testing.T) {
	s := newSite(t)
	first := s.write("file", 700_000)
	s.up()
	old := s.mount("worker-0")
	require.NoError(t, os.Rename(s.live("file"), s.live("moved")))
	s.snapshot()
	s.write("moved", 700_000)
	s.snapshot()
	require.NoError(t, os.Remove(s.live("moved")))
	var newest []byte
	for range 10 {
		newest = s.write("file", 700_000)
		s.snapshot()
	}
	s.requireFile(old+"/file", first)
	s.requireFile(s.mount("worker-1")+"/file", newest)

	require.Contains(t, s.held(), uint64(1))
	s.Run("worker-0", "unmount", old)
	require.Eventually(t, func() bool { return slices.Equal(s.held(), []uint64{13}) }, time.Minute, 100*time.Millisecond)
	kept, err := filepath.Glob(s.btrfs.Config().Snapshots + "/*/file")
	require.NoError(t, err)
	assert.Len(t, kept, 1)
}

func TestTheDestinationRestartsWithTheLinkCut(t *testing.T) {
	s := newSite(t)
	hydrated, cold := s.write("a/hydrated", 1<<20), s.write("b/cold", 1<<20)
	s.up()
	s.requireFile(s.mount("worker-0")+"/a/hydrated", hydrated)
	s.link(lab.LinkCut)
	require.NoError(t, s.Kill(lab.Destination))
	require.NoError(t, s.Start(t.Context(), lab.Destination))

	patient, hasty := s.mount("worker-1"), s.mount("worker-1", "--read-timeout", "1s")
	assert.Equal(t, "./a/hydrated\n./b/cold\n", shell(t, `cd "$1"; find . -type f | sort`, patient))
	s.requireFile(patient+"/a/hydrated", hydrated)
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.requireFile(patient+"/b/cold", cold)
	}()
	_, err := os.ReadFile(hasty + "/b/cold")
	require.ErrorIs(t, err, syscall.EIO)
	select {
	case <-done:
		t.Fatal("a cold read ended while the link was cut")
	default:
	}
	s.link(lab.LinkHeal)
	<-done
}
