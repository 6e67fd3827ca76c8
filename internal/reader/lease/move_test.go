package lease_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// movedNode is a catalog node that only gives its site, and hears of moves.
type movedNode struct {
	pb.UnimplementedControlServer
	site *pb.Site
	told chan *pb.Move
}

func (n movedNode) WatchSite(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.Site]) error {
	return stream.Send(n.site)
}

func (n movedNode) Moved(ctx context.Context, move *pb.Move) (*pb.Empty, error) {
	select {
	case n.told <- move:
	case <-ctx.Done():
	}
	return &pb.Empty{}, ctx.Err()
}

func TestAWorkerTellsTheOldNodesOfAMoveEvenAfterARestart(t *testing.T) {
	t.Parallel()
	ca, dir, told := wiretest.NewSite(t), t.TempDir(), make(chan *pb.Move)
	serve := func(n movedNode) (string, func()) {
		server := ca.Identity(pki.Catalog).NewServer()
		server.Register(&pb.Control_ServiceDesc, n, wire.Access{"WatchSite": {pki.Worker}, "Moved": {pki.Worker}})
		return ca.Serve(server)
	}
	old, _ := serve(movedNode{told: told})
	move := &pb.Move{Site: []byte("site"), To: &pb.CatalogSet{Since: 2, Left: []string{old}}}
	heir, stopHeir := serve(movedNode{site: &pb.Site{Move: move}})
	for range 2 {
		s, err := site.Connect(ca.Identity(pki.Worker), []string{heir})
		require.NoError(t, err)
		m, err := lease.NewManager(s, dir)
		require.NoError(t, err)
		select {
		case heard := <-told:
			assert.True(t, proto.Equal(move, heard))
		case <-time.After(time.Minute):
			t.Error("the old node was not told")
		}
		assert.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, filepath.Join(dir, "high-water.json")) }, time.Minute, 10*time.Millisecond)
		m.Close()
		s.Close()
		stopHeir()
	}
}
