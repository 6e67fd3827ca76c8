package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAFollowerWaitsWhileItsFeedAdvances(t *testing.T) {
	s := join(t, 10_000, false)
	s.Advanced(start.Add(packWait / 2))
	assert.Equal(t, packWait*3/2, s.WaitLimit(small(0), start))
	assert.Equal(t, packWait, s.WaitLimit(small(0), start.Add(packWait)), "a pack from before the read counts for nothing")
}
