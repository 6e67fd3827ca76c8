package prefetch

import "time"

// A cold run's windows are at most paceFactor times what it has read in the last one to two
// paceSteps, or leastWindow. That is many round trips' worth, so it slows no stream. Without it, one
// of hundreds on a full link would ask for minutes ahead. The stores would evict that before it is
// read, and its reader would then queue behind the rest.
const (
	paceStep    = time.Second
	paceFactor  = 4
	leastWindow = 2 << 20
)

// pace is how much of a run has been read lately.
type pace struct {
	since          time.Time
	latest, before int64 // since then, and in the step before
}

func (p *pace) add(now time.Time, bytes int64) {
	switch elapsed := now.Sub(p.since); {
	case elapsed >= 2*paceStep:
		*p = pace{since: now}
	case elapsed >= paceStep:
		*p = pace{since: now, before: p.latest}
	}
	p.latest += bytes
}

func (p *pace) window() int64 { return max(paceFactor*(p.latest+p.before), leastWindow) }

// At gives the time of the reads that follow.
func (f *Files) At(now time.Time) { f.now = now }
