package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/wire"
)

// lossy runs a window over a path with no buffer, which holds so many bytes and drops
// the excess, and a part of the rest at random. It returns the parts used and lost.
func lossy(w *window, holds, random float64, periods int) (used, lost float64) {
	var all, again float64
	for range periods {
		sent := float64(w.limit())
		dropped := sent - min(sent, holds)*(1-random)
		w.noteLoss(wire.Sent{All: int64(3 * sent), Again: int64(3 * dropped)}, 3*w.base)
		all, again = all+sent, again+dropped
	}
	return (all - again) / holds / float64(periods), again / all
}

func TestLossKeepsTheWindowNearWhatThePathHolds(t *testing.T) {
	w := newWindow(linkSlack, firstWindow)
	w.base, w.smoothed, w.size = 60*time.Millisecond, 60*time.Millisecond, maxWindow // Without a queue, delay never shrinks it.
	for _, holds := range []float64{40 << 20, 4 << 20, 80 << 20} {
		lossy(&w, holds, 0, 600)
		used, lost := lossy(&w, holds, 0, 300)
		assert.Greater(t, used, 0.9, holds)
		assert.Less(t, lost, tolerableLoss, holds)
	}
}

func TestRandomLossDoesNotCloseTheWindow(t *testing.T) {
	w := newWindow(linkSlack, firstWindow)
	w.base, w.smoothed, w.size = 60*time.Millisecond, 60*time.Millisecond, maxWindow
	used, _ := lossy(&w, 40<<20, tolerableLoss/2, 1000)
	assert.Greater(t, used, 0.9)
	used, _ = lossy(&w, 40<<20, 2*tolerableLoss, 100)
	assert.Greater(t, used, 0.3)
}

func TestPassingLossEarlyInABurstIsSoonForgotten(t *testing.T) {
	const trip = 60 * time.Millisecond
	w := newWindow(linkSlack, firstWindow)
	w.base, w.smoothed, w.size = trip, trip, 64<<20
	w.noteLoss(wire.Sent{All: 12 << 20, Again: 1 << 20}, 3*trip)
	assert.Less(t, w.limit(), int64(8<<20))
	for range 3 * time.Second / (3 * trip) {
		w.noteLoss(wire.Sent{All: 3 * w.limit()}, 3*trip)
	}
	assert.EqualValues(t, w.size, w.limit())
}

func TestLightLossLeavesRoomForAStretchedRoundTrip(t *testing.T) {
	const base, carried = 60 * time.Millisecond, 20 << 20
	for _, c := range []struct {
		trip time.Duration
		lost int64 // percent
		want float64
	}{{base, 5, 1}, {base * 3 / 2, 5, 1.5}, {10 * base, 5, maxStretch}, {base * 3 / 2, 20, 0.5}} {
		w := newWindow(linkSlack, firstWindow)
		w.base, w.smoothed, w.size = base, c.trip, maxWindow
		again := 3 * carried * c.lost / (100 - c.lost)
		for range 20 {
			w.noteLoss(wire.Sent{All: 3*carried + again, Again: again}, 3*base)
		}
		assert.InEpsilon(t, c.want*carried, w.limit(), 0.01, c)
	}
}
