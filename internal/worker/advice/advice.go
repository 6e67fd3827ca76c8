// Package advice tells a job why it waits, and what would help.
package advice

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
)

const (
	// watchInterval is the time between questions to the local agent, which asks nobody else.
	watchInterval = 2 * time.Second
	// agentAway outlasts an agent's restart.
	agentAway = 5 * time.Second
	// repeatAfter keeps a stall that comes and goes from filling the job's log.
	repeatAfter = 5 * time.Minute
	// Cold reads are worth a word from this long, if that is this share of the job's time.
	notableCold      = 2 * time.Second
	notableColdShare = 0.1
	// notableWaits tells many opens from one long read, which look-ahead can't help.
	notableWaits = 10
)

var noAgent = &pb.Problem{
	What:   "this worker's agent doesn't answer",
	Remedy: "whatever the kernel hasn't cached waits until root starts `farsnap agent`",
}

// Watcher advises one job. It isn't safe for concurrent use.
type Watcher struct {
	// ForView and ForLayer are how long the job waited for those, before it started.
	ForView, ForLayer time.Duration

	out     io.Writer
	flag    string // that turns look-ahead on
	pin     string // its name, if it has one
	started time.Time
	before  view.Stats // the view may be shared, and older than the job

	last         view.Stats
	sum, earlier tally                    // in all, and under earlier agents
	outages      map[string]time.Duration // by cause

	gap, judged time.Duration // between words of progress, and the job's age when one was last due
	judgedSum   tally

	hinted bool
	named  map[view.DataSet]bool // by their paths, and whether they were partial
	told   map[string]time.Time  // by cause
	open   bool                  // the job has been told of a stall, and not of its end
}

// NewWatcher takes the view's report from the job's start.
func NewWatcher(out io.Writer, lookAheadFlag string, first *pb.AgentView) *Watcher {
	stats := statsOf(first)
	return &Watcher{
		out: out, flag: lookAheadFlag, pin: first.GetPin().GetName(), started: time.Now(), before: stats, last: stats, gap: firstProgress,
		told: map[string]time.Time{}, outages: map[string]time.Duration{}, named: map[view.DataSet]bool{},
	}
}

func statsOf(report *pb.AgentView) (stats view.Stats) {
	_ = json.Unmarshal(report.GetStats(), &stats) // Without them, the counters are zero.
	return stats
}

// Finish takes the view's counters at the job's end, after Run has returned, and writes any last word to out.
func (w *Watcher) Finish(out io.Writer, last view.Stats) {
	w.count(last)
	w.out = out
	if line := w.closing(time.Since(w.started)); line != "" {
		fmt.Fprint(out, line)
	} else {
		w.noteCold(last, time.Since(w.started))
	}
}

// Run watches until ctx ends, or inspect returns neither a report nor an error.
func (w *Watcher) Run(ctx context.Context, inspect func(context.Context) (*pb.AgentView, error)) {
	for heard := time.Now(); monitor.Sleep(ctx, watchInterval); {
		attempt, cancel := context.WithTimeout(ctx, agentAway)
		report, err := inspect(attempt)
		cancel()
		switch now := time.Now(); {
		case ctx.Err() != nil:
		case err == nil && report == nil:
			return
		case err == nil:
			if lease.IsOutage(report.Stall) {
				w.outages[report.Stall.What] += now.Sub(heard)
			}
			heard = now
			w.count(statsOf(report))
			w.noteStall(report.Stall, now)
			w.noteDataSet(now.Sub(w.started))
			w.noteCold(w.last, now.Sub(w.started))
			w.noteProgress(now.Sub(w.started))
		case now.Sub(heard) >= agentAway:
			w.noteStall(noAgent, now)
		}
	}
}

func (w *Watcher) noteStall(cause *pb.Problem, now time.Time) {
	if cause == nil && w.open {
		w.open = false
		fmt.Fprintln(w.out, "farsnap: this job is no longer waiting")
	} else if cause != nil && now.Sub(w.told[cause.What]) >= repeatAfter {
		w.open, w.told[cause.What] = true, now
		verb := "is"
		if cause == noAgent { // Only the agent would know.
			verb = "may be"
		}
		fmt.Fprintf(w.out, "farsnap: this job %s waiting: %s; %s\n", verb, cause.What, cause.Remedy)
	}
}

// coldStall returns the job's waits for the source, and whether they are worth a word.
func (w *Watcher) coldStall(now view.Stats, elapsed time.Duration) (cold time.Duration, waits int64, notable bool) {
	// Parallel readers' waits overlap.
	cold, waits = min(now.ColdWait-w.before.ColdWait, elapsed), now.ColdWaits-w.before.ColdWaits
	return cold, waits, waits >= notableWaits && cold >= notableCold && cold.Seconds() >= notableColdShare*elapsed.Seconds()
}

// noteCold names look-ahead, once, to a job that would gain from it.
func (w *Watcher) noteCold(now view.Stats, elapsed time.Duration) {
	if cold, waits, notable := w.coldStall(now, elapsed); notable && !w.hinted && !now.LookAhead {
		w.hinted = true
		fmt.Fprintf(w.out, "farsnap: this job stalled on %d cold opens and reads, for up to %v of its %v; %s fetches neighbouring files in advance\n",
			waits, cold.Round(100*time.Millisecond), elapsed.Round(100*time.Millisecond), w.flag)
	}
}
