package advice

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/view"
)

const (
	// A job gets a closing line if it waited this long, and for this share of its time.
	notableWait      = 5 * time.Second
	notableWaitShare = 0.1
	// A job that mostly waits hears of its progress after this long, and then at gaps that double.
	firstProgress   = 15 * time.Second
	longestProgress = time.Hour
)

// tally is what a job has done. A view's counters won't do: they are older than the job, and start again with each agent.
type tally struct {
	waited          view.Waited
	read, coldWaits int64
}

func (w *Watcher) count(now view.Stats) {
	if now.ReadBytes < w.last.ReadBytes || now.Waited.Total() < w.last.Waited.Total() {
		w.last, w.before, w.earlier = view.Stats{}, view.Stats{}, w.sum
	}
	more, e := now.Waited.Since(w.before.Waited), w.earlier
	w.last, w.sum = now, tally{
		view.Waited{Listings: e.waited.Listings + more.Listings, Source: e.waited.Source + more.Source, Site: e.waited.Site + more.Site},
		e.read + now.ReadBytes - w.before.ReadBytes, e.coldWaits + now.ColdWaits - w.before.ColdWaits,
	}
}

// noteProgress speaks if the job has waited for most of the last gap.
func (w *Watcher) noteProgress(elapsed time.Duration) {
	passed, waited := elapsed-w.judged, w.sum.waited.Total()
	if passed < w.gap {
		return
	}
	if 2*(waited-w.judgedSum.waited.Total()) >= passed {
		fmt.Fprintf(w.out, "farsnap: still waiting much: for %v of %v so far; the job has read %v, %v of it in the last %v\n",
			round(min(waited, elapsed)), round(elapsed), config.Size(w.sum.read), config.Size(w.sum.read-w.judgedSum.read), round(passed))
		w.gap = min(2*w.gap, longestProgress)
	}
	w.judged, w.judgedSum = elapsed, w.sum
}

// closing says how long a job waited, for what, and what would help. It is empty if that wasn't long.
func (w *Watcher) closing(elapsed time.Duration) string {
	type cause struct {
		time         time.Duration
		what, remedy string
	}
	waited, warm := w.sum.waited, "`farsnap warm` fetches them before a job starts, and `farsnap run --record` lists them for it"
	if !w.last.LookAhead && w.sum.coldWaits >= notableWaits {
		warm = w.flag + " fetches neighbouring files in advance; " + warm
	}
	causes := []cause{
		{waited.Source, "for files to cross the link", warm},
		{waited.Site, "for the site's stores", "`farsnap status` shows whether they are busy; more readers at once help, as does agent.disk.dirs for files that are read again"},
		{waited.Listings, "for listings", "`farsnap status` shows whether the catalog nodes are busy; it helps to walk fewer directories"},
		{w.ForView, "for its view to start", "`farsnap status` shows whether the destination is in trouble, or only busy"},
		{w.ForLayer, "for its writable layer", "each job first copies all of the directory that keeps its writes, so move out what it doesn't need"},
	}
	elapsed += w.ForView + w.ForLayer
	total := min(waited.Total()+w.ForView+w.ForLayer, elapsed)
	if total < notableWait || total.Seconds() < notableWaitShare*elapsed.Seconds() {
		return ""
	}
	slices.SortStableFunc(causes, func(a, b cause) int { return cmp.Compare(b.time, a.time) })
	var parts []string
	for _, c := range causes {
		if 20*c.time >= total {
			parts = append(parts, fmt.Sprint(round(c.time), " ", c.what))
		}
	}
	remedy := causes[0].remedy
	for what, lasted := range w.outages {
		if 2*lasted > total {
			remedy = "that was mostly an outage (" + what + "), and not the job's doing"
		}
	}
	return fmt.Sprintf("farsnap: this job waited for %v of its %v: %s; %s\n", round(total), round(elapsed), strings.Join(parts, ", "), remedy)
}

func round(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}
