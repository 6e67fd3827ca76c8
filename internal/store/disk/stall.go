package disk

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// stallLimit is how long a batch may go without progress before its writes count as failed. Their
// readers then go to another store, which they never would from one that still answers.
//
// The whole batch may take longer: it can be three syncs and an eviction. Failing
// those would have a site of busy disks fetch and write everything again.
const stallLimit = 6 * time.Second

var errStuck = errors.New("stuck")

// progress is when some work last finished a step.
type progress struct{ last atomic.Pointer[time.Time] }

func (p *progress) step() { p.last.Store(new(time.Now())) }

func (p *progress) idle() time.Duration {
	return time.Since(*cmp.Or(p.last.Load(), &time.Time{}))
}

// idle counts the evictor's steps as the writer's, while that waits for room.
func (w *writer) idle() time.Duration {
	idle := w.progress.idle()
	if w.awaitsRoom.Load() {
		idle = min(idle, w.d.space.removal.idle())
		for _, carrier := range w.d.carry {
			idle = min(idle, carrier.progress.idle())
		}
	}
	return idle
}

// reserve is space.reserve for a watched batch.
func (w *writer) reserve(n int64) error {
	w.awaitsRoom.Store(true)
	defer w.awaitsRoom.Store(false)
	defer w.progress.step()
	return w.d.space.reserve(n)
}

// watched runs a batch, and tells its writes the outcome. While it has stalled, the
// writes that queue behind it fail too.
func (w *writer) watched(l *lane, batch []write, run func() error) {
	d, over := w.d, make(chan struct{})
	var answered atomic.Bool
	lasts := func(wait time.Duration) bool {
		select {
		case <-over:
		case <-time.After(wait):
			return true
		}
		return false
	}
	w.progress.step()
	watch := time.AfterFunc(stallLimit, func() {
		for idle := w.idle(); idle < stallLimit; idle = w.idle() {
			if !lasts(stallLimit - idle) {
				return
			}
		}
		if answered.Swap(true) {
			return
		}
		d.stalls.Add(1) // First, so that those who ask again are refused.
		defer d.stalls.Add(-1)
		answer(batch, d.stallError())
		for d.ctx.Err() == nil && lasts(pollInterval) {
			answer(l.drain(), d.stallError())
		}
	})
	err := run()
	watch.Stop()
	inTime := !answered.Swap(true)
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
