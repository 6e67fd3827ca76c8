package disk

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

// markedJob is the Use.Job of a marked block. Those of real jobs are odd.
//
// A mark says only that a rule has once covered the block. Eviction asks whether one still
// does, and one that is lost costs only time.
const markedJob = 1<<32 - 2

// The marks are reviewed whenever one part in reviewPart of the disk has got new ones. That is well within unevenPercent.
const reviewPart = 32

// Mark has eviction ask Options.Covered about the blocks. It returns those that it has found.
func (d *Disk) Mark(ids []block.ID) (found []block.ID) {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	var changed []block.ID
	for some := range slices.Chunk(ids, editRows) {
		d.edit(func(x *index) {
			x.write(func(b *pebble.Batch) {
				for i, at := range x.locations(some) {
					if !d.space.segment(at.salt).holds(at) {
						continue
					}
					if found = append(found, some[i]); at.use.Job != markedJob {
						at.use.Job, changed = markedJob, append(changed, some[i])
						d.noteMark(int(at.length))
						_ = b.Set(blockKey(some[i]), at.encode(), nil)
					}
				}
			})
		})
	}
	for _, id := range changed {
		d.opts.Displaced(id)
	}
	return d.withoutBaseless(found)
}

func (d *Disk) noteMark(bytes int) {
	if d.marksUntilReview.Add(-int64(bytes)) < 0 {
		monitor.Signal(d.reviewDue)
	}
}

// reviewMarks takes off those that no rule needs any more, as fast as new ones come. While the leader
// can't say, every mark counts as covered, and old ones would crowd out the others.
func (d *Disk) reviewMarks() {
	for {
		select {
		case <-d.ctx.Done():
			return
		case <-d.reviewDue:
		}
		d.marksUntilReview.Store(d.space.usable() / reviewPart)
		var page []resident
		d.eachListing(func(id block.ID, at location) {
			if at.use.Marked() {
				page = append(page, resident{id: id, at: at})
			}
			if len(page) == pageSize {
				d.unmarkUncovered(page)
				page = nil
			}
		})
		d.unmarkUncovered(page)
	}
}

func (d *Disk) unmarkUncovered(all []resident) {
	d.labelMu.Lock() // So no Mark comes between the question and the change.
	defer d.labelMu.Unlock()
	covered := d.covered(all)
	for _, r := range all {
		if !covered[r.id] {
			d.changeUse(r.id, func(use *Use) { use.Job = 0 })
		}
	}
}

// shedOrRehome counts the covered blocks that are about to go, unless another disk takes them.
func (d *Disk) shedOrRehome(all []resident) {
	all = slices.DeleteFunc(slices.Clone(all), func(r resident) bool { return !r.shed })
	if len(all) > 0 && (d.opts.rehome == nil || !d.opts.rehome(d, idsOf(all))) {
		for _, r := range all {
			d.shed.Add(int64(r.at.length))
		}
	}
}

// rehome gives the disks one budget for marks: it copies those that overflow one to that with the most room for them.
// An evictor that waits here has no such room, so no two wait for each other.
func (s *Set) rehome(from *Disk, ids []block.ID) bool {
	var to *bay
	most := 2 * from.space.segmentSize
	for _, b := range s.bays {
		if d := b.disk(forWrites); d != nil && d != from && d.WriteFailure() == nil {
			if room := d.space.markedRoom(d.claims.bytes.Load()); room > most {
				to, most = b, room
			}
		}
	}
	return to != nil && s.copyToBay(to, ids) == nil
}

func (s *space) markedRoom(labelled int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return markedLimit(s.ceiling, labelled) - s.pooled[marked]
}

// Mark is Disk.Mark, but returns the blocks that no disk has.
func (s *Set) Mark(ids []block.ID) (missing []block.ID) {
	found := map[block.ID]bool{}
	for _, b := range s.bays {
		if share := b.those(ids); len(share) > 0 {
			some, _ := ask(b, forWrites, func(d *Disk) ([]block.ID, error) { return d.Mark(share), nil })
			for _, id := range some {
				found[id] = true
			}
		}
	}
	// A disk that takes no writes evicts nothing.
	readOnly := false
	for _, b := range s.bays {
		if b.disk(forWrites) != b.disk(forReads) {
			readOnly = true
			b.missedMarks.Store(true)
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		if !found[id] && readOnly {
			_, found[id] = s.Has(id)
		}
		return found[id]
	})
}

// MarksMissed rises whenever a disk that Mark had to pass over takes writes again.
func (s *Set) MarksMissed() int64 {
	for _, b := range s.bays {
		if b.disk(forWrites) != nil && b.missedMarks.Swap(false) {
			s.marksMissed.Add(1)
		}
	}
	return s.marksMissed.Load()
}

// Marked reports whether a rule has once covered the block.
func (u Use) Marked() bool { return u.Job == markedJob }

// covered returns those of the residents that stay for a rule's sake.
func (d *Disk) covered(residents []resident) map[block.ID]bool {
	covered := map[block.ID]bool{}
	if asked := slices.DeleteFunc(slices.Clone(residents), func(r resident) bool { return !r.at.use.Marked() }); len(asked) > 0 {
		for _, id := range d.opts.Covered(idsOf(asked)) {
			covered[id] = true
		}
	}
	return covered
}

// overflowLocked reports whether marked blocks have more than their part of the budget. Then
// each of their segments is looked at, and only if that frees too little are covered blocks shed.
func (s *space) overflowLocked(labelled int64) bool {
	over := s.pooled[marked] - max(markedLimit(s.ceiling, labelled), 0)
	if over < -2*s.segmentSize {
		s.reviewed = 0
	}
	s.shedding = over > 0 && s.reviewed >= s.pooled[marked]
	return over > 0
}

// toShed returns the covered blocks of a marked segment that must go. Second copies go first, since
// stores that stand in for a third would otherwise both drop the same blocks.
func (d *Disk) toShed(seg *segment, residents []resident, covered map[block.ID]bool) map[block.ID]bool {
	some, all := d.space.sheds(d.claims.bytes.Load())
	if !some {
		return nil
	}
	if d.opts.Doubled != nil {
		doubled, bytes := map[block.ID]bool{}, int64(0)
		for _, id := range d.opts.Doubled(slices.Collect(maps.Keys(covered))) {
			doubled[id] = true
		}
		for _, r := range residents {
			if doubled[r.id] {
				bytes += int64(r.at.length)
			}
		}
		if _, size := d.space.describe(seg); bytes > size/8 { // For less, the segment would only be put back.
			d.space.seekDoubledAgain()
			return doubled
		}
	}
	if all {
		return covered
	}
	return nil
}

// sheds reports whether second copies of covered blocks must go, and whether all must. In an overflow, the first follows a round of
// the marked segments, which frees what no rule covers. The second follows one more that has found no second copies.
func (s *space) sheds(labelled int64) (some, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	overflowing := s.pooled[marked] > max(markedLimit(s.ceiling, labelled), 0)
	return s.shedding, s.shedding && (!overflowing || s.reviewed >= 2*s.pooled[marked])
}

func (s *space) seekDoubledAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviewed = min(s.reviewed, s.pooled[marked])
}
