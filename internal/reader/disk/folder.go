package disk

import (
	"sync/atomic"
	"time"

	"farsnap/internal/model/evict"
)

// folder is the cache on one disk, while that is in use. Only the drive's goroutine changes it.
type folder struct {
	drive  *drive
	porter *hired
	secret uint64
	policy *evict.Policy[*segment]

	share, segmentSize int64
	free               int64 // on its file system, after the last write or upkeep
	segments           map[*segment]struct{}
	open               [lanes]*segment // take the next writes
	freeing            freeing
	lastSerial         uint64

	used, rows atomic.Int64
	room       atomic.Int64 // what it may hold now
	spare      atomic.Int64 // what it takes before it counts as full
}

// openFolder locks a drive's folder, and lists its blocks in the index.
func openFolder(d *drive) (*folder, error) {
	opened, err := d.porter.do(openOrder{d.dir, d.cache.options.Deployment[:], d.cache.mended()})
	if err != nil {
		return nil, err
	}
	f := &folder{drive: d, porter: d.porter, secret: opened.Secret, free: opened.Free, segments: map[*segment]struct{}{}}
	f.takeShare(opened.Total)
	for _, found := range opened.Segments {
		f.load(found)
	}
	return f, nil
}

// load deletes a segment that it can't use.
func (f *folder) load(found listed) {
	f.drive.watch.upkeep.begin()
	f.lastSerial = found.Serial
	seg := &segment{folder: f, serial: found.Serial}
	loaded, err := f.porter.do(loadOrder(found))
	if rows := seg.parseRows(loaded.Rows, min(found.Size, maxSegmentSize)); err != nil || len(rows) == 0 {
		_ = seg.delete() // The next start tries again.
	} else {
		f.adopt(seg)
		f.grow(seg, 0, rows, found.Size)
	}
}

func (f *folder) adopt(seg *segment) {
	add := f.policy.Add
	if seg.lane() == spareLane {
		add = f.policy.AddSpare
	}
	seg.unit, f.segments[seg] = add(seg), struct{}{}
	f.drive.cache.index.enrol(seg)
}

func (f *folder) grow(seg *segment, job evict.Job, rows []row, bytes int64) {
	seg.size, seg.rows = seg.size+bytes, seg.rows+int64(len(rows))
	f.used.Add(bytes)
	f.rows.Add(int64(len(rows)))
	f.spare.Add(-bytes)
	f.policy.Wrote(seg.unit, job, int64(len(rows)), bytes)
	f.drive.cache.index.add(seg, rows)
}

func (f *folder) forget(seg *segment) {
	if seg == f.open[seg.lane()] {
		f.open[seg.lane()] = nil
	}
	seg.gone.Store(true)
	f.drive.cache.index.remove(seg)
	f.policy.Remove(seg.unit)
	delete(f.segments, seg)
	f.used.Add(-seg.size)
	f.rows.Add(-seg.rows)
}

func (f *folder) close() {
	for seg := range f.segments {
		f.forget(seg)
	}
}

func (f *folder) write(b *batch) error {
	size := int64(len(b.pages))
	if err := f.makeRoom(size); err != nil {
		return err
	}
	if open := f.open[b.lane]; open == nil || open.size+size > f.segmentSize {
		f.lastSerial = (f.lastSerial/uint64(lanes)+1)*uint64(lanes) + uint64(b.lane)
		seg := &segment{folder: f, serial: f.lastSerial}
		f.adopt(seg)
		f.open[b.lane] = seg
	}
	seg := f.open[b.lane]
	for i := range b.rows {
		b.rows[i].extent += extent(seg.size / pageSize)
	}
	written, err := f.change(appendOrder{seg.serial, seg.size, b.slot, len(b.pages), seg.formatRows(b.rows)})
	if err != nil {
		if f.open[b.lane] = nil; seg.size == 0 {
			f.forget(seg)
			_ = seg.delete() // The next start tries again.
		}
		return err
	}
	f.free = written.Free
	f.grow(seg, b.job, b.rows, size)
	writtenBytes.Add(float64(size))
	return nil
}

// change gives an order that writes pages, and notes the disk's pace.
func (f *folder) change(o order) (answer, error) {
	began := time.Now()
	if fault := f.drive.cache.options.writeFault; fault != nil {
		if err := fault(); err != nil {
			return answer{}, err
		}
	}
	delay := time.Since(began)
	a, err := f.porter.do(o)
	pace := &f.drive.writeNanos
	pace.Add((int64(delay+a.Took) - pace.Load()) / maxQueued)
	return a, err
}
