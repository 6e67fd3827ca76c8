package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, 2*block.Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

var lastIno atomic.Uint64

func fresh(n, size int) (ids []block.ID) {
	for range n {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(lastIno.Add(1)), Size: int64(size)}})
	}
	return ids
}

func frameOf(id block.ID) block.Frame {
	return block.Seal(nil, id, noise()[id.Stub.Ino%block.Size:][:id.Len()], block.Plain)
}

func mustOpen(t require.TestingT, fs vfs.FS, dir string, capacity int64) *Disk {
	d, err := Open(dir, Options{Capacity: capacity, FS: fs, Displaced: func(block.ID) {}})
	require.NoError(t, err)
	return d
}

func put(d *Disk, p Priority, ids []block.ID) (err error) {
	results := make(chan error, len(ids))
	for _, id := range ids {
		d.Put(frameOf(id), 1, p, func(err error) { results <- err })
	}
	for range ids {
		if failed := <-results; failed != nil {
			err = failed
		}
	}
	return err
}

// present counts the blocks that can be read, and checks their bytes.
func present(t require.TestingT, d *Disk, ids []block.ID) (n int) {
	for _, id := range ids {
		if frame, _, ok := d.Get(id); ok {
			require.True(t, bytes.Equal(frameOf(id), frame))
			n++
		}
	}
	return n
}

func mustLabel(t require.TestingT, d *Disk, claim Claim, ids []block.ID) {
	missing, err := d.Label(claim, ids, Terms{PastUserShare: true})
	require.NoError(t, err)
	require.Empty(t, missing)
}

func glob(t *testing.T, dir, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	require.NotEmpty(t, paths)
	return paths
}

// Power is lost at random moments, with a random part of the unsynced data.
// Evacuated blocks always survive, and so do the others until the disk has evicted.
func TestConfirmedWritesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		d := mustOpen(t, fs, "/s", MinCapacity)
		defer func() { require.NoError(t, d.Close()) }()
		var cached []block.ID
		claims := map[Claim][]block.ID{}
		claim := rapid.SampledFrom([]Claim{"a", "b", "a\nc"})
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			ids := fresh(rapid.IntRange(1, 8).Draw(t, "n"), rapid.SampledFrom([]int{1, 4000, block.Size}).Draw(t, "size"))
			switch rapid.IntRange(0, 5).Draw(t, "step") {
			case 0:
				require.NoError(t, put(d, Priority(rapid.IntRange(0, 2).Draw(t, "priority")), ids))
				cached = append(cached, ids...)
			case 1:
				require.NoError(t, put(d, Bulk, ids))
				c := claim.Draw(t, "claim")
				if missing, err := d.Label(c, ids, Terms{PastUserShare: true}); err == nil {
					claims[c] = append(claims[c], slices.DeleteFunc(ids, func(id block.ID) bool { return slices.Contains(missing, id) })...)
				}
			case 2:
				c := claim.Draw(t, "claim")
				require.NoError(t, alone(d).Release(c))
				delete(claims, c)
			case 3:
				_ = put(d, Bulk, fresh(32, block.Size))
			default:
				d.saveSegments()
				if rapid.Bool().Draw(t, "flush") {
					require.NoError(t, d.index.db.Flush())
				}
				for _, id := range fresh(8, block.Size) {
					d.Put(frameOf(id), 1, Bulk, func(error) {})
				}
				random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
				require.NoError(t, d.Close())
				if d.Stats().Evicted > 0 {
					cached = nil
				}
				d = mustOpen(t, fs, "/s", MinCapacity)
				if n := present(t, d, cached); !pressed(d) {
					require.Equal(t, len(cached), n)
				}
			}
			for _, ids := range claims {
				require.Equal(t, len(ids), present(t, d, ids))
			}
		}
	})
}

func pressed(d *Disk) bool {
	d.space.mu.Lock()
	defer d.space.mu.Unlock()
	return d.space.evicted > 0 || d.space.pressedLocked()
}

func TestTornTailCostsOnlyWhatWasCut(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(20, 1000)
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	var batch []write
	for _, id := range ids {
		batch = append(batch, write{frame: frameOf(id)})
	}
	require.NoError(t, d.carry[probation].append(batch))
	require.NoError(t, d.Close())
	const record = saltSize + block.HeaderSize + 1000
	path := glob(t, dir, "*.seg")[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[3*record+100]++
	require.NoError(t, os.WriteFile(path, data[:15*record+500], 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(dir, indexDir)))
	d = mustOpen(t, vfs.Default, dir, MinCapacity)
	defer d.Close()
	assert.Equal(t, 14, present(t, d, ids))
}

// Each of these frames is synced alone, and so takes a page.
func TestSpaceOfSmallDeadFramesComesBack(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*Disk, vfs.FS) *Disk{
		"open": func(d *Disk, _ vfs.FS) *Disk { return d },
		"restarted": func(d *Disk, fs vfs.FS) *Disk {
			require.NoError(t, d.Close())
			return mustOpen(t, fs, "/s", 1<<30)
		},
		"rebuilt": func(d *Disk, fs vfs.FS) *Disk {
			require.NoError(t, errors.Join(d.Close(), fs.RemoveAll("/s/"+indexDir)))
			return mustOpen(t, fs, "/s", 1<<30)
		},
	} {
		fs, ids := vfs.NewMem(), fresh(400, 100)
		d := mustOpen(t, fs, "/s", 1<<30)
		for i := range ids {
			require.NoError(t, put(d, Urgent, ids[i:i+1]))
		}
		d = between(d, fs)
		d.Remove(ids[:1])
		victim, _ := d.space.victim(0, false)
		assert.Nil(t, victim, "%s: one dead frame is no reason to copy the rest", name)
		d.Remove(ids[:390])
		require.Eventually(t, func() bool { return d.Stats().Used < 100*alignment }, time.Minute, 10*time.Millisecond, name)
		assert.Equal(t, 10, present(t, d, ids), name)
		require.NoError(t, d.Close())
	}
}

func TestFrameInsideAFileIsNotRecovered(t *testing.T) {
	t.Parallel()
	victim := fresh(1, 6)[0]
	forged := block.Seal(make([]byte, saltSize), victim, []byte("forged"), block.Plain)
	outer := block.Seal(nil, fresh(1, len(forged))[0], forged, block.Plain)
	outer[0]++
	segment := slices.Concat([]byte{0, 0, 0, 0, 0, 0, 0, 9}, outer)
	rows, err := scanRecords(bytes.NewReader(segment), int64(len(segment)), 9)
	require.NoError(t, err)
	assert.Empty(t, rows)
}

func TestLabelsAndIndexRestoreEachOther(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(50, 20000)
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	require.NoError(t, put(d, Bulk, ids))
	mustLabel(t, d, "pin", ids)
	labelledBytes := d.Stats().Evacuated
	for _, pattern := range []string{"*.keep", "index/*", "index/*.sst"} {
		require.NoError(t, d.Close())
		for _, path := range glob(t, dir, pattern) {
			require.NoError(t, os.WriteFile(path, noise()[:5000], 0o600))
		}
		d = mustOpen(t, vfs.Default, dir, MinCapacity)
		require.NoError(t, put(d, Bulk, fresh(100, block.Size)))
		assert.Empty(t, d.Remove(ids))
		assert.Equal(t, len(ids), present(t, d, ids), pattern)
		assert.Equal(t, labelledBytes, d.Stats().Evacuated)
	}
	require.NoError(t, alone(d).Release("pin"))
	assert.Len(t, d.Remove(ids), len(ids), "they stay, as hydrated blocks")
	assert.Zero(t, d.Stats().Evacuated)
	require.NoError(t, d.Close())
}

func TestALabelThatNothingCanRestoreIsDamageOnlyOnce(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(5, 20000)
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	require.NoError(t, put(d, Bulk, ids))
	mustLabel(t, d, "pin", ids)
	require.NoError(t, d.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(dir, indexDir)))
	require.NoError(t, os.WriteFile(glob(t, dir, "*.keep")[0], noise()[:500], 0o600))
	for _, damaged := range []bool{true, false} {
		d = mustOpen(t, vfs.Default, dir, MinCapacity)
		assert.Equal(t, damaged, d.Stats().Damaged > 0)
		require.NoError(t, d.Close())
	}
}

func TestCapacityHoldsWhenEverythingIsShared(t *testing.T) {
	t.Parallel()
	const capacity = 16 << 20
	dir := t.TempDir()
	d := mustOpen(t, vfs.Default, dir, capacity)
	defer d.Close()
	var all []block.ID
	for range 40 {
		ids := fresh(8, block.Size-100)
		require.NoError(t, put(d, Bulk, ids))
		all = append(all, ids...)
		for _, id := range all {
			d.Note(id, 2)
		}
		var size int64
		for _, path := range glob(t, dir, "*.seg") {
			if info, err := os.Stat(path); err == nil {
				size += info.Size()
			}
		}
		require.LessOrEqual(t, size, int64(capacity))
	}
	assert.Greater(t, present(t, d, all), capacity/block.Size/2)
}

func TestFullFileSystemEvicts(t *testing.T) {
	t.Parallel()
	mem := vfs.NewMem()
	d := mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.HasSuffix(op.Path, ".seg") {
			return nil
		}
		var used int64
		names, _ := mem.List("/s")
		for _, name := range names {
			if info, err := mem.Stat("/s/" + name); err == nil {
				used += info.Size()
			}
		}
		if used > 12<<20 {
			return syscall.ENOSPC
		}
		return nil
	})), "/s", 64<<20)
	defer d.Close()
	for range 100 {
		ids := fresh(1, block.Size)
		require.NoError(t, put(d, Bulk, ids))
	}
	assert.Positive(t, d.Stats().Evicted)
}

func TestDiskThatTakesNoWritesStillOpensAndReads(t *testing.T) {
	t.Parallel()
	mem, ids := vfs.NewMem(), fresh(30, 5000)
	var failing atomic.Bool
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync) {
			return syscall.ENOSPC
		}
		return nil
	}))
	d := mustOpen(t, fs, "/s", MinCapacity)
	require.NoError(t, put(d, Urgent, ids))
	mustLabel(t, d, "pin", ids)
	failing.Store(true)
	_, err := d.index.db.AsyncFlush()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return present(t, d, ids) == len(ids) && d.homeless.Load() != nil }, time.Minute, time.Millisecond)
	assert.Zero(t, d.Stats().Damaged, "it is only full")
	require.NoError(t, d.Close())

	d = mustOpen(t, fs, "/s", MinCapacity)
	defer d.Close()
	assert.Error(t, put(d, Urgent, fresh(1, 10)))
	assert.Equal(t, len(ids), present(t, d, ids))
	assert.Error(t, d.Stats().Failure)
}

// Deleting the index may free enough to begin another, and too little to open that.
func TestADiskThatFilledWhileItWasClosedOpensAndReads(t *testing.T) {
	t.Parallel()
	for writes := range int64(12) {
		mem, ids := vfs.NewMem(), fresh(30, 5000)
		d := mustOpen(t, mem, "/s", MinCapacity)
		require.NoError(t, put(d, Urgent, ids))
		mustLabel(t, d, "pin", ids)
		require.NoError(t, d.Close())

		var written atomic.Int64
		d = mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// The trial write is larger than all of those.
			if op.Kind == errorfs.OpFileWrite && (strings.HasSuffix(op.Path, "room") || written.Add(1) > writes) {
				return syscall.ENOSPC
			}
			return nil
		})), "/s", MinCapacity)
		assert.Equal(t, len(ids), present(t, d, ids))
		assert.Empty(t, d.Remove(ids), "they are still evacuated")
		assert.Zero(t, d.Stats().Damaged)
		require.NoError(t, d.Close())
	}
}

func TestAnIndexInMemoryIsReportedUntilTheDiskTakesIt(t *testing.T) {
	t.Parallel()
	mem, ids := vfs.NewMem(), fresh(30, 5000)
	d := mustOpen(t, mem, "/s", MinCapacity)
	require.NoError(t, put(d, Urgent, ids))
	mustLabel(t, d, "pin", ids)
	require.NoError(t, d.Close())

	var roomy atomic.Bool
	d = mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && !roomy.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), "/s", MinCapacity)
	defer d.Close()
	require.ErrorContains(t, d.Stats().Failure, "the index is in memory")

	roomy.Store(true)
	require.Eventually(t, func() bool { return d.Stats().Failure == nil }, time.Minute, time.Millisecond)
	_, err := mem.Stat(d.path(indexDir))
	assert.NoError(t, err)
	assert.Equal(t, len(ids), present(t, d, ids))
	assert.Empty(t, d.Remove(ids), "they are still evacuated")
	assert.Zero(t, d.Stats().Damaged)
}

func TestUrgentWritePassesStuckBulkWrites(t *testing.T) {
	t.Parallel()
	var stuck, syncs atomic.Int32
	var sticking atomic.Bool
	resume := make(chan struct{})
	d := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && sticking.Load() {
			stuck.Add(1)
			<-resume
		} else if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			syncs.Add(1)
		}
		return nil
	})), "/s", 1<<30)
	defer d.Close()
	sticking.Store(true)
	var bulk sync.WaitGroup
	bulk.Go(func() { assert.NoError(t, put(d, Bulk, fresh(100, block.Size))) })
	require.Eventually(t, func() bool { return stuck.Load() == bulkWriters }, time.Minute, time.Millisecond)
	sticking.Store(false)
	syncs.Store(0)
	for range 10 {
		require.NoError(t, put(d, Urgent, fresh(1, 100)))
	}
	assert.LessOrEqual(t, syncs.Load(), int32(10+urgentWriters), "one sync a write, and one for each new file")
	close(resume)
	bulk.Wait()
}

func TestWaitedWritesGoFirstAndBulkKeepsItsFloor(t *testing.T) {
	t.Parallel()
	frame := frameOf(fresh(1, 4096)[0])
	l := newLane(8 * (saltSize + len(frame)))
	for _, p := range []Priority{Spare, Bulk, Waited} {
		for range 14 {
			l.push(write{frame: frame, use: Use{Job: uint32(p)}}, p)
		}
	}
	for _, want := range []map[Priority]int{{Waited: 7, Bulk: 1}, {Waited: 7, Bulk: 1}, {Bulk: 8}, {Bulk: 4, Spare: 4}} {
		got := map[Priority]int{}
		for _, w := range l.take() {
			got[Priority(w.use.Job)]++
		}
		assert.Equal(t, want, got)
	}
}

func TestAFirstStartThatWasKilledIsRepeated(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, formatFile+tempSuffix), nil, 0o600))
	require.NoError(t, mustOpen(t, vfs.Default, dir, MinCapacity).Close())
	assert.Equal(t, []string{filepath.Join(dir, formatFile)}, glob(t, dir, formatPrefix+"*"))
}

func TestUnknownFormatAndSecondProcessAreRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	opts := Options{Capacity: MinCapacity, FS: vfs.Default}
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	_, err := Open(dir, opts)
	require.ErrorContains(t, err, "of its own")
	require.NoError(t, d.Close())

	dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "format-6"), nil, 0o600))
	_, err = Open(dir, opts)
	require.ErrorContains(t, err, `"format-6"`)
	assert.Len(t, glob(t, dir, "*"), 1)
}

func FuzzSegment(f *testing.F) {
	const salt = 0x0102030405060708
	id := fresh(1, 20)[0]
	record := append([]byte{1, 2, 3, 4, 5, 6, 7, 8}, frameOf(id)...)
	f.Add(record)
	f.Add(slices.Concat(record, encodeTable([]row{{id, saltSize, 72}}, salt)))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := readTable(bytes.NewReader(data), int64(len(data)), salt)
		require.LessOrEqual(t, len(rows)*rowSize, len(data))
		rows, _ = scanRecords(bytes.NewReader(data), int64(len(data)), salt)
		for _, r := range rows {
			frame, _, err := block.Parse(data[r.offset:][:r.length])
			require.NoError(t, err)
			require.Equal(t, r.id, frame.ID())
		}
	})
}

func FuzzLabel(f *testing.F) {
	ids := fresh(2, 9)
	rows := []labelRow{{ids[0], 61}, {ids[1], 61}}
	for _, l := range []*label{{claim: "a\nb", rows: rows}, {claim: "a", rows: rows[:1], bases: rows[1:]}} {
		_, data := l.encode()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := decodeLabel(labelName(data), data); err == nil {
			_, again := l.encode()
			require.Equal(t, data, again)
		}
	})
}
