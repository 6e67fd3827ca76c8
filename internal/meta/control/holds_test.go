package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAWholeMoveIsGivenUpOnceItsPinHasALaterHold(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	pins := []*pb.Pin{n.pin("job")}
	move := func(begin func(context.Context, []*pb.Pin) ([]*pb.Pin, error), arrived bool) int64 {
		var moving []*pb.Pin
		require.NoError(t, settle(func() (err error) { moving, err = begin(c.ctx, pins); return err }))
		require.NoError(t, settle(func() error { return n.EndMove(c.ctx, moving, arrived, false) }))
		return moving[0].Move
	}
	whole := move(n.BeginWholeMove, true)
	n.publish(1, 2)
	move(n.BeginMove, false)
	require.False(t, n.pins().Pins[0].HasAbandoned(whole))
	later := move(n.BeginMove, true)
	require.True(t, n.pins().Pins[0].HasAbandoned(whole))
	require.False(t, n.pins().Pins[0].HasAbandoned(later))
}
