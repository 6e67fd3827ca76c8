package prefetch

import (
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// A job may be reading a data set once it has waited for so many cold files, over so long. journal/data-sets.md has the trade-off.
	setMisses, setTime = 400, 2 * time.Second
	// Without look-ahead the set is only counted, to advise the job, which takes less.
	countMisses, countTime = 64, time.Second
	// SetIdle without a miss ends the evidence, as that without a read ends a plan.
	SetIdle = time.Minute
	// MaxSets is how many a job may be found to read at once. Each must have that share of the misses.
	MaxSets = 4
)

// Evidence is the cold files that a job has lately waited for, and that no fill or plan was about to bring.
type Evidence struct {
	missed      []missedFile
	since, last time.Time
}

type missedFile struct {
	ino    tree.Ino
	around []tree.Ino
}

// Sample is the files below a directory that a job has waited for, oldest first.
type Sample struct {
	Dir   tree.Ino
	Files []tree.Ino
}

// Add takes a miss, and the directories around it, innermost first. When there are enough it
// returns the deepest directories that have a fair share of them, and starts afresh.
func (e *Evidence) Add(file tree.Ino, around []tree.Ino, now time.Time, lookAhead bool) []Sample {
	if len(e.missed) == 0 || now.Sub(e.last) > SetIdle {
		e.missed, e.since = nil, now
	}
	e.missed, e.last = append(e.missed[len(e.missed)/pb.MaxCoverSample:], missedFile{file, around}), now
	misses, lasted := len(e.missed), now.Sub(e.since)
	if misses < countMisses || lasted < countTime || lookAhead && (misses < setMisses || lasted < setTime) {
		return nil
	}
	defer func() { e.missed = nil }()
	below := map[tree.Ino][]tree.Ino{}
	for _, m := range e.missed {
		for _, dir := range m.around {
			below[dir] = append(below[dir], m.ino)
		}
	}
	var samples []Sample
	judged := map[tree.Ino]bool{} // false for the deepest, and true for those above them
	for _, m := range e.missed {
		if at := slices.IndexFunc(m.around, func(dir tree.Ino) bool { return len(below[dir])*MaxSets >= misses }); at >= 0 {
			if _, known := judged[m.around[at]]; !known {
				judged[m.around[at]], samples = false, append(samples, Sample{m.around[at], below[m.around[at]]})
			}
			for _, dir := range m.around[at+1:] {
				judged[dir] = true
			}
		}
	}
	return slices.DeleteFunc(samples, func(s Sample) bool { return judged[s.Dir] })
}
