package check

import (
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/lab"
	"farsnap/internal/rpc/pb"
)

// afterFault is how long after a fault has healed its errors may still arrive.
const afterFault = 15 * time.Second

// parentsDelay is the most that bad parents may delay one read of hydrated contents. It is less than
// the 20 s after which a connection gives up by itself, and many times what leaving them all should take.
const parentsDelay = 15 * time.Second

// What a run must reach to mean anything.
const (
	leastCalls     = 500 // of each kind
	leastSnapshots = 3
	leastBytes     = 1 << 20 // by each path
)

// labOnly has the checks that rest on the lab's own record.
var labOnly = []string{"applied-stays", "no-starting-over", "hydrated-stays", "kept-stays", "browses-offline", "hints-only", "users-apart", "true-status", "no-crash", "no-leak"}

// needTheEnd has the checks of which a run that ends early says nothing.
var needTheEnd = []string{"recovers", "no-leak", "enough-load"}

// endedEarly reports whether the lab stopped at a violation, which another check has.
func (t *trial) endedEarly() bool { return len(t.events[givenUp])+len(t.events[stuck]) > 0 }

// canTest reports whether the records could show that a promise was broken.
func (t *trial) canTest(name string) bool {
	if name == "jobs-start" {
		return slices.ContainsFunc(t.views, t.mustOpen)
	} else if t.endedEarly() && slices.Contains(needTheEnd, name) {
		return false
	}
	return t.inLab() || !slices.Contains(labOnly, name)
}

var promises = []struct {
	name, text string
	check      func(*trial) findings
}{
	{"one-snapshot", "every listing and attribute is that of one snapshot of the source", (*trial).oneSnapshot},
	{"right-bytes", "every read gives that snapshot's bytes, whole", func(t *trial) findings { return t.wrong[read] }},
	{"one-tree-a-job", "all views of a named pin show one snapshot", (*trial).oneTreeAJob},
	{"never-backwards", "no new pin is older than a snapshot shown before", (*trial).neverBackwards},
	{"applied-stays", "no new pin is older than an acknowledged snapshot", (*trial).appliedStays},
	{"no-starting-over", "the tree is scanned and sent whole only once", (*trial).noStartingOver},
	{"hydrated-stays", "what was read still reads after a restart with the link cut", func(t *trial) findings {
		return t.faultless(func(v *viewEntry) bool { return v.Hydrated })
	}},
	{"kept-stays", "kept files return after faults, and can't be evicted until their rule goes", func(t *trial) findings { return t.noted(unkept) }},
	{"browses-offline", "a new pin can be had and browsed with the link cut", func(t *trial) findings {
		return t.faultless(func(v *viewEntry) bool { return v.Offline })
	}},
	{"pinned-stays", "a live pin's calls fail only where a fault allows it", (*trial).pinnedStays},
	{"jobs-start", "a view opens or waits, unless its pin was ended, its agent is dead or its name awaits a word after a restore", (*trial).jobsStart},
	{"hints-only", "a bad front, parent or reading list costs a crowd only a little time", (*trial).hintsOnly},
	{"users-apart", "no user stops another, or joins or ends another's private pin", func(t *trial) findings {
		f := t.noted(intruded)
		f.join(t.faultless(func(v *viewEntry) bool { return v.Bystander }))
		return f
	}},
	{"true-status", "status names what is down, and nothing once all is well", func(t *trial) findings { return t.noted(misreported) }},
	{"no-crash", "no daemon ends by itself on a sound disk", func(t *trial) findings { return t.noted(crashed) }},
	{"recovers", "everything works again once the faults have healed", (*trial).recovers},
	{"no-leak", "holds, pins and kept data end with the jobs", func(t *trial) findings { return t.noted(leaked) }},
	{"enough-load", "the run was heavy enough to mean something", (*trial).enoughLoad},
}

// noted lists events that are violations in themselves.
func (t *trial) noted(kind eventKind) (f findings) {
	for _, e := range t.events[kind] {
		f.add("%s %s: %s", clock(e.At), e.Who, e.What)
	}
	return f
}

// noStartingOver lets the tree cross again only for catalog nodes that have all been wiped.
func (t *trial) noStartingOver() (f findings) {
	for _, e := range t.events[startedOver] {
		wiped := slices.ContainsFunc(t.events[faultDone], func(fault *event) bool {
			return fault.What == wipeSite && fault.At.Before(e.At) && e.At.Before(fault.Until.Add(afterFault))
		})
		if !wiped || lab.KindOf(e.Who) != "catalog" {
			f.add("%s %s: %s", clock(e.At), e.Who, e.What)
		}
	}
	return f
}

func (t *trial) hintsOnly() findings {
	f := t.noted(heldUp)
	for _, c := range t.slow {
		wait, at := time.Duration(c.Millis)*time.Millisecond, time.Unix(0, c.At)
		if c.view.Late && wait > parentsDelay && slices.ContainsFunc(t.events[faultDone], func(e *event) bool {
			return e.What == badParents && e.At.Before(at) && at.Before(e.Until)
		}) {
			f.add("%s: %s waited %v behind bad parents", c.view, c.Question, wait)
		}
	}
	return f
}

func (t *trial) oneSnapshot() (f findings) {
	f.join(t.unknownViews, t.wrong[stat], t.wrong[list])
	first := t.snapshots()
	for _, v := range t.views {
		if other := first[v.Number]; other != nil && other.Snapshot != v.Snapshot {
			f.add("%s as %s, and %s as %s", other, other.Snapshot, v, v.Snapshot)
		}
	}
	return f
}

func (t *trial) oneTreeAJob() (f findings) {
	first := map[string]*viewEntry{}
	for _, v := range t.views {
		switch other := first[v.Pin]; {
		case v.Pin == "" || v.Number == 0:
		case other == nil:
			first[v.Pin] = v
		case other.Snapshot != v.Snapshot:
			f.add("%s, but %s", other, v)
		}
	}
	return f
}

// floor is a snapshot number that was known at some time.
type floor struct {
	at     time.Time
	number uint64
}

// below finds the views whose pins are older than a floor from before they were
// first asked for.
func (t *trial) below(floors []floor, how string) (f findings) {
	slices.SortFunc(floors, func(a, b floor) int { return a.at.Compare(b.at) })
	for i := 1; i < len(floors); i++ {
		floors[i].number = max(floors[i].number, floors[i-1].number)
	}
	named := map[string]time.Time{} // an attempt that failed may have made the pin
	for _, v := range t.views {
		if first, known := named[v.Pin]; !known || v.Began.Before(first) {
			named[v.Pin] = v.Began
		}
	}
	for _, v := range t.views {
		asked := v.Began
		if t.byClock(v) {
			asked = v.Period
		} else if v.Pin != "" {
			asked = named[v.Pin]
		}
		i, _ := slices.BinarySearchFunc(floors, asked.Add(-t.skew), func(f floor, at time.Time) int { return f.at.Compare(at) })
		if i > 0 && v.Number > 0 && v.Number < floors[i-1].number {
			f.add("%s, though %d was %s by %s", v, floors[i-1].number, how, clock(floors[i-1].at))
		}
	}
	return f
}

func (t *trial) neverBackwards() findings {
	var floors []floor
	for _, v := range t.views {
		floors = append(floors, floor{v.Opened, v.Number})
	}
	return t.below(floors, "shown")
}

func (t *trial) appliedStays() findings {
	var floors []floor
	for _, e := range t.events[applied] {
		floors = append(floors, floor{e.At, e.Number})
	}
	return t.below(floors, "acknowledged")
}

// faultless lists every failure of the chosen views.
func (t *trial) faultless(chosen func(*viewEntry) bool) (f findings) {
	for _, v := range t.views {
		if chosen(v) && v.Err != "" {
			f.add("pin %q didn't open: %s", v.Pin, v.Err)
		}
	}
	for _, c := range t.failures {
		if chosen(c.view) {
			f.add("%s: %s", c.view, c.Err)
		}
	}
	return f
}

func (t *trial) pinnedStays() (f findings) {
	for _, c := range t.failures {
		switch why := t.excuse(c); {
		case c.view.isProbe():
		case why != "":
			t.report.Excused[why]++
		default:
			f.add("%s, and at %s after %d ms: %s", c.view, clock(time.Unix(0, c.At)), c.Millis, c.Err)
		}
	}
	return f
}

// mustOpen reports whether jobsStart judges v. Probes have their own
// checks, and only a lab knows when a mount's agent was dead.
func (t *trial) mustOpen(v *viewEntry) bool {
	return !v.isProbe() && (!v.Mount || t.inLab())
}

// unpinned reports whether anyone may have ended v's pin by then.
func (t *trial) unpinned(v *viewEntry, at time.Time) bool {
	at = at.Add(t.skew)
	return t.byClock(v) && at.After(v.Period.Add(jobPeriod)) ||
		slices.ContainsFunc(t.events[unpinAsked], func(e *event) bool { return e.Who == v.Pin && e.At.Before(at) })
}

func (t *trial) jobsStart() (f findings) {
	for _, v := range t.views {
		if v.Err == "" || !t.mustOpen(v) {
			continue
		}
		noAgent := v.Mount && slices.ContainsFunc(t.events[faultDone], func(e *event) bool {
			return (e.What == kill || e.What == restartAgent || e.What == wipeWorker) && e.Who == path.Dir(v.Client) && e.At.Before(v.Opened) && v.Began.Before(e.Until)
		})
		awaitsWord := v.Pin != "" && (strings.Contains(v.Err, pb.NamesUnknown) || strings.Contains(v.Err, pb.IsUnclaimed)) &&
			slices.ContainsFunc(t.events[faultDone], func(e *event) bool {
				return e.What == restoreSite && e.At.Before(v.Opened) && v.Began.Before(e.Until)
			})
		if !t.unpinned(v, v.Opened) && !noAgent && !awaitsWord {
			f.add("%s couldn't open pin %q at %s: %s", v.Client, v.Pin, clock(v.Opened), v.Err)
		}
	}
	return f
}

// excuse returns why a call may fail, or "". These are all the reasons.
func (t *trial) excuse(c failure) string {
	v, at, isRead := c.view, time.Unix(0, c.At), c.Question.Verb == read
	after := func(kind eventKind, match func(*event) bool) bool {
		return slices.ContainsFunc(t.events[kind], func(e *event) bool { return e.At.Before(at.Add(t.skew)) && match(e) })
	}
	switch {
	case v.Timeout > 0 && c.Millis >= v.Timeout.Milliseconds() && (strings.HasSuffix(c.Err, client.ErrTimeout.Error()) ||
		v.Mount && strings.HasSuffix(c.Err, unix.EIO.Error())):
		return "read-timeout"
	case t.unpinned(v, at) && c.Err != errShortRead.Error():
		return "unpinned"
	case v.Mount && after(faultDone, func(e *event) bool {
		return e.What == wipeWorker && strings.HasPrefix(v.Client, e.Who+"/") && v.Began.Before(e.Until)
	}):
		return wipeWorker
	case isRead && c.Err != errShortRead.Error() && !t.unchanged(c) && after(holdBroken, func(e *event) bool { return v.Number <= e.Number }):
		return "broken-hold"
	}
	return ""
}

// unchanged reports whether the last snapshot still has the file that c asked for.
func (t *trial) unchanged(c failure) bool {
	return t.last != nil && c.file.Exists && t.last(c.view.statOf(c.Question)) == c.file
}

// sinceFault returns how long a call that ended then went on waiting after the
// last fault had healed.
func (t *trial) sinceFault(ended time.Time, wait time.Duration) time.Duration {
	for _, e := range t.events[faultDone] {
		if e.At.Before(ended) {
			wait = min(wait, max(ended.Sub(e.Until), 0))
		}
	}
	return wait
}

func (t *trial) recovers() findings {
	f := t.noted(stuck)
	for _, c := range t.slow {
		wait := t.sinceFault(time.Unix(0, c.At), time.Duration(c.Millis)*time.Millisecond)
		t.report.LongestAfter = max(t.report.LongestAfter, wait.Seconds())
		if wait > healTimeout && t.inLab() {
			f.add("%s: %s waited %v with no fault", c.view, c.Question, wait)
		}
	}
	if t.endedEarly() {
		return f
	}
	for _, name := range t.unfinished {
		f.add("%s couldn't open and read a last view within %v", name, healTimeout)
	}
	if len(t.events[clientFinished]) == 0 {
		f.add("no client lasted until the end")
	}
	return f
}

func (t *trial) enoughLoad() (f findings) {
	if t.endedEarly() {
		return f
	}
	r := &t.report
	need := func(what string, have, least int64) {
		if have < least {
			f.add("%d %s, of at least %d", have, what, least)
		}
	}
	need("stats", r.Stats, leastCalls)
	need("listings", r.Listings, leastCalls)
	need("reads", r.Reads, leastCalls)
	need("calls with look-ahead", r.WithLookAhead, leastCalls)
	need("calls without look-ahead", r.Checked-r.WithLookAhead, leastCalls)
	need("calls under named pins", r.Named, leastCalls)
	need("calls under other pins", r.Checked-r.Named, leastCalls)
	if slices.ContainsFunc(t.views, func(v *viewEntry) bool { return v.Mount }) {
		need("calls through mounts", r.ThroughMounts, leastCalls)
	}
	need("snapshots", int64(r.Snapshots), leastSnapshots)
	need("judged calls", r.Checked, 9*r.Unjudged)
	for _, e := range t.events[faultPlanned] {
		need("faults of kind "+e.What, int64(r.Faults[e.What]), 1)
	}
	for _, e := range t.events[pathPlanned] {
		need("bytes by "+e.What, r.Paths[e.What], leastBytes)
	}
	return f
}
