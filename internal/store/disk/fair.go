package disk

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A job is heavy if it has filled over 1/heavyFraction of probation.
	heavyFraction = 4
	// A light job's blocks are spared for this long after it last fetched one.
	lightGrace = 24 * time.Hour
	// A sealed segment remembers only the jobs that filled 1/tallyFraction of it.
	tallyFraction = 32
)

// tally says how many bytes each job has written. It is only a hint, and starts
// empty after a restart.
type tally map[uint32]int64

// over returns the jobs that have written more than least.
func (t tally) over(least int64) tally {
	rest := tally{}
	for job, bytes := range t {
		if bytes > least {
			rest[job] = bytes
		}
	}
	return rest
}

// charge tallies a batch. Fetched says that it is new, and not being moved.
func (s *space) charge(seg *segment, batch []write, fetched bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.ungrouped = seg.ungrouped || !fetched && s.regrouping.Load()
	for _, wr := range batch {
		size := saltSize + int64(len(wr.frame))
		seg.records += size
		seg.authors = seg.authors.with(wr.use.Job, size, seg.records)
		seg.filled[wr.use.Job] += size
		if fetched && wr.use.Job != 0 {
			s.lastFetch[wr.use.Job] = now
		}
	}
}

func (s *space) forgetIdleLocked() {
	now := time.Now()
	maps.DeleteFunc(s.lastFetch, func(_ uint32, last time.Time) bool { return now.Sub(last) > lightGrace })
}

// sparedJobs returns the light jobs, if heavy ones have half of probation and so
// can make room by themselves. Sparing then copies about as much as eviction frees.
// Second copies, which belong to no job, are neither counted nor spared. The lightest come first in the budget.
func (s *space) sparedJobs() map[uint32]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := tally{}
	for _, seg := range s.segments {
		if seg.pool == probation {
			for job, bytes := range seg.filled {
				all[job] += bytes
			}
		}
	}
	total, sum := s.pooled[probation]-all[0], int64(0)
	delete(all, 0)
	s.spared = 0
	if s.sparing {
		total -= total / 4 // Heavy jobs stay right at the mark, and each dip would cost the others.
	}
	heavy := all.over(total / heavyFraction)
	for _, bytes := range heavy {
		sum += bytes
	}
	if s.sparing = sum > total/2; !s.sparing {
		return nil
	}
	spared, limit := map[uint32]bool{}, s.sparedLimitLocked()
	for _, job := range slices.SortedFunc(maps.Keys(s.lastFetch), func(a, b uint32) int { return cmp.Compare(all[a], all[b]) }) {
		if spared[job] = heavy[job] == 0 && s.spared+all[job] <= limit; spared[job] {
			s.spared += all[job]
		}
	}
	return spared
}
