package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/replica"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

// The operator has given their word too early.
func TestANameThatOnlyAWorkerRemembersGetsNoSecondTree(t *testing.T) {
	t.Parallel()
	c, dir := up(t, options{stores: 1}), t.TempDir()
	all := append(c.destination(), c.source)
	restore := backUpAll(all...)
	step := func(name string) error {
		agent, err := lease.NewManager(c.site, dir)
		require.NoError(t, err)
		defer agent.Close()
		_, err = agent.Acquire(c.ctx, lease.Request{Name: name, Owner: &pb.Owner{}})
		return err
	}
	require.NoError(t, step("asked-here"))
	require.NoError(t, step("asked-elsewhere"))
	restore()
	start(all...)
	require.ErrorContains(t, step("new"), pb.NamesUnknown)
	_, err := pb.NewControlClient(c.ca.Dial(c.catalogs[0].cfg.Node.Listen, pki.Catalog, pki.Catalog)).Dismiss(c.ctx, &pb.DismissRequest{Names: true})
	require.NoError(t, err)
	require.ErrorContains(t, step("asked-here"), "ended")

	agent, err := lease.NewManager(c.site, dir)
	require.NoError(t, err)
	defer agent.Close()
	c.eventually(func(t *assert.CollectT) {
		state, _ := c.site.Control().Find(c.ctx, &pb.FindRequest{Name: "asked-elsewhere"})
		assert.NotEmpty(t, state.GetId())
	})
	_, err = c.agent().Acquire(c.ctx, lease.Request{Name: "asked-elsewhere", Owner: &pb.Owner{}})
	require.ErrorContains(t, err, "ended")
	_, err = c.agent().Acquire(c.ctx, lease.Request{Name: "asked-here", Owner: &pb.Owner{}, Afresh: true})
	require.NoError(t, err)
	require.NoError(t, step("asked-here"))
}

func TestNoSnapshotIsCalledAppliedBeforeTheStoresKnowOfIt(t *testing.T) {
	t.Parallel()
	c := up(t, options{})
	c.pin("witnessed")
	stop(c.destination()...)
	start(c.catalogs...)
	next := c.take(false)
	c.awaitAcknowledged(next)
	_, err := replica.WaitFor(c.ctx, c.site, next.Number, time.Second)
	assert.ErrorContains(t, err, "isn't applied")
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err = c.operator.Snapshot(ctx, true)
	require.Error(t, err)

	start(c.stores...)
	c.awaitHead(c.snapshot().Number)
}

func (c *cluster) awaitAcknowledged(next tree.Snapshot) {
	c.eventually(func(t *assert.CollectT) {
		assert.Equal(t, next.Number, c.report().Destinations[0].Acknowledged.GetNumber())
	})
}
