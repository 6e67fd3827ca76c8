package neighbour

import (
	"context"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/relay"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// cacheBytes is apart from the views' cache, where a worker's own reads would push
// out what it keeps for others. A group holds groupSize times as much.
const cacheBytes = 64 << 20

var servedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_neighbour_served_bytes_total", Help: "Bytes of frames that this worker sent to its neighbours.",
})

// keeper serves the blocks that this worker looks after.
type keeper struct {
	pb.UnimplementedStoreServer
	relay *relay.Relay
}

// Serve makes this worker a neighbour, which others reach at address, until ctx ends.
func Serve(ctx context.Context, s *site.Site, listener net.Listener, address string) error {
	server := s.Identity().NewServer()
	server.Register(&pb.Store_ServiceDesc, keeper{relay: relay.New(ctx, s, cacheBytes)}, wire.Access{"Read": {pki.Worker}})
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(ctx, listener) })
	tasks.Go(func() error {
		for ok := true; ok; ok = monitor.Sleep(ctx, attendInterval) {
			if err := s.Attend(ctx, address); status.Code(err) == codes.InvalidArgument {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

// Read implements pb.StoreServer, with frames and heartbeats only.
func (k keeper) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	ids, err := pb.RequestedIDs(request.Ids)
	if err != nil {
		return err
	}
	return k.relay.Read(stream.Context(), site.Ask{Job: request.Job, Popular: request.Relay}, ids, func(r *pb.Reply) error {
		servedBytes.Add(float64(r.Bytes))
		return stream.SendMsg(r)
	})
}
