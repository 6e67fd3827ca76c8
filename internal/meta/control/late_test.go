package control

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// tap passes calls on to a node, and keeps the last request that could change a pin.
type tap struct {
	pb.UnimplementedControlServer
	node pb.ControlClient
	last chan proto.Message
}

func (t tap) keep(request proto.Message) {
	select {
	case <-t.last:
	default:
	}
	t.last <- request
}

func (t tap) Find(ctx context.Context, r *pb.FindRequest) (*pb.NameState, error) {
	return t.node.Find(ctx, r)
}

func (t tap) Pin(ctx context.Context, r *pb.PinRequest) (*pb.PinReply, error) {
	t.keep(r)
	return t.node.Pin(ctx, r, grpc.WaitForReady(true))
}

func (t tap) Unpin(ctx context.Context, r *pb.UnpinRequest) (*pb.UnpinReply, error) {
	t.keep(r)
	return t.node.Unpin(ctx, r, grpc.WaitForReady(true))
}

// Each request is sent as a worker sends it, and arrives once more after its caller has moved on.
func TestALateRequestChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	way, server := tap{node: n.rpc, last: make(chan proto.Message, 1)}, c.site.Identity(pki.Catalog).NewServer()
	workers := []pki.Role{pki.Worker}
	server.Register(&pb.Control_ServiceDesc, way, wire.Access{"Find": workers, "Pin": workers, "Unpin": workers})
	address, _ := c.site.Serve(server)
	worker, err := site.Connect(c.site.Identity(pki.Worker), []string{address})
	require.NoError(t, err)
	defer worker.Close()
	pin := func(sharing pb.Sharing) (*pb.Pin, *pb.PinRequest) {
		reply, err := worker.Control().Pin(c.ctx, &pb.PinRequest{Id: uuid.NewString(), Name: "job", Owner: alice, Afresh: true, Sharing: sharing})
		require.NoError(t, err)
		return reply.Pin, (<-way.last).(*pb.PinRequest)
	}

	_, making := pin(private)
	_, sharing := pin(shared)
	_, err = n.tryPin(making)
	require.NoError(t, err)
	require.True(t, n.pins().Pins[0].Shared(), "the call that made it private arrived again")
	changed := n.pins().Pins[0].Changed
	_, err = n.tryPin(sharing)
	require.NoError(t, err, "a second attempt only waits for the first one's witnesses")
	require.Equal(t, changed, n.pins().Pins[0].Changed)
	pin(private)
	_, err = n.tryPin(sharing)
	requireRefusal(t, err, codes.Aborted, "has changed")
	require.False(t, n.pins().Pins[0].Shared())

	_, joining := pin(asItIs)
	_, err = worker.Control().Unpin(c.ctx, &pb.UnpinRequest{Name: "job", Caller: alice})
	require.NoError(t, err)
	ending := (<-way.last).(*pb.UnpinRequest)
	_, err = n.tryPin(joining)
	requireRefusal(t, err, codes.Aborted, "has changed")
	require.Empty(t, n.pins().Pins)

	next, _ := pin(asItIs)
	require.NoError(t, n.unpin(ending))
	require.Equal(t, ids(next), ids(n.pins().Pins...))
}

func (n *testNode) setUptime(up time.Duration) {
	require.NoError(n.c.t, settle(func() error {
		return n.member.Do(n.c.ctx, func(tx *quorum.Tx) error { putInt(tx, uptimeKey, int64(up)); return nil })
	}))
}

func TestUnrenewedSparesAPinInUse(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, 24*time.Hour).nodes[0]
	used, left := n.pin("used"), n.pin("left")
	spared := func(limit time.Duration) []string {
		reply, err := retry(n.c.ctx, n.rpc.Unpin, &pb.UnpinRequest{Ids: ids(used, left), Caller: alice, UnrenewedNanos: int64(limit)})
		require.NoError(t, err)
		return reply.Spared
	}
	n.setUptime(maxTick) // The clock may have moved just after they were renewed.
	require.Equal(t, ids(used, left), spared(time.Second))
	n.setUptime(time.Hour + maxTick)
	require.Equal(t, ids(used, left), spared(2*time.Hour))
	n.renew(used) // after the caller has listed it
	require.Equal(t, ids(used), spared(time.Hour))
	require.Equal(t, ids(used), ids(n.pins().Pins...))
}

func TestAnEndSparesAPinThatAJobHasJoinedSinceItWasListed(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	joined, left := n.pin("joined"), n.pin("left")
	endAsListed := func(meanwhile func()) {
		request := &pb.UnpinRequest{Caller: admin, Uses: map[string]uint64{}}
		for _, pin := range n.pins().Pins {
			request.Ids, request.Uses[pin.Id] = append(request.Ids, pin.Id), pin.Use
		}
		meanwhile()
		require.NoError(t, n.unpin(request))
	}
	for _, job := range []string{"first", "second"} {
		endAsListed(func() {
			n.renew(left)
			_, err := n.tryPin(&pb.PinRequest{Name: "joined", Job: job})
			require.NoError(t, err)
		})
		require.Equal(t, ids(joined), ids(n.pins().Pins...))
	}
	endAsListed(func() {})
	require.Empty(t, n.pins().Pins)
}
