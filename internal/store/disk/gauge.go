package disk

import (
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/pace"
)

const (
	// gaugeMemory is the part of its figures that a gauge keeps from one tick to the next.
	gaugeMemory = 0.75
	// A disk has no pace once it has been idle for over idleTicks.
	idleTicks = 4
)

// gauge measures the pace of a disk's writes. Its unit of work is a batch of maxBatchBytes.
type gauge struct {
	mu      sync.Mutex
	open    []time.Time // for each batch under way, when its oldest write was queued
	counted time.Time   // up to when busy is
	worked  bool        // in this tick
	longest time.Duration
	idle    int // ticks

	busy, units, wait float64 // fading
}

// time counts a batch of that many bytes and rows.
func (g *gauge) time(queued time.Time, bytes, rows int, write func() error) error {
	g.mu.Lock()
	g.countLocked(time.Now())
	g.open = append(g.open, queued)
	g.mu.Unlock()

	err := write()

	g.mu.Lock()
	defer g.mu.Unlock()
	g.countLocked(time.Now())
	at := slices.Index(g.open, queued)
	g.open = slices.Delete(g.open, at, at+1)
	g.units += max(float64(bytes)/maxBatchBytes, float64(rows)/maxBatchRows)
	return err
}

func (g *gauge) countLocked(now time.Time) {
	if len(g.open) > 0 {
		g.busy += float64(now.Sub(g.counted))
		g.longest = max(g.longest, now.Sub(slices.MinFunc(g.open, time.Time.Compare)))
		g.worked = true
	}
	g.counted = now
}

// tick returns the pace twice. The latest has only this tick's waits, so that one long wait isn't held
// against the disk for long. The steady one has those of the last few, and is what peers compare theirs with.
func (g *gauge) tick() (latest, steady pace.Pace) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.countLocked(time.Now())
	const leastUnits = float64(alignment) / maxBatchBytes // for a disk that finishes nothing
	cost := time.Duration(g.busy / max(g.units, leastUnits))
	if g.worked {
		latest = pace.Pace{Cost: cost, Wait: g.longest}
		g.wait = max(g.wait*gaugeMemory, float64(g.longest))
		g.worked, g.longest, g.idle = false, 0, 0
	} else {
		g.idle++
	}
	if g.idle <= idleTicks {
		steady = pace.Pace{Cost: cost, Wait: time.Duration(g.wait)}
	}
	g.busy, g.units = g.busy*gaugeMemory, g.units*gaugeMemory
	return latest, steady
}
