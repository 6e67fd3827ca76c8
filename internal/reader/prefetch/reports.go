package prefetch

import (
	"slices"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// A front reports every minGap, plus gapPerView for each follower, who all hear of each
	// report; or after a hundredth of the time that it has led; up to maxGap. Without followers that is a tenth.
	minGap     = 20 * time.Millisecond
	gapPerView = 100 * time.Microsecond
	maxGap     = list.FrontLease / 4
	maxLoneGap = 5 * time.Second
	// A front keeps its list live for so long after its last small file.
	frontLinger = 2 * frontWait
	// A plan that has landed nothing for planPatience is no reason to wait for its front.
	planPatience = 4 * time.Second
	// retryGap follows a report that failed.
	retryGap = time.Second
	maxAvoid = 8
	// coldMemory is about how long a wait for the source counts.
	coldMemory = time.Second
)

// reports is what a view has told the home node.
type reports struct {
	front    bool
	since    time.Time  // when it became one
	last     time.Time  // when the last report was answered
	reading  uint64     // as in that report
	next     time.Time  // the earliest for another report
	sent     []block.ID // the path of the report that is under way, if one is
	sentAt   time.Time
	placed   []block.ID    // the latest that a front has reported
	slowness time.Duration // as the last report gave it
	cold     coldShare
	planned  time.Time // when one of the view's plans last advanced; zero once that has ended
	failed   bool      // the last report got no answer, so no read waits for the next
	offered  bool      // it has offered to extend the list with its path

	taken  []uint64 // as in pb.ListPlace
	taking bool     // it has a region to report

	// These are as in pb.PathReport.
	regions  []uint64
	skipped  uint32
	parallel bool
	givesWay bool
}

// coldShare is how much of its time a view has lately spent waiting for the source. The home node
// takes fewer offers to replace a front that mostly waits than one that mostly computes.
type coldShare struct {
	since  time.Time
	waited time.Duration
	fresh  bool // some of it since the last report
}

func (c *coldShare) add(waited time.Duration) { c.waited, c.fresh = c.waited+waited, true }

// most reports whether the view is waiting for the source for over half of its time.
func (c *coldShare) most(now time.Time) bool {
	elapsed := now.Sub(c.since)
	if c.since.IsZero() {
		elapsed = c.waited
	}
	most := c.fresh && 2*c.waited > elapsed
	if c.waited = min(c.waited, elapsed); elapsed > coldMemory {
		c.waited, elapsed = time.Duration(float64(c.waited)*float64(coldMemory)/float64(elapsed)), coldMemory
	}
	c.since, c.fresh = now.Add(-elapsed), false
	return most
}

// lost reports whether a view that is no front should look for a list.
func (f *Follower) lost() bool {
	w := &f.window
	atEnd := f.list == 0 || w.cursor == w.end && w.complete && (!w.live || f.credit < 0) || f.skipsToEnd()
	return len(f.path) > 0 && atEnd && f.backOff == 0 && !f.reports.offered || len(f.path)-f.waiting >= list.Strays<<f.backOff
}

// skipsToEnd reports whether a view has tired of waiting for its front, and lacks only the list's
// last few blocks, which it will leave out as it has others.
func (f *Follower) skipsToEnd() bool {
	w := &f.window
	return w.live && w.complete && f.credit < 0 && w.end-w.cursor < nearEnd && (w.end-w.cursor)*list.Reach <= int64(w.skipped(f.seen))*nearEnd
}

// NextReport returns when the next report is due, if one is to come without further reads.
func (f *Follower) NextReport(now time.Time) (at time.Time, due bool) {
	r := &f.reports
	switch {
	case r.sent != nil:
		return at, false
	case !r.front:
		return r.next, f.lost()
	case len(f.path) > 0 && !r.offered, f.crowd > 1 && (r.taking || r.reading != f.reading(now)):
		return r.next, true
	}
	busy := now.Sub(f.lastSmall) < frontLinger*r.slowness || f.planning(now)
	return r.last.Add(maxGap * r.slowness), f.crowd > 1 && busy // A heartbeat.
}

// Takes notes that the view sets out to take a region into memory.
func (f *Follower) Takes(dir tree.Ino) {
	r := &f.reports
	others := slices.DeleteFunc(r.regions, func(other uint64) bool { return other == uint64(dir) })
	r.regions, r.taking = append(others[max(len(others)+1-list.MaxRegions, 0):], uint64(dir)), true
}

// Taken reports whether any of the regions is left to other fronts of the view's list.
func (f *Follower) Taken(dirs []tree.Ino) bool {
	return slices.ContainsFunc(f.reports.taken, func(dir uint64) bool { return slices.Contains(dirs, tree.Ino(dir)) })
}

// GivesWay notes a wait for a hydrated file of such a region.
func (f *Follower) GivesWay() { f.reports.givesWay = f.reports.front }

// Planned notes when a plan that the view takes has advanced, or with the zero time that it has ended.
func (f *Follower) Planned(at time.Time) { f.reports.planned = at }

// planning reports whether the job waits for the site while a plan advances. No other view would then be faster.
func (f *Follower) planning(now time.Time) bool {
	waits := f.fetching > 0 || now.Sub(f.lastFetch) < largeWait
	return waits && now.Sub(f.reports.planned) < planPatience*f.slowness
}

// Report returns the policy's part of a report. Placed must follow.
func (f *Follower) Report(now time.Time) *pb.PathReport {
	r := &f.reports
	if !r.front {
		f.path = slices.Delete(f.path, 0, max(len(f.path)-list.MaxPath, 0))
		r.skipped = f.window.skipped(f.seen)
		if f.skipsToEnd() {
			f.window.cursor = f.window.end
		}
	}
	n := min(len(f.path), list.MaxPath)
	r.sent, f.path = append([]block.ID{}, f.path[:n]...), slices.Delete(f.path, 0, n)
	report := &pb.PathReport{List: f.list, Cursor: f.window.cursor, Path: block.PackIDs(r.sent), Cold: r.cold.most(now), Avoid: slices.Clone(f.avoid), Reading: f.reading(now), Front: r.front}
	report.Skipped, report.Parallel, report.Planning = r.skipped, r.parallel, f.planning(now)
	report.Regions, r.taking = slices.Clone(r.regions), false
	report.GivesWay, r.givesWay = r.givesWay, false
	r.slowness, report.FurtherLeases = f.slowness, uint32(f.slowness-1)
	r.sentAt, r.offered, r.reading = now, len(f.path) == 0, report.Reading
	return report
}

// Placed takes the answer to a report, which is nil after an error.
func (f *Follower) Placed(place *pb.ListPlace, now time.Time) {
	r, w := &f.reports, &f.window
	sent, reported := r.sent, len(r.sent)
	r.sent, r.last, r.failed, r.taken = nil, now, place == nil, place.GetTaken()
	if place == nil {
		f.path, r.next, f.backOff = append(sent, f.path...), now.Add(retryGap), max(f.backOff, 1)
		return
	}
	// A new home node may lack the end of what the last one had placed.
	sent = append(r.placed, sent...)
	placed := len(sent) - min(max(int(place.Unplaced), 0), len(sent))
	f.path, r.placed = slices.Concat(sent[placed:], f.path), nil
	if place.Front {
		r.placed = sent[max(placed-list.MaxPath, 0):placed]
	}
	stays := place.List == f.list && !place.Front && !r.front && w.covers(place.Cursor)
	if !stays && !r.front && f.list != 0 && w.hits < list.Strays && w.cursor < w.end {
		f.backOff = min(f.backOff+1, maxBackOff)
	} else if w.hits >= list.Strays || place.Front {
		f.backOff = 0
	}
	f.credit = maxCredit
	if f.joined.IsZero() {
		f.joined = now
	}
	r.offered = r.offered && int(place.Unplaced) <= reported
	if place.Front && !r.front {
		r.since = now
	}
	f.list, f.home, f.crowd, r.front, r.next = place.List, place.Home, int64(place.Crowd), place.Front, now
	w.wanted = w.wanted && !place.Front // A front has a region in its cache.
	if stays {
		w.cursor, w.complete = place.Cursor, false
	} else {
		w.reset(place.Cursor)
	}
	switch {
	case r.front && f.crowd > 1:
		r.next = now.Add(min(max(minGap+time.Duration(f.crowd)*gapPerView, now.Sub(r.since)/100), maxGap) * r.slowness)
	case r.front && len(f.path) < list.MaxPath:
		r.next = now.Add(min(max(minGap, now.Sub(r.since)/10), maxLoneGap))
	}
}

// Crowd returns how many views a front leads, itself included, and 1 for any other view.
func (f *Follower) Crowd() int64 {
	if f.reports.front {
		return max(f.crowd, 1)
	}
	return 1
}

// leaveStale has the view start a list in place of one that no longer brings its files.
func (f *Follower) leaveStale() {
	f.avoid = append(f.avoid[max(len(f.avoid)+1-maxAvoid, 0):], f.list)
	f.list, f.reports.offered = 0, false
	f.window.reset(0)
}
