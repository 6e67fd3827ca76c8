package disk

import (
	"fmt"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
)

const (
	// hangLimit is how long a disk may answer no read before others take its readers. It is
	// under the time after which a reader moves on, so that the next store doesn't wait as well.
	hangLimit = 3 * time.Second
	watchTick = 250 * time.Millisecond
)

// reads bounds and times the reads under way. Time is counted in the watcher's ticks, so a
// pause of this process isn't held against the disk.
type reads struct {
	free     chan int // slots
	now      atomic.Int64
	began    [maxReads]atomic.Int64 // zero while the slot is free
	answered atomic.Int64           // when a frame's read last ended
	longest  atomic.Int64           // the age of the oldest, at the last tick
}

func (r *reads) init() {
	r.free = make(chan int, maxReads)
	for slot := range maxReads {
		r.free <- slot
	}
	r.now.Store(1)
}

func (r *reads) begin() (slot int) {
	slot = <-r.free
	r.began[slot].Store(r.now.Load())
	return slot
}

func (r *reads) end(slot int) {
	r.answered.Store(r.now.Load())
	r.endProbe(slot)
}

// endProbe ends what the kernel may have answered from its caches, and so shows no health.
func (r *reads) endProbe(slot int) {
	r.began[slot].Store(0)
	r.free <- slot
}

func (d *Disk) watchReads() {
	r := &d.reads
	for monitor.Sleep(d.ctx, watchTick) {
		now, longest := r.now.Add(int64(watchTick)), int64(0)
		for slot := range r.began {
			if began := r.began[slot].Load(); began != 0 {
				longest = max(longest, now-began)
			}
		}
		r.longest.Store(longest)
	}
}

// Hung reports whether reads are waiting, and none has ended for some seconds.
func (d *Disk) Hung() bool {
	r := &d.reads
	return r.longest.Load() > int64(hangLimit) && r.now.Load()-r.answered.Load() > int64(hangLimit)
}

func (d *Disk) stuckRead() error {
	if d.Hung() || d.reads.longest.Load() > int64(stallLimit) {
		return fmt.Errorf("a read of %s is stuck", d.dir)
	}
	return nil
}
