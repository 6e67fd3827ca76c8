package disk

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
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

// withFault restarts the cache on a disk that calls fault before each system call of that kind, while the switch is on.
func (r *rig) withFault(kind uintptr, fault func() syscall.Errno) *atomic.Bool {
	var on atomic.Bool
	r.options.transferAt = func(call, fd uintptr, p []byte, offset int64) (int, syscall.Errno) {
		if call == kind && on.Load() {
			if errno := fault(); errno != 0 {
				return 0, errno
			}
		}
		return goruntime.TransferAt(call, fd, p, offset)
	}
	r.restart()
	on.Store(true)
	return &on
}

func (r *rig) hang(kind uintptr) (mend func()) {
	mended := make(chan struct{})
	r.withFault(kind, func() syscall.Errno {
		<-mended
		return 0
	})
	return func() { close(mended) }
}

func TestReadersLeaveADiskThatHangsUntilItAnswers(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		mend, began, into := r.hang(unix.SYS_PREAD64), time.Now(), []byte{42}
		assert.False(t, r.Copy(1, sample()[0], 0, into))
		assert.Zero(t, r.hits(sample()...))
		assert.Less(t, time.Since(began), 2*time.Second, "only the first read waits")
		pass(time.Minute)
		assert.False(t, r.Has(sample()[0]))
		assert.Contains(t, r.problem(), "hasn't answered")
		mend()
		pass(10 * time.Second)
		assert.Equal(t, []byte{42}, into, "the late read has memory of its own")
		assert.Empty(t, r.Problems())
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

func TestWritesThatHangHoldUpNobodyAndTakeBoundedMemory(t *testing.T) {
	test(t, 1, 1<<30, func(t *testing.T, r *rig) {
		r.put(sample()...)
		mend, began := r.hang(unix.SYS_PWRITE64), time.Now()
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
		failing := r.withFault(unix.SYS_PWRITE64, func() syscall.Errno { return unix.EROFS })
		r.put(sample()...)
		pass(time.Minute)
		assert.Contains(t, r.problem(), "read-only")
		assert.Zero(t, r.hits(sample()...))
		failing.Store(false)
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		r.put(sample()...)
		assert.Equal(t, len(sample()), r.hits(sample()...))

		r.withFault(unix.SYS_PREAD64, func() syscall.Errno { return unix.EIO })
		assert.Zero(t, r.hits(sample()...))
		assert.Contains(t, r.problem(), "input/output error")
		pass(damageShown + time.Second)
		assert.Empty(t, r.Problems())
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
			slow := r.withFault(unix.SYS_PWRITE64, func() syscall.Errno { time.Sleep(took); return 0 })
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
