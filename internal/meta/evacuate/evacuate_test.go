package evacuate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// stores records what it is asked to keep, by pin.
type stores struct {
	answer func(uid uint32) (lost int, err error) // nil keeps everything

	mu    sync.Mutex
	kept  map[string]map[block.ID]bool
	calls map[uint32]int
}

func (s *stores) keep(_ context.Context, uid uint32, pinIDs []string, ids []block.ID) (lost int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[uid]++
	if s.answer != nil {
		lost, err = s.answer(uid)
	}
	if err != nil {
		return 0, err
	}
	for _, pin := range pinIDs {
		if s.kept[pin] == nil {
			s.kept[pin] = map[block.ID]bool{}
		}
		for _, id := range ids {
			s.kept[pin][id] = true
		}
	}
	return lost, nil
}

func newEvacuator(t *testing.T) (*Evacuator, *stores) {
	c, err := catalog.Open(t.TempDir(), catalog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	s := &stores{kept: map[string]map[block.ID]bool{}, calls: map[uint32]int{}}
	return &Evacuator{Catalog: c, Keep: s.keep}, s
}

func movingPin(id string, uid uint32, shown, hold, next *catalogtest.State) *pb.Pin {
	return &pb.Pin{
		Id: id, Owner: &pb.Owner{Uid: uid},
		Snapshot: pb.FromSnapshot(shown.Snapshot), Hold: hold.Snapshot.Number, NextHold: next.Snapshot.Number,
	}
}

// lostByMove finds by brute force the blocks below top that hold has and next lacks.
func lostByMove(top tree.Ino, shown, hold, next *catalogtest.State) map[block.ID]bool {
	lost := map[block.ID]bool{}
	for _, e := range shown.Entries() {
		if e.IsRegular() && shown.Under(e.Ino, top) && hold.Has(e.Stub()) && !next.Has(e.Stub()) {
			for id := range block.Data(e.Stub(), e.Holes) {
				lost[id] = true
			}
		}
	}
	return lost
}

func TestEachPinKeepsExactlyWhatItsMoveWouldLose(t *testing.T) {
	var whole, partial, again int // blocks of whole trees, of subtrees, and of pins that had moved before
	for seed := range uint64(20) {
		e, stores := newEvacuator(t)
		model, random := catalogtest.New(seed), rand.New(rand.NewPCG(seed, 2))
		model.Fill("data", 10)
		states := []*catalogtest.State{model.Fold(t, e.Catalog, catalog.Full)}
		for range 4 {
			model.Mutate(30)
			states = append(states, model.Fold(t, e.Catalog, catalog.Changes))
		}

		var pins []*pb.Pin
		want := map[string]map[block.ID]bool{}
		for i := range 12 {
			shown := random.IntN(len(states) - 1)
			hold := shown + random.IntN(len(states)-1-shown)
			next := hold + 1 + random.IntN(len(states)-1-hold)
			pin, top := movingPin(fmt.Sprint(i), uint32(i%2), states[shown], states[hold], states[next]), tree.Root
			for _, entry := range states[shown].Entries() {
				if i%3 == 0 && entry.IsDir() && entry.Link == (tree.Link{Parent: tree.Root, Name: "data"}) {
					pin.Subtree, top = []byte(entry.Name), entry.Ino
				}
			}
			lost := lostByMove(top, states[shown], states[hold], states[next])
			pins, want[pin.Id] = append(pins, pin), lost
			switch {
			case top != tree.Root:
				partial += len(lost)
			case hold > shown:
				again += len(lost)
			default:
				whole += len(lost)
			}
		}

		failures, _ := e.keepAll(t.Context(), pins)
		require.Empty(t, failures, "seed %d", seed)
		for id, blocks := range want {
			require.ElementsMatch(t, slices.Collect(maps.Keys(blocks)), slices.Collect(maps.Keys(stores.kept[id])), "seed %d, pin %s", seed, id)
		}
	}
	assert.Positive(t, min(whole, partial, again), "the histories must reach each kind of pin")
}

// overwritten returns two snapshots, between which every file of a large directory changes.
func overwritten(t *testing.T, c *catalog.Catalog) (old, head *catalogtest.State) {
	const files = 500
	model := catalogtest.New(1)
	dir := model.Fill("data", files)
	old = model.Fold(t, c, catalog.Full)
	for i := range tree.Ino(files) {
		model.Overwrite(dir + 1 + i)
	}
	return old, model.Fold(t, c, catalog.Changes)
}

func TestAUserWithoutRoomStopsAtOneBatchAndHoldsUpNoOther(t *testing.T) {
	e, stores := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	full, sound, lossy := movingPin("full", 1, old, old, head), movingPin("sound", 2, old, old, head), movingPin("lossy", 3, old, old, head)
	errFull := errors.New("no room")
	stores.answer = func(uid uint32) (lost int, err error) {
		return map[uint32]int{3: 1}[uid], map[uint32]error{1: errFull}[uid]
	}

	failures, lostFiles := e.keepAll(t.Context(), []*pb.Pin{full, sound, lossy})
	assert.Equal(t, map[route]error{routeOf(full): errFull}, failures)
	assert.Equal(t, 1, stores.calls[1])
	assert.Greater(t, stores.calls[2], 1, "the directory must take several batches")
	assert.Equal(t, lostByMove(tree.Root, old, old, head), stores.kept["sound"])
	assert.False(t, lostFiles[routeOf(sound)])
	assert.True(t, lostFiles[routeOf(lossy)])
}

func TestAPinDoesNotMoveToASnapshotThatThisNodeLacks(t *testing.T) {
	e, stores := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	early, empty := movingPin("early", 1, old, old, head), movingPin("empty", 1, old, old, head)
	early.NextHold++
	empty.Subtree = []byte("no/such/directory")

	failures, _ := e.keepAll(t.Context(), []*pb.Pin{early, empty})
	assert.Equal(t, map[route]error{routeOf(early): catalog.ErrNoSnapshot}, failures)
	assert.Empty(t, stores.kept)
}
