package prefetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// orderedJob reads an endless list of files of one size, whose numbers are their positions, over a link that takes no time.
type orderedJob struct {
	*Order
	size, added     int64
	interval        time.Duration
	roundTrip       time.Duration
	now             time.Time
	near, far       map[tree.Ino]bool
	fetched, misses int
}

func newOrderedJob(size int64, interval time.Duration) *orderedJob {
	j := &orderedJob{Order: NewOrder(), size: size, interval: interval, roundTrip: 60 * time.Millisecond, now: time.Unix(1, 0), near: map[tree.Ino]bool{}, far: map[tree.Ino]bool{}}
	j.act()
	return j
}

func (j *orderedJob) act() {
	for {
		for ; j.Wants(1); j.added++ {
			j.Add(tree.Stub{Ino: tree.Ino(j.added), Size: j.size}, "")
		}
		j.FoundCold(j.now)
		urgency, ids := j.Next(j.now, 1<<30, j.roundTrip)
		if len(ids) == 0 {
			return
		}
		for _, id := range ids {
			if file := id.Stub.Ino; !j.near[file] && !j.far[file] {
				j.fetched++
			}
			map[Urgency]map[tree.Ino]bool{Near: j.near, Far: j.far}[urgency][id.Stub.Ino] = true
		}
	}
}

func (j *orderedJob) read(position int) {
	file := tree.Ino(position)
	if j.now = j.now.Add(j.interval); !j.near[file] && !j.far[file] {
		j.misses++
	}
	if _, pending := j.Distance(file); pending {
		j.Read(file, j.size, j.now)
		j.act()
	}
}

func TestAnOrderKeepsJustAheadInBoundedMemory(t *testing.T) {
	const files, size = 100_000, 100 << 10
	j := newOrderedJob(size, time.Millisecond)
	assert.InDelta(t, orderOpening/size, j.fetched, orderStep/size)
	for i := range files {
		j.read(i)
	}
	assert.Zero(t, j.misses)
	assert.InDelta(t, files+maxOrderNear/size, j.fetched, orderStep/size+1)
	assert.Empty(t, j.far, "the near window covers the link")
	assert.Less(t, len(j.files)+len(j.pending)+len(j.opened), 3*(filesAhead+filesBehind))
}

func TestAnOrderCoversALongLink(t *testing.T) {
	const size = 1 << 20
	j := newOrderedJob(size, time.Millisecond)
	j.roundTrip = 300 * time.Millisecond
	for i := range 3000 {
		j.read(i)
	}
	assert.InDelta(t, flightFactor*300, j.fetched-3000, 50)
}

func TestAnOrderCoversReadersThatEachTakeABatch(t *testing.T) {
	const readers, batch, rounds = 8, 512, 6 // which span three near windows
	j := newOrderedJob(100<<10, 200*time.Microsecond)
	for i := range rounds * readers * batch {
		if i == 2*readers*batch {
			j.misses = 0
		}
		round, reader, n := i/(readers*batch), i%readers, i/readers%batch
		j.read((round*readers+reader)*batch + n)
	}
	assert.Less(t, j.misses, rounds*readers, "each batch's first file at most")
}

func TestAnOrderFollowsAJobThatSkips(t *testing.T) {
	for _, size := range []int64{100 << 10, 64 << 20} {
		j := newOrderedJob(size, time.Millisecond)
		for i := range 2000 {
			j.read(5000 + 2*i)
		}
		assert.LessOrEqual(t, j.misses, 2*roundFiles, size)
		assert.False(t, j.near[4000] || j.far[4000], "what it has skipped isn't fetched")
	}
}

func TestChanceReadsHardlyMoveAnOrder(t *testing.T) {
	const reads = 10_000
	j, rng := newOrderedJob(100<<10, time.Millisecond), rand.New(rand.NewPCG(1, 2))
	for range reads {
		j.read(rng.IntN(1_000_000))
	}
	assert.Less(t, j.fetched, reads/10)
}

func TestAnOrderTakesOnlyTheStartOfALongFile(t *testing.T) {
	o, now := NewOrder(), time.Unix(1, 0)
	o.Add(tree.Stub{Ino: 1, Size: 1 << 60}, "")
	o.FoundCold(now)
	_, near := o.Next(now, 1<<30, 0)
	urgency, far := o.Next(now, 1<<30, 0)
	_, more := o.Next(now, 1<<30, 0)
	assert.Equal(t, []int{maxNear / block.Size, (usualFar - maxNear) / block.Size, 0}, []int{len(near), len(far), len(more)})
	assert.Equal(t, Far, urgency)
}
