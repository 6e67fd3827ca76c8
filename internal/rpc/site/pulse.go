package site

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// The time between two looks at a worker's jobs is the catalog node's choice, within these.
const leastPulseInterval, longestPulseInterval = 2 * time.Second, time.Minute

// SendPulses has a catalog node told what look returns, whenever that changes. No two looks overlap.
func (s *Site) SendPulses(look func() *pb.Pulse) { s.pulse.Store(&look) }

// beat lasts as long as one stream of the site, with which that node forgets this worker.
func (s *Site) beat(ctx context.Context, p *Peer, follower string) {
	var sent *pb.Pulse
	for interval, last := leastPulseInterval, time.Now(); monitor.Sleep(ctx, s.Stretch(interval*3/4+rand.N(interval/2))); {
		look := s.pulse.Load()
		if look == nil {
			continue
		}
		news, passed := (*look)(), time.Since(last)
		if last = time.Now(); proto.Equal(news, sent) && proto.Size(news.Supplied) == 0 {
			continue
		}
		call, cancel := context.WithTimeout(ctx, longestPulseInterval)
		reply, err := pb.NewFleetClient(p.conn).Beat(call, &pb.Pulse{Follower: follower, Jobs: news.Jobs, Supplied: news.Supplied, Millis: passed.Milliseconds()})
		cancel()
		if err != nil {
			sent, interval = nil, min(2*interval, longestPulseInterval)
		} else {
			sent, interval = news, min(max(time.Duration(reply.IntervalMillis)*time.Millisecond, leastPulseInterval), longestPulseInterval)
		}
	}
}
