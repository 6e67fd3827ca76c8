package link

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func TestABlockThatTwoUsersWaitForGoesOnceAtTheEarlierTurn(t *testing.T) {
	d := newDesk(t)
	var ids []block.ID
	for ino := range tree.Ino(400) {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: ino, Size: block.Size}})
	}
	d.ask(waited, "1:busy", ids)
	d.take(200)
	also := &pb.LinkAsk{Class: waited, Account: "2:light", Tickets: []uint64{d.tickets}, Also: true}
	require.NoError(t, d.apply(d.session, &pb.LinkAsks{Asks: []*pb.LinkAsk{also}}))
	d.take(2)
	assert.NotContains(t, d.session.requests, d.tickets)
	assert.Equal(t, 198, d.queued)
}

func TestTheLastOfManyUsersOfABlockHasAPlaceToo(t *testing.T) {
	const busy, backlog = 40, 50
	d := newDesk(t)
	ask := func(user, files int) {
		var ids []block.ID
		for ino := range tree.Ino(files) {
			ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(user*100) + ino, Size: block.Size}})
		}
		d.ask(waited, fmt.Sprint(user, ":job"), ids)
	}
	for user := range busy {
		ask(busy-1-user, backlog)
	}
	for user := 1; user <= busy; user++ { // The last has no backlog.
		also := &pb.LinkAsk{Class: waited, Account: fmt.Sprint(user, ":job"), Tickets: []uint64{d.tickets}, Also: true}
		require.NoError(t, d.apply(d.session, &pb.LinkAsks{Asks: []*pb.LinkAsk{also}}))
	}
	d.take(4 * busy)
	assert.NotContains(t, d.session.requests, d.tickets)
}

func TestABlockThatTwoStreamsWantGoesInTheOrderOfEach(t *testing.T) {
	d := newDesk(t)
	d.session.lanes = []*lane{{}}
	blocks := fileBlocks(noise, 1, 100<<20)
	d.ask(ahead, "leader", blocks[41:50])
	d.ask(ahead, "laggard", blocks[20:41])
	also := &pb.LinkAsk{Class: ahead, Account: "leader", Tickets: []uint64{d.tickets}, Also: true}
	require.NoError(t, d.apply(d.session, &pb.LinkAsks{Asks: []*pb.LinkAsk{also}}))
	turn := d.session.requests[1]
	r := d.earliestLocked(turn, turn.since.Add(sortAfter))
	require.Equal(t, blocks[40], r.id)
	d.dequeueLocked(r)
	assert.Equal(t, 9+20, d.queued)
	assert.Len(t, d.streamed, 9+20)
}

func TestAUsersLookAheadGoesInTheOrderOfArrivalForATurn(t *testing.T) {
	const turn = lookAheadTurn / block.Size
	d := newDesk(t)
	d.ask(lookAhead, "1:first", fileBlocks(noise, 1, 2*lookAheadTurn))
	d.take(turn / 4)
	d.ask(lookAhead, "1:later", fileBlocks(noise, 2, lookAheadTurn))
	assert.Equal(t, map[string]int{"first": turn / 2}, d.take(turn/2))
	assert.InDelta(t, turn/4, d.take(turn / 2)["later"], 2)
}

func TestAUsersWaitedReadsLeaveTheirLookAheadUrgent(t *testing.T) {
	d := newDesk(t)
	d.allowances.users["1"] = userAllowance
	d.ask(lookAhead, "1:job", fileBlocks(noise, 1, 4<<20))
	assert.True(t, d.session.requests[d.tickets].urgent)
}
