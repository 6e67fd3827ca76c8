package link

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	maxSessions = wire.MaxStores
	// maxQueued bounds the requests of all stores, at about 300 bytes each.
	maxQueued = 2 << 20
	// maxBacklog is how much may wait for a store's disk before only waited blocks are sent.
	maxBacklog = 48 << 20
	// stallMargin is how long past two round trips a store may be silent.
	stallMargin = 50 * time.Millisecond
)

var errSessionEnded = status.Error(codes.Unavailable, "the link session has ended")

// session is the source's side of one store's calls. Server.mu guards it.
type session struct {
	id     uint64
	ctx    context.Context
	cancel context.CancelFunc
	// destination is set before the first request, and needs no lock from then on.
	destination string

	requests map[uint64]*request // queued, by ticket
	lanes    []*lane
	filling  *lane // the lane last posted to

	// A flow that the store can't take now is set aside, so that it doesn't hold up others.
	parked   aside // for want of room
	deferred aside // for want of room on its disk

	backlog       int64 // as it last said
	usualInFlight int64 // smoothed over a few ticks

	window window
	load
	unacked int       // batches
	heard   time.Time // the last receipt, or the first batch after a quiet time
	// A stalled store gets nothing more, and its bytes leave the link's window.
	stalled bool
}

// join returns the session with that id, which its first call starts.
func (s *Server) join(id uint64) (*session, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if existing := s.sessions[id]; existing != nil {
		return existing, nil
	}
	if len(s.sessions) >= maxSessions {
		return nil, status.Errorf(codes.ResourceExhausted, "the source serves at most %d stores; stop some", maxSessions)
	}
	started := &session{id: id, requests: map[uint64]*request{}, window: newWindow(storeSlack, firstWindow)}
	started.ctx, started.cancel = context.WithCancel(s.ctx)
	s.sessions[id] = started
	return started, nil
}

// serve runs the loops of one call until one fails or the session ends, and then
// ends the session. A loop that waits on the stream ends when the call returns.
func (s *Server) serve(se *session, loops ...func() error) error {
	failed := make(chan error, len(loops))
	for _, loop := range loops {
		go func() { failed <- loop() }()
	}
	err := errSessionEnded
	select {
	case err = <-failed:
	case <-se.ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	se.cancel()
	if s.sessions[se.id] == se {
		delete(s.sessions, se.id)
		s.setStalledLocked(se, true)
		for _, r := range se.requests {
			s.withdrawLocked(r)
		}
		s.dispatchLocked()
	}
	return err
}

// Ask implements pb.LinkServer.
func (s service) Ask(stream pb.Link_AskServer) error {
	batch, err := stream.Recv()
	if err != nil {
		return err
	}
	se, err := s.join(batch.Session)
	if err != nil {
		return err
	}
	return s.serve(se, func() (err error) {
		for err == nil {
			if err = s.apply(se, batch); err == nil && len(batch.Overdue) > 0 {
				err = stream.Send(s.stalls(se, batch.Overdue, time.Now()))
			}
			if err == nil {
				batch, err = stream.Recv()
			}
		}
		return err
	})
}

// limit returns how many bytes the store may have in flight.
func (se *session) limit() int64 {
	if se.stalled {
		return 0
	}
	return min(se.window.limit(), int64(len(se.lanes))*pb.LaneWindow)
}

func (se *session) room() int64 { return se.limit() - se.inFlight }

// diskRoom is the room for blocks that nobody waits for. More or less than usual in
// flight will change the backlog, so it counts at once. Otherwise each gap in the
// backlog would let the whole queue through, and a pause would follow.
func (se *session) diskRoom() int64 {
	return maxBacklog - se.backlog - (se.inFlight - se.usualInFlight)
}

// aside is a list of paused flows.
type aside []*fair.Flow[*request]

func (a *aside) add(flow *fair.Flow[*request]) {
	flow.SetPaused(true)
	*a = append(*a, flow)
}

func (a *aside) resume() {
	for _, flow := range *a {
		flow.SetPaused(false)
	}
	*a = nil
}

// unpark brings the flows back once there is room enough to be worth the work.
func (se *session) unpark() {
	if se.room() > se.limit()/16 {
		se.parked.resume()
	}
	if se.diskRoom() > maxBacklog/16 {
		se.deferred.resume()
	}
}

func (s *Server) addLoadLocked(se *session, change load) {
	se.add(change)
	if !se.stalled {
		s.add(change)
	}
}

// checkStallLocked stalls a silent store. The link's round trip is the measure
// as well as the store's, since a new store has none yet.
func (s *Server) checkStallLocked(se *session, now time.Time) {
	if se.unacked > 0 && now.Sub(se.heard) > 2*max(se.window.smoothed, s.window.smoothed, stallMargin)+stallMargin {
		s.setStalledLocked(se, true)
	}
}

func (s *Server) setStalledLocked(se *session, stalled bool) {
	if stalled && !se.stalled {
		s.regainTurnsLocked(se, time.Now())
	}
	own := se.load
	s.addLoadLocked(se, load{-own.inFlight, -own.reading})
	se.stalled = stalled
	s.addLoadLocked(se, own)
}
