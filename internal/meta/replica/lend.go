package replica

import (
	"context"
	"net"
	"sync"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/tunnel"
)

// lend keeps tunnels to this node's port open while the source asks for them.
// The source's own TLS runs through them, so they give it no more than its
// certificate does.
func (r *Replica) lend(ctx context.Context) {
	asked := func() bool { return r.lastSync.lend() }
	for r.mu.Await(ctx, asked) {
		ctx, cancel := r.until(ctx, func() bool { return !asked() })
		var tunnels sync.WaitGroup
		for _, conn := range r.source.bulk()[:tunnel.Count] {
			tunnels.Go(func() {
				for ok := true; ok; ok = monitor.Sleep(ctx, retryDelay) {
					r.lendOnce(ctx, pb.NewSourceClient(conn))
				}
			})
		}
		tunnels.Wait()
		cancel()
	}
}

func (r *Replica) lendOnce(ctx context.Context, client pb.SourceClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.Lend(tunnel.AsLender(ctx, r.cfg.Destination.Name))
	if err != nil {
		return
	}
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", r.cfg.Node.Listen)
	if err == nil {
		tunnel.Join(stream, conn)
	}
}
