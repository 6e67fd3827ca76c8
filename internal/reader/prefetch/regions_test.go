package prefetch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// The tree: home holds env, whose 40,000 files of 32 KiB lie in directories of ten, from firstDir on.
const home, env, firstDir tree.Ino = 2, 3, 100

var (
	cold = Miss{First: true, Cold: true, Waited: 60 * time.Millisecond, Crowd: 1}
	warm = Miss{First: true, Waited: time.Millisecond, Crowd: 1}
)

// missesUntilFill waits for one file in each directory, and returns how many it took for env to be filled.
func missesUntilFill(rs *Regions, m Miss, spare int64, hits func(misses int) int64) (int, selection.Fill) {
	for n := 1; n <= 4000; n++ {
		around := []tree.Ino{firstDir + tree.Ino(n), env, home}
		for _, dir := range rs.Credit(m, around) {
			files := map[tree.Ino]int64{env: 40_000, home: 40_001}[dir]
			rs.Measured(dir, &pb.MeasureReply{Files: []int64{15: max(files, 10)}, Bytes: []int64{15: max(files, 10) << 15}})
		}
		if fill, chosen := rs.Choose(m, around, spare, hits(n)); chosen && fill.Dir < firstDir {
			return n, fill
		} else if chosen {
			rs.Filled(fill, true)
		}
	}
	return 0, selection.Fill{}
}

func noHits(int) int64 { return 0 }

func TestARegionIsFilledOnceItsWaitsHaveCostAsMuch(t *testing.T) {
	front, changed := cold, cold
	front.Crowd, changed.Following, changed.Since = 1500, true, 4
	for name, c := range map[string]struct {
		miss   Miss
		spare  int64
		misses int
		fill   selection.Fill
	}{
		"cold":           {cold, 1 << 30, 22, selection.Fill{Dir: env}},
		"for a crowd":    {front, 1 << 30, 2, selection.Fill{Dir: env, Followers: maxCrowd - 1}},
		"hydrated":       {warm, 1 << 30, 1329, selection.Fill{Dir: env, Hydrated: true}},
		"busy stores":    {Miss{Waited: 40 * time.Millisecond, Crowd: 1}, 1 << 30, 130, selection.Fill{Dir: env, Hydrated: true}},
		"small budget":   {warm, 8 << 20, 111, selection.Fill{Dir: env, Hydrated: true}},
		"no budget":      {cold, 0, 0, selection.Fill{}},
		"changed files":  {changed, 1 << 30, minMisses, selection.Fill{Dir: env, Since: 4}},
		"behind a front": {Miss{Cold: true, Waited: time.Hour, Crowd: 1, Following: true}, 1 << 30, 13, selection.Fill{Dir: env, HydrateOnly: true}},
	} {
		misses, fill := missesUntilFill(NewRegions(), c.miss, c.spare, noHits)
		assert.Equal(t, c.misses, misses, name)
		assert.Equal(t, c.fill, fill, name)
	}
}

func TestARegionIsForeseenOnceAndJustBeforeItIsEarned(t *testing.T) {
	rs, listedAt := NewRegions(), []int{}
	for n := 1; n <= 22; n++ {
		around := []tree.Ino{firstDir + tree.Ino(n), env, home}
		unmeasured, list := rs.Foresee(cold, around, 1<<30, 0)
		if slices.Contains(unmeasured, env) {
			assert.Equal(t, 2, n)
			rs.Measured(env, &pb.MeasureReply{Files: []int64{15: 40_000}, Bytes: []int64{15: 40_000 << 15}})
		} else if list != 0 {
			assert.Equal(t, env, list)
			listedAt = append(listedAt, n)
		}
		assert.Empty(t, rs.Credit(cold, around))
		_, chosen := rs.Choose(cold, around, 1<<30, 0)
		assert.Equal(t, n == 22, chosen, "foresight earns nothing")
	}
	assert.Equal(t, []int{21}, listedAt)
}

func TestFillingBacksOffWhereItGoesUnread(t *testing.T) {
	again := func(brought bool, hits func(int) int64) int {
		rs := NewRegions()
		missesUntilFill(rs, warm, 8<<20, noHits)
		during, _ := missesUntilFill(rs, warm, 8<<20, hits)
		assert.Zero(t, during, "a fill is under way")
		rs.Filled(selection.Fill{Dir: env}, brought)
		misses, _ := missesUntilFill(rs, warm, 8<<20, hits)
		return misses
	}
	assert.Equal(t, 111, again(true, func(misses int) int64 { return int64(misses) }))
	assert.Equal(t, 1762, again(true, func(misses int) int64 { return int64(misses) / 32 }))
	assert.Equal(t, 221, again(false, noHits), "one that found nothing hydrated doubles the price")
}

func TestOnlySomeMissesSayAnythingOfTheirNeighbours(t *testing.T) {
	file := small(1).Stub
	assert.False(t, cold.Counts(file, false), "only look-ahead brings unopened files")
	assert.True(t, cold.Counts(file, true))
	assert.True(t, warm.Counts(file, false))
	assert.False(t, cold.Counts(large(1, 0).Stub, true))
	assert.False(t, Miss{First: true, Following: true}.Counts(file, true))
}

func TestReadAheadLeavesOutAHoleThatEndsItsFile(t *testing.T) {
	const size = 3*block.Size + 1
	file := File{Stub: tree.Stub{Ino: 9, Size: size}, Holes: tree.HolesAt(tree.Range{Start: block.Size, End: size})}
	assert.Equal(t, []block.ID{{Stub: file.Stub}}, stretch{file: file, to: blockEnd(size)}.blocks())
}

func TestWaitsAddToTheBudgetUpToALimit(t *testing.T) {
	var b Budget
	now := time.Now()
	b.Waited(now, trip)
	assert.Equal(t, linkOpening+worth(trip), b.Spare(ReadAhead))
	for i := range time.Duration(1000) {
		b.Waited(now.Add(i*time.Second), trip)
	}
	assert.EqualValues(t, maxOpening, b.Spare(ReadAhead))
	assert.EqualValues(t, siteOpening, b.Spare(Site))
}

func TestBudgets(t *testing.T) {
	var b Budget
	assert.EqualValues(t, 224<<20, b.Take(Link, 1<<40))
	assert.EqualValues(t, 16<<20, b.Take(ReadAhead, 1<<40), "a stream has a reserve")
	assert.EqualValues(t, 8<<20, b.Take(Site, 1<<40))
	b.Charge(1 << 30)
	b.Earn(800)
	assert.EqualValues(t, 1600, b.Spare(ReadAhead))
	assert.EqualValues(t, 700, b.Spare(Site))
	b.Lead(1500)
	assert.EqualValues(t, 1600+7*240<<20, b.Spare(ReadAhead))
	assert.EqualValues(t, 700+63*8<<20, b.Spare(Site))
}
