package site

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

type busyReplica struct {
	pb.UnimplementedReplicaServer
	delay time.Duration
}

func (r busyReplica) Status(ctx context.Context, _ *pb.Empty) (*pb.ReplicaReport, error) {
	monitor.Sleep(ctx, r.delay)
	return &pb.ReplicaReport{Control: &pb.ControlReport{Available: true}}, ctx.Err()
}

func TestABusyCatalogNodeIsHeardThoughAnotherIsQuick(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		var addresses []string
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			server := n.ca.Identity(pki.Catalog).NewServer()
			server.Register(&pb.Replica_ServiceDesc, busyReplica{delay: delay}, wire.Access{"Status": {pki.Worker}})
			addresses = append(addresses, n.serve(server).address)
		}
		answers := n.connect(addresses...).Survey(t.Context()).Catalogs
		require.Len(t, answers, 2)
		require.Empty(t, answers[1].Error)
	})
}
