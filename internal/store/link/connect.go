package link

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	retryDelay      = 100 * time.Millisecond
	warningInterval = time.Minute
)

// run keeps a session open until ctx ends.
func (m *machine) run(ctx context.Context) {
	for warned := (time.Time{}); ; {
		err := m.session(ctx)
		m.setDown(true)
		waiting := m.forgetSession()
		if !monitor.Sleep(ctx, retryDelay) {
			return
		}
		sessionsLost.Inc()
		if waiting && time.Since(warned) > warningInterval {
			warned = time.Now()
			slog.Warn("cold reads wait until the source answers; check the link, the source and destination.source", "error", err)
		}
	}
}

// forgetSession queues again, in their first order, the fetches that an ended
// session left unanswered. It reports whether any fetch is waiting.
func (m *machine) forgetSession() (waiting bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, ticket := range slices.Sorted(maps.Keys(m.asked)) {
		f := m.asked[ticket]
		m.endLocked(f)
		m.enqueueLocked(f)
	}
	m.promoted, m.shared, m.cancelled, m.toldBacklog = nil, nil, nil, 0
	m.overdue, m.doubts = overdue{}, nil
	for _, queue := range m.unasked {
		_, ok := queue.Next()
		waiting = waiting || ok
	}
	return waiting
}

// session runs until any of its calls fails. A connection that has died in
// silence fails through the transport's keepalive.
func (m *machine) session(ctx context.Context) error {
	calls, ctx := errgroup.WithContext(ctx)
	id := rand.Uint64()
	calls.Go(func() error {
		stream, err := pb.NewLinkClient(m.conn).Ask(ctx)
		if err != nil {
			return err
		}
		calls.Go(func() error { m.sendAsks(ctx, stream, id); return nil })
		calls.Go(func() error { return m.openLanes(ctx, calls, pb.NewLinkClient(m.direct).Carry, id) })
		calls.Go(func() error { return m.watchOverdue(ctx) })
		for {
			stalls, err := stream.Recv()
			if err != nil {
				return err
			}
			m.repeat(stalls)
		}
	})
	return calls.Wait()
}

// openLanes adds lanes whenever more are wanted. The first is the express lane.
//
// On a very slow link their handshakes together take too long. Each new session would begin them all
// again, and so keep the link full for good. So after a timeout they take turns.
func (m *machine) openLanes(ctx context.Context, calls *errgroup.Group, open opener, session uint64) error {
	for lanes := 0; ctx.Err() == nil; {
		inTurn := m.crowded.Load()
		for lanes < m.wantedLanes() {
			join := &pb.LinkReceipt{Session: session, Express: lanes == 0}
			if !inTurn {
				calls.Go(func() error {
					began := time.Now()
					stream, err := open(ctx)
					if err == nil {
						return m.receive(stream, join)
					} else if time.Since(began) >= wire.ConnectTimeout {
						m.crowded.Store(true)
					}
					return err
				})
				lanes++
			} else if stream, err := open(ctx); err == nil {
				calls.Go(func() error { return m.receive(stream, join) })
				lanes++
			} else if lanes == 0 || !monitor.Sleep(ctx, wire.ConnectTimeout) { // The others carry on meanwhile.
				return err
			}
		}
		if inTurn {
			m.crowded.Store(false)
		}
		select {
		case <-m.resized:
		case <-ctx.Done():
		}
	}
	return nil
}

type opener func(context.Context, ...grpc.CallOption) (pb.Link_CarryClient, error)

func (c *Client) wantedLanes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lanes
}

// sendAsks ends with its stream, whose Recv gives the reason.
func (m *machine) sendAsks(ctx context.Context, stream pb.Link_AskClient, session uint64) {
	batch := &pb.LinkAsks{Session: session, Destination: m.destination}
	for {
		if err := stream.Send(batch); err != nil {
			return
		}
		for batch = m.nextBatch(); batch == nil; batch = m.nextBatch() {
			select {
			case <-m.wake:
			case <-ctx.Done():
				return
			}
		}
	}
}

// receive runs one lane.
func (m *machine) receive(stream pb.Link_CarryClient, join *pb.LinkReceipt) error {
	_ = stream.Send(join) // when a Send fails, Recv says why
	batch := &pb.LinkReplies{}
	frames := &wire.Frames{Message: batch, Field: pb.LinkFramesField}
	for {
		if err := stream.RecvMsg(frames); err != nil {
			return err
		}
		_ = stream.Send(&pb.LinkReceipt{})
		m.batches.Add(1)
		m.delivered.Store(new(time.Now()))
		if err := m.deliver(batch, frames.Buffers); err != nil {
			return err
		}
		frames.Release()
	}
}

// deliver ends the fetches that a batch answers. If any of it is damaged it
// ends none, and the next session asks for them again.
func (m *machine) deliver(batch *pb.LinkReplies, frames mem.BufferSlice) error {
	if len(frames) != len(batch.Tickets) {
		return fmt.Errorf("%w: %d frames for %d tickets", block.ErrDamaged, len(frames), len(batch.Tickets))
	}
	for _, frame := range frames {
		if _, err := block.ParseWhole(frame.ReadOnlyData()); err != nil {
			return fmt.Errorf("%w from the source", block.ErrDamaged)
		}
	}
	referrals, err := block.UnpackReferrals(batch.Referrals)
	if err != nil || len(referrals) != len(batch.Referred) {
		return fmt.Errorf("%w: a referral from the source", block.ErrDamaged)
	}
	fetches, err := m.claim(batch, frames)
	for i, f := range fetches {
		switch {
		case f == nil:
		case i < len(frames):
			f.wireBytes = frames[i].Len()
			m.noteFrame(f)
			frames[i].Ref()
			f.done(frames[i], nil)
		case i < len(frames)+len(batch.Same):
			f.done(mem.SliceBuffer(f.terms.Candidate.Confirmed()), nil)
		case i < len(frames)+len(batch.Same)+len(batch.Gone):
			f.done(nil, ErrGone)
		case i >= len(fetches)-len(referrals):
			f.referral = &referrals[i-(len(fetches)-len(referrals))]
			f.done(nil, ErrReferred)
		default:
			f.done(nil, ErrSourceRead)
		}
	}
	return err
}

// claim returns the fetch of each ticket in the batch, or nil for one that has ended.
func (m *machine) claim(batch *pb.LinkReplies, frames mem.BufferSlice) ([]*Fetch, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hang = nil
	for i, ticket := range batch.Tickets {
		if f, got := m.asked[ticket], block.Frame(frames[i].ReadOnlyData()).ID(); f != nil && f.id != got {
			return nil, fmt.Errorf("%w: the source sent %v for %v", block.ErrDamaged, got, f.id)
		}
	}
	for _, ticket := range batch.Same {
		if f := m.asked[ticket]; f != nil && f.terms.Candidate == nil {
			return nil, fmt.Errorf("%w: the source confirmed no digest for %v", block.ErrDamaged, f.id)
		}
	}
	for _, ticket := range batch.Doubted {
		if f := m.asked[ticket]; f != nil && !m.passOnLocked(f) {
			f.doubted.Store(true)
			m.doubts = append(m.doubts, f)
		}
	}
	for _, ticket := range batch.Failed { // Only this machine's way to the file may be at fault.
		if f := m.asked[ticket]; f != nil && !f.Doubted() {
			m.passOnLocked(f)
		}
	}
	tickets := slices.Concat(batch.Tickets, batch.Same, batch.Gone, batch.Failed, batch.Referred)
	fetches := make([]*Fetch, len(tickets))
	for i, ticket := range tickets {
		if fetches[i] = m.asked[ticket]; fetches[i] != nil {
			m.endLocked(fetches[i])
			if fetches[i].repeated {
				m.cancelled = append(m.cancelled, ticket)
				monitor.Signal(m.wake)
			}
		}
	}
	return fetches, nil
}
