package link

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

func TestOnlyLostRequestsAndAFewHungReadsAreCalledStalled(t *testing.T) {
	mended := make(chan struct{})
	s := NewServer(func(context.Context, tree.Stub) (driver.Reader, error) { <-mended; return nil, driver.ErrGone }, 0, 0)
	se, err := s.join(1)
	require.NoError(t, err)
	ask := func(from, to uint64) {
		for ticket := from; ticket <= to; ticket++ {
			require.NoError(t, s.apply(se, &pb.LinkAsks{Asks: []*pb.LinkAsk{{Class: waited, Tickets: []uint64{ticket}, Ids: block.PackIDs([]block.ID{blockOf(text, 1, 1, 0)})}}}))
		}
	}
	stalled := func(at time.Time) []uint64 { return s.stalls(se, []uint64{1}, at).Tickets }
	held := func() bool { return s.stalls(se, []uint64{1}, time.Now()).Held }
	began, late := time.Now(), time.Now().Add(time.Hour)

	assert.NotEmpty(t, stalled(began), "it never came")
	ask(1, 1)
	assert.Empty(t, stalled(late), "it is queued")
	assert.True(t, held(), "the store has no lane")
	l := &lane{wake: make(chan struct{}, 1)}
	require.NoError(t, s.addLane(se, l))
	assert.Empty(t, stalled(began), "its read has just begun")
	assert.NotEmpty(t, stalled(late), "its read hangs")
	assert.False(t, held(), "the source waits for its disk")
	ask(2, maxReads)
	assert.Empty(t, stalled(late), "the disk has enough to do")

	close(mended)
	require.Eventually(t, func() bool { s.mu.Lock(); defer s.mu.Unlock(); return len(s.started) == 0 }, waitLimit, time.Millisecond)
	assert.Empty(t, stalled(late), "its answer waits to be sent")
	s.takeBatch(se, l)
	assert.Empty(t, stalled(late), "its answer is on the link")
	assert.True(t, held(), "the store has sent no receipt")
	require.NoError(t, s.acknowledge(se, l))
	assert.NotEmpty(t, stalled(late), "the store has lost its answer")

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	s.Run(ended)
}
