package link

import (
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
