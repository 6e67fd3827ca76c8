package link

import (
	"slices"
	"time"

	"farsnap/internal/rpc/pb"
)

const (
	// A read has stalled once it has taken longRead.
	longRead = 10 * time.Second
	// A read that hangs keeps its slot, and so may its repetition. So reads are repeated only while
	// no more than one slot in spareShare is taken. A disk that is slow from overload then gets no more work.
	spareShare = 2
)

// stalls returns those of a store's overdue tickets that it should ask for again: those that the source
// doesn't have, and those whose reads have stalled. Any other is queued or on its way, and keeps its place.
func (s *Server) stalls(se *session, overdue []uint64, now time.Time) *pb.LinkStalls {
	s.mu.Lock()
	defer s.mu.Unlock()
	overdue = slices.DeleteFunc(overdue, func(ticket uint64) bool { return se.requests[ticket] != nil })
	if len(overdue) == 0 {
		return &pb.LinkStalls{}
	}
	spare := s.reads <= maxReads/spareShare && s.readBytes <= maxReadBytes/spareShare
	moving := map[uint64]bool{}
	for r := range se.started {
		if !spare || now.Sub(r.since) < longRead {
			moving[r.ticket] = true
		}
	}
	for _, l := range se.lanes {
		for _, batch := range slices.Concat(l.outbox, l.unacked) {
			for _, answer := range batch.replies {
				moving[answer.ticket] = true
			}
		}
	}
	return &pb.LinkStalls{Tickets: slices.DeleteFunc(overdue, func(ticket uint64) bool { return moving[ticket] })}
}
