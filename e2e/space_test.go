package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// reconfigure restarts a daemon with a changed config.
func (s *site) reconfigure(name string, change func(*config.Config)) {
	require.NoError(s.t, s.Kill(name))
	cfg, err := config.Load(s.Config(name))
	require.NoError(s.t, err)
	change(cfg)
	require.NoError(s.t, cfg.Save(s.Config(name)))
	require.NoError(s.t, s.Start(s.t.Context(), name))
}

func (s *site) awaitStatus(as, words string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		output, _ := s.Command(as, "status").Output() // A problem is also in the exit code.
		assert.Contains(t, string(output), words)
	}, time.Minute, 200*time.Millisecond)
}

func (s *site) awaitHeld(check func(held []uint64) bool) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return check(s.held()) }, 2*time.Minute, 200*time.Millisecond)
}

func TestALostHoldCostsOnlyWhatChangedAndWasNotHydrated(t *testing.T) {
	const size = 4 << 20
	for name, lose := range map[string]func(*site){
		"broken": func(s *site) {
			assert.Contains(s.t, s.Run("source", "holds", "break", "--dry-run"), `job "old"`)
			require.Contains(s.t, s.held(), uint64(1))
			s.Run("source", "holds", "break")
		},
		"deleted by hand": func(s *site) {
			holds, _ := filepath.Glob(s.btrfs.Config().Snapshots + "/farsnap-v1-*")
			s.btrfs.Btrfs("subvolume", "delete", holds[0])
			require.NotContains(s.t, s.held(), uint64(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			hydrated, unchanged := s.write("hydrated", size), s.write("unchanged", size)
			s.write("cold", size)
			s.up()
			old := s.mount("worker-0", "--pin", "old")
			s.Run("worker-1", "warm", "--pin", "old", "hydrated")
			s.write("hydrated", size)
			s.write("cold", size)
			s.snapshot()
			s.link(lab.LinkCut)
			before := s.btrfs.Used()
			lose(s)
			assert.GreaterOrEqual(t, before-s.btrfs.Used(), int64(size*3/2))

			s.link(lab.LinkHeal)
			s.requireFile(old+"/hydrated", hydrated)
			s.requireFile(old+"/unchanged", unchanged)
			_, err := os.ReadFile(old + "/cold")
			require.ErrorIs(t, err, syscall.EIO)
			s.awaitStatus("worker-0", `snapshot 1 is no longer held: jobs "old"`)
			fresh := s.write("cold", size)
			s.snapshot()
			s.requireFile(s.mount("worker-1")+"/cold", fresh)
		})
	}
}

// The source releases a snapshot more often than btrfs frees one.
func TestTheFloorBreaksJustEnoughHoldsOfABusySource(t *testing.T) {
	const size = 32 << 20
	t.Parallel()
	testenv.NeedFUSE(t)
	s := &site{t: t, btrfs: btrfstest.New(t, 1<<30, "commit=3")}
	s.up()
	var contents [][]byte
	for i := range 4 {
		contents = append(contents, s.write("file", size))
		s.snapshot()
		s.Run("worker-0", "pin", fmt.Sprint("job-", i))
	}
	s.write("file", 1)
	s.snapshot()
	s.awaitStatus("source", `"job-3"`)
	s.link(lab.LinkCut)
	s.btrfs.Used()
	space, err := driver.SpaceOf(s.btrfs.Mount)
	require.NoError(t, err)
	floor := space.Free + size*3/2
	s.reconfigure(lab.Source, func(cfg *config.Config) {
		cfg.Source.FreeFloor, cfg.Source.Interval = config.Size(floor), config.Duration(300*time.Millisecond)
		// The default budget counts only the room above the floor, so it would have snapshot 4
		// evacuated once the link heals. With this one, only the floor can take a hold.
		cfg.Source.HoldBudget = config.Size(space.Total)
	})
	require.Eventually(t, func() bool {
		space, err := driver.SpaceOf(s.btrfs.Mount)
		return err == nil && space.Free >= floor
	}, 2*time.Minute, 200*time.Millisecond)
	s.link(lab.LinkHeal)
	s.requireFile(s.mount("worker-0", "--pin", "job-2")+"/file", contents[2])
	assert.Equal(t, []uint64{4, 5}, s.held()[:2])
}

func TestAHoldStaysUntilTheStoresCanTakeIt(t *testing.T) {
	s := newSite(t)
	first := s.write("job/file", 12<<20)
	s.write("other/file", 32<<20)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 2, StoreCapacity: 16 << 20, Workers: 1, HoldBudget: 1 << 20})
	view := s.mount("worker-0", "--subtree", "job")
	s.write("job/file", 1)
	s.write("other/file", 1)
	s.snapshot()
	for _, as := range []string{"source", "worker-0"} {
		s.awaitStatus(as, "can't evacuate snapshot 1")
	}
	require.Contains(t, s.held(), uint64(1))

	// There is then room for the subtree, and none for the rest.
	before := s.btrfs.Used()
	for _, store := range []string{"store-0", "store-1"} {
		s.reconfigure(store, func(cfg *config.Config) { cfg.Node.Store.Capacity = 48 << 20 })
	}
	s.awaitHeld(func(held []uint64) bool { return !slices.Contains(held, 1) })
	assert.GreaterOrEqual(t, before-s.btrfs.Used(), int64(40<<20))
	s.awaitStatus("worker-0", "all is well")
	s.link(lab.LinkCut)
	require.NoError(t, s.Wipe("store-0"))
	s.requireFile(view+"/file", first)
	assert.Equal(t, []string{"file"}, strings.Fields(shell(t, `ls "$1"`, view)))
}

func TestBothSitesWarnOfANearlyFullSource(t *testing.T) {
	s := newSite(t)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 1, Workers: 1})
	s.awaitStatus("worker-0", "all is well")
	space, err := driver.SpaceOf(s.btrfs.Mount)
	require.NoError(t, err)
	shell(t, `fallocate -l "$1" "$2/ballast"; btrfs filesystem sync "$2"`, fmt.Sprint(space.Free-space.Total/30), s.btrfs.Mount)
	for _, as := range []string{"source", "worker-0"} {
		s.awaitStatus(as, "is nearly full")
		s.awaitStatus(as, "holds aren't the cause")
	}
}

// Jobs pin more than the file system can hold, and no budget is set.
func TestPinsDoNotFillTheSourceByDefault(t *testing.T) {
	const size = 64 << 20
	t.Parallel()
	testenv.NeedFUSE(t)
	s := &site{t: t, btrfs: btrfstest.New(t, 768<<20, "commit=3")}
	// mkfs gives metadata 8 MiB, most of it the kernel's reserve. Once data has all other chunks, that fails writes at random.
	s.btrfs.Btrfs("balance", "start", "-m", s.btrfs.Mount)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 2, Workers: 1})
	free := func() int64 {
		s.btrfs.Used()
		space, err := driver.SpaceOf(s.btrfs.Mount)
		require.NoError(t, err)
		return space.Free
	}
	var contents [][]byte
	for i := range 14 {
		require.Eventually(t, func() bool { return free() > 3*size }, time.Minute, 200*time.Millisecond, "the source is full after %d jobs", i)
		contents = append(contents, s.write("job/file", 1<<20))
		s.write("other/file", size)
		s.snapshot()
		s.Run("worker-0", "pin", fmt.Sprint("job-", i), "--subtree", "job")
		if i == 2 {
			assert.Equal(t, []uint64{2, 3, 4}, s.held(), "there is room for these")
		}
	}
	s.awaitStatus("source", "all is well")

	s.link(lab.LinkCut)
	// The last round may have left only the head's hold, which costs nothing until the tree changes.
	s.write("other/file", 1<<20)
	s.Run("source", "snapshot")
	held := s.held()
	shell(t, `fallocate -l "$1" "$2/ballast"; btrfs filesystem sync "$2"`, fmt.Sprint(free()-size), s.btrfs.Mount)
	s.awaitStatus("source", "holds are filling the source")
	assert.Equal(t, held, s.held())
	s.link(lab.LinkHeal)
	for i, want := range contents {
		s.requireFile(s.mount("worker-0", "--pin", fmt.Sprint("job-", i))+"/file", want)
	}
}

func TestRetiringSaysWhatHoldsItUp(t *testing.T) {
	s := newSite(t)
	s.write("file", 8<<20)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 3, StoreCapacity: 64 << 20, Workers: 1, HoldBudget: 1 << 20})
	s.reconfigure("store-2", func(cfg *config.Config) { cfg.Node.Store.Capacity = 8 << 20 })
	s.Run("worker-0", "pin", "old")
	s.write("file", 1)
	s.snapshot()
	s.awaitHeld(func(held []uint64) bool { return !slices.Contains(held, 1) })

	for _, node := range []string{"store-0", "catalog-0"} {
		output, err := s.Command("catalog-0", "retire", "--dead", node).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "isn't dead")
	}

	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()
	retire := s.Command("catalog-0", "retire", "store-0")
	retire.Stdout = log
	require.NoError(t, retire.Start())
	defer retire.Process.Kill() //nolint:errcheck // It has ended, unless the test failed.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := os.ReadFile(log.Name())
		assert.Contains(t, string(output), "the stores lack room")
	}, time.Minute, 200*time.Millisecond)
	s.reconfigure("store-2", func(cfg *config.Config) { cfg.Node.Store.Capacity = 64 << 20 })
	require.NoError(t, retire.Wait())
}

func TestTheCatalogsCopyLeavesTheLastChunksToTheSite(t *testing.T) {
	t.Parallel()
	testenv.NeedFUSE(t)
	s := &site{t: t, btrfs: btrfstest.New(t, 768<<20)}
	s.btrfs.Btrfs("balance", "start", "-m", s.btrfs.Mount)
	shell(t, `fallocate -l 400M "$1/ballast"`, s.btrfs.Mount)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 1, Workers: 1, HoldBudget: 1 << 20})
	s.write("file", 4<<20)
	s.snapshot()
	s.Run("worker-0", "pin", "job")
	s.write("file", 4<<20)
	s.snapshot()

	require.Eventually(t, func() bool { return len(s.held()) == 1 }, 2*time.Minute, 200*time.Millisecond, "the pin wasn't evacuated")
	copies, err := filepath.Glob(s.btrfs.Config().Snapshots + "/.farsnap-catalog*")
	require.NoError(t, err)
	assert.Empty(t, copies)
}
