package link

import (
	"errors"
	"time"

	"farsnap/internal/rpc/pb"
)

// These bound the reads that run at once. Express reads may use twice as
// much, so that a slow disk's backlog doesn't hold them up.
const maxReads, maxReadBytes = 512, 64 << 20

// dispatchLocked starts all the work that may start now. Whatever frees room or
// adds work calls it.
func (s *Server) dispatchLocked() {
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

func (s *Server) mayReadLocked(r *request) bool {
	if r.express() {
		return len(s.started) < 2*maxReads && s.readBytes < 2*maxReadBytes
	}
	return len(s.started) < maxReads && s.readBytes < maxReadBytes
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
	s.started[r] = struct{}{}
	s.readBytes += r.cost
	r.since = now
	if r.trial = hung != nil; r.trial {
		s.setAsideLocked(r)
	}
	select {
	case s.idleReaders <- r:
	default:
		s.readers.Go(func() { s.readFrom(r) })
	}
}

// readFrom reads r, and then whatever it is handed. A new goroutine for each block
// would grow its stack each time, to look the file up.
func (s *Server) readFrom(r *request) {
	for ; r != nil; r = <-s.idleReaders {
		s.finish(r, s.read(r))
	}
}

// outcome is a read that has ended.
type outcome struct {
	request *request
	answer  reply
}

// finish settles an outcome, or leaves it to the reader that is settling others.
// Hundreds of readers in line for the lock would pass it on one wake-up at a time.
func (s *Server) finish(r *request, answer reply) {
	s.outcomes <- outcome{r, answer}
	for len(s.outcomes) > 0 && s.settling.CompareAndSwap(false, true) {
		s.mu.Lock()
		for range len(s.outcomes) {
			o := <-s.outcomes
			s.settleLocked(o.request, o.answer)
		}
		s.dispatchLocked()
		s.mu.Unlock()
		s.settling.Store(false)
	}
}

// vacateLocked gives back the slot and the part of the windows that startLocked took.
func (s *Server) vacateLocked(r *request) {
	if r.urgent {
		s.rush.end()
	}
	delete(s.started, r)
	s.readBytes -= r.cost
	s.addLoadLocked(r.session, load{inFlight: -r.cost, reading: -r.cost})
}

// settleLocked accounts for a block at its true size, and hands it to a lane.
func (s *Server) settleLocked(r *request, answer reply) {
	if r.aside {
		s.endAsideLocked(r)
	} else {
		s.vacateLocked(r)
	}
	refund := answer.size() - r.cost
	r.item.Flow().Charge(refund)
	s.linkCap.spend(time.Now(), refund)
	s.addLoadLocked(r.session, load{inFlight: answer.size()})
	// An error that the server's own end caused is no answer.
	if r.session.ctx.Err() != nil || s.ctx.Err() != nil {
		return
	}
	if answer.err == nil {
		s.ledger.sent(r, int64(r.id.Len()), answer.size())
	} else if errors.Is(answer.err, errReferred) {
		s.ledger.referred(r, answer.size())
	}
	silent := errors.Is(answer.err, errStillDoubt)
	if silent || errors.Is(answer.err, errDoubt) {
		r.doubted = true
		s.readCap.spend(time.Now(), -int64(r.id.Len()))
		s.postponeLocked(r, time.Now())
	}
	if !silent {
		r.session.chooseLane(r.express()).post(answer)
	}
	r.session.unpark()
}
