package prefetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/rpc/pb"
)

func TestAFollowerWaitsWhileItsFeedAdvances(t *testing.T) {
	s := join(t, 10_000, false)
	s.Advanced(start.Add(packWait / 2))
	assert.Equal(t, packWait*3/2, s.WaitLimit(small(0), start))
	assert.Equal(t, packWait, s.WaitLimit(small(0), start.Add(packWait)), "a pack from before the read counts for nothing")
}

func TestTheFrontOfALaggingSiteReportsLessOftenAndSaysSo(t *testing.T) {
	gap := func(lag int) time.Duration {
		f := NewFollower(3, 1<<30)
		f.Lags(lag)
		f.Read(small(0), start)
		assert.EqualValues(t, lag-1, f.Report(start).FurtherLeases)
		f.Placed(&pb.ListPlace{List: 7, Cursor: 1, Crowd: 100, Front: true}, start)
		f.Read(small(1), start)
		at, due := f.NextReport(start)
		assert.True(t, due)
		return at.Sub(start)
	}
	assert.Positive(t, gap(1))
	assert.Equal(t, 8*gap(1), gap(8))
}
