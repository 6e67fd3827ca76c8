package replica

import (
	"cmp"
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
	var name string // by which the source knows the site
	asked := func() bool {
		if r.lastSync.lend() {
			name = r.lastSync.reply.Name
		}
		return r.lastSync.lend()
	}
	for r.mu.Await(ctx, asked) {
		name := name
		ctx, cancel := r.until(ctx, func() bool { return !r.lastSync.lend() || r.lastSync.reply.Name != name })
		var tunnels sync.WaitGroup
		for _, conn := range r.source.bulk()[:tunnel.Count] {
			tunnels.Go(func() {
				for ok := true; ok; ok = monitor.Sleep(ctx, retryDelay) {
					r.lendOnce(ctx, pb.NewSourceClient(conn), cmp.Or(name, r.cfg.Destination.Name))
				}
			})
		}
		tunnels.Wait()
		cancel()
	}
}

func (r *Replica) lendOnce(ctx context.Context, client pb.SourceClient, name string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.Lend(tunnel.AsLender(ctx, name))
	if err != nil {
		return
	}
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", r.cfg.Node.Listen)
	if err == nil {
		tunnel.Join(stream, conn)
	}
}
