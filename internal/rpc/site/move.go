package site

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	movePoll = time.Second
	// announceInterval is less than the time for which catalog nodes that have all restarted release nothing.
	announceInterval = 3 * time.Second
)

// AnnounceMove tells the latest move to each catalog node that starts at an address which the site has left,
// until ctx ends. It calls nobody while latest returns nil.
func AnnounceMove(ctx context.Context, id *wire.Identity, latest func() *pb.Move) {
	for ctx.Err() == nil {
		move := latest()
		current, cancel := context.WithCancel(ctx)
		var calls sync.WaitGroup
		for _, address := range move.GetTo().GetLeft() {
			calls.Go(func() {
				for current.Err() == nil {
					began := time.Now()
					announce(current, id, address, move)
					monitor.Sleep(current, announceInterval-time.Since(began))
				}
			})
		}
		for ctx.Err() == nil && proto.Equal(move, latest()) {
			monitor.Sleep(ctx, movePoll)
		}
		cancel()
		calls.Wait()
	}
}

// announce makes one call. If that is answered, it waits for the node to go, which may return with another disk.
func announce(ctx context.Context, id *wire.Identity, address string, move *pb.Move) {
	conn, err := id.Dial(address, pki.Catalog)
	if err != nil {
		return
	}
	defer conn.Close()
	call, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	if _, err := pb.NewControlClient(conn).Moved(call, move); err == nil {
		conn.WaitForStateChange(ctx, connectivity.Ready)
	}
}
