package disk

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pebbledb"
)

const (
	surveyInterval = time.Second
	saveInterval   = 5 * time.Second
	pollInterval   = 20 * time.Millisecond
)

// maintain makes room, and keeps the index's figures current.
func (d *Disk) maintain() {
	ticker := time.NewTicker(surveyInterval)
	defer ticker.Stop()
	d.survey(false)
	d.space.poke()
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-d.space.wake:
		case <-ticker.C:
			d.survey(false)
			d.saveSegments()
		}
		d.evictNext()
	}
}

// saveIndex bounds what a crash forgets. The frames can be found again, but only the index says which
// jobs have read them, and which segments are protected. A save that fails costs a rebuild of
// the index, so a disk without room isn't tried.
func (d *Disk) saveIndex() {
	for monitor.Sleep(d.ctx, saveInterval) {
		_ = d.view(func(x *index) error {
			if x.changed.Load() && d.WriteFailure() == nil && pebbledb.CheckRoom(d.opts.FS, d.path(indexDir)) == nil {
				x.changed.Store(false)
				return x.db.Save(d.ctx)
			}
			return nil
		})
	}
}

// survey measures what the segments don't account for. Refused says that a
// write has just met a full disk, whatever the file system reports.
func (d *Disk) survey(refused bool) {
	slot := d.reads.begin()
	defer d.reads.endProbe(slot)
	other, free := d.claims.fileBytes.Load(), int64(math.MaxInt64)
	names, _ := d.opts.FS.List(d.path(indexDir))
	for _, name := range names {
		if info, err := d.opts.FS.Stat(d.opts.FS.PathJoin(d.path(indexDir), name)); err == nil {
			other += info.Size()
		}
	}
	if refused {
		free = 0
	} else if usage, err := d.opts.FS.GetDiskUsage(d.dir); err == nil {
		free = int64(min(usage.AvailBytes, math.MaxInt64))
	}
	// A capacity that was lowered under the evacuated data must still leave room for cold reads.
	var least int64
	if evacuated := d.claims.bytes.Load(); d.claims.charged() > d.evacuatedLimit() {
		least = evacuated + evacuated/4 + other + max(d.opts.Capacity/4, MinCapacity/2)
	}
	if d.excess.Store(max(least-d.opts.Capacity, 0)); d.opts.owed != nil {
		d.space.owed.Store(min(d.opts.owed(), d.opts.Capacity/4*3, d.opts.Capacity-MinCapacity))
	}
	// A disk whose part has shrunk, since others were added, keeps what it had and the usual slack until those fill.
	if found := d.space.found; d.borrows() {
		least = max(least, min(found+other+found/16+3*d.space.segmentSize, d.opts.Capacity+d.opts.lent()))
	}
	d.space.survey(other, free, least)
}

func (d *Disk) borrows() bool { return d.opts.lent != nil && d.space.found > d.opts.Capacity }

// saveSegments marks sealed segments as indexed, with their state.
func (d *Disk) saveSegments() {
	states, tallies := d.space.takeDirty()
	d.edit(func(x *index) {
		x.write(func(b *pebble.Batch) {
			for salt, state := range states {
				_ = b.Set(segmentKey(salt), state.encode(), nil)
				_ = b.Set(tallyKey(salt), tallies[salt], nil)
			}
		})
	})
}
