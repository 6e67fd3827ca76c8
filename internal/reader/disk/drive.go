package disk

import (
	"context"
	"errors"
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
)

// drive is one of the cache's directories. One goroutine gives its porter all orders,
// so a disk that hangs stops nothing else.
type drive struct {
	cache      *Cache
	dir        string
	watch      *watch
	shared     *shared                // set before its first folder
	porter     *hired                 // nil while none runs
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
	d := &drive{cache: c, dir: dir, watch: &watch{}, wake: make(chan struct{}, 1)}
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
	d.dismiss()
}

// upkeep opens the folder if need be, and gives way to the file system's other users.
func (d *drive) upkeep() {
	d.watch.upkeep.begin()
	defer d.watch.upkeep.end()
	f, err := d.attach()
	if err == nil {
		err = f.makeRoom(pageSize)
	}
	if err == nil && !d.writable.Load() {
		_, err = f.change(probeOrder{})
	}
	if errors.Is(err, errPorterGone) {
		d.dismiss()
	}
	d.note(err)
	if s := d.shared; s != nil {
		s.rooms.trim(s.room)
		s.batches.trim(s.batch)
	}
}

// attach returns the folder that the directory has now.
func (d *drive) attach() (f *folder, err error) {
	if f = d.folder.Load(); f != nil {
		looked, err := d.porter.do(lookOrder{d.cache.mended()})
		if err != nil {
			return nil, err
		} else if !looked.Replaced {
			f.free = looked.Free
			return f, nil
		}
		d.detach()
	}
	if d.shared == nil {
		if d.shared, err = newShared(); err != nil {
			return nil, err
		}
		d.watch.shared.Store(d.shared)
	}
	if d.porter == nil {
		if d.porter, err = hire(d.cache.options.Porter(d.dir), d.shared); err != nil {
			return nil, err
		}
	}
	if f, err = openFolder(d); err == nil {
		d.folder.Store(f)
	}
	return f, err
}

func (d *drive) dismiss() {
	if d.detach(); d.porter != nil {
		d.porter.dismiss(d.shared.memory)
		d.porter = nil
	}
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
		if err := f.write(b); err != nil {
			droppedBytes.Add(float64(len(b.pages)))
			d.note(err)
		}
	}
	return true
}
