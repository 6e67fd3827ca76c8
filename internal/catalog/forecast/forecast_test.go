package forecast

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheCatalogsOwnSteadyGrowthIsForecast(t *testing.T) {
	const gb, diff = 1e9, 350e6
	pinnedDiffs := func(now time.Duration) int64 { return 48*gb + int64(now/(5*time.Minute))*diff }
	firstTree := func(now time.Duration) int64 { return min(int64(now/(90*time.Minute)), 1) * 48 * gb }
	for name, c := range map[string]struct {
		size  func(time.Duration) int64
		free  int64
		hours float64 // or -1
		warns bool
	}{
		"pinned diffs, and room":   {pinnedDiffs, 210 * gb, 50, false},
		"pinned diffs, and little": {pinnedDiffs, 42 * gb, 10, true},
		"one large tree":           {firstTree, gb, -1, false},
		"only a store grows":       {func(time.Duration) int64 { return gb }, gb, -1, false},
	} {
		var w Watch
		const span = 2 * time.Hour
		for now := time.Duration(0); now <= span; now += interval {
			w.note(time.Unix(0, 0).Add(now), c.size(now), c.free+int64((span-now).Hours()*100*gb))
		}
		if left := w.Latest().SecondsUntilFull; c.hours < 0 {
			assert.EqualValues(t, -1, left, name)
		} else {
			assert.InEpsilon(t, c.hours*3600, left, 0.05, name)
		}
		if problems := w.Problems("the source", "source.dir"); c.warns {
			assert.Contains(t, fmt.Sprint(problems), "will fill its disk in about 10h", name)
		} else {
			assert.Empty(t, problems, name)
		}
	}
}
