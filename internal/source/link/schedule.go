package link

import (
	"errors"
	"slices"
	"time"

	"farsnap/internal/rpc/pb"
)

// dispatchLocked starts all the work that may start now. Whatever frees room or
// adds work calls it.
func (s *Server) dispatchLocked() {
	if s.chooseLocked(); len(s.starting) > 0 {
		s.wake(&run{requests: slices.Clone(s.starting)})
		s.starting = s.starting[:0]
	}
}

func (s *Server) chooseLocked() {
	for now := time.Now(); s.ctx.Err() == nil; {
		r, ok := s.queue.Next()
		switch {
		case !ok && s.padLocked(now):
		case !ok || s.cappedLocked(&s.linkCap, now):
			return
		case r.session == nil:
			r.item.Flow().Charge(r.cost)
			s.grantLocked(r, now)
		case r.class != pb.Class_CLASS_WAITED && r.session.diskRoom() <= 0:
			r.session.deferred.add(r.item.Flow())
		case r.session.room() <= 0:
			r.session.parked.add(r.item.Flow())
		case s.inFlight >= s.window.limit() || r.class != pb.Class_CLASS_WAITED && s.inFlight >= s.window.provenLimit():
			return
		case s.cappedLocked(&s.readCap, now) || !s.mayReadLocked(r):
			// The disk is the limit, so the link is free for what needs less of it.
			if r, ok = s.flow(shareTree).Next(); ok {
				s.grantLocked(r, now)
			} else if r, ok = s.flow(shareExpress).Next(); !ok || s.readCap.next.After(now) || !s.mayReadLocked(r) {
				return
			} else if r.session.room() <= 0 {
				r.session.parked.add(r.item.Flow())
			} else {
				s.startLocked(r, now)
			}
		default:
			s.startLocked(s.earliestLocked(r, now), now)
		}
	}
}

// cappedLocked reports whether c allows nothing now, and if so dispatches when it does.
func (s *Server) cappedLocked(c *rateCap, now time.Time) bool {
	wait := c.next.Sub(now)
	if wait > 0 {
		s.capTimer.Reset(wait)
	}
	return wait > 0
}

// grantLocked lets a tree segment go. It travels on connections that the server
// doesn't see, so the window feels it only as delay.
func (s *Server) grantLocked(r *request, now time.Time) {
	s.dequeueLocked(r)
	s.linkCap.spend(now, r.cost)
	s.ledger.sent(r, r.cost, r.cost)
	s.treeSent = true
	close(r.granted)
}

func (s *Server) startLocked(r *request, now time.Time) {
	hung := s.hung[r.id.Stub]
	if hung != nil && !s.mayTryLocked(hung, r) {
		s.dequeueLocked(r)
		s.postponeLocked(r, now)
		return
	}
	r.item.Flow().Charge(r.cost)
	s.dequeueLocked(r)
	s.linkCap.spend(now, r.cost)
	s.readCap.spend(now, int64(r.id.Len()))
	s.addLoadLocked(r.session, load{inFlight: r.cost, reading: r.cost})
	if r.urgent {
		s.rush.begin(now)
	}
	r.slot, s.started = len(s.started), append(s.started, r)
	s.countReadLocked(r, 1)
	r.since = now
	if r.trial = hung != nil; r.trial {
		s.setAsideLocked(r)
	}
	s.starting = append(s.starting, r)
}

// vacateLocked gives back the slot and the part of the windows that startLocked took.
func (s *Server) vacateLocked(r *request) {
	if r.urgent {
		s.rush.end()
	}
	last := s.started[len(s.started)-1]
	s.started[r.slot], last.slot = last, r.slot
	s.started = s.started[:len(s.started)-1]
	s.countReadLocked(r, -1)
	s.addLoadLocked(r.session, load{inFlight: -r.cost, reading: -r.cost})
}

// moreFollowsLocked reports whether nobody waits for a reply, and only the source's own work holds up its store's next.
func (s *Server) moreFollowsLocked(r *request) bool {
	se := r.session
	linkHasRoom := s.inFlight-s.reading < s.window.provenLimit()/2 && s.linkCap.rate == 0
	return !r.class.Awaited() && linkHasRoom && (se.reading > 0 || len(se.requests) > 0)
}

// settleLocked accounts for a block at its true size, and hands it to a lane.
func (s *Server) settleLocked(r *request, answer reply, now time.Time) {
	if r.aside {
		s.endAsideLocked(r)
	} else {
		s.vacateLocked(r)
	}
	s.usualRead.add(r.took)
	s.diskUse.ended[0]++
	if r.doubted && errors.Is(answer.err, errDoubt) {
		answer.err = errStillDoubt
	}
	size := answer.size()
	refund := size - r.cost
	r.item.Flow().Charge(refund)
	s.linkCap.spend(now, refund)
	s.addLoadLocked(r.session, load{inFlight: size})
	// An error that the server's own end caused is no answer.
	if r.session.ctx.Err() != nil || s.ctx.Err() != nil {
		return
	}
	if answer.err == nil || errors.Is(answer.err, errReferred) || errors.Is(answer.err, errSame) {
		s.lastRead = now
	}
	if answer.err == nil {
		s.ledger.sent(r, int64(r.id.Len()), size)
	} else if errors.Is(answer.err, errReferred) {
		s.ledger.referred(r, size)
	}
	if r.urgent {
		s.allowances.settle(r, answer)
	}
	silent := errors.Is(answer.err, errStillDoubt)
	if silent || errors.Is(answer.err, errDoubt) {
		r.doubted = true
		s.readCap.spend(now, -int64(r.id.Len()))
		s.postponeLocked(r, now)
	}
	if !silent {
		r.session.chooseLane(r.express()).post(answer, s.moreFollowsLocked(r))
	}
	r.session.unpark()
}
