package link

import "time"

const (
	// What is in flight lies in the sockets, ahead of anything urgent. So only blocks that jobs wait for
	// start with firstWindow. The others have minWindow until more would cross soon. A fast link's triples with each round trip.
	firstWindow = 8 << 20
	minWindow   = 1 << 20
	maxWindow   = 2 << 30
	// longestTrip is the most that a window aims for, unless the base is nearly that. On a slow link the base
	// is a poor guide, since it includes the sending of whatever shared the link with the first batches.
	longestTrip = time.Second
	// mostQueueing is what a small window's batches may queue on average, beyond a second round trip.
	mostQueueing = 250 * time.Millisecond
	// minQueueing is the least queueing that a window aims for, on a short link.
	minQueueing   = 10 * time.Millisecond
	probeInterval = 5 * time.Second
	// maxShrinks is how often in a row a window shrinks before it doubts its base.
	maxShrinks = 3
)

// load is the bytes that count against a window.
type load struct {
	inFlight int64 // being read, or not yet acknowledged
	reading  int64 // those being read; a block counts in full until it is sealed
}

func (l *load) add(change load) {
	l.inFlight += change.inFlight
	l.reading += change.reading
}

// window works out how many bytes must be in flight to keep a path full with a
// short queue before it.
//
// A batch that had B bytes on the wire with it, and took t, shows that B*goal/t
// would take the goal. The window is the most that any batch of a period
// shows. A standing queue delays every batch, while a busy CPU or one slow store
// delays only some, so only a queue makes the window shrink.
type window struct {
	slack  float64 // the queueing to aim for, as a part of the base round trip
	size   int64
	shrunk bool // it has been too large
	filled bool // more than a trickle has met a queue, so growth is slower
	roomy  bool // it is large, and the last period still met no queue
	// ceiling is set by loss. carried is the most bytes that have lately crossed in a round trip.
	ceiling  int64
	carried  float64
	lossless int // periods in a row
	// reading is what reads take all the time. It isn't on the wire, so it is on top of the ceiling.
	reading int64

	base     time.Duration // the round trip without queueing
	smoothed time.Duration
	// A probe halves the window for a moment, to drain the queue and measure the
	// base afresh. Otherwise a longer route would look like a queue for ever.
	probing  bool
	probed   time.Time
	refilled time.Time // when the queue is back after it
	shrinks  int

	// The present period.
	began    time.Time
	quickest time.Duration
	best     int64
}

func newWindow(slack float64, size int64) window {
	return window{slack: slack, size: size, ceiling: maxWindow}
}

// limit returns how many bytes may be in flight.
func (w *window) limit() int64 {
	if w.shrunk {
		return w.provenLimit()
	}
	return w.within(max(w.size, firstWindow))
}

// provenLimit is the limit for blocks that no job waits for yet. It takes nothing on trust.
func (w *window) provenLimit() int64 { return w.within(w.size) }

func (w *window) within(size int64) int64 {
	if w.probing {
		size /= 2
	}
	return min(size, w.ceiling+w.reading)
}

// observe takes the round trip of a batch, and the load when it was sent and now.
func (w *window) observe(now time.Time, trip time.Duration, then, present load) {
	trip = max(trip, time.Microsecond)
	if w.base == 0 {
		w.base, w.smoothed, w.probed = trip, trip, now
	}
	if w.quickest == 0 {
		w.began, w.quickest = now, trip
	}
	w.base, w.quickest = min(w.base, trip), min(w.quickest, trip)
	w.smoothed += (trip - w.smoothed) / 16

	aim := max(time.Duration(w.slack*float64(w.base)), minQueueing)
	gain := min(2, float64(w.base+aim)/float64(trip))
	w.filled = w.filled || trip > w.base+aim*3/2 && then.inFlight-then.reading > firstWindow/2
	switch {
	case !w.filled && trip < w.base+aim*3/4:
		gain = 3
	case trip < w.base+aim/4 && !w.probing && now.After(w.refilled): // A probe's gap says nothing new.
		gain = max(gain, 1.5) // no queue at all, so the path may take much more
	}
	// Reads need room too, but only as much as they take all the time.
	w.reading = min(then.reading, present.reading)
	longest := max(longestTrip, w.base*3/2)
	sent, most := float64(then.inFlight-then.reading), float64(longest)/float64(trip)
	// Where connections share a slow link equally, small batches pass the queue, and show too much.
	swollen := false
	if w.size <= firstWindow {
		gain, swollen = min(gain, float64(2*w.base+mostQueueing)/float64(w.smoothed)), w.smoothed > 2*w.base+mostQueueing
	}
	shown := int64(min(gain, most)*sent) + w.reading
	if !w.shrunk && !swollen {
		w.size = max(w.size, int64(min(most/2*sent, firstWindow)))
	}
	w.best = min(maxWindow, max(w.best, shown))
	w.size = max(w.size, w.best)

	length := 4 * min(max(w.quickest, minQueueing), longest)
	if w.probing {
		length /= 2
	}
	if now.Sub(w.began) >= length {
		if now.Sub(w.began) > probeInterval {
			w.probed = now // A quiet time has drained the queue, and a probe would slow the burst that ends it.
		}
		w.roomy = !w.probing && w.size > firstWindow && w.quickest < w.base+aim/2
		w.endPeriod(now, swollen || w.quickest > min(w.base+aim*3/2, longest))
	}
}

func (w *window) endPeriod(now time.Time, queued bool) {
	switch {
	case w.probing:
		w.base, w.probed, w.shrinks = w.quickest, now, 0
		w.refilled = now.Add(4 * w.base)
	case queued && w.best > minWindow/8: // a trickle's delay is no queue of its own
		w.size, w.shrunk = max(w.best, minWindow), true
		w.shrinks++
	default:
		w.shrinks = 0
	}
	w.probing = w.shrinks == maxShrinks || now.Sub(w.probed) > probeInterval
	w.quickest, w.best = 0, 0
}
