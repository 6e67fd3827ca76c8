package disk

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

const (
	batchSize = 4 * maxPages * pageSize
	// maxQueued bounds the batches that wait for the disks, which have equal parts of that.
	maxQueued = 128
	// A patient caller waits up to roomWait for a disk that has lately written a batch in fastWrite.
	roomWait, fastWrite = 100 * time.Millisecond, 4 * time.Millisecond
)

// batch is blocks that are written together.
type batch struct {
	folder  *folder
	lane    lane
	slot    int // in the shared memory
	pages   []byte
	rows    []row
	job     evict.Job // of the last
	began   time.Time
	filling sync.WaitGroup // the callers that are still copying into it
}

// Care is how much it matters that a block is kept.
type Care int

const (
	// Hasty blocks are left out if the disks can't keep up.
	Hasty Care = iota
	// Patient ones make the caller go at the disks' pace, if those are fast.
	Patient
	// Spare ones are hasty, and take only room that no running job needs.
	Spare
)

// write is a block on its way into a batch.
type write struct {
	job           evict.Job
	name          name
	data, trailer []byte
	form          extent
	lane          lane
}

func (c *Cache) newWrite(job evict.Job, frame block.Frame) write {
	w := write{job: job, name: c.nameOf(frame.ID()), data: frame, form: packed}
	if !frame.Compressed() && len(frame) == block.HeaderSize+frame.ID().Len() {
		w.data, w.form = frame[block.HeaderSize:], 0
	}
	return w
}

func (w write) size() int64 { return int64(pagesFor(len(w.data)+len(w.trailer)) * pageSize) }

// Put offers a checked frame that a job has fetched. It takes a copy.
func (c *Cache) Put(job evict.Job, frame block.Frame, care Care) {
	if c == nil {
		return
	}
	w := c.newWrite(job, frame)
	if _, found := c.find(w.name); found {
		return
	} else if care == Spare {
		w.lane = spareLane
		c.putIfRoom(w)
	} else if f, full := c.folderFor(w.name, w.size()); f == nil {
		droppedBytes.Add(float64(w.size()))
	} else if f.admits(job, w.name, w.size(), full) {
		if care == Patient {
			f.drive.awaitRoom()
		}
		f.enqueue(w)
	}
}

func (f *folder) admits(job evict.Job, n name, size int64, full bool) bool {
	admitted := f.policy.Miss(n.key, job, size, full)
	if !admitted {
		passedBytes.Add(float64(size))
	}
	return admitted
}

// putIfRoom displaces nothing that a running job has used.
func (c *Cache) putIfRoom(w write) {
	f, full := c.folderFor(w.name, w.size())
	if f != nil && full {
		_, unwanted := f.policy.Victim()
		full = !unwanted
	}
	if !full {
		f.enqueue(w)
	}
}

// folderFor returns the first folder with room, or else the first that works. The order depends on the block.
func (c *Cache) folderFor(n name, size int64) (first *folder, full bool) {
	for i := range c.drives {
		d := c.drives[(n.seed>>1+uint64(i))%uint64(len(c.drives))]
		if f := d.folder.Load(); f == nil || !d.writable.Load() || d.watch.resting.Load() || d.watch.upkeep.overdue(patience) {
			continue
		} else if f.spare.Load()-d.queued.Load() >= size {
			return f, false
		} else if first == nil {
			first = f
		}
	}
	return first, true
}

// awaitRoom leaves half of the queue for callers that can't wait.
func (d *drive) awaitRoom() {
	hasRoom := func() bool { return d.queued.Load() < maxQueued/2*batchSize/int64(len(d.cache.drives)) }
	if !hasRoom() && d.writeNanos.Load() < int64(fastWrite) {
		d.mu.AwaitFor(context.Background(), roomWait, hasRoom)
	}
}

func (f *folder) enqueue(w write) {
	d, size := f.drive, int(w.size())
	d.mu.Lock()
	b := d.batchForLocked(f, w.lane, size)
	if b == nil {
		d.mu.Unlock()
		droppedBytes.Add(float64(size))
		return
	}
	at := len(b.pages)
	b.pages, b.job = b.pages[:at+size], w.job
	b.rows = append(b.rows, row{w.name.key, newExtent(at/pageSize, size/pageSize, w.form)})
	pages := b.pages[at:]
	d.queued.Add(int64(size))
	b.filling.Add(1)
	d.mu.Unlock()
	encodePages(pages, w.data, w.trailer, f.seedOf(w.name, w.form))
	b.filling.Done()
}

// queueShares is how long the queue may be for each lane. Spare blocks make no patient caller wait.
var queueShares = [lanes]int{mainLane: maxQueued, spareLane: maxQueued / 4}

// batchForLocked returns a batch with that much room, or nil if the queue is full.
func (d *drive) batchForLocked(f *folder, l lane, size int) *batch {
	if b := d.open[l]; b != nil && b.folder == f && len(b.pages)+size <= batchSize {
		return b
	} else if len(d.queue) > queueShares[l]/len(d.cache.drives) {
		return nil
	}
	slot, _ := d.shared.batches.take() // There is one for each place in the queue, and one that is being written.
	b := &batch{folder: f, lane: l, slot: slot, pages: d.shared.batch(slot)[:0], began: time.Now()}
	d.queue, d.open[l] = append(d.queue, b), b
	monitor.Signal(d.wake)
	return b
}

func (d *drive) takeBatch(wait time.Duration) *batch {
	d.mu.Lock()
	if len(d.queue) == 0 {
		d.mu.Unlock()
		return nil
	}
	b := d.queue[0]
	if d.open[b.lane] == b {
		if left := wait - time.Since(b.began); left > 0 && len(d.queue) <= int(lanes) {
			d.mu.Unlock()
			d.due.Reset(left)
			return nil
		}
		d.open[b.lane] = nil
	}
	d.queue[0], d.queue = nil, d.queue[1:]
	d.mu.Unlock()
	b.filling.Wait()
	return b
}

func (d *drive) recycle(b *batch) {
	d.mu.Update(func() { d.queued.Add(-int64(len(b.pages))) })
	d.shared.batches.give(b.slot)
}
