package disk

import (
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

	// maxReads bounds the threads that one disk can hold.
	maxReads = 128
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
	upkeep stopwatch // of the drive's goroutine
	reads  [maxReads]stopwatch
	idle   chan *stopwatch

	resting atomic.Bool
	alarm   atomic.Pointer[chan struct{}] // closed while it rests
	rest    int                           // looks that are left of that
}

func newWatch() *watch {
	w := &watch{idle: make(chan *stopwatch, maxReads)}
	for i := range w.reads {
		w.idle <- &w.reads[i]
	}
	w.alarm.Store(new(make(chan struct{})))
	return w
}

func (w *watch) stalled() <-chan struct{} { return *w.alarm.Load() }

// read makes a call in its turn, unless the disk stalls first.
func (w *watch) read(call func()) (made bool) {
	select {
	case s := <-w.idle:
		s.begin()
		call()
		s.end()
		w.idle <- s
		return true
	case <-w.stalled():
		return false
	}
}

func (w *watch) look() {
	w.upkeep.advance()
	for i := range w.reads {
		w.reads[i].advance()
	}
	switch {
	case w.readOverdue(patience):
		if w.rest = restLooks; !w.resting.Swap(true) {
			close(*w.alarm.Load())
		}
	case w.rest > 0:
		if w.rest--; w.rest == 0 {
			w.alarm.Store(new(make(chan struct{})))
			w.resting.Store(false)
		}
	}
}

func (w *watch) readOverdue(looks int32) bool {
	for i := range w.reads {
		if w.reads[i].overdue(looks) {
			return true
		}
	}
	return false
}

func (w *watch) stuck() bool { return w.upkeep.overdue(stuckLooks) || w.readOverdue(stuckLooks) }
