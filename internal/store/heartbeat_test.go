package store

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// answering is a store that never calls.
type answering struct {
	pb.UnimplementedStoreServer
	answer atomic.Pointer[pb.StoreHeartbeat]
	calls  atomic.Int64
}

func (a *answering) Heartbeat(context.Context, *pb.StoreHeartbeat) (*pb.StoreHeartbeat, error) {
	a.calls.Add(1)
	return a.answer.Load(), nil
}

func TestTheAnswerToAHeartbeatIsNewsUnlessItIsLate(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, other := r.nodes[0], &answering{}
	r.nodes[1].kill()
	other.answer.Store(&pb.StoreHeartbeat{Run: 7, Sequence: 2, OfferedRun: n.run(), Unlinked: true})
	r.Cleanup(r.serve(r.nodes[1].cfg, func(server *wire.Server) {
		server.Register(&pb.Store_ServiceDesc, other, wire.Access{"Heartbeat": {pki.Store}})
	}))
	heard := func() bool {
		p := n.roster.Load().others()[0]
		return p.run.Load() == 7 && p.settled.Load() && p.unlinked.Load()
	}
	r.eventually("the news", heard)

	other.answer.Store(&pb.StoreHeartbeat{Run: 7, Sequence: 1})
	before := other.calls.Load()
	r.eventually("the call after a late answer", func() bool { return other.calls.Load() >= before+2 })
	require.True(t, heard())

	other.answer.Store(&pb.StoreHeartbeat{Run: 9, Sequence: 1})
	r.eventually("a restart, which counts anew", func() bool { return n.roster.Load().others()[0].run.Load() == 9 })

	answer, err := service{s: n.Store}.Heartbeat(r.ctx, &pb.StoreHeartbeat{Name: r.nodes[1].name, Store: n.name, Run: 9, Sequence: 2})
	require.NoError(t, err)
	assert.Equal(t, n.run(), answer.Run)
	assert.NotZero(t, answer.Sequence)
}
