package disk

import (
	"crypto/rand"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

// The rests between probes.
const (
	firstProbe, longestProbe = 100 * time.Millisecond, 5 * time.Second
	lagProbe                 = 3 * time.Second
)

// A laggard is judged by the best of its last bestOf probes, since a busy CPU can only add to their times.
const bestOf = 3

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

// probeWrites takes the frames' way while they go elsewhere. Writes that fail are tried with
// a page of padding, and a disk that lags is timed with a batch of it.
func (d *Disk) probeWrites(w *writer) {
	var costs []int64
	for rest := firstProbe; monitor.Sleep(d.ctx, rest); {
		switch failure := d.failure.Load(); {
		case failure != nil:
			rest = min(2*rest, longestProbe)
			if _, err := w.probe(alignment); err == nil {
				d.failure.CompareAndSwap(failure, nil)
			}
		case d.lags():
			rest = lagProbe
			size := alignUp(d.batchLimit())
			if took, err := w.probe(size); err == nil {
				costs = append(costs[max(len(costs)+1-bestOf, 0):], int64(took)*maxBatchBytes/int64(size))
				d.probed.Store(slices.Min(costs))
			}
		default:
			rest, costs = firstProbe, nil
		}
	}
}

// probe writes and syncs a segment without records, and deletes it. It returns how long the write and sync took.
func (w *writer) probe(size int) (time.Duration, error) {
	room := int64(max(size, block.MaxFrameSize))
	if err := w.d.space.reserve(room); err != nil {
		return 0, err
	}
	defer w.d.space.unreserve(room)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.createLocked(); err != nil {
		return 0, err
	}
	padding := alignedBuffer(size)[:size]
	_, _ = rand.Read(padding) // Zeros would cost nothing where the file system compresses.
	began := time.Now()
	err := w.writeLocked(padding)
	took := time.Since(began)
	w.offset = 0
	w.sealLocked(false)
	return took, err
}

// probeReads has the evacuated frames of a store's only disk checked once that seems to have failed. An idle one wouldn't show it.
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
