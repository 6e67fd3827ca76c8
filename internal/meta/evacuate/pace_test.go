package evacuate

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/store"
)

// slowStores take as many seconds for a call as its move's number.
type slowStores struct {
	Stores
	calls atomic.Int64 // under way
}

func (s *slowStores) Keep(ctx context.Context, move store.Move, _ []block.ID, _ func(error)) (store.Shortfall, error) {
	s.calls.Add(1)
	defer s.calls.Add(-1)
	monitor.Sleep(ctx, time.Duration(move.Number)*time.Second)
	return store.Shortfall{}, nil
}

func TestMoreCallsBeginOnlyIfNoneEnds(t *testing.T) {
	const atOnce = blocksAtOnce / maxBatchBlocks
	for seconds, want := range map[int64]int64{2: atOnce, 1000: 3 * atOnce} {
		synctest.Test(t, func(t *testing.T) {
			stores := &slowStores{}
			paced := pace(stores)
			for range 100 {
				go func() {
					_, _ = paced.Keep(t.Context(), store.Move{Number: seconds}, make([]block.ID, maxBatchBlocks), nil)
				}()
			}
			time.Sleep(2*turn + time.Second/2)
			synctest.Wait()
			assert.Equal(t, want, stores.calls.Load())
		})
	}
}
