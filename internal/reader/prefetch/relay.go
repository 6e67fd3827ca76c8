package prefetch

import "time"

// relay hands a cold stream's windows on to the next file. A job that has read a long one to its end, and
// then begins another, is reading shards. Each would otherwise take four round trips to fill the link.
type relay struct {
	batons int // streams that have ended, and that no other has followed
	pace   pace
}

// pass takes a run after each of its reads.
func (l *relay) pass(file File, state *fileState, r *run, end int64, now time.Time) {
	switch {
	case !r.head || file.Size < longPart || file.Executable || state.code:
	case r.reads == 1 && now.Sub(l.pace.since) >= 2*paceStep: // The job has done other things since.
		l.batons = 0
	case r.reads == 1 && l.batons > 0:
		l.batons--
		r.relayed, r.pace = true, l.pace
	case end == file.Size && state.cold:
		l.batons, l.pace = min(l.batons+1, maxRuns), r.pace
	}
}
