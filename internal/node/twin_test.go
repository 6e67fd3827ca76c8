package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/node"
)

func TestACopyOfARunningNodeExits(t *testing.T) {
	t.Parallel()
	for _, first := range []bool{false, true} {
		c := plan(t, options{})
		original := c.stores[0]
		cfg, itsNode := *original.cfg, *original.cfg.Node
		cfg.Node, itsNode.Listen, itsNode.Dir = &itsNode, c.address(), t.TempDir()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		ended := make(chan error, 1)
		run := func() { ended <- node.Run(ctx, &cfg) }
		if first {
			go run()
		}
		c.startAll()
		if c.awaitHead(1); !first {
			run()
		}
		require.ErrorContains(t, <-ended, "already runs at")
		stop(original)
		require.ErrorContains(t, node.Run(ctx, &cfg), "then remove", "or it would get in at the other's next restart")
		cancel()
	}
}
