package main

import (
	"context"
	"io"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// listedPins is a site that lists its pins at once, and notes what it is asked to end.
type listedPins struct {
	pb.ControlClient
	pins  []*pb.Pin
	asked []*pb.UnpinRequest
}

func (l *listedPins) Pins(_ context.Context, r *pb.PinsRequest, _ ...grpc.CallOption) (*pb.PinsReply, error) {
	if r.After != "" {
		return &pb.PinsReply{}, nil
	}
	return &pb.PinsReply{Pins: l.pins}, nil
}

func (l *listedPins) Unpin(_ context.Context, r *pb.UnpinRequest, _ ...grpc.CallOption) (*pb.UnpinReply, error) {
	l.asked = append(l.asked, r)
	return &pb.UnpinReply{}, nil
}

func TestUnrenewedForNoTimeSparesPinsInUseAndKeptOnes(t *testing.T) {
	site := &listedPins{pins: []*pb.Pin{{Id: "idle", IdleSeconds: 100}, {Id: "kept", IdleSeconds: 100, LifetimeNanos: 1}, {Id: "used"}}}
	require.NoError(t, unpinner{site, &pb.Owner{}}.many(t.Context(), pinChoice{all: true, onlyUnused: true}, io.Discard))
	require.Equal(t, []string{"idle"}, site.asked[0].Ids)
	require.Positive(t, site.asked[0].UnrenewedNanos)
}

func TestAllPinsOfAFullSiteFitThroughTheAgentsSocket(t *testing.T) {
	site, ended := &listedPins{}, 0
	for range 160_000 {
		site.pins = append(site.pins, &pb.Pin{Id: uuid.NewString()})
	}
	require.NoError(t, unpinner{site, &pb.Owner{}}.many(t.Context(), pinChoice{all: true}, io.Discard))
	for _, request := range site.asked {
		require.Less(t, proto.Size(request), 4<<20)
		ended += len(request.Ids)
	}
	require.Len(t, site.pins, ended)
}
