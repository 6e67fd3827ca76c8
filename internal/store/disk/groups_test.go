package disk

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
)

func eventually(t require.TestingT, what string, condition func() bool) {
	require.Eventually(t, condition, 2*time.Minute, 10*time.Millisecond, "waiting for %s", what)
}

// requireDigests checks that the groups of those blocks list and sum up the ones that are there, and no others.
func requireDigests(t require.TestingT, s *Set, ids []block.ID) {
	eventually(t, "the index", func() bool { return !s.Stats().Indexing })
	want := map[place.Group][]block.ID{}
	for _, id := range ids {
		g := place.GroupOf(id)
		if _, has := s.Has(id); has {
			want[g] = append(want[g], id)
		} else {
			want[g] = slices.Clip(want[g])
		}
	}
	for g, ids := range want {
		var listed []block.ID
		require.NoError(t, s.WalkGroup(g, func(page []block.ID) error { listed = append(listed, page...); return nil }))
		require.Equal(t, ids, listed)
		var digest Digest
		for _, id := range ids {
			digest = Digest{digest.Count + 1, digest.Sum + Hash(id)}
		}
		require.Equal(t, digest, s.Digest(g))
	}
}

func TestDigestsFollowRacingWritesAndRemovals(t *testing.T) {
	t.Parallel()
	fs, ids := vfs.NewMem(), fresh(150, 100)
	d := mustOpen(t, fs, "/s", 1<<30)
	var racers sync.WaitGroup
	for p := range Spare {
		racers.Go(func() {
			for range 3 {
				assert.NoError(t, put(d, p, slices.Concat(ids, ids[:20])))
				d.Remove(slices.Concat(ids[10:40], ids[10:20]))
			}
		})
	}
	racers.Wait()
	requireDigests(t, alone(d), ids)
	require.NoError(t, d.Close())
	d = mustOpen(t, fs, "/s", 1<<30)
	defer d.Close()
	assert.False(t, d.Stats().Indexing)
	requireDigests(t, alone(d), ids)
	assert.Equal(t, 120, present(t, d, ids))
}

func TestDigestsForgetSegmentsThatWentBehindTheIndexsBack(t *testing.T) {
	t.Parallel()
	dir, ids := t.TempDir(), fresh(100, 30_000)
	d := mustOpen(t, vfs.Default, dir, MinCapacity)
	require.NoError(t, errors.Join(put(d, Bulk, ids), d.Close()))
	segments := glob(t, dir, "*.seg")
	require.NoError(t, errors.Join(os.Remove(segments[0]), os.Truncate(segments[1], alignment)))
	d = mustOpen(t, vfs.Default, dir, MinCapacity)
	defer d.Close()
	requireDigests(t, alone(d), ids)
	assert.Less(t, present(t, d, ids), len(ids))
}

func TestADiskServesWhileItsIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	mem, ids := vfs.NewMem(), fresh(8, block.Size)
	d := mustOpen(t, mem, "/s", 64<<20)
	for _, id := range ids { // a segment each
		require.NoError(t, d.carry[probation].append([]write{{frame: frameOf(id)}}))
	}
	slow, resume := d.space.all()[3].name(), make(chan struct{})
	require.NoError(t, errors.Join(d.Close(), mem.RemoveAll("/s/"+indexDir)))
	d, err := Open("/s", Options{Capacity: 64 << 20, Displaced: func(block.ID) {}, promptRows: 1, FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, slow) {
			<-resume
		}
		return nil
	}))})
	require.NoError(t, err)
	defer d.Close()
	eventually(t, "the newest segments", func() bool { return present(t, d, ids[4:]) == 4 })
	more := fresh(5, 100)
	assert.NoError(t, put(d, Urgent, more))
	assert.False(t, d.Lacks(ids[3]), "it can't tell yet")
	assert.ErrorIs(t, alone(d).Walk(func([]block.ID) error { return nil }), ErrIndexing, "a retirement would leave blocks behind")
	assert.NoError(t, d.Stats().ReadFailure)
	close(resume)
	ids = append(ids, more...)
	requireDigests(t, alone(d), ids)
	assert.Equal(t, len(ids), present(t, d, ids))
}

func TestEvictionKeepsTheLabelledFramesOfASegmentThatIsNotYetIndexed(t *testing.T) {
	t.Parallel()
	mem, ids := vfs.NewMem(), fresh(4, 5000)
	d := mustOpen(t, mem, "/s", MinCapacity)
	require.NoError(t, put(d, Bulk, ids))
	mustLabel(t, d, "pin", ids)
	require.NoError(t, errors.Join(d.Close(), mem.RemoveAll("/s/"+indexDir)))
	var mended atomic.Bool
	d = mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && !mended.Load() {
			return syscall.EIO
		}
		return nil
	})), "/s", MinCapacity)
	defer d.Close()
	mended.Store(true)
	for _, seg := range d.space.all() {
		require.NoError(t, d.empty(seg, true))
	}
	assert.Equal(t, len(ids), present(t, d, ids))
}

func TestTheScrubFindsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []int{0, alignment} { // with its table, and without
		dir, ids := t.TempDir(), fresh(3, 5000)
		d := mustOpen(t, vfs.Default, dir, MinCapacity)
		for _, id := range ids {
			require.NoError(t, d.carry[probation].append([]write{{frame: frameOf(id)}}))
		}
		require.NoError(t, d.Close())
		path := glob(t, dir, "*.seg")[0]
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[1000]++
		require.NoError(t, os.WriteFile(path, data[:len(data)-cutOff], 0o600))
		d, err = Open(dir, Options{Capacity: MinCapacity, FS: vfs.Default, Displaced: func(block.ID) {}, Scrub: 50 * time.Millisecond})
		require.NoError(t, err)
		eventually(t, "the damage", func() bool { return d.Stats().Damaged > 0 })
		requireDigests(t, alone(d), ids)
		assert.Equal(t, 2, present(t, d, ids))
		require.NoError(t, d.Close())
	}
}

func TestOnlyADiskThatWasGroupedAnotherWayIsGroupedAgain(t *testing.T) {
	t.Parallel()
	for _, shift := range []place.Group{0, 1} {
		fs, ids := vfs.NewMem(), scattered(1, 100)
		d := mustOpen(t, fs, "/s", 1<<30)
		require.NoError(t, put(d, Bulk, ids))
		d.edit(func(x *index) {
			id, g := ids[0], place.GroupOf(ids[0])
			x.delete(groupKey(digestPrefix, g))
			x.delete(id.Append(groupKey(memberPrefix, g)))
			x.set(id.Append(groupKey(memberPrefix, g+shift)), nil)
			x.write(func(b *pebble.Batch) { setCounted(b, groupKey(digestPrefix, g+shift), 1, Hash(id)) })
			x.set([]byte{groupedKey}, nil)
		})
		require.NoError(t, d.Close())
		s := alone(mustOpen(t, fs, "/s", 1<<30))
		assert.False(t, s.Lacks(ids[0]))
		assert.Equal(t, shift == 0, s.Grouped())
		requireDigests(t, s, ids)
		require.NoError(t, s.Close())
	}
}
