package link

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOtherWorkGivesWayToTheStartOfARush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Server
		waited := func() float64 {
			start := time.Now()
			s.GiveWay()
			return time.Since(start).Seconds()
		}
		rushFor := func(d time.Duration) {
			go func() {
				for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Millisecond) {
					s.rush.note(time.Now())
				}
			}()
			synctest.Wait()
		}
		slack := 2 * rushLull.Seconds()
		assert.Zero(t, waited())
		rushFor(time.Second)
		assert.InDelta(t, 1, waited(), slack)

		time.Sleep(2 * rushGap)
		rushFor(time.Minute)
		assert.InDelta(t, maxRush.Seconds(), waited(), slack)
		time.Sleep(time.Minute / 2)
		assert.Zero(t, waited(), "during a stream")
		time.Sleep(time.Minute)
	})
}
