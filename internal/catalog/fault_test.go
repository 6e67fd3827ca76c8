package catalog_test

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
)

func TestPowerLossAtEveryStep(t *testing.T) {
	t.Parallel()
	options := catalog.Options{CacheSize: 1 << 20}
	t.Run("one manifest", func(t *testing.T) { losePowerAtEveryStep(t, options) })
	t.Run("many manifests", func(t *testing.T) { losePowerAtEveryStep(t, options.RotatingOften()) })
}

// lockedLinks keeps Link apart from CrashClone. Link takes MemFS's read lock twice, so a
// clone that comes between the two deadlocks.
type lockedLinks struct {
	vfs.FS
	cloning *sync.Mutex
}

func (l lockedLinks) Link(oldname, newname string) error {
	l.cloning.Lock()
	defer l.cloning.Unlock()
	return l.FS.Link(oldname, newname)
}

func losePowerAtEveryStep(t *testing.T, options catalog.Options) {
	t.Parallel()
	type crash struct {
		disk     *vfs.MemFS
		promised []*catalogtest.State
	}
	var (
		mu       sync.Mutex
		crashes  []crash
		promised []*catalogtest.State // complete, and not being dropped
		random   = rand.New(rand.NewPCG(1, 1))
		disk     = vfs.NewCrashableMem()
	)
	promise := func(states ...*catalogtest.State) {
		mu.Lock()
		defer mu.Unlock()
		promised = states
	}
	options.FS = errorfs.Wrap(lockedLinks{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 3 * 50, RNG: random}), promised})
		}
		return nil
	}))
	c, err := catalog.Open("catalog", options)
	require.NoError(t, err)
	model := catalogtest.New(1)
	var s []*catalogtest.State
	fold := func(mode catalog.Mode) {
		model.Mutate(15)
		s = append(s, model.Fold(t, c, mode))
		promise(append(slices.Clone(promised), s[len(s)-1])...)
	}
	fold(catalog.Full)
	for range 4 {
		fold(catalog.Changes)
	}
	require.NoError(t, c.Close())
	c, err = catalog.Open("catalog", options)
	require.NoError(t, err)
	promise(s[1], s[3], s[4])
	require.NoError(t, c.Reclaim(ctx, func(k tree.Snapshot) bool { return k == s[1].Snapshot || k == s[3].Snapshot }))
	promise(s[1], s[3])
	require.NoError(t, c.Rollback(ctx, s[3].Snapshot))
	model.Restore(s[3])
	fold(catalog.Changes)
	promise()
	require.NoError(t, c.Wipe())
	fold(catalog.Full)
	require.NoError(t, c.Close())

	require.Greater(t, len(crashes), 100)
	for i, crash := range crashes {
		c := open(t, crash.disk)
		for _, state := range crash.promised {
			require.True(t, c.Has(state.Snapshot.Version()), "step %d lost snapshot %d", i, state.Snapshot.Number)
		}
		mode := model.Resume(t, c, s)
		// Work goes on, and nothing of the interrupted work shows or stays.
		model.Mutate(3)
		model.Fold(t, c, mode).Check(t, c)
		require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
		require.EqualValues(t, 2*c.Newest().Entries+2, c.StoredKeys(), "step %d", i)
		require.NoError(t, c.Close())
	}
}

func TestFlippedBitsAreNeverAnswers(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	c := open(t, disk)
	model := catalogtest.New(2)
	model.Fill("many", 500)
	states := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
	model.Mutate(30)
	states = append(states, model.Fold(t, c, catalog.Changes))
	require.NoError(t, c.Close())
	names, err := disk.List("catalog/v2")
	require.NoError(t, err)
	slices.Sort(names)

	random, noticed := rand.New(rand.NewPCG(2, 2)), 0
	for round := range 60 * len(names) {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		name := "catalog/v2/" + names[round%len(names)]
		if round < len(names) && strings.HasSuffix(name, ".sst") {
			require.NoError(t, damaged.Remove(name))
		} else {
			flipBit(t, damaged, name, random)
		}
		c, err := catalog.Open("catalog", catalog.Options{FS: damaged, CacheSize: 1 << 20})
		if err != nil {
			assert.ErrorIs(t, err, catalog.ErrCorrupt, name)
			continue
		}
		for _, s := range states {
			if !c.Has(s.Snapshot.Version()) { // Pebble takes a damaged end of its manifest for a torn write.
				continue
			}
			entries, err := s.Walk(c)
			if err == nil {
				require.Equal(t, s.Entries(), entries, name)
				err = c.Verify(ctx, s.Snapshot)
			}
			if err != nil {
				require.ErrorIs(t, err, catalog.ErrCorrupt, name)
				require.NotErrorIs(t, err, fs.ErrNotExist)
				require.ErrorIs(t, c.Damage(), catalog.ErrCorrupt)
			}
		}
		if c.Damage() != nil {
			noticed++
			require.NoError(t, c.Wipe())
			require.NoError(t, c.Damage())
			require.Empty(t, c.Snapshots())
			catalogtest.New(3).Fold(t, c, catalog.Full).Check(t, c)
		}
		require.NoError(t, c.Close())
	}
	require.Greater(t, noticed, 30)
}

func flipBit(t *testing.T, disk vfs.FS, name string, random *rand.Rand) {
	file, err := disk.Open(name)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	if len(data) == 0 {
		return
	}
	data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	file, err = disk.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestFailedWritesLeaveNoTrace(t *testing.T) {
	var countdown atomic.Int64
	disk := vfs.NewMem()
	c := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		fails := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpFileSync
		if fails && strings.Contains(op.Path, "scratch") && countdown.Add(-1) == 0 {
			return errorfs.ErrInjected
		}
		return nil
	})))
	defer c.Close()
	model := catalogtest.New(4)
	first := model.Fold(t, c, catalog.Full)
	model.Mutate(20)
	next, produce := model.Take(9, catalog.Changes)
	for step := int64(1); ; step++ {
		countdown.Store(step)
		folded, err := c.Fold(ctx, next.Snapshot, catalog.Changes, produce)
		if err == nil {
			next.Snapshot = folded
			require.Greater(t, step, int64(5))
			require.Positive(t, countdown.Load(), "a failed write went unnoticed")
			break
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
		require.Equal(t, first.Snapshot, c.Newest())
		left, err := disk.List("catalog/scratch")
		require.NoError(t, err)
		require.Empty(t, left)
	}
	next.Check(t, c)
}

func TestReadersRaceFoldAndReclaim(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(5)
	var recent [8]atomic.Pointer[catalogtest.State]
	var done atomic.Bool
	var reads atomic.Int64
	var others sync.WaitGroup
	defer others.Wait()
	defer done.Store(true)
	others.Go(func() {
		for !done.Load() && assert.NoError(t, c.Reclaim(ctx, func(s tree.Snapshot) bool { return s.Number%5 == 0 && s.Number+30 > c.Newest().Number })) {
			runtime.Gosched()
		}
	})
	others.Go(func() {
		for i := 0; !done.Load(); i++ {
			if s := recent[i%len(recent)].Load(); s != nil {
				if entries, err := s.Walk(c); !errors.Is(err, catalog.ErrNoSnapshot) {
					assert.NoError(t, err)
					assert.Equal(t, s.Entries(), entries)
					reads.Add(1)
				}
			}
		}
	})
	for i, mode := 0, catalog.Full; i < 150 || reads.Load() < 150; i, mode = i+1, catalog.Changes {
		model.Mutate(10)
		s := model.Fold(t, c, mode)
		s.Check(t, c)
		recent[i%len(recent)].Store(s)
	}
}

func TestAnArrivingSnapshotIsNeitherShownNorSwept(t *testing.T) {
	c := open(t, vfs.NewMem())
	defer c.Close()
	model := catalogtest.New(9)
	last := model.Fold(t, c, catalog.Full)
	for range 3 {
		model.Mutate(30)
		last = model.Fold(t, c, catalog.Changes)
	}
	c.Arriving(func() {
		_, err := last.Walk(c)
		require.ErrorIs(t, err, catalog.ErrNoSnapshot)
		require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	})
	last.Check(t, c)
}
