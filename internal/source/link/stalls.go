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
		return &pb.LinkStalls{Held: se.held()}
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
	return &pb.LinkStalls{Tickets: slices.DeleteFunc(overdue, func(ticket uint64) bool { return moving[ticket] }), Held: se.held()}
}

// held reports whether the session waits for its store, and not for its turn or the disk. Only the store
// can tell whether that is a slow link, on which bytes keep coming, or a session that has hung.
func (se *session) held() bool {
	return se.inFlight > se.reading || len(se.parked) > 0 && se.reading == 0
}
