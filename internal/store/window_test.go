package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// awaitQueue returns once so many calls wait for room for large blocks.
func (n *node) awaitQueue(calls int) {
	n.r.eventually("a full window", func() bool {
		n.flights.mu.Lock()
		defer n.flights.mu.Unlock()
		return n.flights.windows[waited][large].waiting >= calls
	})
}

func TestStoresWhoseWindowsAreFullOfForwardedBlocksStillFetch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	ownedBy := func(n *node) []block.ID { return r.ordered(files(1, 2*windowBytes), n) }
	ctx, cancel := context.WithCancel(r.ctx)
	var crossed sync.WaitGroup
	defer crossed.Wait()
	defer cancel()

	// Each store's share is first held by its own blocks, so that both then fill with the other's.
	r.wan.Cut()
	var holders []func()
	for i, n := range r.nodes {
		own, others := ownedBy(n), ownedBy(r.nodes[1-i])
		holders = append(holders, r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, waited, "job", own) }))
		n.awaitQueue(1)
		crossed.Go(func() { _, _ = n.readFrom(ctx, waited, "job", others) })
		n.awaitQueue(2)
	}
	for _, leave := range holders {
		leave()
	}
	r.wan.Heal()
	r.eventually("a block from the other store", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.Report().PeerBytes == 0 })
	})
	assert.Positive(t, r.nodes[0].Report().FetchedBytes)
}

func TestAFullWindowStillTakesOneForwardedBlockOfAJob(t *testing.T) {
	t.Parallel()
	var w window
	id := files(1, block.Size)[0]
	for job := 0; w.bytes < windowBytes; job++ {
		for room := true; room; {
			room = w.take(&call{job: fmt.Sprint(job, ":job")}, id)
		}
	}
	assert.False(t, w.take(&call{job: "new"}, id))
	forwarded := &call{job: "0:job", forwarded: true}
	assert.True(t, w.take(forwarded, id))
	assert.False(t, w.take(forwarded, id))
	w.give(forwarded.holder(), id)
	assert.True(t, w.take(forwarded, id))
}

func TestOneUsersManyJobsLeaveRoomInAWindowForAnother(t *testing.T) {
	t.Parallel()
	var w window
	id := files(1, block.Size)[0]
	fill := func(account string) (bytes int) {
		for w.take(&call{job: account}, id) {
			bytes += block.Size
		}
		return bytes
	}
	assert.InDelta(t, 160<<20, fill("1:0"), 1<<20)
	for job := range 1000 {
		fill(fmt.Sprint("1:", job))
	}
	assert.Greater(t, fill("2:job"), 50<<20)
}

func TestAJobsCallsGetRoomInTheOrderOfNeed(t *testing.T) {
	t.Parallel()
	var w window
	id := files(1, block.Size)[0]
	newCall := func(withFrames bool) *call {
		return &call{job: "job", withFrames: withFrames, wake: make(chan struct{}, 1)}
	}
	far, further, near := newCall(false), newCall(false), newCall(true)
	for room := true; room; {
		room = w.take(far, id)
	}
	assert.False(t, w.take(further, id))
	assert.False(t, w.take(near, id))
	for i, next := range []*call{near, far, far, further} {
		w.give(next.holder(), id)
		assert.False(t, w.take(further, id) && next != further, "turn %d", i)
		if next == further {
			break
		}
		w.wakeNext()
		assert.Len(t, next.wake, 1, "turn %d", i)
		<-next.wake
		assert.True(t, w.take(next, id))
		if i == 1 { // It has another block.
			assert.False(t, w.take(next, id))
		}
	}
}

func TestAStreamsBlockWaitsInTheQueueOfEachJobThatIsAboutToReadIt(t *testing.T) {
	const ahead = pb.Class_CLASS_AHEAD
	first := &call{class: ahead, job: "1:laggard"}
	f := &flight{first: first, class: ahead, job: first.job}
	f.addLocked(first, time.Now())
	f.addLocked(&call{class: ahead, job: "1:far"}, time.Now())
	for range 2 {
		f.addLocked(&call{class: ahead, job: "1:leader", withFrames: true}, time.Now())
	}
	assert.Equal(t, []string{"1:leader"}, f.also)

	f.addLocked(&call{class: waited, job: "2:job"}, time.Now())
	f.addLocked(&call{class: waited, job: "1:job"}, time.Now())
	assert.Equal(t, []string{"1:job"}, f.also, "a stream's place is none for its user's blocked read")
}

func TestAStreamsCallsWaitForRoomInTheFilesOrder(t *testing.T) {
	w, blocks := &window{bytes: windowBytes}, files(1, 100<<20)
	for _, index := range []int{200, 40, 48, 36, 44, 32} {
		assert.False(t, w.take(&call{class: pb.Class_CLASS_AHEAD, job: "job", withFrames: true}, blocks[index]))
	}
	var order []int64
	for _, c := range w.shares[holder{job: "job"}].waiting {
		order = append(order, c.start.Index)
	}
	assert.Equal(t, []int64{200, 32, 36, 40, 44, 48}, order, "the first is another reader's")
}

func TestAFullWindowTakesABlockThatItsStreamsLaterOnesHavePassed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, blocks := r.nodes[0], files(1, 2*windowBytes)
	defer r.stall(blocks)()
	read := func(ids []block.ID) (stop func()) {
		return r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, pb.Class_CLASS_AHEAD, "job", ids) })
	}
	fetches := func(id block.ID) bool {
		n.flights.mu.Lock()
		defer n.flights.mu.Unlock()
		return n.flights.byID[id] != nil
	}
	defer read(blocks[30:])()
	r.eventually("a full window", func() bool {
		n.flights.mu.Lock()
		defer n.flights.mu.Unlock()
		return n.flights.windows[pb.Class_CLASS_AHEAD][large].waiting > 0
	})
	defer read(blocks[20:21])()
	r.eventually("the earlier block's flight", func() bool { return fetches(blocks[20]) })
	assert.Less(t, n.Report().Fetches*block.Size, int64(windowBytes/3*2), "later blocks still wait")
}

func TestAWindowGrowsWithWhatTheLinkCarries(t *testing.T) {
	t.Parallel()
	var w window
	id := files(1, block.Size)[0]
	c := &call{job: "1:job"}
	for _, step := range [][2]int64{{75 << 20, 160 << 20}, {160 << 20, 295 << 20}, {10 << 30, 640 << 20}} {
		w.fit(step[0])
		for room := true; room; {
			room = w.take(c, id)
		}
		assert.InDelta(t, step[1], w.bytes, 1<<20)
	}
	w.fit(0)
	assert.True(t, w.take(&call{job: "2:job"}, id), "a full window that shrank would shut others out")
}
