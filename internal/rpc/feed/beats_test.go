package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/testenv"
)

func TestEachChildHearsOneHeartbeatHoweverManyPacksItWaitsFor(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		const calls, intervals = 20, 100
		b, landed := newBeats(&world{}), make(chan struct{})
		var heard [2]atomic.Int64
		var waiting sync.WaitGroup
		for caller := range heard {
			for call := range calls {
				waiting.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(call+1)*10*heartbeatInterval+hop)
					defer cancel()
					err := b.await(ctx, landed, uint64(caller), func() error { heard[caller].Add(1); return nil })
					assert.Equal(t, call >= intervals/10-1, err == nil)
				})
			}
		}
		time.Sleep(intervals * heartbeatInterval)
		close(landed)
		waiting.Wait()
		for caller := range heard {
			assert.InDelta(t, intervals+calls, heard[caller].Load(), intervals/10+2)
		}
		assert.Empty(t, b.children)
	})
}
