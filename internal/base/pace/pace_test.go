package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	ms   = time.Millisecond
	step = 250 * ms
)

var (
	sound = Pace{Cost: 2 * ms, Wait: 3 * ms}
	sick  = Pace{Cost: 300 * ms, Wait: 2000 * ms}
)

type court struct {
	Judge
	now time.Time
}

func newCourt() *court { return &court{Judge{Harmless: 400 * ms}, time.Now()} }

// until returns how long those paces take to give that verdict, or an hour if they don't.
func (c *court) until(lagging bool, own, peers Pace) (took time.Duration) {
	for took < time.Hour {
		took, c.now = took+step, c.now.Add(step)
		if c.Observe(own, peers, step, c.now) == lagging {
			break
		}
	}
	return took
}

func TestOnlyADiskThatIsSlowAndBehindLags(t *testing.T) {
	assert.Equal(t, proof, newCourt().until(true, sick, sound))
	for name, paces := range map[string][2]Pace{
		"all are slow":             {sick, {Cost: 250 * ms, Wait: 300 * ms}},
		"all are overloaded":       {sick, {Cost: 100 * ms, Wait: 900 * ms}},
		"it only has more work":    {{Cost: 2 * ms, Wait: time.Minute}, sound},
		"it is slow, but keeps up": {{Cost: 100 * ms, Wait: 100 * ms}, sound},
		"the others have no work":  {sick, {}},
	} {
		assert.Equal(t, time.Hour, newCourt().until(true, paces[0], paces[1]), name)
	}
}

func TestHiccupsDontAddUp(t *testing.T) {
	c := newCourt()
	for i := range 1000 {
		own := sound
		if i%20 < 8 {
			own = sick
		}
		require.False(t, c.Observe(own, sound, step, c.now))
	}
}

func TestALaggardIsTakenBackOnlyOnceItIsBetter(t *testing.T) {
	probe := func(cost time.Duration) Pace { return Pace{Cost: cost, Wait: cost} }
	for name, test := range map[string]struct {
		own, peers Pace
		want       time.Duration
	}{
		"it is only spared its work":    {probe(sick.Cost), sound, time.Hour},
		"the site is idle":              {probe(sick.Cost), Pace{}, time.Hour},
		"the others only write a drip":  {probe(sick.Cost), Pace{Cost: time.Second, Wait: 2 * ms}, time.Hour},
		"it is mended":                  {sound, sound, probation},
		"it is mended, in an idle site": {sound, Pace{}, probation},
		"it is mended, but of old make": {probe(20 * ms), sound, probation},
		"the others are as slow now":    {probe(sick.Cost), sick, probation},
	} {
		c := newCourt()
		c.until(true, sick, sound)
		assert.Equal(t, test.want, c.until(false, test.own, test.peers), name)
	}
}

func TestAMendedDiskIsTakenBackOnAStarvedMachine(t *testing.T) {
	// Small writes have high costs, and the last step may have seen only the start of one.
	for probe, want := range map[time.Duration]time.Duration{240 * ms: probation, 500 * ms: time.Hour, time.Second: time.Hour} {
		c := newCourt()
		c.Observe(Pace{Cost: time.Minute, Wait: time.Second}, sound, step, c.now)
		c.until(true, Pace{Cost: time.Minute, Wait: 500 * ms}, sound)
		assert.Equal(t, want, c.until(false, Pace{Cost: probe, Wait: probe}, Pace{}), probe)
	}
}

func TestADiskThatLagsOnlyUnderLoadIsTriedEverMoreRarely(t *testing.T) {
	c := newCourt()
	var out time.Duration
	trials := 0
	for end := c.now.Add(time.Hour); c.now.Before(end); trials++ {
		c.until(true, sick, sound)
		out = c.until(false, sound, sound)
	}
	assert.Less(t, trials, 15)
	assert.Equal(t, longestProbation, out)
	assert.Equal(t, probation, c.probation.At(c.now.Add(calm), probation))
}

func TestTheTypicalPaceIsNeitherAnOutliersNorAnIdleDisks(t *testing.T) {
	assert.Equal(t, sound, Typical([]Pace{sick, sound, sound}))
	assert.Equal(t, sick, Typical([]Pace{{}, {}, sound, sick}))
	assert.Zero(t, Typical([]Pace{{}}))
}
