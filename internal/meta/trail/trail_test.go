package trail

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

func step(t *testing.T, s *Service, view uint64, inos ...tree.Ino) *pb.StepReply {
	var path []tree.Stub
	for _, ino := range inos {
		path = append(path, tree.Stub{Ino: ino, Size: 1})
	}
	reply, err := s.Step(t.Context(), &pb.StepRequest{View: view, Path: pb.FromStubs(path), Want: 5, LeadMillis: 200, ColdWaits: int32(len(inos))})
	require.NoError(t, err)
	return reply
}

func TestOneViewLeadsAndTheOthersWaitForItsReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		require.True(t, step(t, s, 1, 10).Lead)
		replies := make(chan *pb.StepReply, 1)
		go func() { replies <- step(t, s, 2, 10) }()
		synctest.Wait()
		require.Empty(t, replies)

		require.True(t, step(t, s, 1, 10, 11, 12).Lead)
		reply := <-replies
		assert.False(t, reply.Lead)
		assert.Equal(t, []uint64{11, 12}, reply.Ahead.Inos)
		assert.EqualValues(t, 3, reply.ColdWaits)
	})
}

func TestAFollowerTakesOverFromASilentLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, started := New(), time.Now()
		step(t, s, 1, 10)
		assert.True(t, step(t, s, 2, 10).Lead)
		assert.Equal(t, 200*time.Millisecond, time.Since(started))
	})
}

func TestANewOrderReplacesASettledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		step(t, s, 1, 10, 11)
		step(t, s, 2, 10, 12)
		assert.Equal(t, []uint64{11}, step(t, s, 3, 10).Ahead.Inos)
		time.Sleep(settled + time.Second)
		step(t, s, 2, 10, 12)
		assert.Equal(t, []uint64{12}, step(t, s, 3, 10).Ahead.Inos)
	})
}

func TestCirclesAndLongPathsAreBounded(t *testing.T) {
	s := New()
	assert.Equal(t, []uint64{11, 10, 11, 10, 11}, step(t, s, 1, 10, 11, 10).Ahead.Inos)
	for _, n := range []int{0, MaxFiles + 1} {
		_, err := s.Step(t.Context(), &pb.StepRequest{Path: pb.FromStubs(make([]tree.Stub, n))})
		assert.Error(t, err)
	}
}

func TestOnlyAFewViewsHaveATurnInOneDirectory(t *testing.T) {
	s := New()
	turn := func(view, dir uint64, over bool) bool {
		reply, err := s.Turn(t.Context(), &pb.TurnRequest{View: view, Dir: dir, Over: over})
		require.NoError(t, err)
		return reply.Granted
	}
	granted := 0
	for view := range uint64(100) {
		if turn(view, 7, false) {
			granted++
		}
	}
	assert.Equal(t, 4, granted)
	assert.True(t, turn(0, 7, false), "a call that is repeated")
	assert.True(t, turn(99, 8, false), "another directory")
	turn(0, 7, true)
	assert.True(t, turn(99, 7, false), "a turn that was given back")
	assert.False(t, turn(98, 7, false))

	for view := range uint64(3) {
		reply, err := s.Turn(t.Context(), &pb.TurnRequest{View: view, Dir: 9})
		require.NoError(t, err)
		assert.EqualValues(t, view, reply.Others)
	}
}

func TestReportsAreSpacedByTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		gap := func(views int) time.Duration {
			var reply *pb.StepReply
			for view := range views {
				reply = step(t, s, uint64(view), tree.Ino(view+1))
			}
			return time.Duration(reply.GapMillis) * time.Millisecond
		}
		assert.Equal(t, 5*gapEach, gap(5))
		assert.Equal(t, 5*gapEach, gap(5))
		assert.Equal(t, MaxGap, gap(1500))
		time.Sleep(crowdPeriod + time.Millisecond)
		assert.Equal(t, MaxGap, gap(1))
		time.Sleep(2*crowdPeriod + time.Millisecond)
		assert.Equal(t, gapEach, gap(1))
	})
}
