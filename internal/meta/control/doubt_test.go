package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Nobody shows the destination to be restored: the source never heard of the pins, and
// their agents are cut off.
func TestAnOldStateKeepsItsHeadAndTheNextForALifetime(t *testing.T) {
	t.Parallel()
	for clock, alive := range map[string]time.Duration{"right": -time.Hour, "once ahead": 24 * time.Hour} {
		t.Run(clock, func(t *testing.T) { testAnOldState(t, alive) })
	}
}

func testAnOldState(t *testing.T, alive time.Duration) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	held := func() (numbers []uint64) {
		for _, pin := range n.state().Pins.List() {
			numbers = append(numbers, pin.Hold)
		}
		return numbers
	}
	n.stop()
	c.start(n)
	n.publish(1, 2)
	require.Empty(t, held(), "after a short stop")

	n.restartLastAlive(alive)
	c.eventually(func(t *assert.CollectT) {
		assert.NoError(t, n.Publish(c.ctx, n.pins().Head.Tree(), tree.Snapshot{Number: 3}))
	})
	require.NoError(t, settle(func() error { return n.Publish(c.ctx, tree.Snapshot{Number: 3}, tree.Snapshot{Number: 4}) }))
	require.ElementsMatch(t, []uint64{2, 3}, held())
	sweepAt := func(up time.Duration) []uint64 {
		n.setUptime(up)
		require.NoError(t, settle(func() error { return n.lapse(c.ctx, time.Hour) }))
		return held()
	}
	require.Len(t, sweepAt(time.Hour), 2)
	require.Empty(t, sweepAt(2*time.Hour))
}

// restartLastAlive restarts a lone node on a state that was last in use that far from now.
func (n *testNode) restartLastAlive(alive time.Duration) {
	c := n.c
	c.eventually(func(t *assert.CollectT) {
		assert.NoError(t, n.member.Do(c.ctx, func(tx *quorum.Tx) error {
			assert.True(t, inEpoch(tx, stopJudgedKey))
			return nil
		}))
	})
	n.cancel() // or the leader could note the time again
	n.done.Wait()
	n.do(func(tx *quorum.Tx) { putInt(tx, aliveKey, time.Now().Add(alive).UnixMicro()) })
	n.stop()
	c.start(n)
}

func TestTheSitesOwnPinIsNotEvacuatedAfterAKnownRestore(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	job := n.pin("job")
	n.restartLastAlive(-time.Hour)
	n.publish(1, 2)
	n.publish(2, 3)
	move := func(hold uint64) (moving []*pb.Pin) {
		pins := slices.DeleteFunc(n.state().Pins.List(), func(pin *pb.Pin) bool { return pin.Hold != hold })
		require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(n.c.ctx, pins); return err }))
		return moving
	}
	require.Len(t, move(2), 1, "with no sign of a restore")

	n.hear(false, 4, 0)
	require.Equal(t, ids(job), ids(move(1)...))
	require.Len(t, move(2), 1, "a move that has begun")
	require.Len(t, n.state().Pins.List(), 2)
	require.False(t, n.state().Complete)
}

func TestTheSitesOwnPinIsNotEvacuatedAfterASecondRestart(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	n.restartLastAlive(-time.Hour)
	n.publish(1, 2)
	n.stop()
	n.c.start(n)
	n.hear(false, 3, 0)
	n.publish(2, 3)
	pins := n.state().Pins.List()
	require.NotEmpty(t, pins)
	require.NoError(t, settle(func() error { _, err := n.BeginMove(n.c.ctx, pins); return err }))
	require.Empty(t, n.state().Pins.List())
}
