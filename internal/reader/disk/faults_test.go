package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
)

func TestDamageGivesMissesUntilTheBlocksAreWrittenAgain(t *testing.T) {
	harms := map[string]func([]byte) []byte{
		"a bit in each page": func(b []byte) []byte {
			for i := 0; i < len(b); i += pageSize {
				b[i+min(i/pageSize*61%pageSize, len(b)-i-1)] ^= 1
			}
			return b
		},
		"zeros": func(b []byte) []byte { return make([]byte, len(b)) },
		"cut":   func(b []byte) []byte { return b[:len(b)/2+1] },
		"shifted": func(b []byte) []byte {
			return slices.Concat(b[min(pageSize, len(b)/2|1):], b[:min(pageSize, len(b)/2|1)])
		},
	}
	for name, harm := range harms {
		for _, pattern := range []string{"*" + pagesSuffix, "*" + rowsSuffix, labelName} {
			t.Run(name+" of "+pattern, func(t *testing.T) {
				test(t, 1, 64<<20, func(t *testing.T, r *rig) {
					r.put(sample()...)
					r.Close()
					for _, path := range r.files(pattern) {
						data, err := os.ReadFile(path)
						require.NoError(t, err)
						require.NoError(t, os.WriteFile(path, harm(data), 0o600))
					}
					r.restart()
					lost := slices.DeleteFunc(sample(), func(id block.ID) bool { return r.hits(id) == 1 })
					assert.NotEmpty(t, lost)
					assert.False(t, slices.ContainsFunc(lost, r.Has))
					if pattern == "*"+pagesSuffix && name != "cut" {
						assert.Contains(t, r.problem(), "failed its check")
					}
					r.put(lost...)
					r.restart()
					assert.Equal(t, len(sample()), r.hits(sample()...))
				})
			})
		}
	}
}

// withFault restarts the cache on a disk that calls fault before each write, while the switch is on.
func (r *rig) withFault(fault func() error) *atomic.Bool {
	var on atomic.Bool
	r.options.writeFault = func() error {
		if on.Load() {
			return fault()
		}
		return nil
	}
	r.restart()
	on.Store(true)
	return &on
}

func (r *rig) hang() (mend func()) {
	mended := make(chan struct{})
	r.withFault(func() error {
		<-mended
		return nil
	})
	return func() { close(mended) }
}

// stopPorter returns once all its threads have stopped. The fake clock then stands still at the next call to it.
func (r *rig) stopPorter() *os.Process {
	process := r.drives[0].folder.Load().porter.cmd.Process
	require.NoError(r.t, process.Signal(unix.SIGSTOP))
	require.NoError(r.t, unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return process
}

// readsUnderWay waits until there are some, or none.
func (r *rig) readsUnderWay(some bool) {
	for r.drives[0].watch.readOverdue(-1) != some {
		runtime.Gosched()
	}
}

func TestReadersLeaveADiskThatHangsUntilItAnswers(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		w := r.drives[0].watch
		left := func() []int {
			w.mu.Lock()
			defer w.mu.Unlock()
			return slices.Clone(w.left)
		}
		look := func(d time.Duration) {
			for range d / watchInterval {
				w.look()
			}
		}
		r.put(sample()...)
		porter, into, copied := r.stopPorter(), []byte{42}, make(chan bool)
		go func() { copied <- r.Copy(1, sample()[0], 0, into) }()
		r.readsUnderWay(true)
		look(1500 * time.Millisecond)
		assert.False(t, <-copied)
		assert.Zero(t, r.hits(sample()...), "only the first read waits")
		look(time.Minute)
		assert.False(t, r.Has(sample()[0]))
		assert.Contains(t, r.problem(), "hasn't answered")
		assert.Len(t, left(), 1, "no other read gets its room")

		require.NoError(t, porter.Signal(unix.SIGCONT))
		r.readsUnderWay(false)
		pass(10 * time.Second)
		assert.Equal(t, []byte{42}, into, "the late read has memory of its own")
		assert.Empty(t, left())
		assert.Empty(t, r.Problems())
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

func TestAPorterThatDiesIsReplaced(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		porter, id := r.stopPorter(), sample()[0]
		found, _ := r.find(r.nameOf(id))
		unanswered := startFetch(1, id, r.nameOf(id), found, 0, 1)
		defer unanswered.release()
		require.NoError(t, porter.Kill())
		pass(2 * upkeepInterval)
		assert.Nil(t, unanswered.checked(0, 1))
		assert.Empty(t, r.Problems())
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

func TestWritesThatHangHoldUpNobodyAndTakeBoundedMemory(t *testing.T) {
	test(t, 1, 1<<30, func(t *testing.T, r *rig) {
		r.put(sample()...)
		mend, began := r.hang(), time.Now()
		data, frame := contentsOf(blocksOf(noise, block.Size)[0]), block.Frame{}
		for _, id := range blocksOf(noise, (maxQueued+10)*batchSize/block.Size*block.Size) {
			frame = block.Seal(frame[:0], id, data, block.Plain)
			r.Put(1, frame, Hasty)
		}
		assert.Equal(t, len(sample()), r.hits(sample()...))
		assert.Zero(t, time.Since(began))
		assert.LessOrEqual(t, r.drives[0].queued.Load(), int64((maxQueued+2)*batchSize))
		pass(time.Minute)
		assert.Contains(t, r.problem(), "hasn't answered")
		r.Close()
		mend()
	})
}

func TestADiskThatGivesErrorsIsUsedAgainOnceMended(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		failing := r.withFault(func() error { return unix.EROFS })
		r.put(sample()...)
		pass(time.Minute)
		assert.Contains(t, r.problem(), "read-only")
		assert.Zero(t, r.hits(sample()...))
		failing.Store(false)
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		r.put(sample()...)
		assert.Equal(t, len(sample()), r.hits(sample()...))

		r.restart()
		for _, path := range r.files("*" + pagesSuffix) {
			require.NoError(t, os.Truncate(path, 0))
		}
		assert.Zero(t, r.hits(sample()...))
		assert.Contains(t, r.problem(), "unexpected EOF")
		pass(damageShown + time.Second)
		assert.Empty(t, r.Problems())
	})
}

func TestErrorsOfThePortersOwnCallsReachTheDrive(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		porter := r.drives[0].folder.Load().porter
		var usual unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
		require.NoError(t, unix.Prlimit(porter.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil))
		r.put(sample()...)
		assert.Zero(t, r.Usage().Blocks)
		pass(2 * upkeepInterval)
		assert.Contains(t, r.problem(), unix.EFBIG.Error())
		require.NoError(t, unix.Prlimit(porter.cmd.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil))
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		r.put(sample()...)
		assert.Equal(t, len(sample()), r.hits(sample()...))

		found, _ := r.find(r.nameOf(sample()[0]))
		require.NoError(t, found.segment.delete())
		assert.Zero(t, r.hits(sample()[0]))
		assert.Contains(t, r.problem(), unix.EBADF.Error())
	})
}

func TestOneBadDiskLeavesTheOthersAlone(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.options.Dirs = append(r.options.Dirs, filepath.Join(r.files(labelName)[0], "disk"))
		r.restart()
		assert.Contains(t, r.problem(), r.options.Dirs[1])
		r.put(sample()...)
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

// onSmallDisk gives the cache four fifths of a file system of 16 MiB.
func onSmallDisk(t *testing.T, run func(t *testing.T, r *rig, dir string)) {
	dir := t.TempDir()
	testenv.Need(t, "the right to mount", unix.Mount("tmpfs", dir, "tmpfs", 0, "size=16m"))
	defer func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
	test(t, 0, 0, func(t *testing.T, r *rig) {
		r.options.Dirs = []string{dir}
		r.restart()
		run(t, r, dir)
	})
}

func TestSpaceThatIsFreedLateDoesNotEmptyTheCache(t *testing.T) {
	onSmallDisk(t, func(t *testing.T, r *rig, dir string) {
		r.put(blocksOf(noise, 10<<20)...)
		for _, path := range r.files("*" + pagesSuffix) {
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, "other"), make([]byte, 5<<20), 0o600))
		pass(freeingTime / 2)
		assert.InDelta(t, 9<<20, r.bytesOnDisk(), 1<<19)
	})
}

func TestTheCacheGivesWayToTheFileSystemsOtherUsers(t *testing.T) {
	onSmallDisk(t, func(t *testing.T, r *rig, dir string) {
		ids, other := blocksOf(noise, 4<<20), filepath.Join(dir, "other")
		r.put(ids...)
		assert.Equal(t, len(ids), r.hits(ids...))
		for range 4 {
			assert.ErrorIs(t, os.WriteFile(other, make([]byte, 16<<20), 0o600), unix.ENOSPC)
			pass(2 * freeingTime)
		}
		assert.Zero(t, r.bytesOnDisk())
		assert.Contains(t, r.problem(), "full")
		require.NoError(t, os.Remove(other))
		pass(upkeepInterval)
		r.put(ids...)
		assert.Equal(t, len(ids), r.hits(ids...))
	})
}

func TestAFastDiskSetsThePaceAndASlowOneIsLeftBehind(t *testing.T) {
	for _, took := range []time.Duration{fastWrite / 2, 100 * fastWrite} {
		test(t, 1, 1<<30, func(t *testing.T, r *rig) {
			slow := r.withFault(func() error { time.Sleep(took); return nil })
			ids, began := blocksOf(noise, (maxQueued+10)*batchSize/block.Size*block.Size), time.Now()
			data, frame := contentsOf(ids[0]), block.Frame{}
			for _, id := range ids {
				frame = block.Seal(frame[:0], id, data, block.Plain)
				r.Put(1, frame, Patient)
			}
			assert.Less(t, time.Since(began), 2*time.Second)
			slow.Store(false)
			pass(time.Second)
			assert.Equal(t, took < fastWrite, r.Usage().Blocks == int64(len(ids)))
		})
	}
}

// A misdirected write, or what a file system shows of a deleted file after a power cut.
func TestAPageOfAFrameDoesNotPassForThatOfItsContents(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		id := blocksOf(text, 100_000)[0]
		r.put(id)
		r.restart()
		require.Equal(t, 1, r.hits(id))
		r.Close()
		paths := r.files("*" + pagesSuffix)
		require.Len(t, paths, 2)
		frame, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		contents, err := os.ReadFile(paths[1])
		require.NoError(t, err)
		copy(contents, frame[:pageSize])
		require.NoError(t, os.WriteFile(paths[1], contents, 0o600))
		r.restart()
		assert.Zero(t, r.hits(id))
	})
}
