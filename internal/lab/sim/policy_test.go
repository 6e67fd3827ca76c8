package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/feed"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// These tests see each part of the prefetch policy, and each budget, from outside a view.

// rig is a site whose views a test drives.
type rig struct {
	*burst
	t *testing.T
}

func withRig(t *testing.T, s Scenario, test func(rig)) {
	testenv.Synctest(t, func(t *testing.T) {
		s.Stores, s.Timeout = 1, 3600
		b, err := newBurst(t.Context(), s)
		require.NoError(t, err)
		defer b.close()
		test(rig{b, t})
	})
}

func (r rig) read(worker int, file *tree.Entry, from, to int64) {
	p := make([]byte, min(to-from, block.Size))
	for ; from < to; from += int64(len(p)) {
		_, err := r.workers[worker].view.ReadAt(r.ctx, file, p, from)
		assert.NoError(r.t, err)
	}
}

func (r rig) readAll(worker int, files []*tree.Entry) {
	for _, file := range files {
		r.read(worker, file, 0, file.Size)
	}
}

// settled returns a view's counts, and the link's bytes, once nothing more moves.
func (r rig) settled(worker int) (stats view.Stats, link int64) {
	time.Sleep(time.Minute)
	result := r.result()
	return r.workers[worker].view.Stats(), result.LinkShared + result.LinkOwn
}

// hydrate has the stores fetch all of the shared set.
func (r rig) hydrate() {
	var ids []block.ID
	for _, e := range r.files.entries {
		if e.IsRegular() {
			ids = block.Span(ids, e.Stub(), 0, e.Size)
		}
	}
	_, err := r.agents[0].Hydrate(r.ctx, site.Ask{Class: pb.Class_CLASS_BACKGROUND}, ids)
	require.NoError(r.t, err)
}

// solid makes frames as long as their blocks, for tests of what counts their length.
func (r rig) solid() {
	ones := bytes.Repeat([]byte{1}, block.Size)
	r.frame = func(id block.ID) block.Frame { return block.Seal(nil, id, ones[:id.Len()], block.Plain) }
}

func (r rig) setCache(worker int, bytes int64) {
	w := r.workers[worker]
	w.view.Close()
	w.view = view.NewHostOn(w.node, feed.NewWorker(w.ctx, w.node, w.node), bytes).Reopen(w, view.Options{LookAhead: !r.NoLookAhead}, w.view.Root())
}

func TestAColdStreamIsNotHeldBackByTheRoundTrip(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 1e5}, func(r rig) {
		r.read(1, ownFile(0, 0, 1<<40), 1, 2) // So only read-ahead finds the file cold.
		// A near window of 3 MiB alone would give 45 MB/s.
		r.setCache(0, 8<<20)
		started := time.Now()
		r.read(0, ownFile(0, 0, 1<<40), 0, 512<<20)
		assert.Greater(t, 512<<20/time.Since(started).Seconds(), 100e6)
		stats, link := r.settled(0)
		assert.Less(t, stats.StoreWaits, int64(5))
		assert.LessOrEqual(t, link, int64(512<<20+257<<20), "the far window has a limit")
		assert.LessOrEqual(t, stats.Prefetch.ReadAhead.FetchedBytes, int64(512<<20+5<<20), "and so has the near one")
	})
}

func TestReadAheadStaysWithinItsBudget(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		// Look-ahead takes each of these for a library.
		for i := range 300 {
			r.read(0, ownFile(0, i, 50<<20), 0, 100)
			r.read(0, ownFile(0, i, 50<<20), 40<<20, 40<<20+100)
		}
		stats, link := r.settled(0)
		assert.Greater(t, stats.GuessedWireBytes, int64(1<<30))
		assert.Less(t, stats.GuessedWireBytes, int64(2<<30))
		assert.Less(t, link, int64(2<<30+600*block.Size))
	})
}

func TestAViewHasOnlySoManyCallsForReadAhead(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 10}, func(r rig) {
		var readers sync.WaitGroup
		for i := range 300 {
			readers.Go(func() { r.read(0, ownFile(0, i, 2*block.Size), 0, 100) })
		}
		readers.Wait()
		stats, _ := r.settled(0)
		assert.InDelta(t, 128, stats.Prefetch.ReadAhead.FetchedBytes/block.Size, 16)
	})
}

func TestScatteredReadsFetchTheWholeFileUnlessItIsFarLonger(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 1e5, NoLookAhead: true}, func(r rig) {
		scatter := func(worker int, size int64) view.Stats {
			random := rand.New(rand.NewPCG(1, 2))
			for range 100 {
				at := 1 + random.Int64N(size-200)
				r.read(worker, ownFile(worker, 0, size), at, at+100)
			}
			stats, _ := r.settled(worker)
			return stats
		}
		assert.Less(t, scatter(0, 100<<20).ColdWaits, int64(30))
		assert.Less(t, scatter(1, 1<<30).GuessedWireBytes, int64(8<<20))
	})
}

func TestAShuffledReadOfAWholeFileSoonStopsWaiting(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		const blocks = 400
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(blocks) {
			r.read(0, ownFile(0, 0, blocks*block.Size), int64(i)*block.Size, int64(i+1)*block.Size)
		}
		stats, _ := r.settled(0)
		assert.Less(t, stats.ColdWaits, int64(30))
	})
}

func TestLookAheadStaysWithinItsBudget(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5}, func(r rig) {
		var files []*tree.Entry
		r.layOut(func(t madeTree) {
			t.incompressible = true // Or all of them would fit in the budget.
			files = t.files("%d", 3500, 1<<20)
		})
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		r.readAll(0, files[:300])
		stats, link := r.settled(0)
		assert.Greater(t, link, int64(1<<30))
		assert.Less(t, link, 2<<30+2*stats.ReadBytes)
	})
}

func TestAFillBeyondTheCacheGoesOnAsFarAsTheStores(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 5e5}, func(r rig) {
		r.solid()
		r.setCache(0, 16<<20)
		r.readAll(0, r.workers[0].files[:20])
		stats, link := r.settled(0)
		assert.Less(t, stats.Prefetch.Region.FetchedBytes, int64(14<<20))
		assert.Greater(t, link, int64(30<<20))
	})
}

func TestWithoutLookAheadOnlyOpenedFilesCross(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 5e5, NoLookAhead: true}, func(r rig) {
		files := r.workers[0].files[:1000]
		r.readAll(0, files)
		// In another order no list helps, so the second view fills the region from the stores.
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		r.readAll(1, files)
		var opened int64
		for _, file := range files {
			for _, id := range block.Span(nil, file.Stub(), 0, file.Size) {
				opened += storedLength(id)
			}
		}
		stats, link := r.settled(1)
		assert.Positive(t, stats.Prefetch.Region.ReadBytes)
		assert.Equal(t, opened, link)
	})
}

func TestAFillFromTheStoresStaysWithinItsBudget(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 3e5, NoLookAhead: true}, func(r rig) {
		r.solid()
		r.hydrate()
		r.readAll(0, r.workers[0].files[:200])
		stats, _ := r.settled(0)
		assert.Positive(t, stats.Prefetch.Region.ReadBytes)
		assert.Less(t, stats.SiteBytes, 2*stats.ReadBytes+16<<20)
	})
}

func TestAFrontSpendsItsFollowersBudgets(t *testing.T) {
	withRig(t, Scenario{Workers: 8, Files: 1e5}, func(r rig) {
		var files []*tree.Entry
		r.layOut(func(t madeTree) {
			// No guess brings a file of another kind, so the front must wait for each of the first four.
			files = slices.Concat([]*tree.Entry{t.file("first", 1<<10), t.file("a.a", 1<<10), t.file("b.b", 1<<10), t.file("c.c", 1<<10)}, t.files("%d", 6, 1<<10), t.files("long%d", 900, 4<<20))
		})
		r.together(func(worker int) { r.readAll(worker, files[:4]) })
		_, link := r.settled(0)
		assert.Greater(t, link, int64(1<<30), "the region is 1.3 GB, and one view's budget under half of that")
	})
}

func TestAViewThatLeavesAListWastesLittle(t *testing.T) {
	withRig(t, Scenario{Workers: 3, Files: 2e6, Coarse: 16}, func(r rig) {
		files := r.workers[0].files
		r.readAll(0, files)
		r.settled(0)
		for worker, most := range map[int]struct{ files, wasted int }{1: {10, 16 << 20}, 2: {len(files) / 2, 100 << 20}} {
			r.readAll(worker, files[:most.files])
			stats, _ := r.settled(worker)
			assert.Greater(t, stats.Prefetch.List.ReadBytes, stats.ReadBytes/2)
			assert.Less(t, stats.Prefetch.List.FetchedBytes-stats.ReadBytes, int64(most.wasted))
		}
	})
}

func TestAViewThatBeginsWithAFileOfItsOwnStillFindsTheList(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 5e5}, func(r rig) {
		files := r.workers[0].files
		r.readAll(0, files)
		r.settled(0)
		r.read(1, ownFile(1, 0, 100), 0, 100)
		r.readAll(1, files)
		stats, _ := r.settled(1)
		assert.Greater(t, stats.Prefetch.List.ReadBytes, stats.ReadBytes/2)
	})
}

// startPlan has a view earn a plan, of which a slow link has carried a part. It returns the files that the job hasn't read.
func (r rig) startPlan() (rest []*tree.Entry) {
	var files []*tree.Entry
	r.layOut(func(t madeTree) { files = t.files("%d", 3000, 100<<10) })
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for ; r.home() == nil; files = files[1:] {
		r.readAll(0, files[:1])
	}
	time.Sleep(5 * time.Second)
	require.NotNil(r.t, r.home())
	return files
}

// home returns the catalog node that runs a plan, if one does.
func (r rig) home() *node {
	for _, n := range r.catalogs {
		if !n.is(dead) && len(n.plans.Report()) > 0 {
			return n
		}
	}
	return nil
}

func TestAPlanOutlivesItsNode(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 10}, func(r rig) {
		rest := r.startPlan()
		r.home().strike(dead)
		stats, link := r.settled(0)
		assert.Nil(t, r.home())
		assert.LessOrEqual(t, stats.GuessedWireBytes, link)
		r.readAll(0, rest)
		assert.Equal(t, stats.StoreWaits, r.workers[0].view.Stats().StoreWaits)
	})
}

func TestAViewThatClosesEndsItsPlan(t *testing.T) {
	withRig(t, Scenario{Workers: 1, Files: 1e5, LinkMBps: 10}, func(r rig) {
		r.startPlan()
		r.setCache(0, 8<<20)
		time.Sleep(time.Second)
		assert.Nil(t, r.home())
	})
}
