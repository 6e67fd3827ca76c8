package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
)

// path is a bottleneck in simulated time, which a window keeps busy.
type path struct {
	rate   float64
	trip   time.Duration
	jitter time.Duration // the mean of a random extra on each receipt
	ahead  bool          // no job waits for the blocks

	window    window
	random    *rand.Rand
	now, free time.Time
	flying    []flight // by arrival
}

type flight struct {
	sent, acked time.Time
	then        load
}

func newPath(rate float64) *path {
	return &path{rate: rate, trip: 60 * time.Millisecond, window: newWindow(linkSlack, minWindow), random: rand.New(rand.NewPCG(1, 2))}
}

// run returns the part of the rate that was used, and the 99th percentile of queueing.
func (p *path) run(d time.Duration) (used float64, queueing time.Duration) {
	var waits []time.Duration
	inFlight := func() load { return load{inFlight: int64(len(p.flying)) * block.Size} }
	for end := p.now.Add(d); p.now.Before(end); {
		for inFlight().inFlight < p.window.limit() && (!p.ahead || inFlight().inFlight < p.window.provenLimit()) {
			wait := max(p.free.Sub(p.now), 0)
			waits = append(waits, wait)
			p.free = p.now.Add(wait + time.Duration(block.Size/p.rate*1e9))
			f := flight{p.now, p.free.Add(p.trip + time.Duration(p.random.ExpFloat64()*float64(p.jitter))), inFlight()}
			f.then.inFlight += block.Size
			at, _ := slices.BinarySearchFunc(p.flying, f, func(a, b flight) int { return a.acked.Compare(b.acked) })
			p.flying = slices.Insert(p.flying, at, f)
		}
		f := p.flying[0]
		p.flying, p.now = p.flying[1:], f.acked
		p.window.observe(p.now, p.now.Sub(f.sent), f.then, inFlight())
	}
	slices.Sort(waits)
	return float64(len(waits)) * block.Size / p.rate / d.Seconds(), waits[len(waits)*99/100]
}

func (p *path) assertFullWithAShortQueue(t *testing.T) {
	t.Helper()
	used, queueing := p.run(40 * time.Second)
	t.Logf("%.1f%% used, %v of queueing", 100*used, queueing)
	assert.Greater(t, used, 0.95)
	assert.Less(t, queueing, p.trip)
}

func TestTheWindowFindsAnyRate(t *testing.T) {
	for _, gigabits := range []float64{0.2, 1, 10, 40} {
		p := newPath(gigabits * gigabit)
		p.run(8 * time.Second)
		p.assertFullWithAShortQueue(t)
	}
}

func TestTheWindowFollowsAChangingPath(t *testing.T) {
	p := newPath(10 * gigabit)
	p.run(time.Second)
	for _, change := range []func(){
		func() { p.rate /= 10 },
		func() { p.rate *= 10 },
		func() { p.trip *= 2 },
		func() { p.trip /= 2 },
		func() { p.jitter = 30 * time.Millisecond },
	} {
		change()
		p.run(5 * time.Second)
		p.assertFullWithAShortQueue(t)
	}
}

func TestALateTrickleLeavesTheWindowOpen(t *testing.T) {
	w, now := newWindow(linkSlack, firstWindow), time.Time{}
	for i := range 1000 {
		trip := time.Duration(60+i/10%3*50) * time.Millisecond
		now = now.Add(trip)
		w.observe(now, trip, load{inFlight: 4096}, load{})
	}
	assert.EqualValues(t, firstWindow, w.size)
}

func TestANewWindowFillsThePathWithinAFewRoundTrips(t *testing.T) {
	for _, gigabits := range []float64{1, 3.2, 10, 40} {
		p := newPath(gigabits * gigabit)
		used, queueing := p.run(time.Second)
		t.Logf("%v Gb/s: %.1f%% used, %v of queueing", gigabits, 100*used, queueing)
		assert.Greater(t, used, 0.8, gigabits)
		assert.Less(t, queueing, p.trip, gigabits)
	}
}

func TestReadAheadNeverFloodsASlowLink(t *testing.T) {
	for _, rate := range []float64{300e3, 2.5e6, 12e6} {
		p := newPath(rate)
		p.ahead = true
		used, queueing := p.run(time.Minute)
		assert.Greater(t, used, 0.95, rate)
		assert.Less(t, queueing.Seconds(), max(1, minWindow/rate), rate)
	}
}

func TestALongRoundTripIsNoQueue(t *testing.T) {
	for _, trip := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, ahead := range []bool{false, true} {
			p := newPath(gigabit)
			p.trip, p.ahead = trip, ahead
			first, _ := p.run(30 * trip)
			used, queueing := p.run(time.Minute)
			t.Logf("%v, %v: %.1f%% used at first, and then %.1f%% with %v of queueing", trip, ahead, 100*first, 100*used, queueing)
			assert.Greater(t, first, 0.4, trip)
			assert.Greater(t, used, 0.8, trip)
			assert.Less(t, queueing, trip)
		}
	}
}

func TestSmallBatchesThatPassTheQueueDoNotSwellASlowLinksWindow(t *testing.T) {
	const rate, base = 2.5e6, 60 * time.Millisecond
	w, now, largest := newWindow(linkSlack, minWindow), time.Time{}, int64(0)
	for i := range 1000 {
		trip := base + time.Duration(float64(w.provenLimit())/rate*1e9)
		if now = now.Add(100 * time.Millisecond); i%4 == 3 {
			trip = base
		}
		if w.observe(now, trip, load{inFlight: w.provenLimit()}, load{}); i > 100 {
			largest = max(largest, w.provenLimit())
		}
	}
	assert.Less(t, largest, int64(rate))
}
