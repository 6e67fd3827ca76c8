package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestNoPinGetsANumberThatALostPinMayHave(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	lost := n.pin("job")
	rival := lost.Snapshot.Tree()
	rival.UUID[0]++
	n.wipe()
	n.c.start(n)
	n.hear(false, 0, 0)
	require.NoError(t, settle(func() error { return n.DoubtNumbers(n.c.ctx) }))
	require.NoError(t, settle(func() error { return n.Publish(n.c.ctx, snapshot(0), rival) }))
	n.requireWaits(&pb.PinRequest{Owner: bob})
	n.awaitProblem("too few stores have answered to show whether they were wiped; new jobs wait")

	n.enrolAll(stores...)
	n.sourceAgrees()
	n.awaitProblem("no snapshot yet that follows")
	n.requireWaits(&pb.PinRequest{Owner: bob})

	require.NoError(t, settle(func() error { return n.Publish(n.c.ctx, rival, snapshot(rival.Number+1)) }))
	require.Equal(t, rival.Number+1, n.pin("").Snapshot.Number)
	require.Equal(t, lost.Id, n.pin("job").Id)
}

func TestNoPinGetsANumberThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	restore := n.backUpRunning()
	n.publish(1, 2)
	rival := n.pin("job").Snapshot.Tree()
	rival.UUID[0]++
	stores[0].service.Store(nil)
	restore()
	require.NoError(t, settle(func() error { return n.DoubtNumbers(n.c.ctx) }))
	require.NoError(t, settle(func() error { return n.Publish(n.c.ctx, snapshot(1), rival) }))
	stores[0].start()
	n.awaitProblem("no snapshot yet that follows")
	n.requireWaits(&pb.PinRequest{Owner: bob})

	require.NoError(t, settle(func() error { return n.Publish(n.c.ctx, rival, snapshot(3)) }))
	require.EqualValues(t, 3, n.pin("").Snapshot.Number)
}
