package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

// incoming is a call whose request is never read.
type incoming struct {
	grpc.ServerStream
	ctx context.Context
}

func (c incoming) Context() context.Context { return c.ctx }

type method struct {
	grpc.ServerTransportStream
	name string
}

func (m method) Method() string { return m.name }

func TestOnlyListedCallsAreForwarded(t *testing.T) {
	for name, uid := range map[string]uint32{
		pb.Catalog_List_FullMethodName:   1000,
		pb.Control_Pin_FullMethodName:    1000,
		pb.Control_Renew_FullMethodName:  0,
		pb.Control_Retire_FullMethodName: 0,
		pb.Store_Read_FullMethodName:     0,
	} {
		ctx := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: &local.Caller{UID: uid}})
		err := new(agent).forward(nil, incoming{ctx: grpc.NewContextWithServerTransportStream(ctx, method{name: name})})
		assert.Equal(t, codes.PermissionDenied, status.Code(err), name)
	}
}
