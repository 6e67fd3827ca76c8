package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// stalledCopy is a fresh block whose second copy is stuck on its way to the disk.
type stalledCopy struct {
	owner  *node
	ids    []block.ID
	read   <-chan struct{} // closed when its first reader has it
	finish func()
}

func stallACopy(t *testing.T, copyLate time.Duration) stalledCopy {
	r := newRig(t, 1, 2, func(r *rig) { r.timing.copyLate = copyLate })
	owner, second := r.nodes[0], r.plan()
	var stalling atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(stalled) })
	second.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalling.Load() && strings.HasSuffix(op.Path, ".seg") {
			reached()
			<-resume
		}
		return nil
	}))
	second.start()
	r.settle()
	ids := r.ordered(files(50, 100), owner)[:1]
	stalling.Store(true)
	read := r.startRead("job", ids)
	<-stalled
	return stalledCopy{owner, ids, read, func() {
		close(resume)
		<-read
		r.settle()
		assert.Equal(t, 2, r.copiesOf(ids))
	}}
}

func (r *rig) startRead(job string, ids []block.ID) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		r.read(job, ids)
	}()
	return done
}

func TestReadersWaitForTheSecondCopy(t *testing.T) {
	t.Parallel()
	c := stallACopy(t, time.Hour)
	defer c.finish()
	r := c.owner.r
	later := r.startRead("another", c.ids) // The block is on its owner's disk by now.
	waiting := func() bool { return c.owner.Report().Merged > 0 }
	r.eventually("the later reader to be answered, or to join the first", func() bool { return isClosed(later) || waiting() })
	assert.False(t, isClosed(c.read), "the first reader")
	assert.False(t, isClosed(later), "the later reader")
	assert.False(t, c.owner.Report().Repairing, "a site that keeps fetching would never be seen to end a repair")
	t.Cleanup(func() { <-later })
}

func TestReadersGoOnWithoutALateCopyAndTheStoreIsRepairing(t *testing.T) {
	t.Parallel()
	c := stallACopy(t, time.Millisecond)
	<-c.read
	assert.True(t, c.owner.Report().Repairing)

	assert.True(t, c.owner.roster.Load().others()[0].slow.Load())
	answered := false
	c.owner.queueCopy(&flight{id: c.ids[0]}, 0, func() { answered = true })
	assert.True(t, answered, "while one copy is late, nobody waits for the next")
	c.finish()
}

func TestNobodyWaitsForAStoreUntilItsCopiesAreOnTimeAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, func(r *rig) { r.timing.copyLate = time.Hour })
	r.settle()
	owner := r.nodes[0]
	second := owner.roster.Load().others()[0]
	second.slow.Store(true)
	var answered atomic.Bool
	owner.queueCopy(&flight{id: files(1, 100)[0]}, 0, func() { answered.Store(true) })
	assert.True(t, answered.Load())
	r.eventually("a copy that is on time to clear the mark", func() bool { return !second.slow.Load() })
}

// After a pause, a store and its stand-in have both asked the source.
func TestAnotherStoresCopyEndsAFetchOfItsBlock(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, func(r *rig) { r.timing.tick = usualTiming.tick }) // A search would find the copy after 60.
	owner, standIn := r.nodes[0], r.nodes[1]
	ids := r.ordered(files(50, 100), owner)[:1]
	defer r.stall(ids)()
	read := r.startRead("job", ids)
	r.eventually("the fetch", func() bool { return owner.flights.oldestFetch() > 0 })
	standIn.plant(ids)
	frame, _ := standIn.copier.peek(ids[0])
	require.NoError(t, standIn.roster.Load().others()[0].put(r.ctx, mem.BufferSlice{frame}, &pb.StoreFrames{}))
	require.Zero(t, owner.flights.oldestFetch())
	<-read
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
