package prefetch

import (
	"farsnap/internal/base/trial"
	"fmt"
	"time"

	"farsnap/internal/model/list"
)

const (
	// turnCrowd is the fewest views that take turns. A smaller crowd's first reads all cross the link
	// in half a second, so there is nothing to overlap, and early jobs' streams would delay late jobs.
	turnCrowd = 128
	// A job waits for its turn for turnLifetime at most.
	turnLifetime = 20 * time.Second
)

// Hurries reports whether the view's runner is to work on full cores too.
func (f *Follower) Hurries(now time.Time) bool {
	return f.crowd >= int64(trial.Crowd) && (f.reports.front && trial.Run >= -1 || (f.queue.admitted || !f.reports.since.IsZero() || trial.Gate == 0) && list.TurnOf(f.job) <= trial.Run && now.Sub(f.joined) <= turnLifetime)
}

// Turn returns the priority of a view's reads, among those of other views on its machine.
// It is zero, the highest, unless the view is loading a program in a crowd.
func (f *Follower) Turn(now time.Time) int {
	w := &f.window
	loading := !f.reports.front && f.list != 0 && len(f.path) < list.Strays && (w.cursor < w.end || w.live)
	if !loading || f.crowd < int64(trial.Crowd) || now.Sub(f.joined) > turnLifetime {
		if f.reports.front && f.crowd >= int64(trial.Crowd) {
			return trial.Low
		}
		return 0
	}
	return min(trial.Low+list.TurnOf(f.job)*trial.Span/19, 19)
}

// Trace describes the follower.
func (f *Follower) Trace() string {
	if f.reports.front {
		return fmt.Sprint("FRONT ", len(f.seen))
	}
	return fmt.Sprint("t", list.TurnOf(f.job), " ", len(f.seen), "/", f.window.end, " out ", f.window.out)
}

type queue struct {
	looked   time.Time
	turns    float64 // that have gone by
	admitted bool
}

// Queues reports whether the view's reads should wait for its turn.
func (f *Follower) Queues() bool {
	return trial.Gate > 0 && !f.queue.admitted && !f.reports.front && f.crowd >= int64(trial.Crowd) && f.window.hits >= int64(trial.At) && f.reports.since.IsZero()
}

// Queued notes how many cores have been spare since its last call.
func (f *Follower) Queued(spare float64, now time.Time) {
	q, w := &f.queue, &f.window
	if !q.looked.IsZero() {
		elapsed := now.Sub(q.looked).Seconds() * 1000
		q.turns += elapsed / float64(trial.Base)
		if !w.live || w.end-w.cursor >= int64(trial.Lead) {
			q.turns += max(spare-float64(trial.Margin)/10, 0) * elapsed / float64(trial.Gate)
		}
	}
	q.looked, q.admitted = now, q.turns >= float64(list.TurnOf(f.job))
}

// Idles reports whether the view is one of a crowd that waits for a cold front.
func (f *Follower) Idles() bool {
	return f.Cold() && !f.reports.front && f.crowd >= int64(trial.Crowd) && f.window.hits >= 8 && list.TurnOf(f.job) <= trial.Names && f.reports.since.IsZero()
}

// Behind returns the length of the list.
func (f *Follower) Behind() int64 { return f.window.end - 256 }
