package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAWaitThatKeepsRunningOutGrowsUntilAllIsCalm(t *testing.T) {
	const least, most = 10 * time.Second, 5 * time.Minute
	var p Patience
	now, times := time.Now(), 0
	assert.Equal(t, least, p.At(now, least))
	for end := now.Add(time.Hour); now.Before(end); times++ {
		now = now.Add(p.At(now, least))
		p.Double(now, least, most)
	}
	assert.Less(t, times, 20)
	assert.Equal(t, most, p.At(now, least))
	assert.Equal(t, least, p.At(now.Add(calm), least))
}
