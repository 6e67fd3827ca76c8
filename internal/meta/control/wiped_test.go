package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

func requireNoAnswer[Request, Reply any](c *cluster, call func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	reply, err := retry(ctx, call, request)
	assert.Equal(c.t, codes.DeadlineExceeded, status.Code(err), "%T got %v, %v", request, reply, err)
}

func TestWipedNodesSayNothingOfPinsBeforeTheStores(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"silent", "wiped too"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 1)
			pin := n.pin("job")
			n.wipe()
			n.c.start(n)
			if source != "silent" {
				n.hear(false, 0, 0)
				n.publish(0, 2)
			}
			n.requireWaits(&pb.PinRequest{Name: "job", Owner: alice})
			byID := &pb.UnpinRequest{Id: pin.Id, Caller: alice}
			requireNoAnswer(n.c, n.rpc.Unpin, byID)
			requireNoAnswer(n.c, n.rpc.Unpin, &pb.UnpinRequest{Name: "job", Caller: alice})
			requireNoAnswer(n.c, n.rpc.Find, &pb.FindRequest{Name: "job", Uid: alice.Uid})
			requireNoAnswer(n.c, n.rpc.Jobs, &pb.Empty{})
			require.True(t, n.pins().Unvouched)

			n.enrolAll(stores...)
			n.hear(false, 0, 0)
			n.publish(0, 2)
			n.sourceAgrees()
			require.NoError(t, n.unpin(byID))
			_, err := n.tryPin(&pb.PinRequest{Name: "job"})
			requireRefusal(t, err, codes.FailedPrecondition, "was ended")
		})
	}
}

// The first snapshot may take hours.
func TestANewSitesDoubtEndsBeforeItsFirstSnapshot(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"a store's", "the operator's"} {
		t.Run(word, func(t *testing.T) {
			t.Parallel()
			c := planCluster(t, 1, time.Hour)
			n := c.nodes[0]
			c.start(n)
			n.hear(false, 0, 0)
			if word == "a store's" {
				n.enrolAll(c.newStores(1)...)
			} else {
				_, err := retry(c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Witnesses: true})
				require.NoError(t, err)
			}
			requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice}), codes.NotFound, "no pin named")
		})
	}
}

func TestAnUnpinThatSawNoPinLooksAgain(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	pin := n.pin("job")
	for _, seen := range []*pb.NameState{{}, {Id: "ended"}} {
		requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice, Seen: seen}), codes.Aborted, "has changed")
		require.Equal(t, ids(pin), ids(n.pins().Pins...))
	}
}

// The site has gone on without its store, so it knows only the id.
func TestAPinThatWasEndedWhileLostKeepsItsNameEnded(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	pin := n.pin("job")
	n.wipe()
	n.c.start(n)
	n.hear(false, 0, 0)
	n.publish(0, 2)
	_, err := retry(n.c.ctx, n.as(pki.Catalog).Dismiss, &pb.DismissRequest{Witnesses: true})
	require.NoError(t, err)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: pin.Id, Caller: alice}))
	n.enrolAll(stores...)
	n.sourceAgrees()
	n.c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 2, stores[0].header().GetHead()) })
	n.tell(&pb.DismissRequest{Names: true})
	_, err = n.tryPin(&pb.PinRequest{Name: "job"})
	requireRefusal(t, err, codes.FailedPrecondition, "was ended")
}

func TestAWorkersNamesStayEndedAfterAWipeOfAllNodes(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	ended, taken := n.pin("ended"), n.pin("taken")
	n.wipe()
	n.c.start(n)
	n.publish(0, 2)
	own := n.pin("taken")
	taken.Revision, taken.Snapshot = own.Revision+1, pb.FromSnapshot(snapshot(3)) // as if from another site
	_, err := n.tryPin(&pb.PinRequest{Name: "ended", Shown: []*pb.Pin{ended, taken}})
	requireRefusal(t, err, codes.FailedPrecondition, "afresh")
	require.Equal(t, ids(own), ids(n.pins().Pins...))
}
