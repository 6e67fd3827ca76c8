package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/quorum"
)

// idleAfterChange restarts the node of a site with another pin_lifetime, and returns how long a pin then counts as idle.
// Its stamp was that far behind.
func idleAfterChange(t *testing.T, behind, lifetime time.Duration) (time.Duration, *testNode) {
	c := newCluster(t, 1, 24*time.Hour)
	n := c.nodes[0]
	n.pin("job")
	n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(behind)) })
	n.stop()
	c.settings.PinLifetime = config.Duration(lifetime)
	c.start(n)
	c.eventually(func(t *assert.CollectT) {
		var stored time.Duration
		n.do(func(tx *quorum.Tx) { stored = n.lifetime(tx) })
		assert.Equal(t, lifetime, stored)
	})
	pins := n.pins().Pins
	require.Len(t, pins, 1)
	return time.Duration(pins[0].IdleSeconds) * time.Second, n
}

func TestAShorterLifetimeAllowsForTheOldTickAndTheOldRenewalInterval(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Second
	idle, n := idleAfterChange(t, maxTick, lifetime)
	require.Zero(t, idle)
	n.renew() // Only a lapse that a worker could have seen ends a pin.
	liveAt := func(up time.Duration) int {
		n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(up)) })
		require.NoError(t, settle(func() error { return n.lapse(n.c.ctx, lifetime) }))
		return len(n.pins().Pins)
	}
	require.Equal(t, 1, liveAt(maxTick+30*time.Second))
	require.Zero(t, liveAt(maxTick+30*time.Second+2*lifetime))
}

func TestAShorterLifetimeWithTheSameTickKeepsIdleTimes(t *testing.T) {
	t.Parallel()
	idle, _ := idleAfterChange(t, time.Hour, 2*time.Hour)
	require.GreaterOrEqual(t, idle, time.Hour-maxTick)
}

func TestAFollowerWithAShorterLifetimeGoesByTheLeaders(t *testing.T) {
	t.Parallel()
	leader := newCluster(t, 1, 24*time.Hour).nodes[0]
	pin := leader.pin("job")
	leader.do(func(tx *quorum.Tx) { leader.editSite(tx, leader.applySettings) })
	follower := &Node{settings: &config.Destination{PinLifetime: config.Duration(10 * time.Second)}}
	unrenewedAt := func(up time.Duration) (unrenewed bool) {
		leader.setUptime(up)
		leader.do(func(tx *quorum.Tx) { unrenewed = follower.unrenewedFor(tx, pin.Id, time.Second) })
		return unrenewed
	}
	require.False(t, unrenewedAt(maxTick+maxRenewalGap/2))
	require.True(t, unrenewedAt(maxTick+maxRenewalGap))
}
