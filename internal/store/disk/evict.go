package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"farsnap/internal/model/block"
)

var errNoRoom = errors.New("the file system is full, and nothing is left to evict")

// PauseTidying leaves mostly dead segments alone until resume is called, unless the
// disk is full. Emptying one drops its damaged frames, which an audit would then miss.
func (d *Disk) PauseTidying() (resume func()) {
	d.tidyingPauses.Add(1)
	return func() {
		d.tidyingPauses.Add(-1)
		d.space.poke()
	}
}

// evictNext deals with one segment, if any needs it.
func (d *Disk) evictNext() {
	seg, pressed := d.space.victim(d.claims.bytes.Load(), d.spareProtected)
	var err error
	if seg != nil && (pressed || d.tidyingPauses.Load() == 0) {
		from, _ := d.space.describe(seg)
		_, before := d.space.figures()
		if err = d.empty(seg, pressed); err == nil {
			d.space.poke()
		} else if errors.Is(err, errUnreadable) {
			d.space.postpone(seg)
			d.space.poke()
			err = nil
		} else {
			d.space.requeue(seg, from, nil)
		}
		// A protected pool that is all in use would otherwise go round for ever.
		_, evicted := d.space.figures()
		d.spareProtected = from == protected && evicted-before < d.space.segmentSize/4
	} else if pressed {
		err = errNoRoom
	}
	d.space.setStuck(err)
}

// resident is a block that a segment still holds.
type resident struct {
	id   block.ID
	at   location
	to   pool // where it goes; pools means nowhere
	shed bool // it goes though a rule covers it
}

// empty moves out of a segment what is to stay, and deletes it. If nearly all is
// to stay, the segment itself changes pools.
func (d *Disk) empty(seg *segment, pressed bool) error {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	if w := d.space.writerOf(seg); w != nil {
		w.seal(seg)
	}
	if d.space.segment(seg.salt) == nil {
		return nil
	}
	if err := d.LabelsUnread(); err != nil {
		return err
	}
	generation := d.generation()
	if d.space.whyUnread(seg) != nil {
		d.indexLateLocked(seg)
	}
	rows, scanned, unread := d.rows(seg)
	if transient(unread) {
		return unread
	} else if unread != nil && d.proves(unread) {
		d.noteDamage(seg.name(), unread)
		unread = nil
	}
	unread = cmp.Or(unread, d.space.whyUnread(seg)) // Rows that aren't in the index would pass for dead.
	from, size := d.space.describe(seg)
	residents, bytes := d.judge(seg, rows, from, pressed)
	d.recost(residents)
	for _, to := range []pool{evacuated, marked, protected, probation} {
		if pressed && bytes[to] >= size-size/8 {
			if to != probation {
				d.unshare(residents)
			}
			d.space.requeue(seg, to, tallyOf(residents))
			return nil
		}
	}
	d.shedOrRehome(residents)
	if err := d.move(residents, pressed); err != nil {
		return err
	}
	for _, r := range residents { // A basis may have proved damaged while its echo was on the way.
		if r.at.length == block.EchoSize {
			at, _, _ := d.locate(r.id)
			d.dropIfBaseless(r.id, at)
		}
	}
	if unread != nil && (!pressed || d.mayHaveLabelled(seg)) {
		return errUnreadable
	}
	if d.generation() != generation {
		return nil // The answers of a broken index prove nothing. Look again.
	}
	if err := d.opts.FS.Remove(d.path(seg.name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.space.remove(seg, bytes[pools])
	d.edit(func(x *index) {
		x.delete(tallyKey(seg.salt))
		if x.delete(segmentKey(seg.salt)); x.extents[seg.salt].blocks > 0 {
			d.dangling.Add(1)
		}
	})
	if scanned {
		d.doubts.Add(1)
	}
	return nil
}

// judge decides where each block goes. Labelled blocks always stay. Under
// pressure the only others are those that a rule covers, those that a second job has read, which one job's
// pass over its slice can't bring about, and those of light jobs among heavy ones.
func (d *Disk) judge(seg *segment, rows []row, from pool, pressed bool) (residents []resident, bytes [pools + 1]int64) {
	var spared, copies map[uint32]bool
	if pressed && from == probation {
		spared, copies = d.sparedJobs()
	}
	for _, r := range rows {
		if at, _, ok := d.locate(r.id); ok && at.samePlace(seg.locationOf(r, Use{})) {
			residents = append(residents, resident{id: r.id, at: at})
		}
	}
	covered := d.covered(residents)
	areLabelled := d.whichLabelled(idsOf(residents))
	if pressed {
		d.coverBases(residents, areLabelled, covered)
	}
	var shed map[block.ID]bool
	if pressed && from == marked {
		shed = d.toShed(seg, residents, covered)
	}
	for i, isLabelled := range areLabelled {
		at, to := residents[i].at, from
		switch {
		case isLabelled:
			to = evacuated
		case shed[residents[i].id]:
			to, residents[i].shed = pools, true
		case covered[residents[i].id]:
			to = marked
		case at.use.Shared:
			to = protected
		case spared[at.use.Job] && (copies[at.use.Job] || d.opts.Owns == nil || d.opts.Owns(residents[i].id)):
			to = probation
		case pressed:
			to = pools
		case from == evacuated || from == marked:
			to = probation
		}
		residents[i].to = to
		bytes[to] += int64(at.length)
	}
	return residents, bytes
}

// unshare has blocks earn their next lap afresh.
func (d *Disk) unshare(residents []resident) {
	for _, r := range residents {
		if r.at.use.Shared {
			d.changeUse(r.id, func(use *Use) { use.Shared = false })
		}
	}
}

func (d *Disk) changeUse(id block.ID, change func(*Use)) {
	d.edit(func(x *index) {
		if at, ok := x.location(id); ok {
			change(&at.use)
			x.set(blockKey(id), at.encode())
		}
	})
	d.opts.Displaced(id)
}

func (d *Disk) move(residents []resident, pressed bool) (stays error) {
	var movers [pools]mover
	d.drop(slices.DeleteFunc(slices.Clone(residents), func(r resident) bool { return r.to != pools })...)
	for _, r := range residents {
		if r.to == pools {
			continue
		} else if frame, _, _ := d.getStored(into(nil), r.id); frame != nil {
			if err := movers[r.to].add(d.carry[r.to], write{frame: frame, use: Use{Job: r.at.use.Job}}); err != nil {
				return err
			}
		} else if _, listed := d.Has(r.id); listed && (r.to == evacuated || !pressed) {
			stays = errUnreadable
		} else if listed && r.to == marked {
			d.shed.Add(int64(r.at.length))
		}
	}
	for to := range movers {
		if err := movers[to].flush(d.carry[to]); err != nil {
			return err
		}
	}
	return stays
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

// flush fails only if evacuated frames can't be moved. Others can be fetched again,
// and a full disk needs their room.
func (m *mover) flush(w *writer) error {
	if len(m.batch) == 0 {
		return nil
	}
	err := w.append(m.batch)
	if err != nil && w.pool == evacuated {
		return err
	}
	for _, wr := range m.batch {
		id := wr.frame.ID()
		if at, _, ok := w.d.locate(id); ok && err != nil && w.d.dropAt(id, at) && w.pool == marked {
			w.d.shed.Add(int64(at.length))
		}
		w.d.opts.Displaced(id)
	}
	*m = mover{}
	return nil
}

// victim chooses the next segment to empty, or none. Pressed says that the disk
// is full; otherwise the segment is mostly dead, and all that lives is to stay.
// The protected pool is passed over if it is to be spared and there is another.
func (s *space) victim(labelledBytes int64, spare bool) (seg *segment, pressed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted = s.pressedLocked(); !s.wanted {
		// Blocks that move in an upgrade get only the room that others have left.
		return s.firstLocked(func(seg *segment) bool { return seg.mostlyDead() || s.regrouping.Load() && seg.dead > seg.records/4 }), false
	}
	in := func(some ...pool) *segment {
		return s.firstLocked(func(seg *segment) bool { return slices.Contains(some, seg.pool) && seg.size > 0 })
	}
	if seg := in(marked); s.overflowLocked(labelledBytes) && seg != nil {
		s.reviewed += seg.size
		return seg, true
	}
	order := []pool{probation, protected}
	if s.pooled[protected] > s.sharedLimitLocked() && !spare {
		order = []pool{protected, probation}
	}
	if s.pooled[evacuated] > labelledBytes+labelledBytes/4+2*s.segmentSize {
		order = append([]pool{evacuated}, order...)
	}
	for _, p := range order {
		if seg := in(p); seg != nil && p == probation {
			if older := in(probation, marked); older != seg { // So the rules are asked again once in each lap.
				return older, true
			}
			return s.insteadOfLocked(seg), true
		} else if seg != nil {
			return seg, true
		}
	}
	s.shedding = true // Only marked blocks are left.
	return in(marked), true
}

func (s *space) firstLocked(match func(*segment) bool) *segment {
	now := time.Now()
	if i := slices.IndexFunc(s.segments, func(seg *segment) bool { return match(seg) && now.After(seg.retryAt) }); i >= 0 {
		return s.segments[i]
	}
	return nil
}

func (s *space) postpone(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.retryAt = time.Now().Add(longestRetry)
}
