package site

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// tellsOfSlowDisks counts its calls for pins.
type tellsOfSlowDisks struct {
	pb.UnimplementedControlServer
	site  *pb.Site
	calls atomic.Int64
}

func (c *tellsOfSlowDisks) WatchSite(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.Site]) error {
	err := stream.Send(c.site)
	<-stream.Context().Done()
	return err
}

func (c *tellsOfSlowDisks) Pins(context.Context, *pb.PinsRequest) (*pb.PinsReply, error) {
	c.calls.Add(1)
	return &pb.PinsReply{}, nil
}

func TestACatalogNodeWithASlowDiskIsAskedForPinsOnlyIfNoOtherAnswers(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		told := &pb.Site{Revision: 1}
		slow, sound := &tellsOfSlowDisks{site: told}, &tellsOfSlowDisks{site: told}
		serverOf := func(c *tellsOfSlowDisks) *wire.Server {
			server := n.ca.Identity(pki.Catalog).NewServer()
			server.Register(&pb.Control_ServiceDesc, c, wire.Access{"Pins": {pki.Worker}, "WatchSite": {pki.Worker}})
			return server
		}
		first, second := n.serve(serverOf(slow)), n.serve(serverOf(sound))
		told.SlowDisks = []string{first.address}
		s := n.connect(first.address, second.address)
		eventually(t, func() bool { return s.Latest() != nil })
		assert.Empty(t, s.Latest().SlowDisks, "it is no part of the site")
		ask := func() {
			require.NoError(t, s.invoke(t.Context(), 0, pb.Control_Pins_FullMethodName, &pb.Empty{}, &pb.PinsReply{}, nil))
		}
		ask()
		assert.Zero(t, slow.calls.Load())
		second.pause()
		ask()
		assert.EqualValues(t, 1, slow.calls.Load())
	})
}
