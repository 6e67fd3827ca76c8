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
