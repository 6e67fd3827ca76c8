package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/mem"

	"farsnap/internal/base/testenv"
	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/helper"
)

var process = helper.Define("farsnap-porter", func([]string) error { return Porter() })

// A file's inode number says what it holds.
const noise, text, zeros, kinds = 0, 1, 2, 3

func blocksOf(ino tree.Ino, size int64) []block.ID {
	return block.Span(nil, tree.Stub{Ino: ino, Version: tree.Version{Number: 7, Tag: 9}, Size: size}, 0, size)
}

func contentsOf(id block.ID) []byte {
	data := make([]byte, id.Len()+8)
	random := rand.NewPCG(uint64(id.Stub.Ino), uint64(id.Index))
	for i := 0; i < id.Len(); i += 8 {
		le.PutUint64(data[i:], random.Uint64()&[kinds]uint64{noise: 1<<64 - 1, text: 0x0f}[id.Stub.Ino%kinds])
	}
	return data[:id.Len()]
}

// sample has each kind of block, at lengths around those of pages and blocks.
func sample() (ids []block.ID) {
	for i, size := range []int64{1, payloadSize, payloadSize + 1, 100_000, block.Size + 5} {
		for kind := range kinds {
			ids = append(ids, blocksOf(tree.Ino(kinds*(100+i)+kind), size)...)
		}
	}
	return ids
}

func put(c *Cache, job evict.Job, ids ...block.ID) {
	for _, id := range ids {
		c.Put(job, block.Seal(nil, id, contentsOf(id), block.Fast), Patient)
	}
}

// hits reads whole blocks, and fails the test for a wrong byte.
func hits(t *testing.T, c *Cache, job evict.Job, ids ...block.ID) (count int) {
	for _, id := range ids {
		got := make([]byte, id.Len())
		if c.Copy(job, id, 0, got) {
			count++
			assert.True(t, bytes.Equal(contentsOf(id), got), "%v", id)
		}
	}
	return count
}

// bubble first empties the pools of zstd coders, whose channels belong to an earlier bubble.
func bubble(t *testing.T, run func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	testenv.Synctest(t, run)
}

// rig is a cache under a fake clock.
type rig struct {
	*Cache
	t       *testing.T
	options Options
}

func test(t *testing.T, dirs int, capacity int64, run func(*testing.T, *rig)) {
	options := Options{Capacity: capacity, Deployment: [32]byte{1}, Porter: process.Command}
	for range dirs {
		options.Dirs = append(options.Dirs, t.TempDir())
	}
	bubble(t, func(t *testing.T) {
		r := &rig{t: t, options: options}
		defer func() { r.Close() }()
		r.restart()
		run(t, r)
	})
}

func (r *rig) restart() {
	r.Close()
	r.Cache = Open(r.options)
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (r *rig) put(ids ...block.ID) {
	put(r.Cache, 1, ids...)
	pass(batchWait)
}

func (r *rig) hits(ids ...block.ID) int { return hits(r.t, r.Cache, 1, ids...) }

// epoch reads blocks as a view does, and returns its hits.
func (r *rig) epoch(job evict.Job, ids []block.ID) (count int) {
	for _, id := range ids {
		if hits(r.t, r.Cache, job, id) == 1 {
			count++
		} else {
			put(r.Cache, job, id)
			pass(time.Millisecond)
		}
	}
	pass(batchWait)
	return count
}

func (r *rig) files(pattern string) (paths []string) {
	for _, dir := range r.options.Dirs {
		found, _ := filepath.Glob(filepath.Join(dir, Folder, pattern))
		paths = append(paths, found...)
	}
	return paths
}

func (r *rig) bytesOnDisk() (total int64) {
	for _, path := range r.files("*" + pagesSuffix) {
		info, err := os.Stat(path)
		require.NoError(r.t, err)
		total += info.Size()
	}
	return total
}

func (r *rig) problem() string {
	require.Len(r.t, r.Problems(), 1)
	return r.Problems()[0].What
}

func TestAnyPartOfABlockIsGivenBackAfterARestart(t *testing.T) {
	test(t, 2, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		for range 2 { // The second time, the frames have been written again unpacked.
			slices.Reverse(r.options.Dirs)
			r.restart()
			for _, id := range sample() {
				want := contentsOf(id)
				for _, skip := range []int{0, payloadSize - 1, payloadSize, pageSize, rand.IntN(id.Len()), id.Len() - 1} {
					for _, length := range []int{1, pageSize, block.Size} {
						skip, got := min(skip, id.Len()-1), bytes.Repeat([]byte{1}, length)
						require.True(t, r.Copy(1, id, skip, got))
						n := min(length, id.Len()-skip)
						require.True(t, bytes.Equal(want[skip:skip+n], got[:n]), "%v from %d", id, skip)
						require.Equal(t, length-n, bytes.Count(got[n:], []byte{1}), "the next block's room is left alone")
					}
				}
			}
		}
		long, _ := r.find(r.nameOf(blocksOf(kinds*103+text, 100_000)[0]))
		assert.False(t, long.is(packed))
		assert.Empty(t, r.Problems())
	})
}

func TestASnapshotsNumberOrAnotherDeploymentNamesNoBlock(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		for _, id := range sample() {
			id.Stub.Version.Tag++
			assert.Zero(t, r.hits(id), "a restored source has used the number again")
		}
		r.options.Deployment[0]++
		r.restart()
		assert.Zero(t, r.hits(sample()...))
		assert.Zero(t, r.bytesOnDisk())
	})
}

func TestALoopKeepsAFixedPartUntilItsJobEnds(t *testing.T) {
	const capacity = 24 << 20
	test(t, 1, capacity, func(t *testing.T, r *rig) {
		for job := range evict.Job(2) {
			ids := blocksOf(tree.Ino(kinds*job), capacity/4*5)
			assert.Zero(t, r.epoch(job+1, ids))
			assert.GreaterOrEqual(t, 100*r.epoch(job+1, ids)/len(ids), 70)
			assert.LessOrEqual(t, r.bytesOnDisk(), int64(capacity))
			r.End(job + 1)
		}
		var entries int
		for i := range r.index.shards {
			entries += len(r.index.shards[i].entries)
		}
		assert.LessOrEqual(t, entries, capacity/block.Size*(sweepPart+1)/sweepPart, "evicted blocks leave the index")
		r.options.Capacity /= 2
		r.restart()
		assert.LessOrEqual(t, r.bytesOnDisk(), r.options.Capacity)
		assert.Equal(t, r.bytesOnDisk(), r.Usage().Bytes)
	})
}

func TestReadersRaceWithWritesAndEvictions(t *testing.T) {
	test(t, 2, 8<<20, func(_ *testing.T, r *rig) {
		var jobs sync.WaitGroup
		for job := range evict.Job(6) {
			jobs.Go(func() {
				for range 5 {
					for _, id := range blocksOf(tree.Ino(rand.IntN(12)), 6*block.Size) {
						if hits(r.t, r.Cache, job+1, id) == 0 {
							put(r.Cache, job+1, id)
							time.Sleep(batchWait)
						}
					}
					r.End(job + 1)
				}
			})
		}
		jobs.Wait()
		assert.Empty(r.t, r.Problems())
	})
}

func TestErasingLeavesNothingAndTheCacheGoesOn(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		other := filepath.Join(r.options.Dirs[0], "other"+pagesSuffix)
		require.NoError(t, os.WriteFile(other, nil, 0o600))
		r.put(sample()...)
		erased, err := Erase(r.options.Dirs[0])
		require.NoError(t, err)
		assert.GreaterOrEqual(t, erased, r.Usage().Bytes)
		assert.Empty(t, r.files("*"))
		assert.FileExists(t, other)
		assert.Zero(t, r.hits(sample()...))
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		r.put(sample()...)
		r.restart()
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

func TestAFolderIsPrivateOrUnused(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		for _, path := range append(r.files("*"), r.files(".")...) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			assert.Zero(t, info.Mode()&0o077, path)
		}
		second := &rig{Cache: Open(r.options), t: t}
		assert.Contains(t, second.problem(), "another agent")
		second.Close()

		folder, elsewhere := r.files(".")[0], filepath.Join(r.options.Dirs[0], "elsewhere")
		require.NoError(t, os.Chmod(folder, 0o777))
		r.restart()
		assert.Contains(t, r.problem(), "another user can write")
		require.NoError(t, os.Chmod(folder, 0o700))
		require.NoError(t, os.Rename(folder, elsewhere))
		require.NoError(t, os.Symlink(elsewhere, folder))
		r.restart()
		assert.Contains(t, r.problem(), "symbolic link")
		_, err := Erase(r.options.Dirs[0])
		assert.ErrorContains(t, err, "symbolic link")

		require.NoError(t, os.Remove(folder))
		require.NoError(t, os.Rename(elsewhere, folder))
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}

func TestAFrameOfAnEarlierReleasesFeedIsAMissAndNoDamage(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		id := blocksOf(text, 9000)[0]
		frame := block.Seal(nil, id, contentsOf(id), block.Fast)
		frame[block.HeaderSize-4] = 0x84
		binary.BigEndian.PutUint64(frame, xxh3.Hash(frame[8:]))
		r.Put(1, frame, Patient)
		r.restart()
		require.True(t, r.Has(id))
		assert.Zero(t, hits(t, r.Cache, 1, id))
		assert.Empty(t, r.Problems())
		put(r.Cache, 1, id)
		r.restart()
		assert.Equal(t, 1, hits(t, r.Cache, 1, id))
	})
}

func TestFrozen(t *testing.T) {
	use := func(t *testing.T, dir string, do func(*testing.T, *Cache)) {
		bubble(t, func(t *testing.T) {
			c := Open(Options{Dirs: []string{dir}, Capacity: 64 << 20, Deployment: [32]byte{1}, Porter: process.Command})
			defer c.Close()
			do(t, c)
		})
	}
	ids := slices.Concat(blocksOf(noise, 9000), blocksOf(text, block.Size+20_000), blocksOf(zeros, 9000))
	proven := block.Seal(nil, ids[0], contentsOf(ids[0]), block.Plain)
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			use(t, dir, func(_ *testing.T, c *Cache) {
				c.Put(1, block.Seal(nil, ids[1], contentsOf(ids[1]), block.Light), Patient)
				c.Put(1, block.Seal(nil, ids[2], contentsOf(ids[2]), block.ForMany), Patient)
				put(c, 1, ids[0], ids[3])
				c.PutSigned(1, proven, []byte("proof"))
			})
			use(t, dir, func(t *testing.T, c *Cache) { hits(t, c, 1, ids[2]) })
		},
		Read: func(t *testing.T, dir string) (err error) {
			require.NoError(t, os.Chmod(filepath.Join(dir, Folder), 0o700))
			use(t, dir, func(t *testing.T, c *Cache) {
				if problems := c.Problems(); len(problems) > 0 {
					err = errors.New(problems[0].What)
				} else {
					require.Equal(t, len(ids), hits(t, c, 1, ids...))
					signed, lacking := c.GetSigned(1, ids, mem.DefaultBufferPool())
					require.Equal(t, block.AppendSigned(nil, proven, []byte("proof")), signed.Materialize())
					require.Equal(t, ids[1:], lacking)
				}
			})
			return err
		},
		Supersede: frozen.StateFile(filepath.Join(Folder, labelName), format),
	}.Test(t)
}
