package node_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fresh"
)

// ticketFor returns the ticket of a new request.
func (c *cluster) ticketFor() *pb.Ticket {
	ticket := &pb.Ticket{}
	for ticket.Round == 0 {
		reply, err := pb.NewReplicaClient(c.site).Fresh(c.ctx, ticket)
		require.NoError(c.t, err)
		ticket = reply.Ticket
	}
	return ticket
}

// awaitFresh repeats a request until it is served, or, with words, until its reason has them.
func (c *cluster) awaitFresh(ticket *pb.Ticket, words string) uint64 {
	for {
		reply, err := pb.NewReplicaClient(c.site).Fresh(c.ctx, ticket)
		require.NoError(c.t, err)
		require.False(c.t, words != "" && reply.Snapshot > 0, "it was served, and should wait: %s", words)
		if ticket = reply.Ticket; reply.Snapshot > 0 || words != "" && strings.Contains(reply.Why, words) {
			return reply.Snapshot
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *cluster) setPause(on bool) {
	c.eventually(func(t *assert.CollectT) {
		_, err := c.operator.Pause(c.ctx, &pb.PauseRequest{Paused: on})
		assert.NoError(t, err)
	})
}

func TestAFreshSnapshotComesAfterEachFault(t *testing.T) {
	t.Parallel()
	c := plan(t, options{catalogs: 3})
	c.source.cfg.Source.FreshInterval = config.Duration(time.Millisecond)
	c.startAll()
	c.awaitHead(1)
	across := func(fault func(*pb.Ticket)) {
		c.setPause(true)
		before, ticket := c.report().Newest.GetNumber(), c.ticketFor()
		c.awaitFresh(ticket, "paused")
		fault(ticket)
		c.setPause(false)
		number := c.awaitFresh(ticket, "")
		assert.Greater(t, number, before)
		assert.GreaterOrEqual(t, c.jobFor(&pb.PinRequest{Fresh: number}).snapshot.Number, number)
	}
	across(func(ticket *pb.Ticket) {
		stop(c.source)
		c.awaitFresh(ticket, "the source doesn't answer")
		start(c.source)
	})
	across(func(*pb.Ticket) { stop(c.catalogs[c.leader()]) })
}

func TestFreshRequestsAreMergedAndRefusedBesideALivePin(t *testing.T) {
	t.Parallel()
	c := plan(t, options{})
	c.source.cfg.Source.FreshInterval = config.Duration(time.Hour)
	c.startAll()
	c.awaitHead(1)
	old := c.pin("old")
	_, err := fresh.Await(c.ctx, c.site, fresh.Request{Pin: "old", Limit: hang})
	require.ErrorContains(t, err, `pin "old" is live`)

	number := old.snapshot.Number + 1
	for c.report().Newest.GetNumber() < number {
		c.ticketFor()
	}
	_, err = c.site.Control().Pin(c.ctx, &pb.PinRequest{Id: uuid.NewString(), Name: "old", Owner: &pb.Owner{User: "root"}, Fresh: number})
	require.ErrorContains(t, err, "a pin stays on its snapshot")

	tickets := make([]*pb.Ticket, 50)
	var crowd sync.WaitGroup
	for i := range tickets {
		crowd.Go(func() {
			tickets[i] = c.ticketFor()
			c.awaitFresh(tickets[i], "at most every 1h")
		})
	}
	crowd.Wait()
	assert.Equal(t, number, c.report().Newest.GetNumber())
	c.snapshot() // The operator's serves them too.
	for _, ticket := range tickets {
		crowd.Go(func() { assert.Equal(t, number+1, c.awaitFresh(ticket, "")) })
	}
	crowd.Wait()
}
