package source_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/console"
	"farsnap/internal/source/driver/btrfs"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

var pinnedSnapshots = flag.Int("pinned-snapshots", 8, "the size of the evacuation test, which pins three jobs on each")

const (
	// hang is no speed limit: it only ends a test that hangs.
	hang = 3 * time.Minute

	directories, filesEach = 3, 8
)

// ashford is real processes on a real btrfs, driven by the operator's verbs.
type ashford struct {
	*labtest.Lab
	t        *testing.T
	fs       *btrfstest.FS
	fileSize int
	random   *rand.ChaCha8
	// seeds says what each file has now.
	seeds [directories][filesEach][32]byte
}

func newAshford(t *testing.T, fileSize int, options lab.Options) *ashford {
	a := &ashford{t: t, fs: btrfstest.New(t, 2<<30), fileSize: fileSize, random: rand.NewChaCha8([32]byte{})}
	for dir := range directories {
		require.NoError(t, os.Mkdir(filepath.Join(a.fs.Subvolume, fmt.Sprint(dir)), 0o755))
	}
	a.overwrite(filesEach)
	options.Btrfs, options.Interval, options.StoreCapacity = new(a.fs.Config()), config.Duration(time.Hour), 512<<20
	a.Lab = labtest.Up(t, options)
	return a
}

func (a *ashford) contents(seed [32]byte) []byte {
	data := make([]byte, a.fileSize)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// overwrite gives that many files of each directory new contents.
func (a *ashford) overwrite(files int) {
	for dir := range directories {
		for _, file := range rand.New(a.random).Perm(filesEach)[:files] {
			_, _ = a.random.Read(a.seeds[dir][file][:])
			require.NoError(a.t, os.WriteFile(filepath.Join(a.fs.Subvolume, fmt.Sprint(dir), fmt.Sprint(file)), a.contents(a.seeds[dir][file]), 0o644))
		}
	}
}

// pin pins one directory, and returns a check that reads all of it.
func (a *ashford) pin(name string, dir int) (check func()) {
	open := func() *client.FS {
		view, err := client.Open(a.t.Context(), a.WorkerConfig(0), client.Options{Pin: name, Subtree: fmt.Sprint(dir), ReadTimeout: hang})
		require.NoError(a.t, err)
		return view
	}
	require.NoError(a.t, open().Close())
	seeds := a.seeds[dir]
	return func() {
		view := open()
		defer view.Close()
		var readers errgroup.Group
		for file, seed := range seeds {
			readers.Go(func() error {
				data, err := view.ReadFile(fmt.Sprint(file))
				assert.True(a.t, err != nil || slices.Equal(a.contents(seed), data), "job %s read wrong bytes in file %d", name, file)
				return err
			})
		}
		require.NoError(a.t, readers.Wait(), name)
	}
}

func (a *ashford) holds() (holds console.HoldList) {
	require.NoError(a.t, json.Unmarshal([]byte(a.Run(lab.Source, "holds", "--json")), &holds))
	return holds
}

func (a *ashford) report() *pb.SourceReport {
	cfg, err := config.Load(a.SourceConfig())
	require.NoError(a.t, err)
	operator, err := console.Dial(cfg)
	require.NoError(a.t, err)
	defer operator.Close()
	report, err := operator.Report(a.t.Context())
	require.NoError(a.t, err)
	return report
}

func (a *ashford) link(action lab.LinkAction) {
	_, err := a.Link(a.t.Context(), action)
	require.NoError(a.t, err)
}

// backUp copies the source's directory, and returns what starts the source on that copy.
func (a *ashford) backUp() (restore func()) {
	old := a.t.TempDir()
	require.NoError(a.t, a.Pause(lab.Source))
	require.NoError(a.t, os.CopyFS(old, os.DirFS(a.Data(lab.Source))))
	require.NoError(a.t, a.Resume(lab.Source))
	return func() {
		require.NoError(a.t, a.Wipe(lab.Source))
		require.NoError(a.t, os.CopyFS(a.Data(lab.Source), os.DirFS(old)))
		require.NoError(a.t, a.Start(a.t.Context(), lab.Source))
	}
}

func (a *ashford) restart(end func(string) error, who string) {
	require.NoError(a.t, end(who))
	require.NoError(a.t, a.Start(a.t.Context(), who))
}

// usedByTrees leaves out the room for the catalog's copy, which follows the catalog's compactions.
func (a *ashford) usedByTrees() int64 {
	for shelter := a.fs.Config().Snapshots; ; {
		room := backup.Footprint(shelter)
		if used := a.fs.Used(); room == backup.Footprint(shelter) {
			a.t.Logf("%d bytes are used, %d of them as room", used, room)
			return used - room
		}
	}
}

func TestAnOutageOnBtrfsCostsFourSnapshots(t *testing.T) {
	t.Parallel()
	const fileSize, treeSize = 128 << 10, directories * filesEach * 128 << 10
	a := newAshford(t, fileSize, lab.Options{Catalogs: 1, Stores: 1})
	before := a.usedByTrees()
	old := a.pin("old", 0)
	a.overwrite(filesEach)
	a.Run(lab.Source, "snapshot", "--wait")
	a.link(lab.LinkCut)
	for round := range 72 {
		if round%8 == 7 {
			a.restart(a.Kill, lab.Source)
		}
		a.overwrite(filesEach)
		a.Run(lab.Source, "snapshot")
		require.LessOrEqual(t, len(a.holds()), 4)
	}
	// The live tree shares the newest's blocks.
	grown := a.usedByTrees() - before
	t.Logf("wrote %s, and the file system grew by %s", config.Size(73*treeSize), config.Size(grown))
	assert.LessOrEqual(t, grown, int64(3*(treeSize+fileSize)), "three more trees, each with a little metadata")
	assert.InDelta(t, treeSize, a.holds()[0].ExclusiveBytes, fileSize, "its files and a little metadata")

	a.link(lab.LinkHeal)
	a.Run("catalog-0", "wait")
	old()
	a.pin("fresh", 1)()
}

// The copy is made when its newest snapshot hasn't been offered, and is put back when
// a job has pinned that snapshot. Nothing in it tells this from a restart.
func TestACopyFromBeforeAnOfferReleasesNoPin(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 32<<10, lab.Options{Catalogs: 1, Stores: 1})
	require.NoError(t, a.Kill(lab.Destination))
	for range 2 { // the first may become an offer
		a.overwrite(filesEach)
		a.Run(lab.Source, "snapshot")
	}
	saved := t.TempDir()
	require.NoError(t, a.Pause(lab.Source))
	require.NoError(t, os.CopyFS(saved, os.DirFS(a.Data(lab.Source))))
	require.NoError(t, a.Resume(lab.Source))
	require.NoError(t, a.Start(t.Context(), lab.Destination))
	a.Run("catalog-0", "wait", "--snapshot", "3")
	pinned := a.pin("pinned", 0)

	a.link(lab.LinkCut)
	require.NoError(t, a.Wipe(lab.Source))
	require.NoError(t, os.CopyFS(a.Data(lab.Source), os.DirFS(saved)))
	a.overwrite(filesEach)
	require.NoError(t, a.Start(t.Context(), lab.Source))
	a.Run(lab.Source, "snapshot")
	assert.True(t, slices.ContainsFunc(a.holds(), func(h console.Hold) bool { return h.Number == 3 }))
	a.link(lab.LinkHeal)
	pinned()
}

// The second destination is a few calls, which is all that the source knows of one.
func TestASilentDestinationKeepsItsHoldsWhenTheSourceLosesItsDirectory(t *testing.T) {
	t.Parallel()
	keepsASilentDestinationsHolds(t, func(*ashford) {})
}

func TestMovedHoldsAreTakenBackWhenADestinationNeedsOne(t *testing.T) {
	t.Parallel()
	keepsASilentDestinationsHolds(t, func(a *ashford) {
		const name = "trusted.farsnap.v1.owner"
		dir, mark := a.fs.Config().Snapshots, make([]byte, 4096)
		n, err := unix.Getxattr(dir, name, mark)
		require.NoError(t, err)
		require.NoError(t, unix.Setxattr(dir, name, append([]byte("another CA "), mark[:n]...), 0))
		require.NoError(t, os.Rename(dir, filepath.Join(a.fs.Mount, "moved")))
	})
}

// keepsASilentDestinationsHolds calls meanwhile once the source has lost its directory, and before it starts.
func keepsASilentDestinationsHolds(t *testing.T, meanwhile func(*ashford)) {
	a := newAshford(t, 32<<10, lab.Options{Catalogs: 1, Stores: 1})
	theirs := a.report().Newest
	_, err := a.asDestination().Sync(t.Context(), &pb.SyncRequest{
		Destination: "second", Head: theirs, Catalog: []*pb.Snapshot{theirs}, Complete: true,
	})
	require.NoError(t, err)
	advance := func() {
		for range 2 {
			a.overwrite(1)
			a.Run(lab.Source, "snapshot")
			a.Run("catalog-0", "wait")
		}
	}
	held := func() bool {
		return slices.ContainsFunc(a.report().Holds, func(h *pb.Hold) bool { return h.Uuid == theirs.Tree().UUID.String() })
	}
	check := a.pin("job", 0)
	a.overwrite(filesEach)
	advance()

	require.NoError(t, a.Wipe(lab.Source))
	meanwhile(a)
	require.NoError(t, a.Start(t.Context(), lab.Source))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.True(t, slices.ContainsFunc(a.report().Destinations, func(d *pb.DestinationReport) bool { return d.InStep || d.Conflict != nil }))
	}, hang, 20*time.Millisecond)
	require.True(t, held())
	check()
	a.Run("catalog-0", "unpin", "--all")
	advance()
	a.holds() // releases what is due
	require.True(t, held())
	a.Run(lab.Source, "holds", "retire", "second")
	require.False(t, held())
}

func TestARetirementOutlastsTheSourcesDirectory(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]func(*testing.T) *ashford{
		"btrfs":     func(t *testing.T) *ashford { return newAshford(t, 4096, lab.Options{Catalogs: 1, Stores: 1}) },
		"directory": func(t *testing.T) *ashford { return newCopies(t).ashford },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := site(t)
			standing := func() (d *pb.DestinationReport) {
				require.EventuallyWithT(t, func(t *assert.CollectT) {
					if all := a.report().Destinations; assert.Len(t, all, 1) {
						d = all[0]
						assert.True(t, d.InStep || d.Conflict != nil)
					}
				}, hang, 20*time.Millisecond)
				return d
			}
			a.Run(lab.Source, "holds", "retire", "destination")
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				status, _ := a.Command("catalog-0", "status").CombinedOutput()
				assert.Contains(t, string(status), "was retired")
			}, hang, 20*time.Millisecond)
			a.restart(a.Wipe, lab.Source)
			require.Contains(t, standing().Conflict.GetWhat(), "was retired")

			a.Run(lab.Source, "takeover", "destination")
			a.Run(lab.Source, "snapshot", "--wait")
			a.restart(a.Wipe, lab.Source)
			require.True(t, standing().InStep)
		})
	}
}

func TestASourceWithAnOldDirectoryAndNoHoldsGoesOnUnasked(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 4096, lab.Options{Catalogs: 1, Stores: 1})
	a.pin("job", 0)
	restore := a.backUp()
	a.overwrite(1)
	a.Run(lab.Source, "snapshot", "--wait")
	a.stopAndDeleteHolds()

	restore()
	a.overwrite(1)
	a.Run(lab.Source, "snapshot", "--wait")
	a.pin("fresh", 0)()
}

func (a *ashford) stopAndDeleteHolds() {
	t := a.t
	require.NoError(t, a.Kill(lab.Source))
	d, err := btrfs.Open(a.fs.Config())
	require.NoError(t, err)
	held, err := d.Held(t.Context())
	for _, h := range held {
		err = errors.Join(err, d.Release(t.Context(), h.UUID))
	}
	require.NoError(t, errors.Join(err, d.Close()))
}

func TestASourceForAnotherSubvolumeIsRefusedDespiteTheOldOnesTags(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 4096, lab.Options{Catalogs: 1, Stores: 1})
	a.stopAndDeleteHolds()
	require.NoError(t, a.Wipe(lab.Source))
	require.NoError(t, os.Rename(a.fs.Subvolume, a.fs.Subvolume+".old"))
	require.NoError(t, exec.Command("btrfs", "subvolume", "create", a.fs.Subvolume).Run())
	require.NoError(t, a.Start(t.Context(), lab.Source))
	said, err := a.Command(lab.Source, "snapshot", "--wait").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "takeover")
}

func TestEvacuationOnBtrfsSurvivesKillsAndALostStore(t *testing.T) {
	t.Parallel()
	const fileSize = 32 << 10
	budget := config.Size(*pinnedSnapshots * directories * fileSize / 2)
	a := newAshford(t, fileSize, lab.Options{RTT: config.Duration(60 * time.Millisecond), HoldBudget: budget})
	change := func(round int) {
		a.overwrite(2)
		a.Run(lab.Source, "snapshot", "--wait")
		if round%4 == 3 {
			a.restart(a.Kill, fmt.Sprint([]string{"store-", "catalog-"}[round/4%2], round%3))
		}
	}
	var checks []func()
	for round := range *pinnedSnapshots {
		for dir := range directories {
			checks = append(checks, a.pin(fmt.Sprintf("job-%d-%d", round, dir), dir))
		}
		change(round)
	}
	for round := range *pinnedSnapshots {
		change(round)
	}
	var holds console.HoldList
	require.Eventually(t, func() bool {
		holds = a.holds()
		held := a.report().HeldBytes
		return held >= 0 && held <= int64(budget)
	}, hang, 100*time.Millisecond)
	t.Logf("%d jobs on %d holds of %s, under a budget of %s", len(checks), len(holds), config.Size(a.report().HeldBytes), budget)
	a.restart(a.Wipe, "store-1")
	for _, check := range checks {
		check()
	}
}

func TestBtrfsSourceGoesOnAfterAWipeAndARollback(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 32<<10, lab.Options{Catalogs: 1, Stores: 1})
	saved, savedSeeds := filepath.Join(a.fs.Mount, "saved"), a.seeds
	a.fs.Btrfs("subvolume", "snapshot", "-r", a.fs.Subvolume, saved)
	first := a.pin("first", 0)
	a.overwrite(4)
	a.Run(lab.Source, "snapshot", "--wait")
	a.pin("hydrated", 1)()

	a.restart(a.Wipe, lab.Source)
	a.Run(lab.Source, "snapshot", "--wait")
	assert.Zero(t, a.report().FilesScanned)
	a.link(lab.LinkCut)
	a.pin("still-hydrated", 1)()
	a.link(lab.LinkHeal)

	before := a.pin("before-rollback", 2)
	a.fs.Btrfs("subvolume", "delete", a.fs.Subvolume)
	a.fs.Btrfs("subvolume", "snapshot", saved, a.fs.Subvolume)
	a.seeds = savedSeeds
	a.Run(lab.Source, "snapshot", "--wait")
	a.pin("after-rollback", 1)()
	first()
	before()
}

func TestAnEvacuatedPinOutlivesBothCatalogs(t *testing.T) {
	t.Parallel()
	a := newAshford(t, 1<<20, lab.Options{Catalogs: 1, Stores: 1, HoldBudget: 1 << 20})
	check := a.pin("job", 0)
	for range 2 {
		oldest := a.holds()[0].Number
		a.overwrite(filesEach / 4)
		a.Run(lab.Source, "snapshot", "--wait")
		require.Eventually(t, func() bool { return a.holds()[0].Number > oldest }, hang, 100*time.Millisecond)
	}
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Wipe(who))
	}
	for _, who := range []string{lab.Source, "catalog-0"} {
		require.NoError(t, a.Start(t.Context(), who))
	}
	check()
}
