package site

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// cutOffStore has the blocks of inode 1, and waits for the link for all others.
type cutOffStore struct {
	pb.UnimplementedStoreServer
	waiting atomic.Int32
}

func (s *cutOffStore) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	ids, _ := block.UnpackIDs(request.Ids)
	if ids[0].Stub.Ino == 1 {
		return stream.Send(&pb.BlockReply{Frames: block.Seal(nil, ids[0], []byte{1}, block.Plain)})
	}
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	err := stream.Send(&pb.BlockReply{ColdBytes: 1})
	<-stream.Context().Done()
	return err
}

func TestColdCallsLeaveRoomForHydratedOnes(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		const coldCalls = 4200
		store, server := &cutOffStore{}, n.ca.Identity(pki.Store).NewServer()
		server.Register(&pb.Store_ServiceDesc, store, wire.Access{"Read": {pki.Worker}})
		s := n.connect("nobody")
		s.layout.Store(s.arrange(&pb.Site{Copies: 1, Stores: []*pb.Member{{Name: "only", Address: n.serve(server).address}}}))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		read := func(ino tree.Ino) error {
			_, err := s.Read(ctx, waitedAsk, []block.ID{{Stub: tree.Stub{Ino: ino, Version: tree.Version{Number: 1}, Size: 1}}}, func(block.Frame) {})
			return err
		}
		var cold sync.WaitGroup
		defer cold.Wait()
		defer cancel()
		for i := range tree.Ino(coldCalls) {
			cold.Go(func() { _ = read(2 + i) })
		}
		time.Sleep(time.Second)
		assert.EqualValues(t, coldCalls, store.waiting.Load())
		require.NoError(t, read(1))
	})
}

func TestAWorkerKeepsOnlyTheConnectionsToStoresThatItUses(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		server := n.ca.Identity(pki.Store).NewServer()
		server.Register(&pb.Store_ServiceDesc, &cutOffStore{}, wire.Access{"Read": {pki.Worker}})
		s, store := n.connect("nobody"), n.serve(server)
		s.layout.Store(s.arrange(&pb.Site{Copies: 1, Stores: []*pb.Member{{Name: "only", Address: store.address}}}))
		read := func() {
			_, err := s.Read(t.Context(), waitedAsk, []block.ID{{Stub: tree.Stub{Ino: 1, Version: tree.Version{Number: 1}, Size: 1}}}, func(block.Frame) {})
			require.NoError(t, err)
		}
		for range 4 {
			read()
			time.Sleep(storeIdleTime / 2)
		}
		assert.EqualValues(t, 1, store.dials.Load())

		time.Sleep(2 * storeIdleTime)
		assert.Equal(t, connectivity.Idle, s.StorePeer(store.address).conn.GetState())
		began := time.Now()
		read()
		assert.Zero(t, time.Since(began), "it isn't taken for down")
		assert.EqualValues(t, 2, store.dials.Load())
	})
}
