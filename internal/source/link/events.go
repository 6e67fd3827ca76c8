package link

import (
	"sync/atomic"
	"time"
)

// Hundreds of readers and lanes in line for Server.mu would pass it on one wake-up at a time. So they
// leave what they have to tell in a list, and one of them takes the lock for all.

type event struct {
	apply func(now time.Time) // under Server.mu
	next  *event
}

type events struct {
	newest   atomic.Pointer[event]
	settling atomic.Bool
}

func (es *events) add(apply func(now time.Time)) {
	e := &event{apply, es.newest.Load()}
	for !es.newest.CompareAndSwap(e.next, e) {
		e.next = es.newest.Load()
	}
}

// claim reports whether there are events, and it is the caller's turn to apply them.
func (es *events) claim() bool {
	return !es.settling.Load() && es.newest.Load() != nil && es.settling.CompareAndSwap(false, true)
}

// settle sees that the events are applied, in their order. It applies one batch at most, since its caller has work of its own.
func (s *Server) settle() {
	if !s.events.claim() {
		return
	}
	if s.applyEvents(); s.events.newest.Load() != nil {
		go func() {
			for s.events.claim() {
				s.applyEvents()
			}
		}()
	}
}

func (s *Server) applyEvents() {
	s.mu.Lock()
	s.applyEventsLocked()
	s.mu.Unlock()
	s.events.settling.Store(false)
}

func (s *Server) applyEventsLocked() {
	var oldest *event
	for e := s.events.newest.Swap(nil); e != nil; {
		e.next, oldest, e = oldest, e, e.next
	}
	for now := time.Now(); oldest != nil; oldest = oldest.next {
		oldest.apply(now)
	}
	s.dispatchLocked()
}
