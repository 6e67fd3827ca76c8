package link

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// batchSize is the size at which a batch takes no more replies.
const batchSize = 128 << 10

// replyLinger is how long a batch of prefetch waits for more. A message costs both ends as much as several copies do.
const replyLinger = 10 * time.Millisecond

// lane is one connection of a session. Server.mu guards it.
type lane struct {
	ctx     context.Context // its call's
	sent    wire.Sent       // as last counted
	used    bool            // since then
	express bool
	wake    chan struct{}
	unacked []*replyBatch // sent or not
	bytes   int64         // of those

	// mu guards the rest instead, and a batch that is being filled as well. It is taken after Server.mu.
	mu      sync.Mutex
	outbox  []*replyBatch // not yet sent
	awaited int           // receipts
}

// replyBatch is the replies that share one message and one receipt.
type replyBatch struct {
	replies replies // once they are sent, only their tickets may be used
	bytes   int64
	linger  *time.Timer // unless nil, the sender isn't woken for it until then

	sent        time.Time
	link, store load // when it was sent
}

// Carry implements pb.LinkServer.
func (s service) Carry(stream pb.Link_CarryServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	se, err := s.join(first.Session)
	if err != nil {
		return err
	}
	l := &lane{ctx: stream.Context(), express: first.Express, wake: make(chan struct{}, 1)}
	return s.serve(se, func() error { return s.send(se, l, stream) }, func() error {
		err := s.addLane(se, l)
		for err == nil {
			if _, err = stream.Recv(); err == nil {
				err = s.acknowledge(se, l)
			}
		}
		return err
	})
}

func (s *Server) addLane(se *session, l *lane) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(se.lanes) == pb.MaxLanes {
		return status.Errorf(codes.ResourceExhausted, "a store may have at most %d connections; run the same release at both sites", pb.MaxLanes)
	}
	se.lanes = append(se.lanes, l)
	se.unpark()
	s.dispatchLocked()
	return nil
}

// chooseLane returns the lane on which a reply will arrive soonest, unless it can
// join a batch that has yet to leave. Among idle lanes it is always the first,
// whose TCP window is then the likeliest to be open.
func (se *session) chooseLane(express bool) *lane {
	if l := se.filling; l != nil && l.express == express && l.hasOpen() {
		return l
	}
	var best *lane
	for _, l := range se.lanes {
		if (express || !l.express) && (best == nil || l.bytes < best.bytes) {
			best = l
		}
	}
	if best == nil {
		best = se.lanes[0]
	}
	se.filling = best
	return best
}

func (l *lane) hasOpen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openLocked() != nil
}

// openLocked returns the unsent batch that has room, if there is one.
func (l *lane) openLocked() *replyBatch {
	if n := len(l.outbox); n > 0 && l.outbox[n-1].bytes < batchSize {
		return l.outbox[n-1]
	}
	return nil
}

// post adds a reply, which may wait for others if more are about to follow.
func (l *lane) post(answer reply, more bool) {
	size := answer.size()
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.openLocked()
	opened := p == nil
	if opened {
		p = &replyBatch{}
		l.outbox, l.unacked = append(l.outbox, p), append(l.unacked, p)
	}
	p.replies = append(p.replies, answer)
	p.bytes += size
	l.bytes += size
	switch {
	case !more || p.bytes >= batchSize:
		monitor.Signal(l.wake)
	case opened:
		p.linger = time.AfterFunc(replyLinger, func() { monitor.Signal(l.wake) })
	}
}

func (s *Server) send(se *session, l *lane, stream pb.Link_CarryServer) error {
	for {
		answers := s.takeBatch(se, l)
		if answers == nil {
			select {
			case <-l.wake:
				continue
			case <-se.ctx.Done():
				return errSessionEnded
			}
		}
		if err := stream.SendMsg(answers); err != nil {
			return err
		}
	}
}

func (s *Server) takeBatch(se *session, l *lane) replies {
	defer s.settle()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.outbox) == 0 {
		return nil
	}
	p := l.outbox[0]
	l.outbox, p.sent = l.outbox[1:], time.Now()
	if p.linger != nil {
		p.linger.Stop()
	}
	l.awaited++
	s.events.add(func(time.Time) {
		l.used, p.link, p.store = true, s.load, se.load
		if se.unacked++; se.unacked == 1 {
			se.heard = p.sent
		}
	})
	return p.replies
}

func (s *Server) acknowledge(se *session, l *lane) error {
	now := time.Now()
	defer s.settle()
	l.mu.Lock()
	defer l.mu.Unlock()
	if se.ctx.Err() != nil {
		return errSessionEnded
	} else if l.awaited == 0 {
		return status.Error(codes.InvalidArgument, "a receipt for no batch; run the same release at both sites")
	}
	l.awaited--
	s.events.add(func(time.Time) { s.acknowledgeLocked(se, l, now) })
	return nil
}

func (s *Server) acknowledgeLocked(se *session, l *lane, now time.Time) {
	if se.ctx.Err() != nil {
		return
	}
	p := l.unacked[0]
	l.unacked, l.bytes = l.unacked[1:], l.bytes-p.bytes
	se.unacked--
	s.meter.received(p.bytes, now.Sub(p.sent))
	se.heard = now
	s.addLoadLocked(se, load{inFlight: -p.bytes})
	s.setStalledLocked(se, false)
	if trip := now.Sub(p.sent); !l.express || s.inFlight < minWindow {
		// Beside other traffic, the express lane would hide a queue in their sockets.
		s.window.observe(now, trip, p.link, s.load)
		se.window.observe(now, trip, p.store, se.load)
	}
	se.unpark()
}
