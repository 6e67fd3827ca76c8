package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"farsnap/internal/rpc/pb"
)

func TestWaitGoesByTheNameThatTheSourceHasGivenTheSite(t *testing.T) {
	r := leader("1", "1", "1", "1")
	r.cfg.Destination.Name, r.state.Site = "east", []byte("site")
	report := func(_ context.Context, _ string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		reply.(*pb.SourceReport).Destinations = []*pb.DestinationReport{
			{Name: "east", Conflict: &pb.Problem{What: "it was retired"}},
			{Name: pb.SecondName("east", r.state.Site), InStep: true},
		}
		return nil
	}
	conn, err := grpc.NewClient("passthrough:source", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(report))
	require.NoError(t, err)
	defer conn.Close()
	r.source = &remote{conns: []*grpc.ClientConn{conn}}

	reply, err := r.Wait(t.Context(), &pb.HeadRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, reply.Head.Number)
}
