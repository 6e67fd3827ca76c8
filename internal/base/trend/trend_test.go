package trend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const gb = 1e9

func TestSecondsUntilFull(t *testing.T) {
	start := time.Now()
	trend := func(span time.Duration, from, to int64) (samples []Sample) {
		for i := range int64(101) {
			samples = append(samples, Sample{start.Add(span / 100 * time.Duration(i)), (from + (to-from)*i/100) << 20})
		}
		return samples
	}
	assert.InDelta(t, 5400, SecondsUntilFull(trend(10*time.Minute, 1000, 900)), 1)
	assert.EqualValues(t, -1, SecondsUntilFull(trend(10*time.Minute, 900, 1000)))
	assert.EqualValues(t, -1, SecondsUntilFull(trend(time.Second, 1000, 900)))
	assert.EqualValues(t, -1, SecondsUntilFull(nil))
}

func TestOnlyASteadyFallIsExtended(t *testing.T) {
	step := func(at, length time.Duration) func(time.Duration) float64 {
		return func(now time.Duration) float64 { return 100*gb - 50*gb*min(max(float64(now-at)/float64(length), 0), 1) }
	}
	for name, c := range map[string]struct {
		span time.Duration
		free func(now time.Duration) float64
		want time.Duration // 0 for "not filling"
	}{
		"one write after the start":     {2 * time.Minute, step(40*time.Second, 10*time.Second), 0},
		"one write across two parts":    {time.Hour, step(29*time.Minute, 2*time.Minute), 0},
		"a minute says little of a day": {time.Minute, func(now time.Duration) float64 { return 100*gb - now.Hours()*10*gb }, 0},
		"a steady hour":                 {time.Hour, func(now time.Duration) float64 { return 100*gb - now.Hours()*2*gb }, 49 * time.Hour},
		"a write every ten minutes": {time.Hour, func(now time.Duration) float64 {
			return 100*gb - now.Truncate(10*time.Minute).Hours()*20*gb
		}, 6 * time.Hour},
		"a flood after a quiet hour": {time.Hour, step(55*time.Minute, 5*time.Minute), 5 * time.Minute},
		"written and freed in turn": {time.Hour, func(now time.Duration) float64 {
			return 100*gb - (now%time.Hour).Hours()*50*gb
		}, 0},
	} {
		var trend []Sample
		for now := time.Duration(0); now <= c.span; now += 2 * time.Second {
			trend = append(trend, Sample{time.Unix(0, 0).Add(now), int64(c.free(now))})
		}
		if left := SecondsUntilFull(trend); c.want == 0 {
			assert.EqualValues(t, -1, left, name)
		} else {
			assert.InEpsilon(t, c.want.Seconds(), left, 0.05, name)
		}
	}
}
