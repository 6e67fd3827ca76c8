package control

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

func (n *testNode) pinAs(owner *pb.Owner, name string, sharing pb.Sharing) (*pb.Pin, error) {
	reply, err := n.tryPin(&pb.PinRequest{Name: name, Owner: owner, Sharing: sharing})
	return reply.GetPin(), err
}

func (n *testNode) mustPinAs(owner *pb.Owner, name string, sharing pb.Sharing) *pb.Pin {
	n.c.t.Helper()
	pin, err := n.pinAs(owner, name, sharing)
	require.NoError(n.c.t, err)
	return pin
}

const (
	asItIs  = pb.Sharing_SHARING_UNSET
	private = pb.Sharing_SHARING_PRIVATE
	shared  = pb.Sharing_SHARING_SHARED
)

func TestEachUserHasTheirOwnNames(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	jobs := map[string]bool{}
	for i, user := range []*pb.Owner{admin, alice, bob} {
		pin := n.mustPinAs(user, "trial", asItIs)
		assert.EqualValues(t, i+1, pin.Snapshot.Number, user.User)
		jobs[pin.AccountOf(pin.Owner.GetUid())] = true
		n.publish(uint64(i+1), uint64(i+2))
	}
	assert.Len(t, jobs, 3, "they don't split one share of the link")

	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "trial", Caller: admin}))
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "trial", Caller: bob}))
	assert.EqualValues(t, 2, n.pin("trial").Snapshot.Number)
	requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "@1001/trial", Caller: bob}), codes.PermissionDenied, "alice")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "@1001/trial", Caller: admin}))
	assert.Empty(t, n.pins().Pins)
}

func TestSharingIsExplicit(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	for _, owner := range []*pb.Owner{alice, admin} {
		full := pb.FullName(owner.Uid, "data")
		_, err := n.pinAs(bob, full, asItIs)
		requireRefusal(t, err, codes.PermissionDenied, "only they can make it")
		pin := n.mustPinAs(owner, "data", asItIs)
		for _, sharing := range []pb.Sharing{asItIs, shared} {
			_, err = n.pinAs(bob, full, sharing)
			requireRefusal(t, err, codes.PermissionDenied, "isn't shared")
		}
		assert.Equal(t, pin.Id, n.mustPinAs(admin, full, asItIs).Id)

		n.mustPinAs(owner, "data", shared)
		n.mustPinAs(owner, "data", asItIs)
		assert.Equal(t, pin.Id, n.mustPinAs(bob, full, asItIs).Id)
		assert.NotEqual(t, pin.Id, n.mustPinAs(bob, "data", asItIs).Id, "a plain name is still bob's own")
		_, err = n.pinAs(bob, full, private)
		requireRefusal(t, err, codes.PermissionDenied, "who may join")

		step := func() *pb.PinRequest {
			return &pb.PinRequest{Name: full, Owner: bob, Job: fmt.Sprint("slurm/1002/c/", owner.Uid)}
		}
		_, err = n.tryPin(step())
		require.NoError(t, err)
		n.mustPinAs(owner, "data", private)
		_, err = n.pinAs(bob, full, asItIs)
		requireRefusal(t, err, codes.PermissionDenied, "isn't shared")
		_, err = n.tryPin(step())
		require.NoError(t, err, "a job that has begun on it goes on")
	}
}

func TestASlurmPinIsItsUsers(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	const name = "slurm/1001/c/7"
	for _, spelling := range []string{name, "@1002/" + name} {
		_, err := n.pinAs(bob, spelling, asItIs)
		requireRefusal(t, err, codes.PermissionDenied, "only they can make it")
	}
	_, err := n.pinAs(bob, "slurm/mine", asItIs)
	requireRefusal(t, err, codes.InvalidArgument, "kept for Slurm")
	pin := n.mustPinAs(admin, name, asItIs)
	assert.Equal(t, alice.Uid, pin.Owner.Uid)
	assert.Equal(t, pin.Id, n.pin(name).Id)
	_, err = n.pinAs(bob, name, asItIs)
	requireRefusal(t, err, codes.PermissionDenied, "isn't shared")

	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: name, Caller: alice}))
	require.NoError(t, settle(func() error { return n.forget(n.c.ctx, -time.Hour) }))
	_, err = n.pinAs(alice, name, asItIs)
	requireRefusal(t, err, codes.FailedPrecondition, "ended long ago")
	later, err := n.tryPin(&pb.PinRequest{Name: name, Job: pb.JobOf(name, 100)})
	require.NoError(t, err, "a job's number comes round again")
	assert.NotEqual(t, pin.Id, later.Pin.Id)
}

func TestAnEndedNameNeverGivesANewerTree(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	use := func(owner *pb.Owner, name string) {
		require.NoError(t, n.unpin(&pb.UnpinRequest{Id: n.mustPinAs(owner, name, asItIs).Id, Caller: owner}))
	}
	use(alice, "queued")
	live := n.mustPinAs(bob, "live", asItIs)
	for i := range 10 {
		use(bob, fmt.Sprint("flood", i))
	}
	n.publish(1, 2)
	require.NoError(t, settle(func() error { return n.forget(n.c.ctx, -time.Hour) }))
	require.NoError(t, settle(func() error { return n.trimNames(n.c.ctx, 4) }))

	_, err := n.pinAs(alice, "queued", asItIs)
	requireRefusal(t, err, codes.FailedPrecondition, "`farsnap pin queued`")
	_, err = n.pinAs(bob, "flood8", asItIs)
	requireRefusal(t, err, codes.FailedPrecondition, "ended long ago")
	assert.Equal(t, live.Id, n.mustPinAs(bob, "live", asItIs).Id)
	_, err = n.pinAs(bob, "flood7", asItIs)
	requireRefusal(t, err, codes.FailedPrecondition, "ended long ago")

	typo, err := n.tryPin(&pb.PinRequest{Name: "queued", Afresh: true})
	require.NoError(t, err)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: typo.Pin.Id, Caller: alice, Withdraw: true}))
	_, err = n.pinAs(alice, "queued", asItIs)
	requireRefusal(t, err, codes.FailedPrecondition, "`farsnap pin queued`")
}

const usersRoom = 8_000 // of 10,000 pins

func TestOneUserCantTakeAllPins(t *testing.T) {
	t.Parallel()
	n := planCluster(t, 1, time.Hour).nodes[0]
	n.c.settings.MaxPins = 10_000
	n.c.start(n)
	n.publish(0, 1)
	// fill asks for pins until one is refused.
	fill := func(request func() *pb.PinRequest) {
		inParallel(t, 200, 200, func(int) error {
			for {
				if _, err := n.tryPin(request()); status.Code(err) == codes.ResourceExhausted {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	problems := func() string { return fmt.Sprint(n.Report(n.c.ctx).Problems) }
	require.Equal(t, "[]", problems())
	fill(func() *pb.PinRequest { return &pb.PinRequest{} })
	taken := n.pins().Pins
	require.InDelta(t, usersRoom/2, len(taken), maxGranting)
	assert.Contains(t, problems(), "alice")
	_, err := n.tryPin(&pb.PinRequest{Name: "named", Job: "slurm/1001/c/1"})
	requireRefusal(t, err, codes.ResourceExhausted, "your limit")
	n.mustPinAs(bob, "", asItIs)

	var next atomic.Uint32
	fill(func() *pb.PinRequest { return &pb.PinRequest{Owner: &pb.Owner{Uid: 2000 + next.Add(1)}} })
	require.InDelta(t, usersRoom, len(n.pins().Pins), maxGranting)
	assert.Contains(t, problems(), "users are refused")
	_, err = n.tryPin(&pb.PinRequest{Name: "slurm/1002/c/2", Job: "slurm/1002/c/2", Owner: bob})
	require.NoError(t, err)
	n.mustPinAs(admin, "", asItIs)

	requireRefusal(t, n.unpin(&pb.UnpinRequest{Ids: ids(taken...), Caller: bob}), codes.PermissionDenied, "alice")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Ids: ids(taken...), Caller: alice}))
	n.pin("again")
	n.renew(n.pins().Pins...) // After a slow run, the others' would count as abandoned.
	n.c.eventually(func(t *assert.CollectT) {
		assert.NoError(t, n.lapse(n.c.ctx, time.Hour))
		assert.Equal(t, "[]", problems())
	})
}

func TestAStoreActsOnlyForItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	named, unnamed, store := n.pin("job"), n.pin(""), n.asStore("s1")
	n.enrol("s1", "127.0.0.1:1")
	n.enrol("s2", "127.0.0.1:2")
	for method, errs := range map[string][]error{
		"Unpin": {
			second(retry(c.ctx, store.Unpin, &pb.UnpinRequest{Name: "job", Caller: alice})),
			second(retry(c.ctx, store.Unpin, &pb.UnpinRequest{Id: unnamed.Id, Caller: admin})),
			second(retry(c.ctx, store.Unpin, &pb.UnpinRequest{Ids: ids(unnamed), Caller: admin})),
		},
		"Pin":    {second(retry(c.ctx, store.Pin, &pb.PinRequest{Id: "x", Name: "squatted", Owner: alice}))},
		"Untie":  {second(retry(c.ctx, store.Untie, &pb.UntieRequest{}))},
		"Enrol":  {second(retry(c.ctx, store.Enrol, &pb.Member{Name: "s2", Address: "127.0.0.1:1"}))},
		"Retire": {second(retry(c.ctx, store.Retire, &pb.RetireRequest{Name: "s2", Gone: true}))},
	} {
		for _, err := range errs {
			assert.Equal(t, codes.PermissionDenied, status.Code(err), method)
		}
	}

	rival := &pb.Pin{Id: "rival", Name: "job", Owner: alice, Snapshot: pb.FromSnapshot(snapshot(2)), Revision: named.Revision - 1}
	require.NoError(t, second(retry(c.ctx, store.Renew, &pb.RenewRequest{Pins: []*pb.Pin{rival}})))
	require.NoError(t, second(retry(c.ctx, store.Pin, &pb.PinRequest{Id: "evict", Name: "@1001/job", Owner: admin, JoinOnly: true})))
	own, err := retry(c.ctx, store.Pin, &pb.PinRequest{Id: "warm", Owner: admin})
	require.NoError(t, err)
	require.NoError(t, second(retry(c.ctx, store.Renew, &pb.RenewRequest{Pins: []*pb.Pin{own.Pin}})))
	require.NoError(t, second(retry(c.ctx, store.Unpin, &pb.UnpinRequest{Id: "warm", Caller: admin})))
	assert.ElementsMatch(t, ids(named, unnamed), ids(n.pins().Pins...))
}

func second[T any](_ T, err error) error { return err }

func TestAHundredGreedyUsersLeaveRoomForTheNext(t *testing.T) {
	total := 0
	for user := range 100 {
		own := 0
		for ; withinShare(own, total, usersRoom); own++ {
			total++
		}
		require.Positive(t, own, "user %d", user)
	}
}
