package team

import (
	"context"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// newsPause, times the number of machines, passes between two calls for one's news. So each makes a thousand a second at most.
const newsPause = time.Millisecond

// learnFrom follows what another machine sends, so that this one doesn't send copies of it.
func (p *peers) learnFrom(ctx context.Context, client pb.LinkClient, other *peer) {
	for ctx.Err() == nil {
		news, err := client.Sent(ctx, &pb.LinkNews{Next: other.nextNote})
		if err != nil {
			monitor.Sleep(ctx, loadInterval)
			continue
		}
		p.link.Learn(news)
		other.nextNote = news.Next
		monitor.Sleep(ctx, newsPause*time.Duration(len(p.machines().Machines)))
	}
}
