package control

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// crowd returns a fleet in which each worker has a job of its own, and every other also waits in a common one.
func crowd(t testing.TB, size int) (f fleet, beat func(worker int) *pb.PulseReply, leave []func()) {
	f = fleet{workers: &workers{}}
	beat = func(i int) *pb.PulseReply {
		pulse := &pb.Pulse{Follower: fmt.Sprint(i), Supplied: &pb.Supply{Site: 200}, Millis: 2000}
		pulse.Jobs = []*pb.JobActivity{{Name: fmt.Sprint("own-", i), Activity: pb.Activity_ACTIVITY_READING}, {Name: "common", Activity: pb.Activity_ACTIVITY_LINK}}[:1+i%2]
		reply, err := f.Beat(t.Context(), pulse)
		require.NoError(t, err)
		return reply
	}
	for i := range size {
		leave = append(leave, f.list(&pb.Worker{Host: fmt.Sprint("w", i), Follower: fmt.Sprint(i)}, false))
	}
	return f, beat, leave
}

func TestTheSumOfALargeFleetIsExactAndSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000
		f, beat, leave := crowd(t, size)
		assert.EqualValues(t, 20_000, beat(77).IntervalMillis)
		time.Sleep(time.Minute)
		for i := 1; i < size; i++ {
			beat(i)
		}
		leave[1]()
		sum, err := f.Sum(t.Context(), nil)
		require.NoError(t, err)
		assert.Equal(t, []int64{1, 0, 4999, 0, 0, 0, 0, 4999, 0}, sum.Workers)
		assert.Equal(t, []int64{0, 0, 9998, 0, 0, 0, 0, 4999, 0}, sum.Tasks)
		assert.Equal(t, []int64{size * 200, 9998 * 100}, []int64{sum.Supplied.Site, sum.PerSecond.Site})
		assert.Less(t, proto.Size(sum), 50_000)
		first := pb.SumFleets([]*pb.FleetReport{sum, nil, sum}).Jobs[0]
		assert.Equal(t, []any{"common", int64(2 * 4999), "w77", int64(61)}, []any{first.Name, first.Waiting, first.Host, first.Seconds})
	})
}

func BenchmarkFleet(b *testing.B) {
	const size = 10_000
	f, beat, _ := crowd(b, size)
	b.Run("beat", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			beat(i % size)
		}
	})
	b.Run("sum", func(b *testing.B) {
		for b.Loop() {
			f.addUp()
		}
	})
}

func TestADeadWorkersPinIsAProblemUntilItEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 24*time.Hour)
	n := c.nodes[0]
	n.pin("between-jobs")
	dead, alive := n.pin(""), n.pin("")
	n.do(func(tx *quorum.Tx) { putInt(tx, uptimeKey, int64(time.Hour)) })
	problems := func() string { return fmt.Sprint(n.Report(c.ctx).Problems) }
	c.eventually(func(t *assert.CollectT) {
		n.renew(alive)
		assert.NoError(t, n.lapse(c.ctx, 24*time.Hour))
		assert.Contains(t, problems(), "have left 1 pin ")
	})
	require.NoError(t, n.unpin(&pb.UnpinRequest{Id: dead.Id, Caller: alice}))
	assert.NotContains(t, problems(), "have left")
}

func TestOnANodeOnlyAFollowerWithAPulseIsAWorker(t *testing.T) {
	f, beat, _ := crowd(t, 0)
	for _, follower := range []string{"0", "the node's daemon"} {
		f.list(&pb.Worker{Follower: follower}, true)
	}
	beat(0)
	assert.Equal(t, []int64{0, 0, 1}, f.addUp().Workers[:3])
}
