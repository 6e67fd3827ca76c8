package admit

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnderStrainStreamsAndPrefetchGetFewTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		delay.Store(int64(strainedDelay))
		g := NewGate(func() time.Duration { return time.Duration(delay.Load()) })
		ctx, cancel := context.WithCancel(t.Context())
		var entered [lanes]atomic.Int64
		for lane := range lanes {
			for range 2 * wideTurns {
				go func() {
					if g.Enter(ctx, lane) == nil {
						entered[lane].Add(1)
					}
				}()
			}
		}
		synctest.Wait()
		cores := runtime.GOMAXPROCS(0)
		assert.EqualValues(t, min(strainedTurns*cores, wideTurns), entered[Prefetch].Load())
		assert.EqualValues(t, min(strainedTurns*cores, wideTurns), entered[Stream].Load())
		assert.EqualValues(t, wideTurns, entered[Begun].Load())
		assert.EqualValues(t, wideTurns, entered[Waited].Load())

		delay.Store(0)
		g.Leave(Prefetch)
		synctest.Wait()
		assert.EqualValues(t, wideTurns+1, entered[Prefetch].Load())

		cancel()
		synctest.Wait()
		for lane := range lanes {
			assert.Zero(t, g.lanes[lane].line.Len())
		}
		assert.Equal(t, wideTurns, g.lanes[Prefetch].taken, "those that gave up have no turn")
	})
}

func TestCreditFallsUnderStrainAndReturnsWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		b := NewBank(func() time.Duration { return delay })
		after := func(d time.Duration) int {
			for range d / step {
				time.Sleep(step)
				b.Credit()
			}
			return b.Credit()
		}
		defer b.Lend("a", 10_000)()
		defer b.Lend("a", 10_000)()
		repaid := b.Lend("b", 10_000)
		require.Equal(t, mostBlocks/2, after(time.Second))
		delay = strainedDelay
		assert.Equal(t, leastBlocks/2, after(2*time.Second))
		repaid()
		delay = 0
		assert.Equal(t, mostBlocks, after(3*time.Second))
	})
}
