package link

import (
	"math"
	"time"
)

// shortestPeriod is the least time over which the link's rate is measured.
const shortestPeriod = 2 * time.Second

// rateMeter finds what the link would carry for evacuation. A period with too little to send shows
// only that the link is at least so fast. One with a backlog throughout shows its rate.
type rateMeter struct {
	rate    float64 // bytes a second
	limited bool    // a period has had a backlog

	// The present period.
	length      time.Duration
	bytes       int64
	longestTrip time.Duration
	share       float64 // the least that evacuation would have got
}

func (m *rateMeter) received(bytes int64, trip time.Duration) {
	m.bytes, m.longestTrip = m.bytes+bytes, max(m.longestTrip, trip)
}

// advance takes the state of the link after some more time. On a slow link the connections finish
// their batches together, so a period lasts until those are a small part of it.
func (m *rateMeter) advance(elapsed time.Duration, backlog bool, share float64) {
	if m.length == 0 && m.bytes == 0 && !backlog {
		return
	}
	if m.length == 0 || share < m.share {
		m.share = share
	}
	m.length += elapsed
	if backlog && (m.bytes == 0 || m.length < max(shortestPeriod, 2*m.longestTrip)) {
		return
	}
	// A batch may have left before the period began.
	rate := m.share * float64(m.bytes) / max(m.length, m.longestTrip).Seconds()
	if backlog || m.length > shortestPeriod && m.longestTrip > shortestPeriod {
		rate, m.limited = max(rate, (m.rate+rate)/2), true
	} else {
		rate = max(rate, m.rate)
	}
	*m = rateMeter{rate: rate, limited: m.limited}
}

// meterLocked counts on half of the link at most, since jobs may start at any time.
func (s *Server) meterLocked(elapsed time.Duration) {
	var inFlight int64
	for _, se := range s.sessions {
		inFlight += se.inFlight
	}
	rivals := 0.0
	for sh := range share(len(shareWeights)) {
		if sh != shareStores && s.busyLocked(sh) {
			rivals += s.shareWeightLocked(sh)
		}
	}
	own := shareWeights[shareStores]
	s.meter.advance(elapsed, s.backloggedLocked() || inFlight >= minWindow || s.probe.left > 0 && inFlight > 0, min(0.5, own/(own+rivals)))
	s.refillProbeLocked()
	s.dispatchLocked()
}

// EvacuationRate returns bounds on the bytes a second that evacuation can count on. They
// are far apart until the link has been full.
func (s *Server) EvacuationRate() (least, most float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	most = math.Inf(1)
	if s.meter.limited {
		most = s.meter.rate
	}
	for _, limit := range []int64{s.linkCap.rate, s.readCap.rate} {
		if limit > 0 {
			most = min(most, float64(limit)/2)
		}
	}
	return min(s.meter.rate, most), most
}
