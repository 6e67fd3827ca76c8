package disk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// space accounts for the segments, and holds writers back at the capacity.
type space struct {
	capacity    int64
	segmentSize int64
	found       int64         // the segments' bytes at Open
	wake        chan struct{} // tells the evictor to look
	queued      atomic.Int64  // bytes that Put has taken, and has yet to answer for
	owed        atomic.Int64  // of the capacity, to the store's other disks
	someUnread  atomic.Bool
	regrouping  atomic.Bool // see Set.Grouped
	removal     progress    // of segments

	mu       sync.Mutex
	freed    sync.Cond
	segments []*segment        // oldest first
	bySalt   sync.Map          // changed under mu
	dirty    map[*segment]bool // newer than their state in the index
	next     uint64
	pooled   [pools]int64
	other    int64 // the index and the labels
	ceiling  int64 // the capacity, or less while the file system is short of room
	evicted  int64
	wanted   bool  // room has been asked for since the disk last had enough
	stuck    error // why the evictor can't make room
	closed   bool

	loops  loops // its lock comes after mu
	passes int   // passing segments evicted in a row

	lastFetch map[uint32]time.Time // by job, for the last lightGrace
	peak      tally                // their sizes, for sparedJobs
	dwindled  map[uint32]bool      // those that were large, have lost most of that, and have fetched nothing since
	spared    int64                // the light jobs' bytes, as sparedJobs last found them

	reviewed int64 // bytes of marked segments looked at during an overflow
	shedding bool  // see overflowLocked
}

func (s *space) init(capacity int64) {
	s.capacity, s.ceiling, s.loops.capacity = capacity, capacity, capacity
	s.segmentSize = min(max(capacity/128, 512<<10), 1<<30)
	s.wake = make(chan struct{}, 1)
	s.dirty = map[*segment]bool{}
	s.lastFetch, s.peak, s.dwindled = map[uint32]time.Time{}, tally{}, map[uint32]bool{}
	s.freed.L = &s.mu
}

func (s *space) adopt(segments []*segment) {
	s.segments = segments
	for _, seg := range segments {
		s.bySalt.Store(seg.salt, seg)
		s.pooled[seg.pool] += seg.size
		s.found += seg.size
		s.next = max(s.next, seg.number+1)
	}
}

func (s *space) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.freed.Broadcast()
}

func (s *space) poke() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *space) usedLocked() int64 {
	return s.pooled[probation] + s.pooled[protected] + s.pooled[evacuated] + s.pooled[marked] + s.other
}

// limitLocked is how far new frames may fill the disk. The rest is for moving
// frames out of a segment before it goes, and for tables.
func (s *space) limitLocked() int64 { return s.ceiling - 2*s.segmentSize }

// fullLocked is where eviction starts. That is early, so that writers seldom wait.
func (s *space) fullLocked() int64 {
	return s.limitLocked() - max(s.segmentSize+alignment, s.ceiling/32)
}

// slack is how far the disk may be filled past that without holding a writer back.
func (s *space) slack() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limitLocked() - s.fullLocked()
}

// pressedLocked reports whether eviction is due. Below the ceiling it takes a write to
// start it, so a restart costs nothing, though it adds to the index.
func (s *space) pressedLocked() bool {
	used := s.usedLocked()
	return used > s.ceiling || s.wanted && used > s.fullLocked()
}

// reserve waits until n more bytes fit, and counts them as on probation.
func (s *space) reserve(n int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A write that has room mustn't leave eviction armed for the spare ones that follow it.
	for s.wanted = s.wanted || s.usedLocked()+n > s.fullLocked(); s.usedLocked()+n > s.limitLocked(); s.wanted = true {
		switch s.poke(); {
		case s.closed:
			return ErrClosed
		case s.stuck != nil:
			return s.stuck
		}
		s.freed.Wait()
	}
	s.pooled[probation] += n
	return nil
}

// reserveSpare is reserve if n more bytes fit without any eviction.
func (s *space) reserveSpare(n, over int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usedLocked()+n > s.fullLocked()+over {
		return false
	}
	s.pooled[probation] += n
	return true
}

// unreserve undoes reserve, once the bytes are counted in a segment or lost.
func (s *space) unreserve(n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pooled[probation] -= n
	s.freed.Broadcast()
}

func (s *space) create(w *writer) *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := &segment{number: s.next, segmentState: segmentState{pool: w.pool}, salt: rand.Uint64(), writer: w, passing: w.passing, filled: tally{}}
	s.next++
	s.segments = append(s.segments, seg)
	s.bySalt.Store(seg.salt, seg)
	return seg
}

// grow also makes seg the newest. One that fills slowly would otherwise be evicted
// with what has only just been written to it.
func (s *space) grow(seg *segment, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renewLocked(seg)
	seg.size += int64(n)
	s.pooled[seg.pool] += int64(n)
	if s.pressedLocked() {
		s.poke()
	}
}

func (s *space) sealed(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.writer, seg.filled = nil, seg.filled.sample(seg.records)
	s.dirty[seg] = true
}

func (s *space) remove(seg *segment, evicted int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = slices.DeleteFunc(s.segments, func(o *segment) bool { return o == seg })
	s.bySalt.Delete(seg.salt)
	delete(s.dirty, seg)
	s.pooled[seg.pool] -= seg.size
	s.evicted += evicted
	s.removal.step()
	s.freed.Broadcast()
}

// requeue makes a sealed segment the newest of a pool. Unless nil, filled replaces its tally,
// since one that the index contradicts could have every segment spared for ever.
func (s *space) requeue(seg *segment, to pool, filled tally) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.renewLocked(seg) {
		if seg.passing = false; filled != nil {
			seg.filled = filled.sample(seg.records)
		}
		s.moveLocked(seg, to)
		s.dirty[seg] = true
	}
}

// renewLocked makes seg the newest, unless it has gone. It looks from the end, where
// those that are being written are.
func (s *space) renewLocked(seg *segment) bool {
	for i, other := range slices.Backward(s.segments) {
		if other == seg {
			s.segments = append(slices.Delete(s.segments, i, i+1), seg)
			return true
		}
	}
	return false
}

func (s *space) moveLocked(seg *segment, to pool) {
	s.pooled[seg.pool] -= seg.size
	seg.pool = to
	s.pooled[seg.pool] += seg.size
}

func (s *space) describe(seg *segment) (p pool, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.pool, seg.size
}

func (s *space) segment(salt uint64) *segment {
	found, _ := s.bySalt.Load(salt)
	seg, _ := found.(*segment)
	return seg
}

func (s *space) all() []*segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.segments)
}

func (s *space) writerOf(seg *segment) *writer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.writer
}

func (s *space) addDead(at location) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segment(at.salt); seg != nil {
		seg.dead += saltSize + int64(at.length)
		s.dirty[seg] = true
	}
}

func (s *space) restore(seg *segment, state segmentState, unread error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.records, seg.dead, seg.unread = state.records, state.dead, unread
	s.moveLocked(seg, state.pool)
	if unread != nil {
		s.someUnread.Store(true)
	}
}

// unread returns the segments that aren't wholly indexed, and why one of them isn't.
func (s *space) unread() (segments []*segment, why error) {
	if !s.someUnread.Load() {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.unread != nil {
			if segments = append(segments, seg); why == nil || !errors.Is(seg.unread, ErrIndexing) {
				why = seg.unread
			}
		}
	}
	s.someUnread.Store(why != nil)
	return segments, why
}

func (s *space) whyUnread(seg *segment) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.unread
}

// takeDirty returns, by salt, the sealed segments that have changed, and their tallies.
func (s *space) takeDirty() (states map[uint64]segmentState, tallies map[uint64][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	states, tallies = map[uint64]segmentState{}, map[uint64][]byte{}
	for seg := range s.dirty {
		if seg.writer == nil && seg.unread == nil {
			states[seg.salt], tallies[seg.salt] = seg.segmentState, s.encodeTallyLocked(seg.filled)
		}
	}
	clear(s.dirty)
	return states, tallies
}

func (s *space) touch(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dirty[seg] = true
}

// survey takes in the size of the other files, and the file system's free
// bytes. Some of those stay free, so that the index never meets a full disk.
// Least is what may be used whatever the capacity.
func (s *space) survey(other, free, least int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetIdleLocked()
	s.loops.forgetEnded()
	s.other = other
	most := max(s.capacity-s.owed.Load(), least)
	room := s.usedLocked() + min(free, most*2)
	s.ceiling = min(most, room-min(s.capacity/16, room/16, 1<<30))
	s.freed.Broadcast()
}

func (s *space) setStuck(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stuck = err
	s.freed.Broadcast()
}

func (s *space) figures() (used, evicted int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usedLocked(), s.evicted
}

func (s *space) usable() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(min(s.ceiling, s.capacity), 0)
}
