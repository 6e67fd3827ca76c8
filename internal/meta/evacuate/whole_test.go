package evacuate

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

func (w *world) BeginWholeMove(ctx context.Context, pins []*pb.Pin) ([]*pb.Pin, error) {
	return w.BeginMove(ctx, pins)
}

func (w *world) Capacity(context.Context) int64 { return w.capacity }

func TestAWholeMoveKeepsAllThatAPinReachesOrNothing(t *testing.T) {
	e, stores := newEvacuator(t)
	model := catalogtest.New(1)
	empty := model.Fold(t, e.Catalog, catalog.Full)
	model.Fill("data", pageFiles+1)
	model.Fill("env", 10)
	head := model.Fold(t, e.Catalog, catalog.Changes)
	pin := &pb.Pin{Id: "job", Snapshot: pb.FromSnapshot(head.Snapshot), Hold: head.Snapshot.Number, Subtree: []byte("data")}
	e.MoveWhole(t.Context(), []*pb.Pin{pin})
	require.ErrorIs(t, stores.outcome(pin).err, store.ErrNoRoom)
	require.Empty(t, stores.kept)

	stores.capacity = math.MaxInt64
	e.MoveWhole(t.Context(), []*pb.Pin{pin})
	require.Equal(t, outcome{arrived: true}, stores.outcome(pin))
	top := head.Entries()[slices.IndexFunc(head.Entries(), func(e tree.Entry) bool { return e.Name == "data" })]
	require.Equal(t, lostByMove(top.Ino, head, head, empty), stores.kept["job"])
}

func TestAFileWithManyNamesTakesRoomOnce(t *testing.T) {
	e, stores := newEvacuator(t)
	head, err := e.Catalog.Fold(t.Context(), tree.Snapshot{Number: 1, UUID: uuid.New()}, catalog.Full, func(emit tree.Emit) error {
		return emit([]tree.File{
			{Attr: tree.Attr{FileID: tree.FileID{Ino: tree.Root}, Mode: 0o40755}, Links: []tree.Link{{}}},
			{Attr: tree.Attr{FileID: tree.FileID{Ino: 7}, Mode: 0o100644, Nlink: 2, Size: 512, Blocks: 1}, Links: []tree.Link{{Parent: tree.Root, Name: "a"}, {Parent: tree.Root, Name: "b"}}},
		})
	})
	require.NoError(t, err)
	stores.capacity = 512
	pin := &pb.Pin{Id: "job", Snapshot: pb.FromSnapshot(head), Hold: 1}
	e.MoveWhole(t.Context(), []*pb.Pin{pin})
	require.Equal(t, outcome{arrived: true}, stores.outcome(pin))
}

func TestARepeatThatLacksRoomGivesUpNoLabel(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		e, w := newEvacuator(t)
		pin, _ := onePin(t, e)
		pin.NextHold, pin.KeptWhole = 0, repeated
		w.word = inTurn(&pb.SyncReply{Intact: []uint64{from}})
		w.answer = func(context.Context, uint32, []block.ID) (store.Shortfall, error) {
			return store.Shortfall{}, store.ErrNoRoom
		}
		e.MoveWhole(t.Context(), []*pb.Pin{pin})
		require.ErrorIs(t, w.outcome(pin).err, store.ErrNoRoom)
		require.Equal(t, repeated, len(w.abandoned) == 0)
	}
}
