package lease_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// replies gives each in turn.
type replies struct {
	pb.ControlClient
	left []*pb.PinsReply
}

func (r *replies) Pins(context.Context, *pb.PinsRequest, ...grpc.CallOption) (*pb.PinsReply, error) {
	reply := r.left[0]
	r.left = r.left[1:]
	return reply, nil
}

func TestAListWaitsForThePinsThatStoresHandBack(t *testing.T) {
	t.Parallel()
	live := []*pb.Pin{{Id: "a"}, {Id: "b"}}
	pins, err := lease.List(t.Context(), &replies{left: []*pb.PinsReply{{Unvouched: true}, {Unvouched: true, Pins: live[:1]}, {Pins: live}}})
	require.NoError(t, err)
	require.Equal(t, live, pins)
}
