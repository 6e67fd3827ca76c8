package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

func TestWhatIsCarriedGoesByTheShortestRoundTrip(t *testing.T) {
	const trip, gap = 200 * time.Millisecond, time.Millisecond
	var c carried
	now := time.Unix(1, 0)
	for i := range 2000 {
		now = now.Add(gap)
		c.note(now, trip+time.Duration(i)*gap, block.Size) // The queue grows, and the rate doesn't.
	}
	assert.InDelta(t, int64(trip/gap)*block.Size, c.lately(now), block.Size)
	assert.Zero(t, c.lately(now.Add(2*carriedFor)))
}

func TestLanesAreAddedOnlyOnceHalfOfThemAreFull(t *testing.T) {
	for _, step := range [][2]int{{75 << 20, 41}, {160 << 20, 80}, {10 << 30, pb.MaxLanes}} {
		c := &Client{lanes: 41, carried: carried{roundTrip: time.Hour, since: time.Now(), most: int64(step[0])}}
		c.noteFrame(&Fetch{began: time.Now().Add(-time.Hour)})
		assert.Equal(t, step[1], c.wantedLanes())
	}
}
