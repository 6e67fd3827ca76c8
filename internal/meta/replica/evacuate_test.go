package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAFailedMoveOfAPinOnTheHeadIsReportedUntilItSucceeds(t *testing.T) {
	pin := pinOn("9", 9, 0)
	r := leader("9", "9", "9", "9", pin)
	r.lastSync.reply = &pb.SyncReply{Expiring: []uint64{9}}
	v := &evacuation{
		Replica: r, ctx: t.Context(), began: map[string]time.Time{}, rests: map[uint64]rest{}, failed: map[uint64]map[string]bool{},
		crowded: map[uint64]bool{}, whole: map[string]rest{},
	}
	v.Ended([]*pb.Pin{pin}, errors.New("the cause"))
	require.Contains(t, r.stuckLocked().GetWhat(), "the cause")
	v.Ended([]*pb.Pin{pin}, nil)
	v.forgetSolvedLocked()
	require.Nil(t, r.stuckLocked())
}

func TestAPinWithOneCopyHoldsWhatHasTheRestAndLeavesThatInTime(t *testing.T) {
	pin := pinOn("2", 2, 0)
	pin.CopiedTo = 5
	r := leader("9", "2 5 9", "9", "9", pin)
	var held []uint64
	for _, need := range needsOf(r.state.Pins, r.history) {
		held = append(held, need.Hold)
	}
	require.Equal(t, []uint64{2, 5}, held)

	v := &evacuation{Replica: r, head: 9}
	rests := func(expiring ...uint64) bool {
		v.rests, r.lastSync.reply = map[uint64]rest{2: {time.Now(), time.Hour}}, &pb.SyncReply{Expiring: expiring}
		v.hurryLocked()
		return !v.rests[2].over()
	}
	require.True(t, rests(2))
	r.moving = []*pb.Pin{pin}
	rests(2, 5)
	r.moving = nil
	require.False(t, rests(2, 5), "though it began to expire during a try")
	require.True(t, rests(2, 5), "a try that has failed since rests as usual")
}

func TestAPinWithOneCopyStopsRestingWhenTheHeadExpiresAndAgainForTheNext(t *testing.T) {
	pin := pinOn("2", 2, 0)
	pin.CopiedTo = 9
	r := leader("9", "2 9", "9", "9", pin)
	r.lastSync.reply = &pb.SyncReply{Expiring: []uint64{2, 9}}
	v := &evacuation{Replica: r}
	rests := func(head uint64) bool {
		v.rests, v.head = map[uint64]rest{2: {time.Now(), time.Hour}}, head
		v.hurryLocked()
		return !v.rests[2].over()
	}
	require.Equal(t, []bool{false, true, false, true}, []bool{rests(9), rests(9), rests(10), rests(10)})
}
