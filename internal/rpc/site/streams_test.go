package site

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// zeroStore sends blocks of zeros over real sockets, and counts its calls by their transport.
type zeroStore struct {
	pb.UnimplementedStoreServer
	shared, direct atomic.Int32
	held           atomic.Bool // calls wait until they are cancelled
	stop           func()
}

func (s *zeroStore) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	held := s.held.Load()
	if p, _ := peer.FromContext(stream.Context()); p.AuthInfo.(credentials.TLSInfo).State.NegotiatedProtocol == "h2" {
		s.shared.Add(1)
	} else {
		s.direct.Add(1)
	}
	if held {
		<-stream.Context().Done()
		return stream.Context().Err()
	}
	ids, _ := block.UnpackIDs(request.Ids)
	reply := &pb.BlockReply{}
	for _, id := range ids {
		reply.Frames = block.Seal(nil, id, make([]byte, id.Len()), block.Plain)
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
	return nil
}

// zeroSite has stores whose shared connections carry two blocks of streams, and no more.
func zeroSite(t *testing.T, stores ...*zeroStore) *Site {
	ca, members := wiretest.NewSite(t), &pb.Site{Copies: 1}
	for _, store := range stores {
		server := ca.Identity(pki.Store).NewServer()
		server.Register(&pb.Store_ServiceDesc, store, wire.Access{"Read": {pki.Worker}})
		var address string
		address, store.stop = ca.Serve(server)
		members.Stores = append(members.Stores, &pb.Member{Name: address, Address: address})
	}
	s, err := Connect(ca.Identity(pki.Worker), []string{members.Stores[0].Address})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	s.layout.Store(s.arrange(members))
	for _, p := range s.layout.Load().stores {
		p.streams.shared = rate.NewLimiter(0, 2*block.Size)
	}
	return s
}

func readZeros(ctx context.Context, s *Site, class pb.Class, blocks int64) (delivered int64, err error) {
	var count atomic.Int64
	ids := block.Span(nil, tree.Stub{Ino: 1, Version: tree.Version{Number: 1}, Size: blocks * block.Size}, 0, blocks*block.Size)
	_, err = s.Read(ctx, Ask{Class: class}, ids, func(block.Frame) { count.Add(1) })
	return count.Load(), err
}

func TestOnlyAStreamOrAFillBeyondTheSharedRateIsDirect(t *testing.T) {
	t.Parallel()
	store := &zeroStore{}
	s := zeroSite(t, store)
	for i, c := range []struct {
		class  pb.Class
		direct int32
	}{{pb.Class_CLASS_WAITED, 0}, {pb.Class_CLASS_AHEAD, 0}, {pb.Class_CLASS_AHEAD, 1}, {pb.Class_CLASS_WAITED, 1}, {pb.Class_CLASS_LOOK_AHEAD, 2}} {
		delivered, err := readZeros(t.Context(), s, c.class, 2)
		require.NoError(t, err)
		assert.EqualValues(t, 2, delivered)
		assert.Equal(t, c.direct, store.direct.Load(), "read %d", i)
	}
	assert.Greater(t, s.layout.Load().stores[0].streams.received.Load(), uint64(4*block.HeaderSize), "the detector hears direct calls")
}

func TestDirectCallsAreBoundedAndEndWithTheSite(t *testing.T) {
	t.Parallel()
	store := &zeroStore{}
	store.held.Store(true)
	s := zeroSite(t, store)
	var readers sync.WaitGroup
	for range maxDirect + 3 {
		readers.Go(func() {
			_, err := readZeros(t.Context(), s, pb.Class_CLASS_AHEAD, 3)
			assert.Error(t, err)
		})
	}
	eventually(t, func() bool { return store.direct.Load()+store.shared.Load() == maxDirect+3 })
	assert.EqualValues(t, maxDirect, store.direct.Load())
	s.Close()
	readers.Wait()
}

func TestAStreamOutlivesTheStoreOfADirectCall(t *testing.T) {
	t.Parallel()
	dying := &zeroStore{}
	dying.held.Store(true)
	s := zeroSite(t, dying, &zeroStore{})
	var reader sync.WaitGroup
	reader.Go(func() {
		delivered, err := readZeros(t.Context(), s, pb.Class_CLASS_AHEAD, 100)
		assert.NoError(t, err)
		assert.EqualValues(t, 100, delivered)
	})
	eventually(t, func() bool { return dying.direct.Load() > 0 })
	dying.stop()
	reader.Wait()
}
