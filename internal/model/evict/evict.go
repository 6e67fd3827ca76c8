// Package evict decides what a full cache keeps. It does no I/O.
//
// A cache gives up room in units, such as files of many blocks. Taking the least recently used
// one fails on a loop over more than the cache holds, since each block then goes just before
// it is wanted. So what a running job has used stays, and the rest of its loop passes by.
// A unit makes way only if
//
//   - no running job has used it, or
//   - a block that was turned away is wanted again, in far less time than the unit has lain idle.
//
// Time is counted in the bytes that jobs want. journal/loops.md compares other policies.
package evict

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// A lap is the time in which jobs want as many bytes as the cache holds.
	ticksPerLap = 256
	// A job that has wanted nothing for restTicks doesn't count as running.
	restTicks = ticksPerLap / 2
	// A unit that has lain idle for staleTicks goes, whoever has used it.
	staleTicks = 32 * ticksPerLap
	// A block displaces a unit that has lain idle for margin times as long as it took to come back.
	margin = 2
	// A read of one part in freshening of a unit makes all of it count as just used.
	freshening = 4
	// One part in sharedPart of the cache keeps what several jobs have used, such as a program, after they end.
	sharedPart = 16
	// The blocks that were turned away are remembered in ghostsPerBlock places for each that is held.
	ghostsPerBlock, minGhosts, maxGhosts = 2, 1 << 12, 1 << 24
)

// Job is any number that tells a job from the others. Zero is no job.
type Job uint64

// Unit is blocks that leave the cache together.
type Unit[T any] struct {
	Value T

	bytes, blocks int64
	used          float64 // about when its bytes were last read, on average
	job           Job     // the last to use it
	shared        bool    // another job has read it
	spare         bool
}

// ghost is a block that was turned away.
type ghost struct{ mark, tick uint16 }

// Policy is safe for concurrent use.
type Policy[T any] struct {
	// Runs, if set, reports whether a job is known to be running, however long it has wanted nothing.
	Runs func(Job) bool

	mu       sync.Mutex
	capacity int64
	now      float64 // in ticks
	units    []*Unit[T]
	jobs     map[Job]float64 // when each running job last wanted something
	ghosts   []ghost         // nil until the cache is full

	// The next unit to go is chosen once a tick, and after a change.
	next     *Unit[T]
	unwanted bool // it makes way for any block
	validTo  float64
}

// New returns the policy of an empty cache of so many bytes.
func New[T any](capacity int64) *Policy[T] {
	return &Policy[T]{capacity: max(capacity, 1), jobs: map[Job]float64{}}
}

// Add returns a new unit, which is empty. Of units that are otherwise alike, the first added goes first.
func (p *Policy[T]) Add(value T) *Unit[T] { return p.add(value, false) }

// AddSpare is Add for blocks that are nearly as easy to get elsewhere. They make way for any that Miss is asked about.
func (p *Policy[T]) AddSpare(value T) *Unit[T] { return p.add(value, true) }

func (p *Policy[T]) add(value T, spare bool) *Unit[T] {
	p.mu.Lock()
	defer p.mu.Unlock()
	u := &Unit[T]{Value: value, used: p.now, spare: spare}
	p.units, p.validTo = append(p.units, u), 0
	return u
}

// Remove forgets a unit.
func (p *Policy[T]) Remove(u *Unit[T]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.units, p.validTo = slices.DeleteFunc(p.units, func(other *Unit[T]) bool { return other == u }), 0
}

// Wrote notes that a unit has gained blocks for a job.
func (p *Policy[T]) Wrote(u *Unit[T], job Job, blocks, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	u.bytes, u.blocks, u.used, u.job = u.bytes+bytes, u.blocks+blocks, p.now, job
	if u == p.next {
		p.validTo = 0
	}
}

// Hit notes that a job has read bytes of a unit.
func (p *Policy[T]) Hit(u *Unit[T], job Job, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wantLocked(job, bytes)
	u.used += (p.now - u.used) * min(float64(freshening*bytes)/float64(max(u.bytes, 1)), 1)
	if u.job != job {
		u.job, u.shared = job, true
		if u == p.next && p.unwanted {
			p.validTo = 0
		}
	}
}

// Miss notes that a job has wanted a block that the cache lacks, and reports whether to keep it.
// The key is a hash of the block's name. Full says that another would have to go.
func (p *Policy[T]) Miss(key uint64, job Job, bytes int64, full bool) (keep bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wantLocked(job, bytes)
	if !full {
		return true
	}
	if p.chooseLocked(); p.next == nil || p.unwanted || p.next.spare {
		return p.next != nil
	}
	place, seen := p.ghostLocked(key), ghost{mark: uint16(key>>48) | 1, tick: uint16(int64(p.now))}
	last := *place
	*place = seen
	return last.mark == seen.mark && margin*(float64(seen.tick-last.tick)+1) < p.now-p.next.used
}

// End says that a job has ended, so that its units may go at once.
func (p *Policy[T]) End(job Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.jobs, job)
	p.validTo = 0
}

// Victim returns the unit that should go next, or nil if there are none. Unwanted says that it
// would make way for any block.
func (p *Policy[T]) Victim() (u *Unit[T], unwanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chooseLocked()
	return p.next, p.unwanted
}

func (p *Policy[T]) wantLocked(job Job, bytes int64) {
	p.now += float64(bytes) * ticksPerLap / float64(p.capacity)
	if job != 0 {
		p.jobs[job] = p.now
	}
}

func (p *Policy[T]) ghostLocked(key uint64) *ghost {
	return &p.ghosts[key%uint64(len(p.ghosts))]
}

// chooseLocked finds the idlest of the unwanted units, or else of the spare ones, or else of all.
func (p *Policy[T]) chooseLocked() {
	if p.now < p.validTo {
		return
	}
	for job, last := range p.jobs {
		if p.now-last > restTicks && (p.Runs == nil || !p.Runs(job)) {
			delete(p.jobs, job)
		}
	}
	slices.SortStableFunc(p.units, func(a, b *Unit[T]) int { return cmp.Compare(a.used, b.used) })
	p.next, p.unwanted, p.validTo = nil, false, p.now+1
	sharedRoom, blocks := p.capacity/sharedPart, int64(0)
	for _, u := range slices.Backward(p.units) {
		_, wanted := p.jobs[u.job]
		if !wanted && u.shared && u.bytes <= sharedRoom {
			wanted, sharedRoom = true, sharedRoom-u.bytes
		}
		if unwanted := !wanted || p.now-u.used > staleTicks; unwanted || !p.unwanted && (u.spare || p.next == nil || !p.next.spare) {
			p.next, p.unwanted = u, unwanted
		}
		blocks += u.blocks
	}
	if places := min(max(ghostsPerBlock*blocks, minGhosts), maxGhosts); places > 2*int64(len(p.ghosts)) {
		p.ghosts = make([]ghost, places|1) // An odd count uses all bits of a key.
	}
}
