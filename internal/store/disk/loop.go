package disk

import (
	"maps"
	"math/rand/v2"
	"sync"

	"farsnap/internal/model/block"
)

// A job that loops over more than the disk holds would evict each block just before it wants it. It
// shows itself by fetching again what it has fetched before. Its new blocks then go to passing segments,
// and those are evicted in place of its older ones. journal/loops.md has the other policies.
const (
	// Passing segments keep one part in passingPart of the disk, so that what is read ahead is still there when it is read.
	passingPart = 32
	// After that many passing segments an old one goes, so that what a loop no longer reads doesn't stay for ever.
	passesInARow = 32

	// The fetches of the last rememberedLaps times the capacity are sampled, by size, into about so many places.
	rememberedLaps, rememberedFetches = 8, 1 << 16
	// A job's score rises with each sampled fetch that is a repeat, and falls with each other.
	loopingScore, topScore = 2, 8
)

// loops finds the jobs that fetch their blocks again. Second copies that name no job count as one.
type loops struct {
	capacity int64

	mu      sync.Mutex
	fetched int64    // bytes, which serve as a clock
	marks   []uint32 // of a job and a block
	jobs    map[uint32]looper
}

type looper struct {
	score int
	last  int64
}

// note takes a job's fetch, and reports whether the job is looping.
func (l *loops) note(job uint32, id block.ID, size int) bool {
	hash := Hash(id) + uint64(job)*0x9e3779b97f4a7c15
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.marks == nil {
		l.marks, l.jobs = make([]uint32, rememberedFetches), map[uint32]looper{}
	}
	l.fetched += int64(size)
	// The sample is the same in each lap, since it goes by the hash.
	if bytesApart := uint64(l.capacity / (rememberedFetches / rememberedLaps / 2)); hash>>24%bytesApart < uint64(size) {
		j, place, mark := l.jobs[job], &l.marks[hash%rememberedFetches], uint32(hash>>16)|1
		if *place == mark {
			l.jobs[job] = looper{min(j.score+1, topScore), l.fetched}
		} else if *place = mark; j.score > 1 {
			l.jobs[job] = looper{j.score - 1, j.last}
		} else {
			delete(l.jobs, job)
		}
	}
	return l.loopingLocked(job)
}

func (l *loops) loopingLocked(job uint32) bool {
	j := l.jobs[job]
	return j.score >= loopingScore && l.fetched-j.last < l.capacity
}

func (l *loops) forgetEnded() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.jobs, func(_ uint32, j looper) bool { return l.fetched-j.last >= l.capacity })
}

// authors is a sample of the jobs that filled a segment, by bytes.
type authors []uint32

func (a authors) with(job uint32, size, total int64) authors {
	if a == nil {
		a = make(authors, 8)
	}
	for i := range a {
		if rand.N(total) < size {
			a[i] = job
		}
	}
	return a
}

// wants reports whether looping jobs have filled half of a segment.
func (l *loops) wants(a authors) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	looping := 0
	for _, job := range a {
		if l.loopingLocked(job) {
			looping++
		}
	}
	return looping > 0 && 2*looping >= len(a)
}

// insteadOfLocked returns the segment to evict, given the oldest on probation.
func (s *space) insteadOfLocked(oldest *segment) *segment {
	var bytes int64
	for _, seg := range s.segments {
		if seg.passes() {
			bytes += seg.size
		}
	}
	first := s.firstLocked((*segment).passes)
	if first == nil || first == oldest || bytes <= s.ceiling/passingPart {
		return oldest
	}
	if s.passes++; s.passes <= passesInARow && s.loops.wants(oldest.authors) {
		return first
	}
	first.passing, s.passes = false, 0 // It takes the other's place.
	return oldest
}

func (s *segment) passes() bool { return s.passing && s.pool == probation && s.size > 0 }
