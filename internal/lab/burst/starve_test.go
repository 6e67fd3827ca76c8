package burst_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/testenv"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/labtest"
)

const (
	starveSeed = 54
	// A starved process runs for ration, and is then stopped for up to longestFast, which outlasts most timeouts.
	ration, longestFast = 20 * time.Millisecond, 2500 * time.Millisecond
	// The calls of a famine have reached the nodes by the end of its aftermath.
	famine, aftermath = 5 * time.Second, time.Second
)

// starve leaves the processes a sixtieth of their time, and then gives it back.
func starve(t *testing.T, l *labtest.Lab, names []string) {
	ctx, cancel := context.WithTimeout(t.Context(), famine)
	defer cancel()
	var all sync.WaitGroup
	for i, name := range names {
		all.Go(func() {
			for draws := rand.New(rand.NewPCG(starveSeed, uint64(i))); monitor.Sleep(ctx, ration); {
				assert.NoError(t, l.Signal(name, syscall.SIGSTOP))
				monitor.Sleep(ctx, time.Duration(draws.Int64N(int64(longestFast))))
				assert.NoError(t, l.Signal(name, syscall.SIGCONT))
			}
		})
	}
	all.Wait()
	monitor.Sleep(t.Context(), aftermath)
}

// askedOf sums the daemons' counters. On a loaded machine one may need a second try.
func askedOf(t *testing.T, l *labtest.Lab, daemons []string) (sum burst.Asked) {
	for _, name := range daemons {
		asked, err := burst.ReadAsked(t.Context(), l.StatusURL(name)+"metrics")
		for err != nil && monitor.Sleep(t.Context(), ration) {
			asked, err = burst.ReadAsked(t.Context(), l.StatusURL(name)+"metrics")
		}
		sum.AddGrowth(burst.Asked{}, asked)
	}
	return sum
}

// Jobs keep starting while each role in turn is starved. That may cost time, but must bring no storm of calls or connections.
func TestAStarvedRoleBringsNoStorm(t *testing.T) {
	testenv.NeedFUSE(t)
	const workers, mounts, stores = 30, 10, 6
	l := labtest.Up(t, lab.Options{
		Synthetic: &config.Synthetic{Files: 100_000, Seed: starveSeed}, RTT: config.Duration(20 * time.Millisecond), Rate: 25 << 20,
		Stores: stores, StoreCapacity: 256 << 20, Workers: mounts, LookAhead: true, Neighbours: true,
		AgentCache: 32 << 20, DiskCache: 64 << 20, PoolAfter: config.Duration(time.Second),
	})
	all, err := l.Names(lab.All)
	require.NoError(t, err)
	of := func(kinds ...string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !slices.Contains(kinds, lab.KindOf(name)) })
	}
	servers := of("store", "catalog", "source")

	var famines sync.WaitGroup
	t.Cleanup(famines.Wait)
	famines.Go(func() {
		for askedOf(t, l, of("store")[:1]).Calls["Store/Read"] == 0 && monitor.Sleep(t.Context(), ration) {
			continue
		}
		for _, kind := range []string{"store", "catalog", "source", "worker"} {
			began, before := time.Now(), askedOf(t, l, servers)
			starve(t, l, of(kind))
			var grown burst.Asked
			grown.AddGrowth(before, askedOf(t, l, servers))
			t.Logf("%s: %d calls and %d connections: %v", kind, grown.AllCalls(), grown.Connections, grown.Calls)
			// The link's rate bounds the useful calls to about a third of this.
			assert.Less(t, float64(grown.AllCalls())/time.Since(began).Seconds(), 2000.0, "calls a second, with each %s starved", kind)
			assert.Less(t, int(grown.Connections), 2*workers*len(servers), "connections, with each %s starved", kind)
		}
	})
	report(t, l.Options.Program, "lab burst --cluster %s --variant mixed --workers %d --mounts %d --processes 2 --cache 32MiB --look-ahead --diff 0 --spread %v",
		l.Dir, workers, mounts, 4*famine)
	famines.Wait()
}
