package evacuate

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

func expiring(holds ...uint64) *pb.SyncReply {
	return &pb.SyncReply{Intact: []uint64{from, to}, Expiring: holds}
}

func TestWhatAMoveKeepsWhenRoomIsShort(t *testing.T) {
	pruned := &pb.SyncReply{Intact: []uint64{to}, Broken: []uint64{from}, Rescue: []uint64{from}}
	broken := &pb.SyncReply{Intact: []uint64{to}, Broken: []uint64{from}}
	for name, c := range map[string]struct {
		word    *pb.SyncReply
		copies  float64 // that there is room for
		earlier bool    // ordinary labels have its first copy
		want    []string
	}{
		"held":                   {word: expiring(), copies: 0.5, want: []string{"two copies", "abandoned"}},
		"expiring, and fits":     {word: expiring(from), copies: 2, want: []string{"one copy", "noted", "two copies"}},
		"expiring, fits once":    {word: expiring(from), copies: 1.5, want: []string{"one copy", "noted", "two copies", "abandoned"}},
		"expiring, doesn't fit":  {word: expiring(from), copies: 0.5, want: []string{"one copy", "abandoned"}},
		"with an earlier record": {word: expiring(from), copies: 0.5, earlier: true, want: []string{"one copy"}},
		"pruned, fits once":      {word: pruned, copies: 1.5, want: []string{"one copy", "noted", "two copies", "abandoned the recent"}},
		"pruned, doesn't fit":    {word: pruned, copies: 0.5, want: []string{"one copy", "abandoned the recent"}},
		"broken":                 {word: broken, copies: 1.5, want: []string{"one copy", "noted", "two copies"}},
	} {
		e, w := newEvacuator(t)
		pin, blocks := onePin(t, e)
		pin.FirstCopied = c.earlier
		w.say(c.word, to)
		room := int(c.copies * float64(len(blocks)))
		w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
			room -= len(ids)
			return store.Shortfall{}, map[bool]error{true: store.ErrNoRoom}[room < 0]
		}
		e.Move(t.Context(), []*pb.Pin{pin})
		assert.Equal(t, c.want, w.steps, name)
		assert.Equal(t, c.copies == 2, w.outcome(pin).arrived, name)
	}
}

func TestAnExpiringPinGetsOneCopyWhileItWaitsForTheSecond(t *testing.T) {
	e, w := newEvacuator(t)
	pin, blocks := onePin(t, e)
	w.say(expiring(from), to)
	w.secondStoreUp = make(chan struct{})
	var move sync.WaitGroup
	move.Go(func() { e.Move(t.Context(), []*pb.Pin{pin}) })
	require.Eventually(t, func() bool { return w.hasDone("noted") }, time.Minute, time.Millisecond)
	assert.Equal(t, blocks, w.kept["job"])
	assert.False(t, w.outcome(pin).arrived)
	close(w.secondStoreUp)
	move.Wait()
	assert.True(t, w.outcome(pin).arrived)
}

// waited is a leader that hears something new once a move waits for a store.
type waited struct {
	*world
	news func()
}

func (w waited) Waiting([]*pb.Pin, error) { w.news() }

func TestAMoveThatWaitsBeginsAgainOnceAHoldExpires(t *testing.T) {
	for _, words := range [][2]*pb.SyncReply{{expiring(), expiring(from)}, {expiring(from), expiring(from, to)}} {
		e, w := newEvacuator(t)
		pin, _ := onePin(t, e)
		w.say(words[0], to)
		w.secondStoreUp, e.Leader = make(chan struct{}), waited{w, func() { w.say(words[1], to+1) }}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		e.Move(ctx, []*pb.Pin{pin})
		cancel()
		require.ErrorIs(t, w.outcome(pin).err, ErrOvertaken)
		require.Empty(t, w.abandoned)
	}
}

func TestAFirstCopyGrowsThoughThereIsNoRoomToLabelItAgain(t *testing.T) {
	e, w := newEvacuator(t)
	model := catalogtest.New(1)
	dir := model.Fill("data", 20)
	states := []*catalogtest.State{model.Fold(t, e.Catalog, catalog.Full)}
	for half := range tree.Ino(2) {
		for i := range tree.Ino(10) {
			model.Overwrite(dir + 1 + 10*half + i)
		}
		states = append(states, model.Fold(t, e.Catalog, catalog.Changes))
	}
	pin := movingPin("job", 1, states[0], states[0], states[2])
	pin.CopiedTo, pin.Move = states[1].Snapshot.Number, 3
	w.say(&pb.SyncReply{Intact: []uint64{pin.Hold}, Expiring: []uint64{pin.Hold}}, pin.NextHold)
	w.answer = func(context.Context, uint32, []block.ID) (store.Shortfall, error) {
		return store.Shortfall{}, map[bool]error{false: store.ErrUserShare}[w.hasDone("abandoned")]
	}
	e.Move(t.Context(), []*pb.Pin{pin})
	require.Equal(t, []string{"one copy", "abandoned", "one copy", "extended"}, w.steps)
	require.Equal(t, lostByMove(tree.Root, states[0], states[1], states[2]), w.kept["job"])
	require.ErrorIs(t, w.outcome(pin).err, store.ErrUserShare)
}

func TestAPinThatCannotFitTakesNoRoomFromOneBesideIt(t *testing.T) {
	e, w := newEvacuator(t)
	old, head := overwritten(t, e.Catalog)
	large, small := movingPin("large", 1, old, old, head), movingPin("small", 2, old, old, head)
	w.say(expiring(from), to)
	w.answer = func(_ context.Context, uid uint32, _ []block.ID) (store.Shortfall, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		crowded := uid == 1 || !slices.Contains(w.released, "small")
		return store.Shortfall{}, map[bool]error{true: store.ErrNoRoom}[crowded]
	}
	e.Move(t.Context(), []*pb.Pin{large, small})
	require.ErrorIs(t, w.outcome(large).err, store.ErrNoRoom)
	require.Equal(t, outcome{arrived: true}, w.outcome(small))
}

func TestAFirstCopyThatLacksUnreadableBlocksReplacesNoEarlierOne(t *testing.T) {
	for _, earlier := range []*pb.Moves{nil, {After: 1, Last: 2}} {
		e, w := newEvacuator(t)
		pin, _ := onePin(t, e)
		pin.FirstCopies = earlier
		w.say(expiring(from), to)
		w.answer = func(_ context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
			return store.Shortfall{Unreadable: ids[:1]}, nil
		}
		e.Move(t.Context(), []*pb.Pin{pin})
		require.ErrorIs(t, w.outcome(pin).err, ErrUnreadable)
		require.Equal(t, earlier == nil, w.hasDone("noted"))
	}
}

func TestAPinWithOneCopyGetsAllOfItsFilesBeforeTheHeadExpires(t *testing.T) {
	for name, c := range map[string]struct {
		storeDown, hasAll, tooLarge bool
		want                        []string
	}{
		"no room for two": {want: []string{"one copy", "noted", "two copies", "abandoned", "one copy", "noted all"}},
		"a store is down": {storeDown: true, want: []string{"one copy", "noted", "abandoned", "one copy", "noted all"}},
		"the next try":    {hasAll: true, want: []string{"one copy", "two copies", "abandoned", "one copy", "noted all"}},
		"too large":       {tooLarge: true, want: []string{"one copy", "noted", "two copies", "abandoned", "abandoned the recent"}},
	} {
		e, w := newEvacuator(t)
		model := catalogtest.New(1)
		dir := model.Fill("data", 20)
		old := model.Fold(t, e.Catalog, catalog.Full)
		for i := range tree.Ino(10) {
			model.Overwrite(dir + 1 + i)
		}
		head := model.Fold(t, e.Catalog, catalog.Changes)
		for i := range tree.Ino(10) {
			model.Overwrite(dir + 11 + i)
		}
		next := model.Fold(t, e.Catalog, catalog.Changes)
		pin := movingPin("job", 1, old, old, head)
		w.say(&pb.SyncReply{Intact: []uint64{pin.Hold, pin.NextHold}, Expiring: []uint64{pin.Hold, pin.NextHold}}, pin.NextHold)
		if c.storeDown {
			w.secondStoreUp = make(chan struct{})
		} else if c.hasAll {
			pin.FirstCopies = &pb.Moves{After: 1, Last: 2}
		}
		w.capacity = map[bool]int64{false: 1 << 60}[c.tooLarge]
		w.answer = func(context.Context, uint32, []block.ID) (store.Shortfall, error) {
			return store.Shortfall{}, map[bool]error{true: store.ErrUserShare}[w.hasDone("two copies") && !w.hasDone("abandoned")]
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		e.Move(ctx, []*pb.Pin{pin})
		cancel()
		assert.Equal(t, c.want, w.steps, name)
		assert.Error(t, w.outcome(pin).err, name)
		if !c.tooLarge {
			assert.Subset(t, w.kept["job"], lostByMove(tree.Root, old, head, next), name)
		}
	}
}

func TestAnOvertakenFirstCopyWithAGapLeavesNoNewLabels(t *testing.T) {
	for move, end := range map[int64]string{2: "paused", 3: "abandoned"} {
		e, w := newEvacuator(t)
		pin, _ := onePin(t, e)
		pin.FirstCopies, pin.CopiedTo, pin.Move = &pb.Moves{After: 1, Last: 2}, to, move
		w.say(expiring(from), to)
		w.answer = func(ctx context.Context, _ uint32, ids []block.ID) (store.Shortfall, error) {
			if w.hasDone("two copies") {
				w.say(expiring(from, to), to+1)
				<-ctx.Done()
			}
			return store.Shortfall{Unreadable: ids[:1]}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		e.Move(ctx, []*pb.Pin{pin})
		cancel()
		require.ErrorIs(t, w.outcome(pin).err, ErrOvertaken)
		require.Equal(t, []string{"one copy", "two copies", end}, w.steps)
	}
}
