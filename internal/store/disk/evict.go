package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	surveyInterval = time.Second
	pollInterval   = 20 * time.Millisecond
)

var errNoRoom = errors.New("the file system is full, and nothing is left to evict")

// maintain makes room, and keeps the index's figures current.
func (d *Disk) maintain() {
	ticker := time.NewTicker(surveyInterval)
	defer ticker.Stop()
	d.survey(false)
	for {
		for d.ctx.Err() == nil && d.evictNext() {
		}
		select {
		case <-d.ctx.Done():
			return
		case <-d.space.wake:
		case <-ticker.C:
			d.survey(false)
			d.saveSegments()
		}
	}
}

// survey measures what the segments don't account for. Refused says that a
// write has just met a full disk, whatever the file system reports.
func (d *Disk) survey(refused bool) {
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
	d.space.survey(other, free)
}

// saveSegments marks sealed segments as indexed, with their dead bytes.
func (d *Disk) saveSegments() {
	dead := d.space.takeDirty()
	d.edit(func(x *index) {
		x.write(func(b *pebble.Batch) {
			for salt, n := range dead {
				_ = b.Set(segmentKey(salt), binary.AppendVarint(nil, n), nil)
			}
		})
	})
}

// evictNext empties one segment, and reports whether to go on.
func (d *Disk) evictNext() bool {
	seg, pressed := d.space.victim(d.claims.bytes.Load())
	err := errNoRoom
	if seg != nil {
		if err = d.empty(seg, pressed); err == nil {
			return true
		}
		d.space.postpone(seg)
	}
	if pressed {
		d.space.setStuck(err)
	}
	return false
}

// empty moves out of a segment what is to stay, and deletes it. Labelled blocks
// always stay. Under pressure the only others are those that a second job has
// read, which one job's pass over its slice can't bring about.
func (d *Disk) empty(seg *segment, pressed bool) error {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	if w := d.space.writerOf(seg); w != nil {
		w.seal(seg)
	}
	if d.space.segment(seg.salt) == nil {
		return nil
	}
	rows, err := d.rows(seg)
	if transient(err) {
		return err
	} else if err != nil {
		d.noteDamage(seg.name(), err)
	}
	generation := d.generation()
	var moves [pools]mover
	var evicted int64
	for _, r := range rows {
		at, _, ok := d.locate(r.id)
		if !ok || !at.samePlace(seg.locationOf(r, Use{})) {
			continue
		}
		to := seg.pool
		switch {
		case d.kept(r.id):
			to = kept
		case at.use.Shared:
			to = protected
		case pressed || seg.pool == kept:
			d.dropAt(r.id, at)
			evicted += int64(at.length)
			continue
		}
		frame, _, ok := d.Get(r.id)
		if _, still := d.Has(r.id); !ok && still {
			return errors.New("a frame can't be read just now")
		} else if ok {
			if err := moves[to].add(d.carry[to], write{frame: frame, use: Use{Job: at.use.Job}}); err != nil {
				return err
			}
		}
	}
	for to := range moves {
		if err := moves[to].flush(d.carry[to]); err != nil {
			return err
		}
	}
	if d.generation() != generation {
		return nil // Answers from the broken index prove nothing. Look again.
	}
	if err := d.opts.FS.Remove(d.path(seg.name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.space.remove(seg, evicted)
	d.edit(func(x *index) { x.delete(segmentKey(seg.salt)) })
	return nil
}

// generation identifies the index in use. It replaces a broken one first.
func (d *Disk) generation() (current *index) {
	_ = d.view(func(x *index) error {
		current = x
		return nil
	})
	return current
}

// mover batches the frames that go to one pool.
type mover struct {
	batch []write
	bytes int
}

func (m *mover) add(w *writer, wr write) error {
	size := saltSize + len(wr.frame)
	if m.bytes+size > w.d.batchLimit() || len(m.batch) == maxBatchRows {
		if err := m.flush(w); err != nil {
			return err
		}
	}
	m.batch, m.bytes = append(m.batch, wr), m.bytes+size
	return nil
}

// flush fails only if kept frames can't be moved. Others can be fetched again,
// and a full disk needs their room.
func (m *mover) flush(w *writer) error {
	if len(m.batch) == 0 {
		return nil
	}
	err := w.append(m.batch)
	if err != nil && w.pool == kept {
		return err
	}
	for _, wr := range m.batch {
		id := wr.frame.ID()
		if at, _, ok := w.d.locate(id); ok && err != nil {
			w.d.dropAt(id, at)
		}
		w.d.opts.Displaced(id)
	}
	*m = mover{}
	return nil
}
