package disk

import (
	"context"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
)

const (
	// upkeepInterval is how often a drive looks at its folder and its free space, and tries again after a failure.
	upkeepInterval = time.Second
	// batchWait is how long a batch that isn't full waits for more blocks.
	batchWait = 20 * time.Millisecond

	remedy = "jobs read from the stores meanwhile; root must mend that disk, or take it out of agent.disk.dirs"
	// A process keeps its locks and ports until its last call has returned.
	hangRemedy = "jobs read from the stores meanwhile; don't restart the agent, since no other can start while the disk hangs: root must mend that disk, or take it out of agent.disk.dirs and reboot"
)

// drive is one of the cache's directories. One goroutine makes all of its calls but reads,
// so a disk that hangs stops nothing else.
type drive struct {
	cache      *Cache
	dir        string
	watch      *watch
	folder     atomic.Pointer[folder] // nil while it can't be opened
	writable   atomic.Bool
	damage     damage
	writeNanos atomic.Int64 // for a batch, on a moving average

	mu     monitor.Monitor
	queue  []*batch
	open   [lanes]*batch // of those, the ones that take more
	queued atomic.Int64  // bytes
	wake   chan struct{}
	due    *time.Timer // wakes it for a batch that isn't full
}

func newDrive(c *Cache, dir string) *drive {
	d := &drive{cache: c, dir: dir, watch: newWatch(), wake: make(chan struct{}, 1)}
	d.due = time.AfterFunc(batchWait, func() { monitor.Signal(d.wake) })
	return d
}

func (d *drive) run(ctx context.Context, loaded func()) {
	d.upkeep()
	loaded()
	upkeep := time.NewTicker(upkeepInterval)
	defer upkeep.Stop()
	for ctx.Err() == nil {
		select {
		case <-upkeep.C:
			d.upkeep()
		case <-d.wake:
			if d.writeNext(batchWait) {
				monitor.Signal(d.wake)
			}
		case <-ctx.Done():
		}
	}
	for d.writeNext(0) {
		d.writable.Store(false)
	}
	d.detach()
}

// upkeep opens the folder if need be, and gives way to the file system's other users.
func (d *drive) upkeep() {
	d.watch.upkeep.begin()
	defer d.watch.upkeep.end()
	f := d.folder.Load()
	if f == nil || f.replaced() {
		if f != nil && f.outOfReach() {
			_, _ = empty(f.root) // Its disk may be gone.
		}
		d.detach()
		var err error
		if f, err = openFolder(d); err != nil {
			d.note(err)
			return
		}
		d.folder.Store(f)
	}
	err := f.makeRoom(pageSize)
	if err == nil && !d.writable.Load() {
		err = f.probe()
	}
	d.note(err)
}

func (d *drive) detach() {
	d.writable.Store(false)
	if f := d.folder.Swap(nil); f != nil {
		f.close()
	}
	d.damage.forget()
}

func (d *drive) note(err error) {
	d.cache.failures.Note("keep a cache in "+d.dir, remedy, err)
	d.writable.Store(err == nil)
}

// writeNext writes the oldest batch if it is full or has waited so long, and reports whether there was one.
func (d *drive) writeNext(wait time.Duration) bool {
	b := d.takeBatch(wait)
	if b == nil {
		return false
	}
	defer d.recycle(b)
	if f := d.folder.Load(); f == b.folder {
		d.watch.upkeep.begin()
		defer d.watch.upkeep.end()
		began := time.Now()
		err := f.write(b)
		d.writeNanos.Add((int64(time.Since(began)) - d.writeNanos.Load()) / maxQueued)
		if err != nil {
			droppedBytes.Add(float64(len(b.pages)))
			d.note(err)
		}
	}
	return true
}
