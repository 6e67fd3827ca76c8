package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

var scenario = flag.String("scenario", "", `a Scenario as JSON, for TestScenario to play; {} is the full storm`)

func play(t *testing.T, s Scenario) (result *Result) {
	testenv.Synctest(t, func(t *testing.T) {
		var err error
		result, err = Run(t.Context(), s)
		require.NoError(t, err)
	})
	return result
}

// TestScenario is the simulator's command: only a test can have virtual time.
func TestScenario(t *testing.T) {
	if *scenario == "" {
		t.Skip("give -scenario")
	}
	var s Scenario
	decoder := json.NewDecoder(strings.NewReader(*scenario))
	decoder.DisallowUnknownFields()
	require.NoError(t, decoder.Decode(&s))
	fmt.Print(play(t, s))
}

// small is a burst with a fortieth of the shared set, whose workers come at about the same time.
func small(workers, stores int) Scenario {
	return Scenario{Seed: 1, Workers: workers, Stores: stores, Files: 125_000, Coarse: 4, Listing: 0.3, Diff: 1, SharedOnly: true, Timeout: 60}
}

func TestNoNodesLoadGrowsWithTheSiteButTheCatalogNodes(t *testing.T) {
	t.Run("with equal shares", func(t *testing.T) {
		a, b := small(48, 3), small(192, 12)
		a.EqualShares, b.EqualShares = true, true // Only the larger crowd would take turns.
		assertNoGrowth(t, a, b)
	})
	t.Run("with turns", func(t *testing.T) { assertNoGrowth(t, small(144, 9), small(576, 36)) })
}

func assertNoGrowth(t *testing.T, a, b Scenario) {
	few, many := play(t, a), play(t, b)
	t.Logf("\n%v%v", few, many)
	for workers, r := range map[int64]*Result{int64(a.Workers): few, int64(b.Workers): many} {
		assert.Less(t, r.LinkShared, r.SharedBytes, "the region crosses once, compressed")
		assert.Less(t, r.StoreWaits, 1000+2*workers, "only fronts ask the stores for files")
		assert.Greater(t, r.ListBytes, r.ReadByViews/10*8)
		assert.Less(t, r.SiteBytes, r.ReadByViews/2)
		assert.Less(t, r.Store.Most.Out, 6*r.SharedBytes)
		assert.Less(t, r.Worker.Most.Out, 2*r.SharedBytes)
		assert.Less(t, r.Worker.Mean.Made, int64(200))
		assert.LessOrEqual(t, r.CatalogCalls["Join"], 2*workers)
		assert.Zero(t, r.CatalogCalls["Cover"], "a start is no data set")
		assert.Less(t, r.CatalogCalls["Report"], 400+4*workers)
		assert.Less(t, r.CatalogCalls["Blocks"], int64(300), "one store gathers each pack")
	}
	assert.Less(t, many.Store.Mean.Served, few.Store.Mean.Served*13/10)
	assert.Less(t, many.Store.Mean.Out, few.Store.Mean.Out*13/10)
	assert.Less(t, many.Worker.Most.Peers, int64(b.Stores+3+24), "the stores, the catalog nodes, and a few workers")
	assert.Less(t, many.Shared.P99, 1.3*few.Shared.P99)
}

func TestFaultsCostTheOtherJobsAMoment(t *testing.T) {
	usual := play(t, small(35, 3)).Shared.Max
	for name, strike := range map[string]func(*Scenario){
		"workers":     func(s *Scenario) { s.Die, s.Pause, s.Crawl, s.FrontsDie = true, true, true, true },
		"home dies":   func(s *Scenario) { s.HomeDies, s.StoreDies = true, true },
		"home pauses": func(s *Scenario) { s.HomePauses = true },
	} {
		s := small(35, 3)
		strike(&s)
		r := play(t, s)
		t.Logf("%s, against %.1f:\n%v", name, usual, r)
		assert.Less(t, r.Shared.Max, usual+3, name)
	}
}

func TestEachOfManyProgramsGetsAList(t *testing.T) {
	s := small(50, 3)
	s.Mixed, s.SharedOnly = true, false
	r := play(t, s)
	t.Logf("\n%v", r)
	assert.Less(t, r.Ready.Max, s.Timeout)
	assert.Less(t, r.LinkShared, r.SharedBytes)
	assert.Greater(t, r.ListBytes, 50*r.SharedBytes/3)
}

func TestAPopularFileLeavesAStoreAFewTimes(t *testing.T) {
	r := play(t, Scenario{Workers: 48, Stores: 3, Files: 100_000, CheckpointMB: 80, Listing: 0.3})
	t.Logf("\n%v", r)
	// The stores send it to four workers and to each other, and its start to the first readers.
	assert.Less(t, r.Store.Mean.Out, 4*r.SharedBytes)
	assert.Less(t, r.LinkOwn, r.SharedBytes+1e6)
	assert.Less(t, r.Shared.Max, 60.0)
}

func TestACrowdThatReadsTheStartsOfFilesMovesLittleElse(t *testing.T) {
	const files, part = 24, 1 << 20
	crossed := func(workers int) (link int64) {
		withRig(t, Scenario{Workers: workers, Files: 1e5, NoLookAhead: true}, func(r rig) {
			r.together(func(worker int) {
				for i := range files {
					r.read(worker, ownFile(0, i, 40<<20), 0, part)
				}
			})
			_, link = r.settled(0)
		})
		return link
	}
	assert.Less(t, crossed(12), int64(2*files*part+32<<20))
	assert.Less(t, crossed(1), int64(2*files*part+32<<20))
}

func TestCoresAreSharedByWeightAndNoneIdles(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		c, start := cores{count: 2}, time.Now()
		heavy, light, lighter := c.start(1, 100, 1), c.start(1.5, 3, 1), c.start(1.5, 1, 1)
		for _, task := range []struct {
			done <-chan struct{}
			at   float64
		}{{heavy, 1}, {light, 1.75}, {lighter, 2.25}} {
			<-task.done
			assert.InDelta(t, task.at, time.Since(start).Seconds(), 0.001)
		}
	})
}
