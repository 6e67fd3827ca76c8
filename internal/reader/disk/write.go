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
	pages   []byte
	rows    []row
	job     evict.Job // of the last
	began   time.Time
	filling sync.WaitGroup // the callers that are still copying into it
}

var batches = sync.Pool{New: func() any { return &batch{pages: alignedPages(batchSize / pageSize)[:0]} }}

// Put offers a checked frame that a job has fetched. It takes a copy. What the disks can't keep up
// with is left out, unless the caller is patient and they are fast. It then goes at their pace.
func (c *Cache) Put(job evict.Job, frame block.Frame, patient bool) {
	if c == nil {
		return
	}
	id := frame.ID()
	n := c.nameOf(id)
	if _, found := c.find(n); found {
		return
	}
	data, packed := []byte(frame), frame.Compressed() || len(frame) == block.HeaderSize
	if !packed {
		data = frame[block.HeaderSize:]
	}
	size := int64(pagesFor(len(data)) * pageSize)
	switch f, full := c.folderFor(n, size); {
	case f == nil || !packed && len(data) != id.Len():
		droppedBytes.Add(float64(size))
	case f.policy.Miss(n.key, job, size, full):
		if patient {
			f.drive.awaitRoom()
		}
		f.drive.enqueue(f, job, n, data, packed)
	default:
		passedBytes.Add(float64(size))
	}
}

// keepUnpacked writes a block again, unless that would displace what a running job has used.
func (c *Cache) keepUnpacked(job evict.Job, n name, contents []byte) {
	f, full := c.folderFor(n, int64(len(contents)))
	if f == nil {
		return
	} else if full {
		if _, unwanted := f.policy.Victim(); !unwanted {
			return
		}
	}
	f.drive.enqueue(f, job, n, contents, false)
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

func (d *drive) enqueue(f *folder, job evict.Job, n name, data []byte, packed bool) {
	count, packedPages := pagesFor(len(data)), 0
	if packed {
		packedPages = count
	}
	d.mu.Lock()
	b := d.batchForLocked(f, count*pageSize)
	if b == nil {
		d.mu.Unlock()
		droppedBytes.Add(float64(count * pageSize))
		return
	}
	at := len(b.pages)
	b.pages, b.job = b.pages[:at+count*pageSize], job
	b.rows = append(b.rows, row{n.key, newExtent(int64(at/pageSize), packedPages)})
	pages := b.pages[at:]
	d.queued.Add(int64(len(pages)))
	b.filling.Add(1)
	d.mu.Unlock()
	encodePages(pages, data, n.seed^f.secret)
	b.filling.Done()
}

// batchForLocked returns a batch with that much room, or nil if the queue is full.
func (d *drive) batchForLocked(f *folder, size int) *batch {
	if n := len(d.queue); n > 0 && d.queue[n-1].folder == f && len(d.queue[n-1].pages)+size <= batchSize {
		return d.queue[n-1]
	} else if n > maxQueued/len(d.cache.drives) {
		return nil
	}
	b := batches.Get().(*batch)
	b.folder, b.began, d.queue = f, time.Now(), append(d.queue, b)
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
	if left := wait - time.Since(b.began); left > 0 && len(d.queue) == 1 {
		d.mu.Unlock()
		d.due.Reset(left)
		return nil
	}
	d.queue[0], d.queue = nil, d.queue[1:]
	d.mu.Unlock()
	b.filling.Wait()
	return b
}

func (d *drive) recycle(b *batch) {
	d.mu.Update(func() { d.queued.Add(-int64(len(b.pages))) })
	b.folder, b.pages, b.rows = nil, b.pages[:0], b.rows[:0]
	batches.Put(b)
}
