package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/rpc/pb"
)

func TestAJobKeepsThePinThatItFirstGot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	first, err := n.tryPin(&pb.PinRequest{Name: "nightly", Job: "job"})
	require.NoError(t, err)
	n.publish(1, 2)
	_, err = n.tryPin(&pb.PinRequest{Name: "other", Job: "job"})
	requireRefusal(t, err, codes.FailedPrecondition, `began on pin "nightly"`)
	require.Len(t, n.pins().Pins, 1)

	require.NoError(t, n.unpin(&pb.UnpinRequest{Name: "nightly", Caller: alice}))
	second, err := n.tryPin(&pb.PinRequest{Name: "nightly", Afresh: true})
	require.NoError(t, err)
	n.stop()
	c.start(n)
	_, err = n.tryPin(&pb.PinRequest{Name: "nightly", Job: "job"})
	requireRefusal(t, err, codes.FailedPrecondition, "has ended")
	jobs, err := retry(c.ctx, n.rpc.Jobs, &pb.Empty{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"job": first.Pin.Id}, jobs.PinIds)

	_, err = retry(c.ctx, n.rpc.Untie, &pb.UntieRequest{Jobs: []string{"job", "unknown", ""}})
	require.NoError(t, err)
	again, err := n.tryPin(&pb.PinRequest{Name: "nightly", Job: "job"})
	require.NoError(t, err)
	require.Equal(t, second.Pin.Id, again.Pin.Id)

	for _, request := range []*pb.PinRequest{{Job: "nameless"}, {Name: "nightly", Job: "a b"}} {
		_, err = n.tryPin(request)
		requireRefusal(t, err, codes.InvalidArgument, "can't be tied")
	}
}

func TestStepsThatRaceGetOnePin(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	granted := make(chan string, 20)
	inParallel(t, cap(granted), cap(granted), func(i int) error {
		if reply, err := n.tryPin(&pb.PinRequest{Name: fmt.Sprint("name-", i%4), Job: "job"}); err == nil {
			granted <- reply.Pin.Id
		}
		return nil
	})
	pins := n.pins().Pins
	require.Len(t, pins, 1)
	require.Len(t, granted, 5)
	for range 5 {
		require.Equal(t, pins[0].Id, <-granted)
	}
}

func TestAJobWithAnEarlierOnesIdGetsItsOwnPin(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	own := pb.SlurmPrefixOf(alice.Uid) + "kestrel/1"
	start := func(submission uint64) (*pb.PinReply, error) {
		return n.tryPin(&pb.PinRequest{Name: own, Job: pb.JobOf(own, submission)})
	}
	later := uint64(time.Now().Add(time.Hour).Unix())
	for i, submission := range []uint64{0, later, later + 100} {
		n.publish(uint64(i+1), uint64(i+2))
		for range 2 {
			reply, err := start(submission)
			require.NoError(t, err)
			require.EqualValues(t, i+2, reply.Pin.Snapshot.Number)
		}
		require.Len(t, n.pins().Pins, 1)
	}
	_, err := start(later)
	requireRefusal(t, err, codes.FailedPrecondition, "a later job")
}

func TestAJobOnNodesWithTwoReleasesOfThePlugInHasOneTree(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	for i, submissions := range [][]uint64{{0, 100}, {100, 0}} {
		own := fmt.Sprint(pb.SlurmPrefixOf(alice.Uid), "kestrel/", i)
		start := func(submission uint64) (*pb.PinReply, error) {
			return n.tryPin(&pb.PinRequest{Name: own, Job: pb.JobOf(own, submission), Afresh: true})
		}
		first, err := start(submissions[0])
		require.NoError(t, err)
		n.publish(uint64(i+1), uint64(i+2))
		if submissions[1] == 0 {
			require.NoError(t, n.unpin(&pb.UnpinRequest{Id: first.Pin.Id, Caller: alice}))
			_, err = start(0)
			requireRefusal(t, err, codes.FailedPrecondition, "has ended")
		} else {
			second, err := start(submissions[1])
			require.NoError(t, err)
			require.Equal(t, first.Pin.Id, second.Pin.Id)
		}
		later, err := start(200)
		require.NoError(t, err)
		require.NotEqual(t, first.Pin.Id, later.Pin.Id)
	}
}
