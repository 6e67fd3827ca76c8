package disk

import (
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

// scrubRest is how many times as long as a read took the scrub then leaves the disk to others.
const scrubRest = 3

// scrub reads every frame once in each Options.Scrub, so that damage is found while the other copy is
// sound. A segment's salt gives its moment by the wall clock, so a restart puts nothing off but what fell due meanwhile.
func (d *Disk) scrub() {
	period := d.opts.Scrub
	for last := time.Now(); monitor.Sleep(d.ctx, min(period/4, time.Minute)); {
		now := time.Now()
		for _, seg := range d.space.all() {
			if lap := func(t time.Time) int64 { return (t.UnixNano() + int64(seg.salt%uint64(period))) / int64(period) }; lap(last) != lap(now) {
				d.scrubSegment(seg)
			}
		}
		last = now
	}
}

func (d *Disk) scrubSegment(seg *segment) {
	rows, _, _ := d.rows(seg)
	var listed uint32
	var buf []byte
	for _, r := range rows {
		if began := time.Now(); d.isAt(seg, r) {
			buf, _, _ = d.get(fromDevice(buf), r.id)
			if listed++; !monitor.Sleep(d.ctx, scrubRest*time.Since(began)) {
				return
			}
		}
	}
	// Without a table, damaged frames are left out of the rows, and only the index can name them.
	var unseen bool
	d.edit(func(x *index) { unseen = x.extents[seg.salt].blocks > listed })
	if unseen && d.space.writerOf(seg) == nil {
		d.eachListing(func(id block.ID, at location) {
			if at.salt == seg.salt {
				buf, _, _ = d.get(fromDevice(buf), id)
			}
		})
	}
}
