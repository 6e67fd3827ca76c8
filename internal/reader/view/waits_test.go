package view

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/reader/lease"
)

func TestWaitsThatOverlapCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c waitClock
		c.count(lease.ForListing, 1)
		time.Sleep(time.Second)
		c.count(lease.ForContents, 8)
		time.Sleep(4 * time.Second)
		c.count(lease.ForContents, -8)
		c.count(lease.ForListing, -1)
		c.count(lease.ForSweep, 1)
		time.Sleep(time.Hour)
		got := c.read(6 * 4 * time.Second) // Six of the eight were cold.
		assert.Equal(t, 5*time.Second, got.Total())
		assert.Equal(t, time.Second, got.Listings)
		assert.InDelta(t, 3, got.Source.Seconds(), 0.001)
	})
}

func TestAWaitThatNoStoreAnswersCountsForTheSource(t *testing.T) {
	for answered, want := range map[bool]time.Duration{false: 2500 * time.Millisecond, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			var c counters
			end := c.presumeCold(func() (_, _ bool) { return true, true })
			time.Sleep(2500 * time.Millisecond)
			assert.EqualValues(t, 2*time.Second, c.coldNanos.Load())
			end(answered)
			synctest.Wait()
			assert.EqualValues(t, want, c.coldNanos.Load())
		})
	}
}
