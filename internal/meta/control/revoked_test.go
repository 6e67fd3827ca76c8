package control

import (
	"context"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARevokedNodeHasNoVote(t *testing.T) {
	t.Parallel()
	for i := range 3 { // One of them starts as the leader.
		t.Run(strconv.Itoa(i), func(t *testing.T) { revokeNode(t, i) })
	}
}

func revokeNode(t *testing.T, i int) {
	t.Parallel()
	c := planCluster(t, 3, time.Hour)
	a, b, revoked := c.nodes[(i+1)%3], c.nodes[(i+2)%3], c.nodes[i]
	revoked.cfg.TLS.Revoked = "" // It goes on as if nothing had happened.
	c.start(c.nodes...)
	a.publish(0, 1)
	hasMajority := func(n *testNode) bool {
		ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
		defer cancel()
		_, err := n.State(ctx)
		return err == nil
	}

	c.site.Revoke(revoked.cfg.TLS)
	require.NoError(t, os.Truncate(b.cfg.TLS.Cert, 100)) // a renewal that is half copied
	c.eventually(func(t *assert.CollectT) { assert.False(t, hasMajority(revoked)) })
	c.eventually(func(t *assert.CollectT) { assert.True(t, hasMajority(a)) })
	a.publish(1, 2)
	b.stop()
	c.eventually(func(t *assert.CollectT) { assert.False(t, hasMajority(a)) })
}
