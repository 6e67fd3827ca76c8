package disk

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Time is counted in looks, so that a process that was paused doesn't blame its disks.
const (
	watchInterval = 250 * time.Millisecond
	// After patience, a call's disk is left alone, and its readers go to the stores.
	patience = 4
	// It is tried again restLooks after its last late call has returned.
	restLooks = 20
	// After stuckLooks, it is a problem.
	stuckLooks = 40
)

// stopwatch has the age of a call in looks, plus one, or else zero.
type stopwatch struct{ age atomic.Int32 }

func (s *stopwatch) begin() { s.age.Store(1) }
func (s *stopwatch) end()   { s.age.Store(0) }

func (s *stopwatch) overdue(looks int32) bool { return s.age.Load() > looks+1 }

func (s *stopwatch) advance() {
	if age := s.age.Load(); age > 0 {
		s.age.CompareAndSwap(age, age+1)
	}
}

// watch notices a disk that hangs, which gives no error. It spares each read a timer of its own.
type watch struct {
	upkeep  stopwatch // of the drive's goroutine
	reads   [maxRooms]stopwatch
	shared  atomic.Pointer[shared]
	resting atomic.Bool

	mu   sync.Mutex
	rest int   // looks that are left of that
	left []int // rooms whose readers have gone, and in which the porter may still write
}

// leave frees a room as soon as its read has ended.
func (w *watch) leave(room int) {
	if s := w.shared.Load(); !s.free(room) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.left = append(w.left, room)
	}
}

func (s *shared) free(room int) (freed bool) {
	if freed = s.state(room).Load() < reading; freed {
		s.rooms.give(room)
	}
	return freed
}

func (w *watch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.upkeep.advance()
	for i := range w.reads {
		w.reads[i].advance()
	}
	w.left = slices.DeleteFunc(w.left, w.shared.Load().free)
	if w.readOverdue(patience) {
		w.rest = restLooks + 1
	}
	w.rest = max(w.rest-1, 0)
	w.resting.Store(w.rest > 0)
}

// readOverdue looks at a state first, since a stopwatch runs on from the end of its room's read to the start of the next.
func (w *watch) readOverdue(looks int32) bool {
	for s, i := w.shared.Load(), 0; s != nil && i < maxRooms; i++ {
		if s.state(i).Load() >= reading && w.reads[i].overdue(looks) {
			return true
		}
	}
	return false
}

func (w *watch) stuck() bool { return w.upkeep.overdue(stuckLooks) || w.readOverdue(stuckLooks) }
