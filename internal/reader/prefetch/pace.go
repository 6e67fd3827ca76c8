package prefetch

import "time"

// A cold run's windows are at most paceFactor times what it has read in the last one to two
// paceSteps, or leastWindow. That is many round trips' worth, so it slows no stream. Without it, one
// of hundreds on a full link would ask for minutes ahead. The stores would evict that before it is
// read, and its reader would then queue behind the rest.
const (
	paceStep    = time.Second
	paceFactor  = 4
	leastWindow = 2 << 20
)

const (
	flightFactor = 3
	// maxFlight is a third more than 100 Gb/s carries in 60 ms.
	maxFlight = 1 << 30
	// leastPaceTime is the shortest time over which a rate is measured.
	leastPaceTime = 100 * time.Millisecond
)

// pace is how much of a run has been read lately.
type pace struct {
	since          time.Time
	latest, before int64 // since then, and in the step before
}

func (p *pace) add(now time.Time, bytes int64) {
	switch elapsed := now.Sub(p.since); {
	case elapsed >= 2*paceStep:
		*p = pace{since: now}
	case elapsed >= paceStep:
		*p = pace{since: now, before: p.latest}
	}
	p.latest += bytes
}

func (p *pace) window() int64 { return max(paceFactor*(p.latest+p.before), leastWindow) }

// flight returns what a reader at this pace needs on its way, over a link with that round trip. One that the
// window holds back reads it all in a round trip, so the window then grows by flightFactor each time that this is measured.
func (p *pace) flight(now time.Time, roundTrip time.Duration) int64 {
	rate := max(float64(p.before)/paceStep.Seconds(), float64(p.latest)/max(now.Sub(p.since), roundTrip, leastPaceTime).Seconds())
	return int64(min(flightFactor*rate*roundTrip.Seconds(), maxFlight))
}

// At gives the time of the reads that follow.
func (f *Files) At(now time.Time) { f.now = now }

// Over gives the link's round trip, which is zero until it is known.
func (f *Files) Over(roundTrip time.Duration) { f.roundTrip = roundTrip }
