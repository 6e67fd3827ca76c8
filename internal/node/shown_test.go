package node_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// This source keeps no names beside its holds.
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
