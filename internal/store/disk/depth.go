package disk

import (
	"cmp"
	"time"
)

const (
	// maxQueueing is how much longer than its best a full batch may take, or twice as long if that is more.
	// A small file's write and sync each wait that long in the device's queue.
	maxQueueing = 3 * time.Millisecond
	// The best time is forgotten after one to two times bestBatches, as a device may slow down for good.
	bestBatches = 4096
	// depthStep is what one batch changes the depth by.
	depthStep = 0.125
)

// depth is how many writers may take batches that nobody waits for. A device that is slow to answer
// but works in parallel needs them all. On one that is saturated, more only lengthen its queue.
type depth struct {
	writers        float64
	best, nextBest time.Duration
	batches        int
}

// observe takes the time of a full batch.
func (d *depth) observe(took time.Duration) {
	d.best, d.nextBest = min(cmp.Or(d.best, took), took), min(cmp.Or(d.nextBest, took), took)
	if took > d.best+max(maxQueueing, d.best) {
		d.writers = max(d.writers-depthStep, 1)
	} else {
		d.writers = min(d.writers+depthStep, bulkWriters)
	}
	d.batches++
	if d.batches == bestBatches {
		d.best, d.nextBest, d.batches = d.nextBest, 0, 0
	}
}
