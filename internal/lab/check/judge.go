package check

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/google/uuid"
	lru "github.com/hashicorp/golang-lru/v2"
)

// truthsKept is how many snapshots' answers the judge has in memory.
const truthsKept = 64

// failure is a call that got no answer, or a late one.
type failure struct {
	view *viewEntry
	call
	file answer // the true attributes, which all names of a file share
}

// trial is all that the records say, but for the calls that were answered rightly.
type trial struct {
	skew     time.Duration
	views    []*viewEntry
	events   map[eventKind][]*event
	failures []failure
	slow     []failure
	longest  call
	last     func(question) answer // the truth of the newest view, or nil
	// unfinished has the clients of whole records that never finished.
	unfinished []string
	// wrong has the answers that differ from the truth, by verb.
	wrong        [verbs]findings
	unknownViews findings // views of no snapshot of the source
	report       Report
}

// Judge holds records against the truth. Their machines' clocks differ by skew at
// most.
func Judge(paths []string, truth Truth, skew time.Duration) (*Report, error) {
	t := &trial{skew: skew, events: map[eventKind][]*event{}, report: Report{Faults: map[string]int{}, Excused: map[string]int{}, Paths: map[string]int64{}}}
	for _, path := range paths {
		if err := t.hear(path, truth); err != nil {
			return nil, err
		}
	}
	if len(t.views) > 0 {
		newest := slices.MaxFunc(t.views, func(a, b *viewEntry) int { return cmp.Compare(a.Number, b.Number) })
		if answers, err := truth(newest.Snapshot); err == nil {
			t.last = answers
		}
	}
	r := &t.report
	for _, f := range t.events[faultDone] {
		r.Faults[f.What]++
		r.FaultCount++
		ended := time.Unix(0, t.longest.At)
		if began := ended.Add(-time.Duration(t.longest.Millis) * time.Millisecond); f.At.Before(ended) && f.Until.After(began) {
			r.LongestFaults = append(r.LongestFaults,
				fmt.Sprintf("%s of %s, %.1f to %.1f s", f.What, f.Who, f.At.Sub(began).Seconds(), f.Until.Sub(began).Seconds()))
		}
	}
	for _, e := range t.events[pathUsed] {
		r.Paths[e.What] += int64(e.Number)
	}
	r.Snapshots, r.FailedCalls = len(t.snapshots()), len(t.failures)
	r.Passed = !t.endedEarly()
	for _, p := range promises {
		found := p.check(t)
		untested := found.count == 0 && !t.canTest(p.name)
		r.Checks = append(r.Checks, Verdict{Name: p.name, Promise: p.text, Untested: untested, Violations: found.count, Examples: found.examples})
		r.Passed = r.Passed && found.count == 0
	}
	return r, nil
}

// inLab reports whether the records include a lab's own.
func (t *trial) inLab() bool { return len(t.events[faultPlanned]) > 0 }

// byClock reports whether v's pin may have been made or ended by a client whose record
// was lost with its machine, so that only the clock says when.
func (t *trial) byClock(v *viewEntry) bool { return !t.inLab() && !v.Period.IsZero() }

// hear reads one record.
func (t *trial) hear(record string, truth Truth) error {
	views, running := map[uuid.UUID]*viewEntry{}, map[string]bool{}
	truths, _ := lru.New[uuid.UUID, func(question) answer](truthsKept) // fails only on a bad size
	answersOf := func(v *viewEntry) func(question) answer {
		answers, known := truths.Get(v.Snapshot)
		if !known {
			var err error
			if answers, err = truth(v.Snapshot); err != nil {
				answers = nil
				if !errors.Is(err, errUnsurveyed) {
					t.unknownViews.add("%s, which isn't the source's: %v", v, err)
				}
			}
			truths.Add(v.Snapshot, answers)
		}
		return answers
	}
	whole, err := readRecord(record, func(e *entry) error {
		switch {
		case e.View != nil:
			views[e.View.ID], t.views = e.View, append(t.views, e.View)
		case e.Calls != nil:
			v := views[e.Calls.View]
			if v == nil {
				return fmt.Errorf("%s has calls without their view; record it again", record)
			}
			t.compare(v, e.Calls.Calls, answersOf(v))
		case e.Event != nil:
			t.events[e.Event.Kind] = append(t.events[e.Event.Kind], e.Event)
			switch e.Event.Kind {
			case clientStarted:
				running[e.Event.Who] = true
			case clientFinished:
				delete(running, e.Event.Who)
			}
		}
		return nil
	})
	if !whole {
		t.report.CutShort = append(t.report.CutShort, record)
		return err
	}
	for client := range running {
		t.unfinished = append(t.unfinished, client)
	}
	return nil
}

func (t *trial) compare(v *viewEntry, calls []call, answers func(question) answer) {
	r := &t.report
	for _, c := range calls {
		if wait := float64(c.Millis) / 1000; wait > r.LongestWait {
			r.LongestWait, r.LongestCall = wait, fmt.Sprintf("%s: %s", v, c.Question)
			t.longest = c
		}
		if c.At != 0 {
			t.slow = append(t.slow, failure{view: v, call: c})
		}
		q := c.Question
		switch q.Path = path.Join(v.Subtree, q.Path); {
		case c.Err != "":
			f := failure{view: v, call: c}
			if answers != nil {
				f.file = answers(v.statOf(c.Question))
			}
			t.failures = append(t.failures, f)
			continue
		case answers == nil || q.Verb >= verbs:
			r.Unjudged++
			continue
		}
		if want := answers(q); c.Answer != want {
			t.wrong[q.Verb].add("%s: %s gave %s, not %s", v, q, c.Answer, want)
		}
		r.count(v, &c)
	}
}

// snapshots returns the first view of each snapshot number.
func (t *trial) snapshots() map[uint64]*viewEntry {
	first := map[uint64]*viewEntry{}
	for _, v := range t.views {
		if v.Number > 0 && first[v.Number] == nil {
			first[v.Number] = v
		}
	}
	return first
}

// statOf asks the whole tree about the file that q asks v about.
func (v *viewEntry) statOf(q question) question {
	return question{Verb: stat, Path: path.Join(v.Subtree, q.Path)}
}

// isProbe reports whether v is one that no fault excuses, and that has a check of its own.
func (v *viewEntry) isProbe() bool { return v.Hydrated || v.Offline || v.Bystander }

func (v *viewEntry) String() string {
	kind := "library"
	if v.Mount {
		kind = "mount"
	}
	return fmt.Sprintf("%s (%s, pin %q) opened snapshot %d at %s", v.Client, kind, v.Pin, v.Number, clock(v.Opened))
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }
