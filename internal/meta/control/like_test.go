package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func TestAPinLastsAsLongAsItsOwnerHasSaid(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c := newCluster(t, 1, day)
	n := c.nodes[0]
	keep := func(name string, d time.Duration) (*pb.PinReply, error) {
		return n.tryPin(&pb.PinRequest{Name: name, LifetimeNanos: int64(d)})
	}
	usual, long := n.pin("usual"), n.pin("long")
	_, err := keep("long", 30*day)
	require.NoError(t, err)
	_, err = keep("short", time.Hour)
	require.NoError(t, err)
	assert.EqualValues(t, 30*day, n.pin("long").LifetimeNanos, "a job that joins changes nothing")
	_, err = keep("long", 91*day)
	requireRefusal(t, err, codes.InvalidArgument, "90d at most")
	_, err = keep("long", time.Second)
	requireRefusal(t, err, codes.InvalidArgument, "at least")
	_, err = n.tryPin(&pb.PinRequest{Name: "long", Sharing: pb.Sharing_SHARING_SHARED})
	require.NoError(t, err)
	_, err = n.tryPin(&pb.PinRequest{Name: pb.FullName(alice.Uid, "long"), Owner: bob, LifetimeNanos: int64(time.Hour)})
	requireRefusal(t, err, codes.PermissionDenied, "only that user")

	liveAfter := func(up time.Duration) []*pb.Pin {
		n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(up)) })
		require.NoError(t, settle(func() error { return n.lapse(c.ctx, day) }))
		return n.pins().Pins
	}
	require.ElementsMatch(t, ids(usual, long), ids(liveAfter(2*time.Hour)...))
	live := liveAfter(29 * day)
	require.Equal(t, ids(long), ids(live...))
	assert.InDelta(t, day.Seconds(), live[0].LapsesInSeconds, time.Hour.Seconds())
	require.Empty(t, liveAfter(31*day))
}

func TestAPinLikeAnotherInheritsItsFirstCopies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	old := n.pin("old")
	n.publish(1, 2)
	var moving []*pb.Pin
	require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(c.ctx, []*pb.Pin{old}); return err }))
	require.NoError(t, settle(func() error { return n.NoteFirstCopies(c.ctx, moving) }))
	require.NoError(t, settle(func() error { return n.AbandonMove(c.ctx, moving) }))
	heir, err := n.tryPin(&pb.PinRequest{Name: "new", Like: "old"})
	require.NoError(t, err)
	require.Equal(t, []string{old.Id}, heir.Pin.Inherits)
	require.Equal(t, old.Hold+1, heir.Pin.CopiedTo)
}

func TestAPinLikeAnotherHasItsTreeAndInheritsItsBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	like := func(name, model string) (*pb.Pin, error) {
		reply, err := n.tryPin(&pb.PinRequest{Name: name, Like: model})
		return reply.GetPin(), err
	}
	reply, err := n.tryPin(&pb.PinRequest{Name: "old", Subtree: []byte("a\x00b"), Sharing: pb.Sharing_SHARING_SHARED})
	require.NoError(t, err)
	old := reply.Pin
	n.publish(1, 2)
	moving, err := n.BeginMove(c.ctx, []*pb.Pin{old})
	require.NoError(t, err)
	require.NoError(t, n.EndMove(c.ctx, moving, true, false))

	heir, err := like("new", "old")
	require.NoError(t, err)
	assert.Equal(t, []any{uint64(1), uint64(2), old.Subtree, false}, []any{heir.Snapshot.Number, heir.Hold, heir.Subtree, heir.Shared()})
	again, err := like("new", "old")
	require.NoError(t, err)
	assert.Equal(t, heir.Id, again.Id)
	n.pin("head")
	_, err = like("head", "old")
	requireRefusal(t, err, codes.FailedPrecondition, "another snapshot")
	_, err = like("x", "unknown")
	requireRefusal(t, err, codes.NotFound, "no pin named")
	_, err = n.tryPin(&pb.PinRequest{Name: "x", Owner: bob, Like: pb.FullName(alice.Uid, "old")})
	requireRefusal(t, err, codes.PermissionDenied, "your own")

	inherited := func() []string {
		found, err := retry(c.ctx, n.rpc.Pins, &pb.PinsRequest{OnlyIds: true, Ids: ids(old, heir)})
		require.NoError(t, err)
		return found.Inherited
	}
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: old.Id, Caller: alice}))
	assert.Equal(t, ids(old), inherited())
	_, err = like("x", "old")
	requireRefusal(t, err, codes.FailedPrecondition, "was ended")
	third, err := like("third", "new")
	require.NoError(t, err)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: heir.Id, Caller: alice}))
	assert.ElementsMatch(t, ids(old, heir), inherited())
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: third.Id, Caller: alice}))
	assert.Empty(t, inherited())
}
