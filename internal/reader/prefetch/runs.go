package prefetch

import (
	"slices"
	"time"
)

// Read-ahead has two windows. The near one brings blocks from the stores into
// memory. The far one only has the stores hydrate them, so that covering the
// link's round trip costs the worker no memory.
const (
	// opening is the start of a sequential run. It is asked for at once and as
	// urgent; the rest of the run is a stream, which wants rate more than latency.
	opening    = 4 << 20
	maxNear    = 16 << 20
	nearStep   = 1 << 20
	maxFar     = 256 << 20
	runSlack   = 1 << 20 // the kernel's own read-ahead comes out of order
	maxRuns    = 16      // of one file
	minRuns    = 2       // before their length says anything of the next
	maxTracked = 4096    // files
)

// maxOffset keeps the windows' ends from overflowing in a sparse file of 8 EiB.
const maxOffset = 1 << 62

// A wait for the source is worth the bytes that a prefetch could have brought in
// that time. Long waits mean a busy link, which would have brought no more.
const (
	linkRate       = 1 << 30 // bytes a second
	maxWorthwhile  = 100 * time.Millisecond
	wholeFileStep  = 256 << 20
	wholeFileWaits = 2 // one wait may be a look at the header
)

func worth(waited time.Duration) int64 {
	return int64(min(waited, maxWorthwhile).Seconds() * linkRate)
}

// run is a sequence of reads that follow one another. near and far are where the
// windows end.
type run struct {
	start, end, near, far int64
	// likely is where the run will end if it is like the file's earlier ones.
	likely int64
}

// reach is how far each kind of prefetch should go.
type reach struct{ urgent, near, far int64 }

// reach widens the windows with the run's length. nearLimit bounds those in memory.
func (r *run) reach(isFirstRead bool, nearLimit int64) (to reach) {
	length := r.end - r.start
	opened := r.start + min(opening, nearLimit)
	switch {
	case r.start == 0:
		to.urgent = opened
	case !isFirstRead: // One read in the middle of a file is no pattern.
		to.urgent = min(opened, r.end+2*length)
	}
	if length >= opening/2 && to.urgent > 0 {
		to.near = r.end + min(2*length, nearLimit)
	}
	if to.near > 0 && length >= opening {
		to.far = r.end + min(4*length, maxFar)
	}
	if r.end <= r.likely {
		// It gets there in one round trip instead of several, and doesn't overshoot.
		to = reach{min(r.likely, opened), min(r.likely, r.end+nearLimit), min(r.likely, to.far)}
	}
	return to
}

// step returns the least that is worth a call. A run's likely end is worth any.
func (r *run) step(to, usual int64) int64 {
	if to == r.likely {
		return 1
	}
	return max(usual, 1)
}

type fileState struct {
	runs    []run // the latest last
	cold    bool  // some of it wasn't hydrated
	waits   int
	waited  time.Time // until when
	earned  int64
	fetched int64 // how far a fetch of the whole file has come
}

// extend returns the run that the read continues or starts.
func (s *fileState) extend(start, end int64) *run {
	r := run{start: start}
	if i := slices.IndexFunc(s.runs, func(r run) bool {
		return start >= max(r.start, r.end-maxNear) && start <= r.end+min(r.end-r.start, runSlack)
	}); i >= 0 {
		r = s.runs[i]
		s.runs = slices.Delete(s.runs, i, i+1)
	} else {
		r.likely = s.likelyEnd(start)
		s.runs = slices.Delete(s.runs, 0, len(s.runs)/maxRuns)
	}
	r.end = max(r.end, end)
	s.runs = append(s.runs, r)
	return &s.runs[len(s.runs)-1]
}

// likelyEnd goes by the median length of the earlier runs, since the rows, tensors
// or columns of one file tend to be alike. It returns zero if it can't say.
func (s *fileState) likelyEnd(start int64) int64 {
	if start == 0 || len(s.runs) < minRuns {
		return 0
	}
	lengths := make([]int64, 0, maxRuns)
	for _, r := range s.runs {
		lengths = append(lengths, r.end-r.start)
	}
	slices.Sort(lengths)
	median := lengths[(len(lengths)-1)/2]
	return start + median + min(median/8, runSlack)
}

// noteWait counts time once, however many readers spent it waiting.
func (s *fileState) noteWait(now time.Time, waited time.Duration) {
	fresh := float64(min(waited, now.Sub(s.waited))) / float64(max(waited, 1))
	s.earned += int64(fresh * float64(worth(waited)))
	s.cold, s.waits, s.waited = true, s.waits+1, now
}
