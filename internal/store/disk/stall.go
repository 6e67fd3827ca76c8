package disk

import (
	"errors"
	"fmt"
	"time"
)

// stallLimit is how long a batch may take before its writes count as failed. Their
// readers then go to another store, which they never would from one that still answers.
const stallLimit = 6 * time.Second

var errStuck = errors.New("stuck")

// watched runs a batch, and tells its writes the outcome. While it has stalled, the
// writes that queue behind it fail too.
func (d *Disk) watched(l *lane, batch []write, run func() error) {
	over := make(chan struct{})
	watch := time.AfterFunc(stallLimit, func() {
		d.stalls.Add(1) // First, so that those who ask again are refused.
		defer d.stalls.Add(-1)
		for writes := batch; ; writes = l.drain() {
			answer(writes, d.stallError())
			select {
			case <-over:
				return
			case <-d.ctx.Done():
				return
			case <-time.After(pollInterval):
			}
		}
	})
	err := run()
	inTime := watch.Stop()
	if !inTime && err == nil {
		d.lateBatches.Add(1)
	}
	if close(over); inTime {
		answer(batch, err)
	}
}

func (d *Disk) stallError() error {
	return fmt.Errorf("a write to %s has been %w for over %s", d.dir, errStuck, stallLimit)
}

func answer(batch []write, err error) {
	for _, wr := range batch {
		wr.done(err)
	}
}
