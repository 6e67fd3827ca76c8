package link

import (
	"errors"
	"time"
)

// A read that fails without proof gets no answer. It gives up its place among the running
// reads, so that one hold's fault stops no other's, and joins the queue again later.
// Its store is told the first time, so that it looks for the block at its own site meanwhile.

const (
	retryDelay = 250 * time.Millisecond
	// retriesPerTick bounds what a long doubt about many blocks costs.
	retriesPerTick = 1024
)

var (
	errDoubt = errors.New("the block may yet be read")
	// errStillDoubt stands in for a doubt of which the store has been told.
	errStillDoubt = errors.New("the block is still in doubt")
)

// postponeLocked keeps the request under its ticket, so that its store can still cancel or promote it.
func (s *Server) postponeLocked(r *request, now time.Time) {
	if r.session.requests[r.ticket] != nil {
		return // The store has asked again meanwhile.
	}
	r.since, r.postponed = now, s.postponed.PushBack(r)
	r.session.requests[r.ticket] = r
	s.queued++
	s.ledger.queue(r, 1)
}

func (s *Server) retryLocked(now time.Time) {
	for n := 0; n < retriesPerTick && s.postponed.Len() > 0; n++ {
		r := s.postponed.Front().Value.(*request)
		if now.Sub(r.since) < retryDelay {
			return
		}
		s.withdrawLocked(r)
		s.enqueueBlockLocked(r, r.class, r.owner, now)
	}
}
