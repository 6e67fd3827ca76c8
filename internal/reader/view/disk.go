package view

import (
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
	"farsnap/internal/reader/disk"
	"farsnap/internal/reader/pool"
	"farsnap/internal/rpc/pb"
)

// UseDisk has the host's views keep contents in a cache on disk, and share that in the pool, unless it is nil.
// A view joins that only after a while, so that its job's start pays nothing for it. It must come before the first view.
func (h *Host) UseDisk(cache *disk.Cache, p *pool.Pool, after time.Duration) {
	h.disk, h.pool, h.poolAfter = cache, p, after
}

// onDisk is a view's use of its worker's disks, and of others'.
type onDisk struct {
	diskJob   evict.Job
	pool      *pool.Member // may be nil
	leavePool func()
	endJob    func() // nil until it has joined
	returning returning
}

func (v *View) joinDisk(poolAfter time.Duration) {
	v.diskJob = pool.JobOf(v.pin.Id)
	v.endJob = v.host.disk.Begin(v.diskJob)
	if v.host.pool != nil && v.pin.Name != "" { // No other worker can join a pin without a name.
		v.pool, v.leavePool = v.host.pool.Join(v.pin.Id, poolAfter)
	}
}

func (v *View) leaveDisk() {
	if v.pool != nil {
		v.leavePool()
	}
	if v.endJob != nil {
		v.endJob()
	}
}

// looksAhead is true of what bypasses the pool. All of a job's workers look ahead to the same program at once, and read
// a fraction of it. Signing and passing on each such block would triple their start.
func (w want) looksAhead() bool { return w.Class == pb.Class_CLASS_LOOK_AHEAD && !w.HydratedOnly }

// isRead is true of what the job is reading, or is about to.
func (w want) isRead(v *View) bool {
	return w.tally == nil || w.tally == &v.stats.readAhead || w.tally == &v.stats.order
}

// keepOnDisk is lent each frame that lands.
func (v *View) keepOnDisk(w want, frame block.Frame) {
	switch {
	case w.pooled && v.pool.IsHome(frame.ID()): // The pool keeps it, with its proof.
	case w.pooled:
		v.host.disk.Put(v.diskJob, frame, disk.Spare)
	case w.isRead(v) || w.HydratedOnly:
		v.host.disk.Put(v.diskJob, frame, disk.Patient)
	default: // A start's feeds and look-ahead wait for no disk.
		v.host.disk.Put(v.diskJob, frame, disk.Hasty)
	}
}

func (v *View) noteArrival(w want, bytes int64) {
	if w.fromPeer {
		v.stats.pool.add(fromPool, bytes)
		v.returning.note(2 * missCost) // The read has been taken for a miss.
	} else {
		v.stats.site.add(fromSite, bytes)
	}
	if v.pool != nil && w.isRead(v) && !v.policies.loading.lasts(time.Now()) {
		v.pool.Took(bytes)
	}
}

func (v *View) copyFromDisk(id block.ID, skip int, into []byte) bool {
	if !v.host.disk.Copy(v.diskJob, id, skip, into) {
		return false
	}
	v.stats.disk.add(fromDisk, int64(min(len(into), id.Len()-skip)))
	v.returning.note(1)
	return true
}

// returning tells whether the disk has most of what a job reads. Such a job asks the stores for the few
// files that have changed, since its list would bring whole packs for each.
type returning struct{ credit atomic.Int32 }

// A read from the disk earns a credit, and one that has to wait spends missCost.
const maxReturning, missCost = 256, 4

func (r *returning) note(change int32) {
	old := r.credit.Load()
	if next := min(max(old+change, 0), maxReturning); next != old {
		r.credit.CompareAndSwap(old, next)
	}
}

// missed notes a read that has to wait, and reports whether it should do without its list.
func (r *returning) missed() bool {
	r.note(-missCost)
	return r.credit.Load() > 0
}
