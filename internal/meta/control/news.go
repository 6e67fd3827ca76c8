package control

import (
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// news is this node's copy of what every agent is told. An agent that knows the head can show
// a restore though it has run no job. One read of the state serves all agents.
type news struct {
	mu     monitor.Monitor
	latest *pb.News // immutable
}

// set wakes the streams only for a change.
func (c *news) set(latest *pb.News) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !proto.Equal(c.latest, latest) {
		c.latest = latest
		c.mu.NotifyLocked()
	}
}

func getNews(tx *quorum.Tx) *pb.News {
	latest := &pb.News{}
	if waiting := (&pb.Problem{}); tx.Get(waitKey, waiting) {
		latest.Waiting = waiting
	}
	if !headInDoubt(tx) && !replaced(tx) {
		latest.Head = getHead(tx).Number
	}
	return latest
}

func (s service) WatchNews(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.News]) error {
	var sent, latest *pb.News
	for c := &s.n.news; s.n.site.confirmed(true) && stream.Context().Err() == nil; sent = latest {
		if c.mu.AwaitFor(stream.Context(), siteTrust, func() bool { latest = c.latest; return latest != sent }) {
			if err := stream.Send(latest); err != nil {
				return err
			}
		}
	}
	return quorum.ErrUnavailable
}
