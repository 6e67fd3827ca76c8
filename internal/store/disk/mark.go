package disk

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
)

// markedJob is the Use.Job of a marked block. Those of real jobs are odd.
//
// A mark says only that a rule has once covered the block. Eviction asks whether one still
// does, so nobody has to take marks off, and one that is lost costs only time.
const markedJob = 1<<32 - 2

// Mark has eviction ask Options.Covered about the blocks. It returns those that it has found.
func (d *Disk) Mark(ids []block.ID) (found []block.ID) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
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
						_ = b.Set(blockKey(some[i]), at.encode(), nil)
					}
				}
			})
		})
	}
	for _, id := range changed {
		d.opts.Displaced(id)
	}
	return found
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
	readOnly := slices.ContainsFunc(s.bays, func(b *bay) bool { return b.disk(forWrites) != b.disk(forReads) })
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		if !found[id] && readOnly {
			_, found[id] = s.Has(id)
		}
		return found[id]
	})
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

// sheds reports whether the covered blocks of the victim must go.
func (s *space) sheds(victim *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shedding && victim.pool == marked
}
