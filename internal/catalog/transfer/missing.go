package transfer

import (
	"context"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
)

// trialBytes is enough to show that large answers pass.
const trialBytes = 4 << 20

// owed is what a sender has been asked for and hasn't delivered, over all attempts at one transfer.
type owed struct {
	whole    requestID
	requests map[requestID]request
	got      int64
}

func (o *owed) begin(whole request) {
	if id := whole.id(); id != o.whole {
		o.whole, o.requests = id, map[requestID]request{}
	}
}

// Missing describes the wait for a sender.
type Missing struct {
	Requests []*pb.SegmentRequest // some of those that have had no sound answer
	Got      int64                // counts all the sound answers that the receiver has had
	Busy     bool                 // the receiver is at work, and asks for nothing just now
}

// Missing returns what the running pull waits for, or else what made the last one fail.
func (r *Receiver) Missing() Missing {
	r.state.Lock()
	defer r.state.Unlock()
	m := Missing{Got: r.owed.got, Busy: r.running != nil && r.running.asking == 0}
	for _, q := range r.owed.requests {
		if len(m.Requests) < window {
			m.Requests = append(m.Requests, q.message())
		}
	}
	return m
}

// Try finds out whether what another receiver misses would arrive here. It keeps nothing.
func Try(ctx context.Context, conn grpc.ClientConnInterface, requests []*pb.SegmentRequest) error {
	for got := 0; got < trialBytes && len(requests) > 0; requests = requests[1:] {
		reply, err := pb.NewTransferClient(conn).Segment(ctx, requests[0])
		if err != nil {
			return err
		}
		if _, err := parse(requestOf(requests[0]), reply.Segment); err != nil {
			return err
		}
		got += len(reply.Segment)
	}
	return nil
}
