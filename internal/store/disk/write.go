package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"farsnap/internal/model/block"
)

// Priority orders writes.
type Priority int

// Priorities, from the highest.
const (
	Urgent Priority = iota // small and waited for; has writers and segments of its own
	Waited                 // shares the bulk writers, and goes first
	Second                 // a copy of a block that has just crossed the link. Behind fetches, it would never catch up
	Bulk
	Spare // written when no bulk is queued, or in its spareTurn
)

// The lanes, each with writers and segments of its own.
const (
	urgentLane = iota
	bulkLane
	passingLane // see loops
	lanes
)

const (
	urgentWriters = 2
	bulkWriters   = 4

	// A batch is one write and one sync. Larger ones are no faster, and hold up
	// urgent writes in the device's queue.
	maxBatchBytes = hugePage
	maxBatchRows  = 1024
	// Second copies and bulk writes each get one part in bulkFloor of a batch, however many others come first.
	bulkFloor = 8
	// A spare write joins the bulk ones after that many batches, since a busy disk may never be idle.
	spareTurn = 8

	// fullRetries is how often a batch waits for eviction on a full file system.
	fullRetries = 3
)

type write struct {
	frame block.Frame
	use   Use
	done  func(error)
	fits  bool      // its room is reserved already
	start int64     // its place among the bulk writes
	since time.Time // when it was queued
}

// Put stores a frame, and calls done once it is synced and can be found, or has
// failed. It doesn't block: callers bound what they have outstanding. Done runs
// on a writer's goroutine, so it must be brief. The frame isn't touched after that.
func (d *Disk) Put(frame block.Frame, job uint32, p Priority, done func(error)) {
	// Of the frames without a job, only second copies may pass. The others must last until they are labelled.
	passing := (job != 0 || p == Second || p == Spare) && d.space.loops.note(job, frame.ID(), len(frame)) && !d.space.roomy()
	if job == markedJob {
		d.noteMark(len(frame))
	}
	d.space.queued.Add(int64(len(frame)))
	d.queue(write{frame: frame, use: Use{Job: job}, done: func(err error) {
		d.space.queued.Add(-int64(len(frame)))
		done(err)
	}}, p, passing)
}

// putIfRoom is Set.PutIfRoom, and may go that far over the mark at which eviction starts.
func (d *Disk) putIfRoom(frame block.Frame, job uint32, p Priority, over int64, done func(error)) bool {
	size := saltSize + int64(len(frame))
	if !d.space.reserveSpare(size, over) {
		return false
	}
	d.queue(write{frame: frame, use: Use{Job: job}, fits: true, done: func(err error) {
		d.space.unreserve(size)
		done(err)
	}}, p, false)
	return true
}

func (d *Disk) queue(w write, p Priority, passing bool) {
	w.since = time.Now()
	lane := bulkLane
	if passing {
		lane = passingLane
	} else if p == Urgent {
		lane = urgentLane
	}
	if !d.lanes[lane].push(w, p) {
		w.done(ErrClosed)
	}
}

func (d *Disk) startWriters() {
	add := func(p pool) *writer {
		w := &writer{d: d, pool: p}
		d.writers = append(d.writers, w)
		return w
	}
	for p := range pools {
		d.carry[p] = add(p)
	}
	prober := add(probation)
	d.running.Go(func() { d.probeWrites(prober) })
	for i, count := range [lanes]int{urgentWriters, bulkWriters, bulkWriters} {
		l := newLane(d.batchLimit())
		d.lanes[i] = l
		for range count {
			w := add(probation)
			w.urgent, w.passing = i == urgentLane, i == passingLane
			d.running.Go(func() { w.serve(l) })
		}
	}
}

func (d *Disk) batchLimit() int { return int(min(maxBatchBytes, d.space.segmentSize)) }

// writer appends to a segment of its own, since appends to one file take turns.
type writer struct {
	d       *Disk
	pool    pool
	urgent  bool // its batches are mostly of a few pages
	passing bool
	buf     []byte // of whoever has a batch under way, which is one at a time

	progress   progress
	awaitsRoom atomic.Bool

	mu     sync.Mutex
	seg    *segment // nil between segments
	file   vfs.File
	offset int64
	rows   []row
}

func (w *writer) serve(l *lane) {
	for {
		batch := l.take()
		if len(batch) == 0 {
			return
		}
		started := time.Now()
		staging := w.stage(batch) // A batch that stalls is answered early, and its callers then reuse their frames.
		w.watched(l, batch, func() error {
			if staging != nil {
				return staging
			}
			oldest := slices.MinFunc(batch, func(a, b write) int { return a.since.Compare(b.since) })
			return w.d.gauge.time(oldest.since, batchSize(batch), len(batch), func() error { return w.admitOrEvict(batch) })
		})
		l.finish(batchSize(batch), time.Since(started))
	}
}

// admitOrEvict is admit on a file system that others may have filled.
func (w *writer) admitOrEvict(batch []write) error {
	err := w.admit(batch)
	for try := 0; full(err) && try < fullRetries; try++ {
		w.d.survey(true)
		w.d.space.poke()
		time.Sleep(pollInterval)
		err = w.admit(batch)
	}
	return err
}

// admit commits a staged batch of new frames once there is room for it.
func (w *writer) admit(batch []write) error {
	if w.d.ctx.Err() != nil {
		return ErrClosed
	}
	var size int64
	var err error
	if slices.ContainsFunc(batch, func(wr write) bool { return !wr.fits }) {
		size = int64(batchSize(batch))
		err = w.reserve(size)
	}
	if err == nil {
		err = w.commit(batch)
		w.d.space.unreserve(size)
	}
	if err != nil {
		err = fmt.Errorf("write to %s: %w", w.d.dir, err)
		w.d.failure.Store(&err)
	} else if w.d.failure.Load() != nil {
		w.d.failure.Store(nil)
	}
	return err
}

func batchSize(batch []write) (n int) {
	for _, wr := range batch {
		n += saltSize + len(wr.frame)
	}
	return alignUp(n)
}

func (w *writer) append(batch []write) error {
	if err := w.stage(batch); err != nil {
		return err
	}
	return w.commit(batch)
}

// stage moves the batch's frames to where commit writes them from. It waits for nothing.
func (w *writer) stage(batch []write) error {
	if w.buf == nil {
		if err := w.allocate(); err != nil {
			return err
		}
	}
	buf := w.buf
	for i, wr := range batch {
		buf = append(buf[:len(buf)+saltSize], wr.frame...)
		batch[i].frame = buf[len(buf)-len(wr.frame):]
	}
	return nil
}

// commit writes, syncs and indexes a staged batch. After an error the segment is never
// written again, since a second sync could report success for lost pages.
func (w *writer) commit(batch []write) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	size := batchSize(batch)
	if w.seg != nil && (w.offset+int64(size) > w.d.space.segmentSize || len(w.rows)+len(batch) > maxRows) {
		w.sealLocked(true)
	}
	if w.seg == nil {
		if err := w.createLocked(); err != nil {
			return err
		}
	}
	buf, rows := w.buf, w.rows
	for _, wr := range batch {
		buf = binary.BigEndian.AppendUint64(buf, w.seg.salt)
		rows = append(rows, row{wr.frame.ID(), uint32(w.offset) + uint32(len(buf)), uint32(len(wr.frame))})
		buf = buf[:len(buf)+len(wr.frame)]
	}
	clear(buf[len(buf):size])
	if err := w.writeLocked(buf[:size]); err != nil {
		w.sealLocked(false)
		return err
	}
	w.d.space.charge(w.seg, batch, w != w.d.carry[w.pool])
	added := rows[len(w.rows):]
	seen, moves := make([]sighting, len(added)), make([]relocation, len(added))
	_ = w.d.view(func(x *index) error {
		for i, r := range added {
			seen[i] = x.sight(r.id)
		}
		return nil
	})
	isNew, broken := w != w.d.carry[w.pool], w.d.brokenEchoes(seen)
	var late []location
	w.d.edit(func(x *index) {
		late = nil
		for i, r := range added {
			moves[i] = relocation{r.id, x.current(seen[i]), w.seg.locationOf(r, batch[i].use)}
			m := &moves[i]
			if isNew && m.from.use.Marked() { // A copy that comes late mustn't undo the mark.
				m.to.use.Job = markedJob
			}
			if isNew && isEchoAt(m.id, m.from) && !broken[m.id] { // Nor an echo.
				late = append(late, m.to)
				m.to.salt, m.to.offset, m.to.length = m.from.salt, m.from.offset, m.from.length
			}
		}
		x.relocate(moves)
	})
	w.d.noteReplaced(moves)
	for _, at := range late {
		w.d.space.addDead(at)
	}
	w.rows = rows
	return nil
}

// noteReplaced counts the frames that the blocks have left as dead.
func (d *Disk) noteReplaced(moves []relocation) {
	for _, m := range moves {
		if m.from.exists() && !m.from.samePlace(m.to) {
			d.space.addDead(m.from)
		}
	}
}

func (w *writer) allocate() (err error) {
	if limit := w.d.batchLimit(); w.urgent || limit < hugePage {
		w.buf = alignedBuffer(limit)
		return nil
	}
	w.buf, err = hugeBuffer(w)
	return err
}

func (w *writer) writeLocked(buf []byte) error {
	defer w.progress.step()
	n, err := w.file.Write(buf)
	w.offset += int64(n)
	w.d.space.grow(w.seg, n)
	if err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *writer) createLocked() error {
	defer w.progress.step()
	d := w.d
	seg := d.space.create(w)
	file, err := d.opts.FS.Create(d.path(seg.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		d.space.remove(seg, 0)
		return err
	}
	if err := d.syncDir(d.dir); err != nil {
		d.space.remove(seg, 0)
		return errors.Join(err, file.Close(), d.opts.FS.Remove(d.path(seg.name())))
	}
	bypassCache(file)
	w.seg, w.file, w.offset, w.rows = seg, file, 0, w.rows[:0]
	return nil
}

// seal ends seg if the writer still has it open. Nil means whichever it has.
func (w *writer) seal(seg *segment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seg != nil && (seg == nil || seg == w.seg) {
		w.sealLocked(true)
	}
}

// sealLocked can't fail: a segment without a table is scanned instead.
func (w *writer) sealLocked(withTable bool) {
	d, seg := w.d, w.seg
	if withTable {
		_ = w.writeLocked(encodeTable(w.rows, seg.salt))
	}
	_ = w.file.Close()
	w.seg, w.file = nil, nil
	if w.offset == 0 {
		d.space.remove(seg, 0)
		_ = d.opts.FS.Remove(d.path(seg.name()))
		return
	}
	d.space.sealed(seg)
}
