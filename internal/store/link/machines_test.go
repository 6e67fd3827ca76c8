package link

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// threeMachines returns a client without connections.
func threeMachines() *Client {
	c := &Client{quota: maxBatch, ctx: context.Background()}
	for _, address := range []string{"a", "b", "c"} {
		m := c.newMachine(address)
		m.down, c.machines = false, append(c.machines, m)
	}
	return c
}

func TestBlocksAreSpreadAndLeaveAMachineThatIsDown(t *testing.T) {
	for name, nth := range map[string]func(int64) block.ID{
		"a large file":            func(n int64) block.ID { return block.ID{Stub: tree.Stub{Size: 1 << 40}, Index: n} },
		"small files of one size": func(n int64) block.ID { return block.ID{Stub: tree.Stub{Ino: tree.Ino(n), Size: 100}} },
	} {
		c := threeMachines()
		for n := range int64(6000) {
			c.Fetch(nth(n), pb.Class_CLASS_WAITED, "job", nil)
		}
		for _, m := range c.machines {
			assert.Greater(t, m.fetches, 1200, name)
		}
		a := c.machines[0]
		asked := a.nextBatch().Asks[0].Tickets
		a.setDown(true)
		assert.Equal(t, 6000, c.machines[1].fetches+c.machines[2].fetches, name)
		assert.ElementsMatch(t, asked, a.nextBatch().Cancelled)

		c.machines[1].setDown(true)
		c.machines[2].setDown(true)
		a.setDown(false)
		assert.Equal(t, 6000, a.fetches, "the first to come back gets them all")
	}
}

func TestADoubtedBlockGoesRoundUntilOneMachineIsSure(t *testing.T) {
	c := threeMachines()
	var outcome error
	f := c.Fetch(block.ID{Stub: tree.Stub{Size: 100}}, pb.Class_CLASS_WAITED, "job", func(_ block.Frame, err error) { outcome = err })
	answer := func(replies *pb.LinkReplies) *machine {
		m := f.machine
		require.Equal(t, []uint64{f.ticket}, m.nextBatch().Asks[0].Tickets)
		require.NoError(t, m.deliver(replies, nil))
		return m
	}
	tried := map[*machine]bool{}
	for range c.machines {
		assert.False(t, f.Doubted())
		tried[answer(&pb.LinkReplies{Doubted: []uint64{f.ticket}})] = true
	}
	assert.Len(t, tried, 3)
	assert.True(t, f.Doubted())
	last := f.machine
	last.circulateLocked()
	assert.NotSame(t, last, answer(&pb.LinkReplies{Gone: []uint64{f.ticket}}))
	assert.ErrorIs(t, outcome, ErrGone)
}

func TestOneMachinesErrorCountsOnlyOnceTheOthersHaveTried(t *testing.T) {
	c := threeMachines()
	var outcome error
	f := c.Fetch(block.ID{Stub: tree.Stub{Size: 100}}, pb.Class_CLASS_WAITED, "job", func(_ block.Frame, err error) { outcome = err })
	taker, tried := f.machine, map[*machine]bool{}
	for turn := 0; outcome == nil; turn++ {
		require.Less(t, turn, 10)
		m := f.machine
		replies := &pb.LinkReplies{Doubted: m.nextBatch().Asks[0].Tickets}
		if tried[m] = true; m == taker {
			replies = &pb.LinkReplies{Failed: replies.Doubted}
		}
		require.NoError(t, m.deliver(replies, nil))
		m.circulateLocked()
	}
	assert.Len(t, tried, 3)
	assert.ErrorIs(t, outcome, ErrSourceRead)
}
