package prefetch

import (
	"time"

	"farsnap/internal/model/list"
)

const (
	// turnCrowd is the fewest views that take turns. A smaller crowd's first reads all cross the link
	// in half a second, so there is nothing to overlap, and early jobs' streams would delay late jobs.
	turnCrowd = 128
	// A view waits for its turn for turnLifetime at most.
	turnLifetime = 20 * time.Second
)

// Turn returns the priority of a view's reads, among those of other views on its machine.
// It is zero, the highest, unless the view is loading a program in a crowd.
func (f *Follower) Turn(now time.Time) int {
	w := &f.window
	loading := !f.reports.front && f.list != 0 && len(f.path) < list.Strays && (w.cursor < w.end || w.live)
	if !loading || f.crowd < turnCrowd || now.Sub(f.joined) > turnLifetime {
		return 0
	}
	return f.turn
}
