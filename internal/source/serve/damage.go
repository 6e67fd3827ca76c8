package serve

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
)

const (
	// maxStreaks bounds the places whose errors are timed apart. The rest share one clock.
	maxStreaks = 4096
	// streakLife is well over what a failing disk takes to answer, and a read to get its next turn.
	streakLife = 10 * time.Minute
	// A disk that nobody has tried for a pause may have been sound meanwhile, so its time starts anew.
	// Tries that wait that long for their turn must still come to an end, after maxPauses.
	pause, maxPauses = 5 * time.Second, 4
	// opening is the offset of a file's opening.
	opening = -1
)

// damage times the errors of a disk, to tell those that last from those that pass.
type damage struct {
	any     atomic.Bool // spares sound reads the lock
	mu      sync.Mutex
	streaks map[spot]streak
	pruned  time.Time
	failed  *lru.Cache[tree.Stub, uint64] // the snapshot in which each file last gave an error
}

type spot struct {
	stub   tree.Stub
	offset int64
}

type streak struct {
	first, last time.Time
	pauses      int
}

// note is told of a try that began then. It returns since when that spot is known to have failed.
func (d *damage) note(at spot, began, now time.Time) time.Time {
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
	} else if began.Sub(s.last) > pause && (s.pauses < maxPauses || at == spot{}) {
		s.first, s.pauses = now, s.pauses+1
	}
	s.last = now
	d.streaks[at] = s
	d.any.Store(true)
	return s.first
}

// passOver has the next opening of a file try the other holds first. Plain copies share no sectors.
func (d *damage) passOver(stub tree.Stub, snapshot uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failed == nil {
		d.failed = lru.New[tree.Stub, uint64](maxStreaks)
	}
	d.failed.Add(stub, snapshot)
}

// inTurn returns the holds in the order in which to try them for a file.
func (d *damage) inTurn(stub tree.Stub, held tree.History) []tree.Snapshot {
	if !d.any.Load() {
		return held
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failed == nil {
		return held
	}
	failed, _ := d.failed.Get(stub)
	next := 1 + slices.IndexFunc(held, func(s tree.Snapshot) bool { return s.Number == failed })
	return slices.Concat(held[next:], held[:next])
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
