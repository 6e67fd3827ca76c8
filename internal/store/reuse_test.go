package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/driver"
)

// nextVersion returns the blocks of the file's next version, in which those with the given indexes differ.
func nextVersion(old []block.ID, size int64, changed ...int64) []block.ID {
	was := old[0].Stub
	is := tree.Stub{Ino: was.Ino, Version: tree.Version{Number: was.Version.Number + 1, Tag: was.Version.Tag*31 + 1}, Size: size}
	ids := block.Span(nil, is, 0, size)
	for _, id := range ids {
		if slices.Contains(changed, id.Index) {
			edits.Store(id, int64(is.Version.Number))
		} else if edit, ok := edits.Load(block.ID{Stub: was, Index: id.Index}); ok {
			edits.Store(id, edit)
		}
	}
	return ids
}

// patientReuse is for tests that count what crosses. A starved store would otherwise rightly give up on the old blocks.
func patientReuse(r *rig) { r.timing.reuseLate = time.Hour }

// crossing reads blocks, checks them, and returns how many bytes of them the source sent.
func (r *rig) crossing(ids []block.ID) int64 {
	before := r.total((*pb.StoreReport).GetFetchedBytes)
	r.read("job", ids)
	return r.total((*pb.StoreReport).GetFetchedBytes) - before
}

func (r *rig) missing(ids []block.ID) []block.ID {
	outcome, err := r.tryRead(r.ctx, site.Ask{HydratedOnly: true}, ids)
	require.NoError(r, err)
	return outcome.Missing
}

func TestOnlyChangedBlocksCrossAgain(t *testing.T) {
	t.Parallel()
	const size = 40*block.Size + 100
	r := newRig(t, 3, 2, patientReuse)
	first := files(1, size)
	assert.EqualValues(t, size, r.crossing(first))
	appended := nextVersion(first, 42*block.Size)
	assert.EqualValues(t, 2*block.Size, r.crossing(appended))
	patched := nextVersion(appended, 42*block.Size, 0, 17)
	assert.EqualValues(t, 2*block.Size, r.crossing(patched))
	truncated := nextVersion(patched, 30*block.Size+5)
	assert.EqualValues(t, 5, r.crossing(truncated))

	// Another file that gets the inode number, and even the size, shares nothing.
	var all []int64
	for _, id := range truncated {
		all = append(all, id.Index)
	}
	assert.EqualValues(t, 30*block.Size+5, r.crossing(nextVersion(truncated, 30*block.Size+5, all...)))
}

func TestReuseLooksPastAVersionThatWasHardlyRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, patientReuse)
	first := files(1, 20*block.Size)
	second := nextVersion(first, 20*block.Size, 3)
	r.read("job", first)
	r.read("job", second[:2])
	assert.EqualValues(t, 2*block.Size, r.crossing(nextVersion(second, 20*block.Size, 9)))
}

func TestAReaderGoesOnWithoutAnOldBlockThatIsLate(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n, gate := r.plan(), make(chan struct{})
	defer close(gate)
	var hanging atomic.Bool
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && hanging.Load() {
			<-gate
		}
		return nil
	}))
	n.start()
	r.settle()
	first := files(1, 8*block.Size)
	r.read("job", first)
	for _, id := range first {
		n.hot.forget(id)
	}
	hanging.Store(true)
	assert.EqualValues(t, 8*block.Size, r.crossing(nextVersion(first, 8*block.Size)))
}

func TestABadOldBlockIsNotReused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, patientReuse)
	n, first := r.nodes[0], files(1, 8*block.Size)
	r.read("job", first)
	// This one has a good checksum.
	require.NoError(t, n.disk.Replace(block.Seal(nil, first[2], contents(first[3]), block.Fast)))
	n.hot.forget(first[2])
	second := nextVersion(first, 8*block.Size)
	assert.EqualValues(t, block.Size, r.crossing(second))

	n.kill()
	n.spoil("*.seg")
	n.start()
	r.settle()
	assert.EqualValues(t, 8*block.Size, r.crossing(nextVersion(second, 8*block.Size)))
}

func TestADeadVersionStaysUntilItsBlocksAreReused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, patientReuse)
	old, deleted := files(1, 60*block.Size), files(1, 8*block.Size)
	r.read("job", slices.Concat(old, deleted))
	r.awaitTwoCopies(slices.Concat(old, deleted))
	r.settle()
	current := nextVersion(old, 50*block.Size)
	r.catalog.dead.Store(old[0].Stub, current[0].Stub)
	r.catalog.dead.Store(deleted[0].Stub, true)
	gone := func(ids []block.ID) func() bool {
		return func() bool {
			return !slices.ContainsFunc(r.live(), func(n *node) bool {
				return slices.ContainsFunc(ids, func(id block.ID) bool { _, has := n.disk.Has(id); return has })
			})
		}
	}
	r.eventually("what no file can use to go", gone(slices.Concat(deleted, old[50:])))
	assert.Zero(t, r.crossing(current[:25]))
	r.eventually("the reused blocks to go", gone(old[:25]))
	assert.Zero(t, r.crossing(current[25:]))
	r.eventually("the rest to go", gone(old))

	// The new version stands alone, through a restart and without the source.
	r.awaitTwoCopies(current)
	r.doom(current, driver.ErrGone)
	for _, n := range r.nodes {
		n.kill()
		n.start()
	}
	r.settle()
	assert.Empty(t, r.missing(current))
}

func TestRandomHistoriesReadRight(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	r := newRig(t, 3, 2, func(r *rig) { r.capacity, r.cache = 24<<20, 4<<20 })
	history := [][]block.ID{files(1, 16*block.Size)}
	for range 40 {
		last := history[len(history)-1]
		size := last[0].Stub.Size
		if random.IntN(2) == 0 {
			size = reusedFile/2 + random.Int64N(24*block.Size)
		}
		next := nextVersion(last, size, random.Int64N(24), random.Int64N(24))
		history = append(history, next)
		if random.IntN(2) == 0 {
			r.catalog.dead.Store(last[0].Stub, next[0].Stub)
		}
		for _, ids := range [][]block.ID{next, history[random.IntN(len(history))]} {
			r.read("job", ids[random.IntN(len(ids)):])
		}
	}
	var reused int64
	for _, n := range r.nodes {
		reused += n.counts[reusedBytes].Load()
	}
	assert.Positive(t, reused)
	assert.Positive(t, r.total((*pb.StoreReport).GetEvictedBytes))
}
