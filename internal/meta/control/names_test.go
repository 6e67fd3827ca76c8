package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAfterARestoreANameWaitsForTheAgents(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, time.Hour)
			n := c.nodes[0]
			n.stop()
			spoil, head := n.backUp(), uint64(1)
			if disk == "empty" {
				spoil, head = n.wipe, 0
			}
			c.start(n)
			lost := n.pin("job")
			spoil()
			started := time.Now()
			c.start(n)
			require.NoError(t, settle(func() error { return n.Hear(c.ctx, 1, nil) }))
			n.publish(head, 2)
			n.enrolAll(c.newStores(1)...)
			require.Empty(t, n.renew(lost))
			n.sourceAgrees()

			n.granted(&pb.PinRequest{Name: "other", DespiteRestore: true})
			require.GreaterOrEqual(t, time.Since(started), 5*time.Second, "a name was given out before the agents could call")
			n.requireRefused(&pb.PinRequest{Name: "job", DespiteRestore: true}, pb.IsUnclaimed)
			require.Equal(t, lost.Id, n.granted(&pb.PinRequest{Name: "job", Claim: "1"}).Id)
		})
	}
}

// The agents of the lost pins call late.
func TestAHandBackLeavesOneTreeUnderAName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	afresh := func(name string) *pb.Pin {
		require.NoError(t, n.unpin(&pb.UnpinRequest{Name: name, Caller: alice}))
		reply, err := n.tryPin(&pb.PinRequest{Name: name, Afresh: true})
		require.NoError(t, err)
		return reply.Pin
	}
	backedUp := n.pin("renamed")
	n.stop()
	restore := n.backUp()
	c.start(n)
	split, same, first, early := n.pin("split"), n.pin("same"), n.pin("both"), n.pin("unheard")
	n.publish(1, 2)
	successor, second := afresh("renamed"), afresh("both")
	afresh("unheard")
	late := afresh("unheard")
	restore()
	c.start(n)
	twin := n.pin("same")
	n.publish(1, 2)
	newcomer := n.pin("split")

	assert.Equal(t, ids(newcomer), n.renew(newcomer, split, split), "the job keeps the tree that it began on")
	assert.Equal(t, ids(backedUp), n.renew(successor, backedUp), "it had ended since the backup")
	assert.Equal(t, ids(first), n.renew(second, first))
	assert.Empty(t, n.renew(late))
	assert.Equal(t, ids(early), n.renew(early), "its agent never heard of its end")
	assert.Empty(t, n.renew(same, twin), "they show one tree")
	for _, pin := range []*pb.Pin{split, successor, second, late, twin} {
		assert.Equal(t, pin.Id, n.pin(pin.Name).Id, pin.Name)
	}
	assert.ElementsMatch(t, ids(split, successor, second, late, same, twin), ids(n.pins().Pins...))
}
