package loader

import (
	"sync"

	"golang.org/x/sys/unix"
)

// turn makes a loader's threads nicer than the agent's. A job waits for its loader, so that is how it takes its
// turn: the kernel gives it the cores that jobs with earlier turns leave, and no core idles. No thread of the agent is
// affected, so none holds a lock or forwards a pack slowly. journal/turns.md has the figures.
type turn struct {
	mu    sync.Mutex
	taken int
	over  bool // for good
}

// nicePerTurn spends the kernel's few levels on the early turns, and leaves the later half level. One level
// changes a view's pace by only a tenth, since most of its work is done by other threads.
const nicePerTurn = 2

// agentNice is the nice value that the process started with. The system call returns 20 less it.
var agentNice = func() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - priority
}()

// TakeTurn sets the loader's priority, from 0 down to list.LastTurn.
func (l *Loader) TakeTurn(next int) {
	t := &l.turn
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over || next == t.taken {
		return
	}
	// Any thread may become nicer, but the way back takes CAP_SYS_NICE, as this step does.
	if t.taken == 0 && !l.renice(-1) {
		t.over = true
		return
	}
	t.taken = next
	l.renice(nicePerTurn * next)
}

// endTurn lets a loader that is being killed get a core to end on.
func (l *Loader) endTurn() {
	t := &l.turn
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken != 0 {
		l.renice(0)
	}
	t.taken, t.over = 0, true
}

func (l *Loader) renice(by int) bool {
	for _, thread := range l.threads {
		if !l.Owns(thread) || unix.Setpriority(unix.PRIO_PROCESS, int(thread), agentNice+by) != nil {
			return false
		}
	}
	return true
}
