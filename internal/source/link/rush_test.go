package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOtherWorkGivesWayToARushButKeepsItsFloor(t *testing.T) {
	var r rush
	now := time.Now()
	paused := func(reads int, d time.Duration) (sum time.Duration) {
		for end := now.Add(d); now.Before(end); now = now.Add(time.Millisecond) {
			r.reads = reads - 1
			if r.begin(now); r.left(now) > 0 {
				sum += time.Millisecond
			}
		}
		return sum
	}
	assert.Zero(t, paused(rushReads-1, time.Minute))
	assert.Equal(t, maxRush, paused(rushReads, maxRush))
	assert.InEpsilon(t, time.Minute/(1+rushRecovery), paused(rushReads, time.Minute), 0.05)
	assert.LessOrEqual(t, paused(1, time.Minute), rushLull)
	assert.Equal(t, maxRush, paused(rushReads, maxRush))
}
