package link

import "time"

// An idle link doesn't show whether an evacuation would be in time. So the source may have it tried
// with padding, which takes only room that no request wants, and which the stores ignore.

// probe is the state of that trial.
type probe struct {
	wanted  float64 // the rate to show, in bytes a second
	portion int64   // for the present second
	left    int64   // of that
}

// Probe has the link find out whether evacuation can count on a rate, unless it knows. Zero ends that.
func (s *Server) Probe(bytesPerSecond float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.probe.wanted = bytesPerSecond
}

// refillProbeLocked comes each second. The portions double, so the link soon shows that rate or is full.
func (s *Server) refillProbeLocked() {
	p := &s.probe
	switch {
	case s.meter.limited || s.meter.rate >= p.wanted || len(s.sessions) == 0:
		p.portion, p.left = 0, 0
	case p.left <= 0:
		// Evacuation counts on half of the link. The rest saves a trial for each small rise.
		p.portion = max(2*p.portion, int64(4*p.wanted), batchSize)
		p.left = p.portion
	}
}

// roomiestLocked returns nil if no store has room.
func (s *Server) roomiestLocked() (best *session) {
	for _, se := range s.sessions {
		if se.room() > 0 && (best == nil || se.room() > best.room()) {
			best = se
		}
	}
	return best
}

// padLocked sends one batch of padding if it may, and reports whether it did.
func (s *Server) padLocked(now time.Time) bool {
	if s.probe.left <= 0 || s.inFlight >= s.window.provenLimit() || s.cappedLocked(&s.linkCap, now) {
		return false
	}
	se, answer := s.roomiestLocked(), reply{err: errPadding}
	if se == nil {
		return false
	}
	s.probe.left -= answer.size()
	s.linkCap.spend(now, answer.size())
	s.addLoadLocked(se, load{inFlight: answer.size()})
	se.chooseLane(false).post(answer, false)
	return true
}
