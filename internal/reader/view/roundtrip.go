package view

import (
	"sync/atomic"
	"time"

	"farsnap/internal/rpc/site"
)

// roundTrip is the least time in which one of a view's calls has had something cross the link, or zero.
// A longer one has queued, and a window that grew with it would only lengthen the queue.
type roundTrip struct{ nanos atomic.Int64 }

func (r *roundTrip) note(outcome site.Outcome, took time.Duration) {
	if old := r.nanos.Load(); outcome.PulledBytes > 0 && (old == 0 || int64(took) < old) {
		r.nanos.CompareAndSwap(old, int64(took))
	}
}

func (r *roundTrip) get() time.Duration { return time.Duration(r.nanos.Load()) }
