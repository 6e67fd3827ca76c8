package strain

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueueForTheCoresShowsAndPasses(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var m Meter
	var over atomic.Bool
	var work sync.WaitGroup
	for range 50 {
		work.Go(func() {
			for !over.Load() {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
					over.Load()
				}
				runtime.Gosched()
			}
		})
	}
	require.Eventually(t, func() bool { return m.Now() >= 40*time.Millisecond }, time.Minute, interval)
	over.Store(true)
	work.Wait()
	require.Eventually(t, func() bool {
		now, peak := m.Delay()
		return now < interval && peak > now
	}, time.Minute, interval)
}
