package link

import (
	"context"
	"sync/atomic"
	"time"

	"farsnap/internal/base/stuck"
)

// Server.mu is held to choose reads and to account for them, a batch at a time. Waking a goroutine takes
// longer than either, so the readers do that for each other.

// run is the reads that one dispatch has started. Readers take them in order.
type run struct {
	requests     []*request
	taken, woken atomic.Int32
}

// wake adds a reader to the run, unless it has one for each read.
func (s *Server) wake(work *run) {
	if int(work.woken.Add(1)) > len(work.requests) {
		return
	}
	select {
	case s.idleReaders <- work:
	default:
		s.readers.Go(func() { s.readFrom(work) })
	}
}

// readFrom works on one run after another. A new goroutine for each would grow its stack each time, to look files up.
func (s *Server) readFrom(work *run) {
	for ; work != nil; work = s.nextRun() {
		for first := true; ; first = false {
			next := int(work.taken.Add(1))
			if next > len(work.requests) {
				break
			}
			if first && next < len(work.requests) { // Its read may hang, and no other may wait for that.
				s.wake(work)
				s.wake(work)
			}
			r := work.requests[next-1]
			answer := s.read(r)
			s.events.add(func(now time.Time) { s.settleLocked(r, answer, now) })
			s.settle()
		}
	}
}

// endPatience is how long the server's end waits for its reads. One that hangs mustn't keep the machine from its next role.
const endPatience = time.Second

// endReaders follows the last dispatch.
func (s *Server) endReaders() {
	_ = stuck.New("a read", endPatience, 1).Do(context.Background(), func() error {
		s.readers.Wait()
		return nil
	})
}

// nextRun returns nil once the server has ended.
func (s *Server) nextRun() *run {
	select {
	case work := <-s.idleReaders:
		return work
	case <-s.ctx.Done():
		return nil
	}
}
