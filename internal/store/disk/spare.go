package disk

import (
	"slices"
	"time"
)

// Spare returns how much the disks can take before one evicts a block that is still wanted. wanted is asked of each job,
// and told whether that has fetched within lightGrace. It is only an estimate, since segments remember a sample of their jobs.
func (s *Set) Spare(wanted func(job uint32, lately bool) bool) int64 {
	var each []int64
	for _, b := range s.bays {
		if d := b.disk(forWrites); d != nil {
			each = append(each, d.spare(wanted))
		}
	}
	if len(each) == 0 {
		return 0
	}
	return slices.Min(each) * int64(len(each))
}

// spare follows the order of eviction, up to the first segment that has such a block.
func (d *Disk) spare(wanted func(job uint32, lately bool) bool) int64 {
	_, spared := d.sparedJobs()
	s, now := &d.space, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := s.fullLocked() - s.usedLocked()
	for _, seg := range s.segments {
		if seg.pool != probation {
			continue
		}
		stays := int64(0)
		for job, filled := range seg.filled {
			if job == markedJob {
				stays += filled
			} else if job != 0 && wanted(job, now.Sub(s.lastFetch[job]) <= lightGrace) {
				if !spared[job] {
					return max(bytes, 0)
				}
				stays += filled
			}
		}
		bytes += max(seg.size-stays, 0)
	}
	return max(bytes, 0)
}
