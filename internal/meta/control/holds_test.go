package control

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/meta/quorum/quorumtest"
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
	for range 2 {
		var crowded []*pb.Pin
		require.NoError(t, settle(func() (err error) { crowded, err = n.BeginMove(c.ctx, pins); return err }))
		require.NoError(t, settle(func() error { return n.AbandonMove(c.ctx, crowded) }))
		require.True(t, n.pins().Pins[0].HasAbandoned(crowded[0].Move))
		require.False(t, n.pins().Pins[0].HasAbandoned(whole))
	}
	later := move(n.BeginMove, true)
	require.True(t, n.pins().Pins[0].HasAbandoned(whole))
	require.False(t, n.pins().Pins[0].HasAbandoned(later))
}

func TestOnlyTheLastWholeFirstCopyOutlastsAnAbandonment(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	pins := []*pb.Pin{n.pin("job")}
	n.publish(1, 2)
	arrive := func(ctx context.Context, moving []*pb.Pin) error { return n.EndMove(ctx, moving, true, false) }
	var tries []int64
	try := func(steps ...func(context.Context, []*pb.Pin) error) (needed []bool) {
		var moving []*pb.Pin
		require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(c.ctx, pins); return err }))
		tries = append(tries, moving[0].Move)
		require.True(t, n.pins().Pins[0].NeedsFirstCopy(moving[0].Move))
		for _, step := range steps {
			require.NoError(t, settle(func() error { return step(c.ctx, moving) }))
		}
		for _, move := range tries {
			needed = append(needed, n.pins().Pins[0].NeedsFirstCopy(move))
		}
		return needed
	}
	require.Equal(t, []bool{true}, try(n.NoteFirstCopies, n.AbandonMove))
	require.True(t, n.pins().Pins[0].HasAbandoned(tries[0]), "its second copies go")
	require.Equal(t, []uint64{1, 2}, n.pins().Pins[0].Holds())
	require.Equal(t, []bool{true, false}, try(n.AbandonMove))
	require.Equal(t, []bool{false, false, true}, try(n.NoteFirstCopies, n.AbandonMove))
	require.Equal(t, []bool{false, false, true, true}, try(n.ExtendFirstCopies))
	require.Equal(t, []bool{false, false, true, true, false}, try(n.AbandonMove))
	copiedAll := func(allRead bool) func(context.Context, []*pb.Pin) error {
		return func(ctx context.Context, moving []*pb.Pin) error { return n.NoteAllCopied(ctx, moving, allRead) }
	}
	require.Equal(t, []bool{true, true}, try(copiedAll(false))[2:4])
	require.Equal(t, []uint64{1}, n.pins().Pins[0].Holds())
	require.Equal(t, []bool{true, false}, try(copiedAll(false))[5:])
	require.Equal(t, []bool{false, false, false, false, false, false, false, true}, try(copiedAll(true)))
	require.Equal(t, []bool{true, false}, try(n.AbandonMove)[7:])
	require.NotContains(t, try(n.NoteFirstCopies, arrive), true)
	require.Equal(t, []uint64{2}, n.pins().Pins[0].Holds())
}

func TestARescueGivesUpNoMoveThatARestoreMayHaveHidden(t *testing.T) {
	t.Parallel()
	forgotten := time.Now().UnixMicro() - 1 // Revisions go by the clock at the founding.
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	pins := []*pb.Pin{n.pin("job")}
	n.publish(1, 2)
	var moving []*pb.Pin
	require.NoError(t, settle(func() (err error) { moving, err = n.BeginMove(c.ctx, pins); return err }))
	require.NoError(t, settle(func() error { return n.AbandonRescue(c.ctx, moving) }))
	require.True(t, n.pins().Pins[0].HasAbandoned(moving[0].Move))
	require.False(t, n.pins().Pins[0].HasAbandoned(forgotten))
}

func (n *testNode) awaitVouchedForTries() {
	n.sourceAgrees()
	n.c.eventually(func(t *assert.CollectT) { n.do(func(tx *quorum.Tx) { assert.True(t, inEpoch(tx, vouchedKey)) }) })
}

func TestARescueGivesUpATryFromBeforeARestartOnlyIfThatWasNoRestore(t *testing.T) {
	type history func(t *testing.T, n *testNode, stores []*testStore, try []*pb.Pin)
	for name, test := range map[string]struct {
		history
		stores int
		spared bool
	}{
		"a restart": {stores: 1, history: func(_ *testing.T, n *testNode, _ []*testStore, _ []*pb.Pin) { n.stop() }},
		"a backup from before a first copy": {stores: 1, spared: true,
			history: func(t *testing.T, n *testNode, _ []*testStore, try []*pb.Pin) {
				restore := n.backUpRunning()
				n.awaitVouchedForTries()
				require.NoError(t, settle(func() error { return n.NoteFirstCopies(n.c.ctx, try) }))
				restore()
				n.stop()
			}},
		"an image from before a first copy, whose witness answers": {stores: 1, spared: true,
			history: func(t *testing.T, n *testNode, _ []*testStore, try []*pb.Pin) {
				image := quorumtest.Image(t, n.cfg.Node.Dir)
				require.NoError(t, settle(func() error { return n.NoteFirstCopies(n.c.ctx, try) }))
				n.wipe()
				require.NoError(t, os.CopyFS(n.cfg.Node.Dir, os.DirFS(image)))
			}},
		"an image from before a first copy that one witness knows of": {stores: 3, spared: true,
			history: func(t *testing.T, n *testNode, stores []*testStore, try []*pb.Pin) {
				image := quorumtest.Image(t, n.cfg.Node.Dir)
				stores[1].stalled.Store(true)
				stores[2].stalled.Store(true)
				require.NoError(t, settle(func() error { return n.NoteFirstCopies(n.c.ctx, try) }))
				stores[0].stop()
				n.wipe()
				require.NoError(t, os.CopyFS(n.cfg.Node.Dir, os.DirFS(image)))
				stores[1].stalled.Store(false)
				stores[2].stalled.Store(false)
			}},
		"an image from while a first copy waits for a witness": {stores: 1, spared: true,
			history: func(t *testing.T, n *testNode, stores []*testStore, try []*pb.Pin) {
				stores[0].stalled.Store(true)
				ctx, cancel := context.WithCancel(n.c.ctx)
				noted := make(chan error, 1)
				go func() { noted <- settle(func() error { return n.NoteFirstCopies(ctx, try) }) }()
				n.c.eventually(func(t *assert.CollectT) {
					n.do(func(tx *quorum.Tx) { assert.Positive(t, tx.Count(unwitnessedPrefix+triedKey)) })
				})
				cancel()
				require.Error(t, <-noted)
				require.Nil(t, n.pins().Pins[0].FirstCopies, "no witness could show a restore")
				n.stop()
				stores[0].stalled.Store(false)
			}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, test.stores)
			n.awaitVouchedForTries()
			n.c.eventually(func(t *assert.CollectT) {
				n.do(func(tx *quorum.Tx) { assert.Len(t, getCustody(tx).Voters, test.stores) })
			})
			ctx, pins := n.c.ctx, []*pb.Pin{n.pin("job")}
			n.publish(1, 2)
			var cut, again []*pb.Pin
			require.NoError(t, settle(func() (err error) { cut, err = n.BeginMove(ctx, pins); return err }))
			test.history(t, n, stores, cut)
			n.c.start(n)
			n.awaitVouchedForTries()
			require.NoError(t, settle(func() (err error) { again, err = n.BeginRescue(ctx, pins); return err }))
			require.NoError(t, settle(func() error { return n.AbandonRescue(ctx, again) }))
			require.Equal(t, test.spared, n.pins().Pins[0].ReliesOn(cut[0].Move, true))
		})
	}
}
