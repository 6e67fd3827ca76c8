package prefetch

import (
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/list"
)

// If a crowd of jobs load a program at one pace, all then ask for their own data together,
// and the link idles until they do. So on a machine whose cores are full, whole jobs go first.
// Any order will do that all of a job's workers agree on, so it is drawn from the job's name.
// A turn is a priority, never a gate.
const (
	// LastTurn is the lowest priority. Zero is the highest, and that of every view that isn't loading.
	LastTurn = 19
	// turnCrowd is the fewest views that take turns.
	turnCrowd = 32
	// A job waits for its turn for turnLifetime at most.
	turnLifetime = 20 * time.Second
)

// Turn returns the priority of a view's reads, among those of other views on its machine.
func (f *Follower) Turn(job string, now time.Time) int {
	w := &f.window
	loading := !f.reports.front && f.list != 0 && len(f.path) < list.Strays && (w.cursor < w.end || w.live)
	if !loading || f.crowd < turnCrowd || now.Sub(f.joined) > turnLifetime {
		return 0
	}
	return int(xxh3.HashString(job) % (LastTurn + 1))
}
