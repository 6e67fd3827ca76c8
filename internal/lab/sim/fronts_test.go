package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/monitor"
)

func TestAFrontTakesAnothersRegionOnlyOnceItHasLeftThatOneBehind(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 1e6}, func(r rig) {
		files := r.workers[0].files
		taken := func(worker int) int64 { return r.workers[worker].view.Stats().Prefetch.Region.FetchedBytes }
		r.readAll(0, files[:100])
		go func() {
			for i := 100; monitor.Sleep(r.ctx, time.Second/2); i++ {
				_, _ = r.workers[0].view.ReadAt(r.ctx, files[i], make([]byte, 1), 0) // The last meets the rig's end.
			}
		}()
		time.Sleep(5 * time.Second)
		assert.Positive(t, taken(0))
		r.readAll(1, files[:1500])
		assert.Zero(t, taken(1))
		r.readAll(1, files[1500:3000])
		time.Sleep(2 * time.Second)
		r.readAll(1, files[3000:])
		assert.Positive(t, taken(1))
	})
}

func TestAFrontWithoutTheRegionFollowsOnceItIsPassed(t *testing.T) {
	withRig(t, Scenario{Workers: 2, Files: 1e6}, func(r rig) {
		files := r.workers[0].files
		r.readAll(0, files[:100])
		go func() {
			for i := 0; monitor.Sleep(r.ctx, time.Second/4); i++ {
				if i < 40 {
					r.readAll(0, files[100+i:][:1])
				}
			}
		}()
		time.Sleep(5 * time.Second)
		r.readAll(1, files[:300])
		r.readAll(0, files[:2000])
		time.Sleep(time.Second / 4)
		before := r.workers[1].view.Stats().StoreWaits
		r.readAll(1, files[300:2000])
		assert.Less(t, r.workers[1].view.Stats().StoreWaits-before, int64(400))
	})
}
