package disk

import (
	"errors"
	"fmt"
	"time"

	"farsnap/internal/base/monitor"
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
		err := fmt.Errorf("a write to %s has been %w for over %s", d.dir, errStuck, stallLimit)
		d.failure.Store(&err) // First, so that those who ask again are refused.
		for answer(batch, err); monitor.Sleep(d.ctx, pollInterval); {
			select {
			case <-over:
				d.failure.CompareAndSwap(&err, nil)
				return
			default:
				d.failure.Store(&err)
				answer(l.drain(), err)
			}
		}
	})
	err := run()
	close(over)
	if watch.Stop() {
		answer(batch, err)
	}
}

func answer(batch []write, err error) {
	for _, wr := range batch {
		wr.done(err)
	}
}
