package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
)

// Nobody shows the destination to be restored: the source never heard of the pins, and
// their agents are cut off.
func TestAnOldStateKeepsItsHeadAndTheNextForALifetime(t *testing.T) {
	t.Parallel()
	const lifetime = 10 * time.Second
	c := newCluster(t, 1, lifetime)
	n := c.nodes[0]
	held := func() (numbers []uint64) {
		for _, pin := range n.pins().Pins {
			numbers = append(numbers, pin.Hold)
		}
		return numbers
	}
	n.stop()
	c.start(n)
	n.publish(1, 2)
	require.Empty(t, held(), "after a short stop")

	c.eventually(func(t *assert.CollectT) {
		assert.NoError(t, n.member.Do(c.ctx, func(tx *quorum.Tx) error {
			assert.GreaterOrEqual(t, getInt(tx, aliveKey), tx.Founded().UnixMicro())
			return nil
		}))
	})
	require.NoError(t, n.member.Do(c.ctx, func(tx *quorum.Tx) error {
		putInt(tx, aliveKey, time.Now().Add(-time.Hour).UnixMicro())
		return nil
	}))
	n.stop()
	started := time.Now()
	c.start(n)
	c.eventually(func(t *assert.CollectT) {
		assert.NoError(t, n.Publish(c.ctx, n.pins().Head.Tree(), tree.Snapshot{Number: 3}))
	})
	require.NoError(t, settle(func() error { return n.Publish(c.ctx, tree.Snapshot{Number: 3}, tree.Snapshot{Number: 4}) }))
	require.ElementsMatch(t, []uint64{2, 3}, held())
	c.eventually(func(t *assert.CollectT) { assert.Empty(t, held()) })
	require.Greater(t, time.Since(started), lifetime)
}
