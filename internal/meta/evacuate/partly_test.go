package evacuate

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

func TestPinsLeaveAHoldThatIsPartlyGoneAndMoveToNone(t *testing.T) {
	e, w := newEvacuator(t)
	model := catalogtest.New(1)
	model.Fill("data", 10)
	first := model.Fold(t, e.Catalog, catalog.Full)
	model.Mutate(100)
	second := model.Fold(t, e.Catalog, catalog.Changes)
	w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
		return store.Shortfall{Lost: ids[:1]}, nil
	}
	pin := movingPin("job", 1, first, first, second)
	move := func(partly, intact uint64) outcome {
		w.word = func() *pb.SyncReply { return &pb.SyncReply{PartlyGone: []uint64{partly}, Intact: []uint64{intact}} }
		e.Move(t.Context(), []*pb.Pin{pin})
		return w.outcome(pin)
	}
	require.Equal(t, outcome{arrived: true, lostFiles: true}, move(pin.Hold, pin.NextHold))
	require.ErrorContains(t, move(pin.NextHold, pin.Hold).err, "no longer holds")
}
