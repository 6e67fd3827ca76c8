package control

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

// liveAt takes a site whose pins last an hour to that uptime.
func (n *testNode) liveAt(up time.Duration) []string {
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Unvouched) })
	n.setUptime(up)
	n.do(n.tendRestore)
	n.renew() // Only a lapse that a worker could have seen ends a pin.
	require.NoError(n.c.t, settle(func() error { return n.lapse(n.c.ctx, time.Hour) }))
	return ids(n.pins().Pins...)
}

func TestNoClearingUpEndsAKeptPin(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	own := pb.SlurmPrefixOf(alice.Uid) + "kestrel/1"
	pin := n.granted(&pb.PinRequest{Id: "kept", Name: own, Job: pb.JobOf(own, 100), LifetimeNanos: int64(9 * time.Hour)})
	n.setUptime(2 * time.Hour)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Caller: admin, Ids: ids(pin), Uses: map[string]uint64{pin.Id: n.pins().Pins[0].Use}}))
	require.NoError(t, n.unpin(&pb.UnpinRequest{Caller: admin, Ids: ids(pin), UnrenewedNanos: 1}))
	all := []*pb.Pin{pin}
	for submitted := uint64(100); submitted < 106; submitted++ { // With several, some come back from the store in the wrong order.
		_, err := retry(n.c.ctx, n.rpc.Untie, &pb.UntieRequest{Jobs: []string{pb.JobOf(own, submitted)}})
		require.NoError(t, err)
		all = append(all, n.granted(&pb.PinRequest{Id: fmt.Sprint(submitted), Name: own, Job: pb.JobOf(own, submitted+1), LifetimeNanos: pin.LifetimeNanos}))
	}
	require.ElementsMatch(t, ids(all...), ids(n.pins().Pins...))
	n.wipe()
	n.c.start(n)
	n.enrolAll(stores...)
	n.hear(true, 1, 1)
	require.ElementsMatch(t, ids(all...), n.liveAt(time.Hour))
	require.Empty(t, n.liveAt(10*time.Hour))
}

func TestAKeptPinsTimeStartsAgainAtARestore(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	pin := n.granted(&pb.PinRequest{Name: "paper", LifetimeNanos: int64(10 * time.Hour)})
	n.setUptime(8 * time.Hour)
	restore := n.backUpRunning()
	n.pin("later")
	restore()
	require.Contains(t, n.liveAt(12*time.Hour), pin.Id)
	require.NotContains(t, n.liveAt(19*time.Hour), pin.Id)
}

func TestAWorkerRepeatsAJoinThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	n.pin("nightly")
	n.setUptime(50 * time.Minute)
	n.stop()
	restore := n.backUp()
	n.c.start(n)
	stores[0].stalled.Store(true)
	joined := n.pin("nightly")
	restore()
	stores[0].stalled.Store(false)
	n.c.start(n)
	tell := func() {
		_, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{Shown: []*pb.Pin{joined}})
		require.NoError(t, err)
	}
	tell()
	require.Contains(t, n.liveAt(100*time.Minute), joined.Id)
	tell()
	require.Empty(t, n.liveAt(2*time.Hour), "the word counts once")
}

func TestACopyInheritsFromAModelWhoseEvacuationMayBeLost(t *testing.T) {
	t.Parallel()
	n, _ := witnessed(t, 1)
	old := n.pin("old")
	n.backUpRunning()
	require.Equal(t, ids(old), n.granted(&pb.PinRequest{Name: "new", Like: "old"}).Inherits)
}

func TestAPinWithoutANameIsCopiedByItsID(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	plain := n.pin("")
	n.publish(1, 2)
	require.EqualValues(t, 1, n.granted(&pb.PinRequest{Name: "paper", Like: plain.Id}).Snapshot.Number)
	_, err := n.tryPin(&pb.PinRequest{Name: "paper", Like: plain.Id, Owner: bob})
	require.ErrorContains(t, err, "no pin named")
}

func TestAnUnwitnessedChangeOfAPinHoldsUpNoJoin(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	pin := n.pin("job")
	stores[0].stop()
	for _, change := range []*pb.PinRequest{{LifetimeNanos: int64(time.Hour)}, {Claim: pin.Id}} {
		change.Id, change.Name, change.Owner = "change", "job", alice
		ctx, cancel := context.WithTimeout(n.c.ctx, time.Second)
		_, err := n.rpc.Pin(ctx, change)
		cancel()
		require.Error(t, err)
	}
	ctx, cancel := context.WithTimeout(n.c.ctx, hang)
	defer cancel()
	_, err := retry(ctx, n.rpc.Pin, &pb.PinRequest{Id: "join", Name: "job", Owner: alice})
	require.NoError(t, err)
}
