package view

import (
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
	"farsnap/internal/reader/disk"
)

// UseDisk has the host's views keep contents in a cache on disk. It must come before the first view.
func (h *Host) UseDisk(cache *disk.Cache) { h.disk = cache }

func (v *View) copyFromDisk(id block.ID, skip int, into []byte) bool {
	if !v.host.disk.Copy(evict.Job(v.id), id, skip, into) {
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

// notePack stops a list's packs if the disk had nearly all of this one.
func (v *View) notePack(frames []block.Frame) {
	var all, had int
	for _, frame := range frames {
		id := frame.ID()
		if all += id.Len(); v.host.disk.Has(id) {
			had += id.Len()
		}
	}
	if had > all/8*7 {
		v.returning.note(maxReturning)
		v.follow.Update(v.follow.HadPack)
	}
}
