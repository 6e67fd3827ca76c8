package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"farsnap/internal/rpc/pb"
)

// mark is what the source would now hear of the pins.
func (n *testNode) mark() *pb.PinMark {
	state := n.state()
	mark := &pb.PinMark{Lineage: state.Lineage}
	for _, pin := range state.Pins {
		mark.List(pin)
	}
	return mark
}

func (n *testNode) hearMark(mark *pb.PinMark) {
	require.NoError(n.c.t, settle(func() error { return n.Hear(n.c.ctx, 1, mark) }))
}

func (n *testNode) vouchedPins() []string {
	n.sourceAgrees()
	n.c.eventually(func(t *assert.CollectT) { assert.False(t, n.state().Unvouched) })
	return ids(n.pins().Pins...)
}

func TestTheSourcesListEndsPinsThatARestoreRevived(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"wiped", "older than the list"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			n, stores := witnessed(t, 1)
			n.pin("ended")
			kept, unnamed := n.pin("kept"), n.pin("")
			restore := n.backUpRunning()
			n.pin("brief")
			n.stop()
			old := stores[0].dir
			stores[0].dir = t.TempDir()
			stores[0].start()
			n.c.start(n)
			n.vouchedPins()
			for _, name := range []string{"ended", "brief"} {
				require.NoError(t, n.unpin(&pb.UnpinRequest{Name: name, Caller: alice}))
			}
			mark := n.mark()
			unheard := n.pin("unheard")

			stores[0].stop()
			restore()
			require.Empty(t, n.renew(unheard))
			n.hearMark(mark)
			if stores[0].dir = old; store == "wiped" {
				stores[0].dir = t.TempDir()
			}
			stores[0].start()
			require.ElementsMatch(t, ids(kept, unnamed, unheard), n.vouchedPins())
			_, err := n.tryPin(&pb.PinRequest{Name: "ended"})
			requireRefusal(t, err, codes.FailedPrecondition, "before a restore")
		})
	}
}

func TestOnlyALaterListOfTheSameHistoryEndsPins(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	older := n.mark()
	unheard := n.pin("unheard")
	last := newestOf(n.mark().Lineage)
	later := &pb.Span{Epoch: 2 * last, Last: 2 * last}
	forked := &pb.PinMark{Lineage: extended(older.Lineage, later)}
	foreign := &pb.PinMark{}
	for i := range int64(maxSpans) {
		foreign.Lineage = append(foreign.Lineage, &pb.Span{Epoch: later.Epoch + i, Last: later.Last + i})
	}
	stores[0].stop()
	n.stop()
	n.c.start(n)
	for _, mark := range []*pb.PinMark{{}, older, forked, foreign} {
		n.hearMark(mark)
		require.Contains(t, ids(n.state().Pins...), unheard.Id)
	}
}

func TestTheSourcesListClosesAPinThatARestoreShared(t *testing.T) {
	t.Parallel()
	n, stores := witnessed(t, 1)
	share := func(sharing pb.Sharing) {
		_, err := n.tryPin(&pb.PinRequest{Name: "job", Sharing: sharing})
		require.NoError(t, err)
	}
	share(pb.Sharing_SHARING_SHARED)
	restore := n.backUpRunning()
	share(pb.Sharing_SHARING_PRIVATE)
	mark := n.mark()

	share(pb.Sharing_SHARING_SHARED)
	n.hearMark(mark)
	require.True(t, n.state().Pins[0].Shared(), "the list is older than the last change")

	stores[0].stop()
	restore()
	n.hearMark(mark)
	require.False(t, n.state().Pins[0].Shared())
}
