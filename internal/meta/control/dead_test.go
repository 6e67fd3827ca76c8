package control

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

type storeThatFailsOnce struct {
	pb.UnimplementedStoreServer
	failed atomic.Bool
}

func (s *storeThatFailsOnce) Status(context.Context, *pb.Empty) (*pb.StoreReport, error) {
	if !s.failed.Swap(true) {
		return nil, status.Error(codes.Unavailable, "connection reset by peer")
	}
	return &pb.StoreReport{Name: "live"}, nil
}

func TestOneFailedCallDoesNotShowANodeDead(t *testing.T) {
	t.Parallel()
	ca := wiretest.NewSite(t)
	server := ca.Identity(pki.Store).NewServer()
	server.Register(&pb.Store_ServiceDesc, &storeThatFailsOnce{}, wire.Access{"Status": {pki.Catalog}})
	address, _ := ca.Serve(server)
	catalog, _ := ca.Serve(ca.Identity(pki.Catalog).NewServer())
	s, err := site.Connect(ca.Identity(pki.Catalog), []string{catalog})
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.PingStore(t.Context(), address))

	current := &pb.Site{Stores: []*pb.Member{{Name: "live", Address: address}}}
	require.ErrorContains(t, requireSilent(t.Context(), s, current, []string{"live"}), "isn't dead")
}
