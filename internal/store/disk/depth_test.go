package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/block"
)

func TestDepthFollowsTheDevice(t *testing.T) {
	const ms = time.Millisecond
	// play returns the mean number of writers, once that has settled.
	play := func(d *depth, batches int, took func(writers time.Duration) time.Duration) (mean float64) {
		for i := range batches + 100 {
			d.observe(took(time.Duration(d.writers)))
			if i >= batches {
				mean += float64(int(d.writers)) / 100
			}
		}
		return mean
	}
	parallel := func(latency time.Duration) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return latency }
	}
	assert.InDelta(t, bulkWriters, play(&depth{writers: 1}, 100, parallel(20*ms)), 0.01, "slow to answer, but parallel")
	assert.InDelta(t, bulkWriters, play(&depth{writers: 1}, 100, func(n time.Duration) time.Duration { return n * ms / 2 }), 0.01, "serial, but fast")
	assert.InDelta(t, 2.5, play(&depth{writers: 1}, 100, func(n time.Duration) time.Duration { return n * 5 * ms }), 0.1, "serial and slow, and never left idle")

	d := &depth{writers: bulkWriters}
	play(d, 100, parallel(ms))
	assert.InDelta(t, 1, play(d, 100, parallel(10*ms)), 0.01, "others fill its queue")
	assert.InDelta(t, bulkWriters, play(d, 2*bestBatches, parallel(10*ms)), 0.01, "it has slowed down for good")
}

func TestDepthHoldsBackOnlyWhatNobodyWaitsFor(t *testing.T) {
	l := newLane(maxBatchBytes)
	for range 100 {
		l.push(write{frame: make([]byte, block.MaxFrameSize)}, Bulk)
	}
	l.take()
	assert.True(t, l.dueLocked())
	l.depth.writers = 1
	assert.False(t, l.dueLocked())
	l.push(write{frame: make([]byte, block.MaxFrameSize)}, Waited)
	assert.True(t, l.dueLocked())
}
