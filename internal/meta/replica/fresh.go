package replica

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	freshenRest    = 50 * time.Millisecond
	freshenTimeout = 5 * time.Second
)

// freshCalls merges all who wait at this node for a fresh snapshot into one call to the source at a time.
// The node remembers no ticket, so they can move to another.
type freshCalls struct {
	mu           monitor.Monitor
	next         *pb.FreshenRequest // nil while nobody waits
	begun, ended uint64
	last         *pb.Freshness // the last answer
	failed       bool          // the last call got none
}

// Fresh implements pb.ReplicaServer.
func (r *Replica) Fresh(ctx context.Context, ticket *pb.Ticket) (*pb.FreshReply, error) {
	if r.mirrored != nil {
		return nil, status.Error(codes.Unavailable, "a mirror doesn't call the source; ask a catalog node that votes")
	}
	state := r.fresh.ask(ctx, ticket)
	r.mu.Lock()
	leading := r.leading
	r.mu.Unlock()
	switch {
	case state == nil && !leading: // The leader gives way to a node that reaches the source.
		return nil, status.Error(codes.Unavailable, "this catalog node doesn't reach the source")
	case state == nil:
		return &pb.FreshReply{Ticket: ticket, Why: "the source doesn't answer: it is down, or the link is cut"}, nil
	case ticket.Round == 0 || ticket.Run != state.Next.GetRun():
		return &pb.FreshReply{Ticket: state.Next, Why: state.WhyNotTaken}, nil
	case ticket.Round <= state.Applied:
		return &pb.FreshReply{Ticket: ticket, Snapshot: state.Snapshot}, nil
	case ticket.Round <= state.Taken:
		return &pb.FreshReply{Ticket: ticket, Why: state.WhyNotApplied}, nil
	}
	return &pb.FreshReply{Ticket: ticket, Why: state.WhyNotTaken}, nil
}

// ask returns the answer to a call that began after it did, or nil. In an outage it doesn't wait for one.
func (f *freshCalls) ask(ctx context.Context, ticket *pb.Ticket) (state *pb.Freshness) {
	var call uint64
	f.mu.Update(func() {
		if call = f.begun + 1; f.next == nil {
			f.next = &pb.FreshenRequest{}
		}
		switch {
		case ticket.Round == 0 || f.last != nil && ticket.Run != f.last.Next.GetRun():
			f.next.Newcomers = true
		case ticket.Round > f.next.Latest.GetRound():
			f.next.Latest = ticket
		}
	})
	f.mu.Await(ctx, func() bool {
		if f.ended >= call && !f.failed {
			state = f.last
		}
		return f.ended >= call || f.failed
	})
	return state
}

// freshen makes the calls.
func (r *Replica) freshen(ctx context.Context) {
	f, source := &r.fresh, pb.NewSourceClient(r.source.calls())
	for monitor.Sleep(ctx, freshenRest) && f.mu.Await(ctx, func() bool { return f.next != nil }) {
		f.mu.Lock()
		request := f.next
		f.next, f.begun = nil, f.begun+1
		f.mu.Unlock()
		r.mu.Lock()
		if request.Destination = r.cfg.Destination.Name; r.state != nil {
			request.Site = r.state.Site
		}
		r.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, freshenTimeout)
		reply, err := source.Freshen(call, request)
		cancel()
		f.mu.Update(func() {
			if f.ended, f.failed = f.begun, err != nil; err == nil {
				f.last = reply
			}
		})
	}
}
