package link

import (
	"slices"
	"time"

	"farsnap/internal/rpc/pb"
)

// Reads are repeated only while no more than one slot in spareShare is taken. A disk that is slow from overload then gets no more work.
const spareShare = 2

// stalls returns those of a store's overdue tickets that it should ask for again: those that the source
// doesn't have, and those whose reads have stalled. Any other is queued or on its way, and keeps its place.
func (s *Server) stalls(se *session, overdue []uint64, now time.Time) *pb.LinkStalls {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applyEventsLocked() // They may have the receipt for an answer.
	overdue = slices.DeleteFunc(overdue, func(ticket uint64) bool { return se.requests[ticket] != nil })
	if len(overdue) == 0 {
		return &pb.LinkStalls{}
	}
	spare := len(s.started) <= maxReads/spareShare && s.readBytes <= maxReadBytes/spareShare
	moving := map[uint64]bool{}
	note := func(r *request) {
		if r.session == se && (!spare || now.Sub(r.since) < longRead) {
			moving[r.ticket] = true
		}
	}
	for _, r := range s.started {
		note(r)
	}
	for _, f := range s.hung {
		for _, r := range f.reads {
			note(r)
		}
	}
	for _, l := range se.lanes {
		for _, batch := range l.unacked {
			for _, answer := range batch.replies {
				moving[answer.ticket] = true
			}
		}
	}
	return &pb.LinkStalls{Tickets: slices.DeleteFunc(overdue, func(ticket uint64) bool { return moving[ticket] })}
}
