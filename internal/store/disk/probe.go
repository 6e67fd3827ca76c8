package disk

import (
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

const firstProbe, longestProbe = 100 * time.Millisecond, 5 * time.Second

// WriteFailure says why a frame can't be written just now, if it can't. Whoever heeds
// that needn't try, since the Disk finds out by itself when it is over.
func (d *Disk) WriteFailure() error {
	if d.stalls.Load() > 0 {
		return d.stallError()
	} else if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// probeWrites takes a frame's way while writes fail, with a page of padding.
func (d *Disk) probeWrites(w *writer) {
	for rest := firstProbe; monitor.Sleep(d.ctx, rest); {
		failure := d.failure.Load()
		if failure == nil {
			rest = firstProbe
			continue
		}
		rest = min(2*rest, longestProbe)
		if d.space.reserve(block.MaxFrameSize) != nil {
			continue
		}
		if w.pad() == nil {
			d.failure.CompareAndSwap(failure, nil)
		}
		d.space.unreserve(block.MaxFrameSize)
	}
}

// pad writes and syncs a segment without records, and deletes it.
func (w *writer) pad() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.createLocked(); err != nil {
		return err
	}
	err := w.writeLocked(alignedBuffer(alignment)[:alignment])
	w.offset = 0
	w.sealLocked(false)
	return err
}

// probeReads has the kept frames of a store's only disk checked once that seems to have failed. An idle one wouldn't show it.
func (d *Disk) probeReads() {
	for failed := false; monitor.Sleep(d.ctx, checkInterval); {
		if d.claims.bytes.Load() == 0 || d.unreadable.Load() != nil {
			continue
		}
		slot := d.reads.begin()
		_, err := d.opts.FS.Stat(d.path(formatFile))
		fails := err != nil || d.readAnySegment() != nil
		if d.reads.endProbe(slot); fails && !failed {
			d.doubts.Add(1)
		}
		failed = fails
	}
}
