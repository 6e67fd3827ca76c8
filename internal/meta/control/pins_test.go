package control

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func inParallel(t testing.TB, n, limit int, fn func(i int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(limit)
	for i := range n {
		group.Go(func() error { return fn(i) })
	}
	require.NoError(t, group.Wait())
}

// requireWaits checks that no new pin is granted for a while.
func (n *testNode) requireWaits(request *pb.PinRequest) {
	n.c.t.Helper()
	ctx, cancel := context.WithTimeout(n.c.ctx, time.Second)
	defer cancel()
	request.Id = "waits"
	reply, err := retry(ctx, n.rpc.Pin, request)
	require.Equal(n.c.t, codes.DeadlineExceeded, status.Code(err), "got %v", reply)
}

func TestPinWaitsForTheFirstHead(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, time.Hour)
	c.start(c.nodes...)
	n := c.nodes[0]
	n.requireWaits(&pb.PinRequest{})

	var group errgroup.Group
	var pin *pb.PinReply
	var head *pb.HeadReply
	group.Go(func() (err error) { pin, err = n.tryPin(&pb.PinRequest{}); return err })
	group.Go(func() (err error) { head, err = retry(c.ctx, n.rpc.Head, &pb.HeadRequest{AtLeast: 4}); return err })
	n.publish(0, 3)
	n.publish(3, 5)
	require.NoError(t, group.Wait())
	require.GreaterOrEqual(t, pin.Pin.Snapshot.Number, uint64(3))
	require.True(t, head.Head.Tree().Same(snapshot(5)))
	require.True(t, n.pins().Complete, "waiting for a snapshot is no sign of a restore")
}

func TestPublishIsACompareAndSwap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	changed := n.Changed()
	n.publish(1, 3)
	<-changed
	n.publish(1, 3) // a repeat
	impostor := snapshot(3)
	impostor.UUID[0]++
	require.ErrorIs(t, settle(func() error { return n.Publish(c.ctx, snapshot(1), snapshot(4)) }), ErrConflict)
	require.ErrorIs(t, settle(func() error { return n.Publish(c.ctx, snapshot(3), snapshot(2)) }), ErrConflict)
	require.ErrorIs(t, settle(func() error { return n.Publish(c.ctx, impostor, snapshot(4)) }), ErrConflict)
	require.EqualValues(t, 3, n.pins().Head.Number)
}

func TestLifeOfANamedPin(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	request := &pb.PinRequest{Name: "job", Subtree: []byte("projects/\xff"), Sharing: shared}
	first, err := n.tryPin(request)
	require.NoError(t, err)
	require.True(t, first.Created)
	n.publish(1, 2)

	repeat, err := n.tryPin(request)
	require.NoError(t, err)
	require.True(t, repeat.Created)
	require.EqualValues(t, 1, repeat.Pin.Snapshot.Number)

	joined, err := n.tryPin(&pb.PinRequest{Name: "@1001/job", Owner: bob, AtLeast: 2, Afresh: true})
	require.NoError(t, err)
	require.False(t, joined.Created)
	first.Pin.Joined = true
	require.Equal(t, first.Pin.String(), joined.Pin.String())
	_, err = n.tryPin(&pb.PinRequest{Name: "job", Subtree: []byte("other")})
	requireRefusal(t, err, codes.FailedPrecondition, "--subtree")

	requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "@1001/job", Caller: bob}), codes.PermissionDenied, "alice")
	requireRefusal(t, n.unpin(&pb.UnpinRequest{Id: first.Pin.Id, Caller: bob}), codes.PermissionDenied, "alice")
	requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "job"}), codes.InvalidArgument, "user")
	requireRefusal(t, n.unpin(&pb.UnpinRequest{Name: "jbo", Caller: alice}), codes.NotFound, "farsnap pins")
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice}))
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "job", Caller: alice}))
	require.Equal(t, ids(first.Pin), n.renew(first.Pin))

	_, err = n.tryPin(&pb.PinRequest{Name: "job"})
	requireRefusal(t, err, codes.FailedPrecondition, "`farsnap pin job`")
	_, err = n.tryPin(request)
	requireRefusal(t, err, codes.FailedPrecondition, "has ended")
	second, err := n.tryPin(&pb.PinRequest{Name: "job", Afresh: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, second.Pin.Snapshot.Number)

	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: first.Pin.Id, Name: "job", Caller: alice}), "late, for the first")
	require.Equal(t, second.Pin.Id, n.pin("job").Id)
	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "@1001/job", Caller: admin}))
	require.Empty(t, n.pins().Pins)
	require.True(t, n.pins().Complete)
}

func TestUnpinThatOvertakesItsPin(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: "slow", Caller: alice}))
	_, err := n.tryPin(&pb.PinRequest{Id: "slow"})
	requireRefusal(t, err, codes.FailedPrecondition, "has ended")
	require.Empty(t, n.pins().Pins)
}

func TestBadPinsAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	bad := []*pb.PinRequest{{Id: "a/b"}, {Id: strings.Repeat("i", 65)}, {Owner: &pb.Owner{Host: strings.Repeat("h", 400)}}}
	for _, name := range []string{"two words", "-flag", "a\n", "$(x)", "é", strings.Repeat("n", 129)} {
		bad = append(bad, &pb.PinRequest{Name: name})
	}
	for _, subtree := range []string{"/abs", "a/", "a//b", ".", "a/../b", "a\x00", strings.Repeat("s", 1025)} {
		bad = append(bad, &pb.PinRequest{Subtree: []byte(subtree)})
	}
	for _, request := range bad {
		_, err := n.tryPin(request)
		assert.Equal(t, codes.InvalidArgument, status.Code(err), "%v", request)
	}
	_, err := retry(c.ctx, n.rpc.Renew, &pb.RenewRequest{Pins: []*pb.Pin{{Id: "bare", Revision: 1}}})
	requireRefusal(t, err, codes.InvalidArgument, "no snapshot")
	require.Empty(t, n.pins().Pins)

	pin := n.pin("slurm-1234_5." + strings.Repeat("n", 115))
	_, err = n.tryPin(&pb.PinRequest{Id: pin.Id, Name: "other"})
	requireRefusal(t, err, codes.AlreadyExists, "another pin")
}

// burst has five workers ask for each name at once, through all nodes.
func burst(t testing.TB, c *cluster, prefix string, jobs int) []*pb.PinReply {
	replies := make([]*pb.PinReply, 5*jobs)
	inParallel(t, len(replies), len(replies), func(i int) (err error) {
		replies[i], err = c.nodes[i%len(c.nodes)].tryPin(&pb.PinRequest{Name: fmt.Sprint(prefix, i/5)})
		return err
	})
	return replies
}

func TestEachJobInABurstGetsOnePin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	made := map[string]string{}
	replies := burst(t, c, "job", 300)
	for _, reply := range replies {
		if reply.Created {
			require.NotContains(t, made, reply.Pin.Name)
			made[reply.Pin.Name] = reply.Pin.Id
		}
	}
	for _, reply := range replies {
		require.Equal(t, made[reply.Pin.Name], reply.Pin.Id)
	}
	require.Len(t, c.nodes[0].pins().Pins, 300)

	renewAll := func() {
		inParallel(t, len(replies), len(replies), func(i int) error {
			_, err := retry(c.ctx, c.nodes[i%3].rpc.Renew, &pb.RenewRequest{Pins: []*pb.Pin{replies[i].Pin}, HighWater: 1})
			return err
		})
	}
	c.stopClocks()
	require.EqualValues(t, 300, c.writesDuring(renewAll), "renewals write once a pin and tick")
	require.Zero(t, c.writesDuring(renewAll))
}

// stopClocks ends the leader's own work, which writes as time passes, and begins a last tick.
func (c *cluster) stopClocks() {
	for _, n := range c.nodes {
		n.cancel()
		n.done.Wait()
	}
	var next time.Duration
	c.nodes[0].do(func(tx *quorum.Tx) { next = uptime(tx) + 2*maxTick }) // A tick may be on its way.
	for _, n := range c.nodes {                                          // Each write follows what that node had proposed.
		n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(next)) })
	}
}

// writesDuring counts transactions, but not the quorum's own sum, which comes once in thousands.
func (c *cluster) writesDuring(fn func()) int64 {
	look := func() (revision, summed int64) {
		c.nodes[0].do(func(tx *quorum.Tx) {
			sum := &pb.StateSum{}
			tx.Get(quorum.Quiet+"sum", sum)
			revision, summed = tx.Revision(), sum.Revision
		})
		return revision, summed
	}
	before, sumBefore := look()
	fn()
	after, sumAfter := look()
	if sumAfter != sumBefore {
		after--
	}
	return after - before
}

// Once a read shows that a snapshot is neither the head nor held, the source may
// release it. No pin may appear on it afterwards.
func TestNoPinAppearsOnAReleasedSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, time.Hour)
	var granted atomic.Int64
	var stop atomic.Bool
	var workers errgroup.Group
	for i := range 12 {
		workers.Go(func() error {
			for n := c.nodes[i%3]; !stop.Load(); granted.Add(1) {
				if _, err := n.tryPin(&pb.PinRequest{}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	below := map[uint64]int{} // how many pins each former head had when it was replaced
	count := func(number uint64) (n int) {
		for _, pin := range c.nodes[0].pins().Pins {
			if pin.Hold == number {
				n++
			}
		}
		return n
	}
	head := uint64(1)
	for ; head < 10 || granted.Load() < 300; head++ {
		c.nodes[head%3].publish(head, head+1)
		below[head] = count(head)
	}
	stop.Store(true)
	require.NoError(t, workers.Wait())
	for number, pins := range below {
		require.Equal(t, pins, count(number), "snapshot %d", number)
	}
}

func TestMovingAHold(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	pin := n.pin("job")
	begin := func() (moving []*pb.Pin) {
		require.NoError(t, settle(func() (err error) {
			moving, err = n.BeginMove(c.ctx, []*pb.Pin{pin})
			return err
		}))
		return moving
	}
	end := func(moving []*pb.Pin, arrived bool) {
		require.NoError(t, settle(func() error { return n.EndMove(c.ctx, moving, arrived, false) }))
	}
	holds := func() []uint64 { now := n.pins().Pins[0]; return []uint64{now.Hold, now.NextHold} }
	require.Empty(t, begin(), "it is on the head")

	n.publish(1, 2)
	failed := begin()
	require.Equal(t, []uint64{1, 2}, holds())
	end(failed, false)
	end(failed, true)
	require.Equal(t, []uint64{1, 0}, holds(), "the source may have released 2")

	overtaken := begin()
	n.publish(2, 3)
	moving := begin()
	end(overtaken, true)
	require.Equal(t, []uint64{1, 3}, holds())
	n.publish(3, 4)
	end(moving, true)
	end(moving, false)
	require.Empty(t, n.renew(pin), "the agent's copy still says 1")
	require.Equal(t, []uint64{3, 0}, holds(), "the head has moved on meanwhile")

	moving = begin()
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: pin.Id, Caller: alice}))
	end(moving, true)
	require.Empty(t, begin())
	require.Empty(t, n.pins().Pins)
}

func TestAPinAbandonsOnlyTheMovesSinceItsLastArrival(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	pin := n.pin("job")
	begin := func() (moving []*pb.Pin) {
		require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(c.ctx, []*pb.Pin{pin}); return err }))
		return moving
	}
	arrive := func(moving []*pb.Pin) {
		require.NoError(t, settle(func() error { return n.EndMove(c.ctx, moving, true, false) }))
	}
	n.publish(1, 2)
	relied := begin()
	arrive(relied)
	n.publish(2, 3)
	interrupted := begin()
	n.stop()
	c.start(n)
	again := begin()
	require.Equal(t, interrupted[0].Move, again[0].Move, "the next leader finds its labels")
	require.NoError(t, settle(func() error { return n.AbandonMove(c.ctx, again) }))
	next := begin()
	arrive(interrupted)

	now := n.pins().Pins[0]
	assert.EqualValues(t, 2, now.Hold, "the stores may have freed what that try kept")
	assert.True(t, now.HasAbandoned(interrupted[0].Move))
	for _, move := range []int64{0, relied[0].Move, next[0].Move} {
		assert.False(t, now.HasAbandoned(move))
	}
}

func BenchmarkBurstOf1500(b *testing.B) {
	for _, stores := range []int{0, 16, 256} {
		b.Run(fmt.Sprint(stores, " stores"), func(b *testing.B) {
			c := newCluster(b, 3, time.Hour)
			c.nodes[0].enrolAll(c.newStores(stores)...)
			for round := 0; b.Loop(); round++ {
				burst(b, c, fmt.Sprint(round, "-"), 300)
			}
		})
	}
}

func BenchmarkRenewalsOf1500(b *testing.B) {
	c := newCluster(b, 3, time.Hour)
	replies := burst(b, c, "job", 300)
	for b.Loop() {
		inParallel(b, len(replies), len(replies), func(i int) error {
			_, err := retry(c.ctx, c.nodes[i%3].rpc.Renew, &pb.RenewRequest{Pins: []*pb.Pin{replies[i].Pin}, HighWater: 1})
			return err
		})
	}
}
