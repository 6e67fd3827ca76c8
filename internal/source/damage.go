package source

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/tree"
)

const (
	// maxStreaks bounds the places whose errors are timed apart. The rest share one clock.
	maxStreaks = 4096
	// streakLife is well over what a failing disk takes to answer, and a read to get its next turn.
	streakLife = 10 * time.Minute
	// opening is the offset of a file's opening.
	opening = -1
)

// damage times the errors of a disk, to tell those that last from those that pass.
type damage struct {
	any     atomic.Bool // spares sound reads the lock
	mu      sync.Mutex
	streaks map[spot]streak
	pruned  time.Time
}

type spot struct {
	stub   tree.Stub
	offset int64
}

type streak struct{ first, last time.Time }

// note returns since when each try at that spot has failed.
func (d *damage) note(at spot, now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.streaks == nil {
		d.streaks = map[spot]streak{}
	}
	if now.Sub(d.pruned) > time.Minute {
		maps.DeleteFunc(d.streaks, func(_ spot, s streak) bool { return now.Sub(s.last) > streakLife })
		d.pruned = now
	}
	s, known := d.streaks[at]
	if !known && len(d.streaks) >= maxStreaks {
		at = spot{}
		s, known = d.streaks[at]
	}
	if !known {
		s.first = now
	}
	d.streaks[at] = streak{s.first, now}
	d.any.Store(true)
	return s.first
}

// mend is told of each success.
func (d *damage) mend(at spot) {
	if !d.any.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.streaks[at]; known {
		delete(d.streaks, at)
		delete(d.streaks, spot{})
	}
	d.any.Store(len(d.streaks) > 0)
}
