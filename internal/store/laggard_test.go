package store

import (
	"fmt"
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
	"farsnap/internal/rpc/pb"
)

// limping returns a site whose last store has been found to lag, and what mends its disk.
func limping(t *testing.T, stores int) (r *rig, laggard *node, mend func()) {
	r = newRig(t, 0, 2)
	var slow atomic.Bool
	for i := range stores {
		laggard = r.plan()
		if i < stores-1 { // The laggard's probes would time the race detector's work on its memory.
			laggard.fs = vfs.NewMem()
		}
		laggard.fs = errorfs.Wrap(laggard.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == stores-1 && slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
				time.Sleep(time.Second)
			}
			return nil
		}))
		laggard.start()
	}
	r.settle()
	slow.Store(true)
	mend = func() { slow.Store(false) }
	t.Cleanup(mend)
	r.eventually("all to know that it lags", func() bool {
		r.read("job", files(10*stores, 100))
		return !slices.ContainsFunc(r.nodes[:stores-1], func(n *node) bool {
			return !slices.ContainsFunc(n.roster.Load().others(), func(p *peer) bool { return p.lagging.Load() })
		})
	})
	r.eventually("the last fetches to end", func() bool { return r.total((*pb.StoreReport).GetFetches) == 0 })
	assert.Contains(t, fmt.Sprint(laggard.Report().Problems), "which lags the others")
	return r, laggard, mend
}

func (n *node) countOf(ids []block.ID) int {
	return len(slices.DeleteFunc(slices.Clone(ids), n.disk.Lacks))
}

func TestColdBlocksGoRoundALaggardAndCrossOnceWithTwoCopies(t *testing.T) {
	t.Parallel()
	r, laggard, mend := limping(t, 3)
	before, ids := r.reads.Load(), files(100, 100)
	r.read("job", ids)
	r.read("other", ids)
	r.awaitTwoCopies(ids)
	assert.Zero(t, laggard.countOf(ids))
	assert.EqualValues(t, len(ids), r.reads.Load()-before)

	before, evacuated := r.reads.Load(), files(100, 100)
	r.evacuate(evacuated, r.pin())
	r.awaitTwoCopies(evacuated)
	assert.Zero(t, laggard.countOf(evacuated))
	assert.EqualValues(t, len(evacuated), r.reads.Load()-before)

	mend()
	r.eventually("it to be taken back", func() bool { return !laggard.disk.Lags() })
	owned := r.ordered(ids, laggard)
	r.eventually("it to get what it has missed", func() bool { return laggard.countOf(owned) == len(owned) })
	assert.Empty(t, laggard.Report().Problems)
	laggard.mustServe(t, r.ordered(files(50, 100), laggard))
}

func TestALaggardThatNoOtherCanReplaceStillTakesCopiesAndFetches(t *testing.T) {
	t.Parallel()
	r, laggard, _ := limping(t, 2)
	ids := files(20, 100)
	r.read("job", ids)
	r.awaitTwoCopies(ids)

	before, kept := r.reads.Load(), files(20, 100)
	r.evacuate(kept, r.pin())
	assert.EqualValues(t, len(kept), r.reads.Load()-before, "evacuated blocks cross once")

	r.nodes[0].kill()
	r.read("job", files(20, 100))
	require.True(t, laggard.disk.Lags())
}
