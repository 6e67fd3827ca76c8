package site

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

type watchfulReplica struct {
	pb.UnimplementedReplicaServer
	slow []string
}

func (r watchfulReplica) Status(context.Context, *pb.Empty) (*pb.ReplicaReport, error) {
	return &pb.ReplicaReport{Slow: r.slow}, nil
}

func TestANodeThatIsKnownToAnswerIsSlowAndASilentOneIsNot(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		serve := func(replica pb.ReplicaServer) *host {
			server := n.ca.Identity(pki.Catalog).NewServer()
			server.Register(&pb.Replica_ServiceDesc, replica, wire.Access{"Status": {pki.Worker}})
			return n.serve(server)
		}
		busy, late, silent := serve(busyReplica{delay: time.Minute}), serve(busyReplica{}), serve(busyReplica{})
		defer late.pause()()
		defer silent.pause()()
		watcher := serve(watchfulReplica{slow: []string{late.address}})
		var slow []bool
		for _, a := range n.connect(busy.address, late.address, silent.address, watcher.address).Survey(t.Context()).Catalogs {
			slow = append(slow, a.Slow)
		}
		require.Equal(t, []bool{true, true, false, false}, slow)
	})
}

// shakyNode fails the first call of each kind.
type shakyNode struct {
	pb.UnimplementedReplicaServer
	pb.UnimplementedControlServer
	called sync.Map
}

func (n *shakyNode) fate(method string) error {
	if _, again := n.called.LoadOrStore(method, true); !again {
		return status.Error(codes.Unavailable, "connection reset by peer")
	}
	return nil
}

func (n *shakyNode) Status(context.Context, *pb.Empty) (*pb.ReplicaReport, error) {
	return &pb.ReplicaReport{Control: &pb.ControlReport{Available: true}}, n.fate("Status")
}

func (n *shakyNode) Pins(context.Context, *pb.PinsRequest) (*pb.PinsReply, error) {
	return &pb.PinsReply{Pins: []*pb.Pin{{Name: "job"}}}, n.fate("Pins")
}

func TestASurveyTakesNoSingleFailureForAnAnswer(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		server, node := n.ca.Identity(pki.Catalog).NewServer(), &shakyNode{}
		server.Register(&pb.Replica_ServiceDesc, node, wire.Access{"Status": {pki.Worker}})
		server.Register(&pb.Control_ServiceDesc, node, wire.Access{"Pins": {pki.Worker}})
		survey := n.connect(n.serve(server).address, "dead").Survey(t.Context())
		require.Empty(t, survey.Catalogs[0].Error)
		require.Len(t, survey.Pins, 1)
		require.Equal(t, "connection refused", survey.Catalogs[1].Error)
	})
}
