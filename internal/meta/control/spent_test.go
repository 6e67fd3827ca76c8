package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/rpc/pb"
)

func (n *testNode) useUp(owner *pb.Owner, names ...string) {
	for _, name := range names {
		require.NoError(n.c.t, n.unpin(&pb.UnpinRequest{Id: n.mustPinAs(owner, name, asItIs).Id, Caller: owner}))
	}
}

func (n *testNode) requireEnded(owner *pb.Owner, names ...string) {
	n.c.t.Helper()
	for _, name := range names {
		_, err := n.pinAs(owner, name, asItIs)
		requireRefusal(n.c.t, err, codes.FailedPrecondition, "start it afresh")
	}
}

func TestASpentNameStaysEndedThroughAWipe(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	const job = "slurm/1001/c/7"
	n.useUp(alice, "train", "again", job)
	require.NoError(t, settle(func() error { return n.trimNames(n.c.ctx, 0) }))
	n.requireEnded(alice, "train", "again", job)
	n.c.eventually(func(t *assert.CollectT) {
		all, err := readPages(n.c.ctx, stores[0].client, stores[0].header().Revision)
		assert.NoError(t, err)
		assert.Empty(t, all.GetNames())
	})

	n.wipe()
	n.c.start(n)
	n.hear(true, 1, 1)
	n.enrolAll(stores...)
	n.publish(0, 1)
	n.sourceAgrees()
	n.requireEnded(alice, "train", "again", job)
	n.pin("new")
	n.mustPinAs(bob, "train", asItIs)
	for _, request := range []*pb.PinRequest{{Name: "again", Afresh: true}, {Name: job, Job: pb.JobOf(job, 100)}} {
		reply, err := n.tryPin(request)
		require.NoError(t, err)
		require.Equal(t, reply.Pin.Id, n.pin(request.Name).Id)
	}
}

func TestTheLargestShardIsFullFirstAndFreesNoName(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	// inOneShard returns names of a user that share one.
	inOneShard := func(owner *pb.Owner) (names []string) {
		first, _ := spentAs(nameKey(owner.Uid, "0"))
		for i := 0; len(names) < 4; i++ {
			if shard, _ := spentAs(nameKey(owner.Uid, fmt.Sprint(i))); shard == first {
				names = append(names, fmt.Sprint(i))
			}
		}
		return names
	}
	hers, his := inOneShard(alice), inOneShard(bob)
	n.useUp(alice, hers[0])
	n.useUp(bob, his[:3]...)
	require.NoError(t, settle(func() error { return n.trimNames(n.c.ctx, 0) }))
	require.NoError(t, settle(func() error { return n.trimSpent(n.c.ctx, 2) }))

	n.requireEnded(alice, hers[0])
	n.pin(hers[1])
	n.requireEnded(bob, his...)
	_, err := n.tryPin(&pb.PinRequest{Name: his[3], Owner: bob, Afresh: true})
	require.NoError(t, err)
}
