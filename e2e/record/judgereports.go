package main

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// checkReports judges `status`.
func (j *judge) checkReports() {
	restarts := []string{"kill", "term", "power", "source-power", "tree-power", "backup", "lose-source", "offline", "crash-loop"}
	for _, e := range j.kinds["status"] {
		if e.Err != "" {
			continue
		}
		j.counts["reports"]++
		if strings.Contains(e.Name, "no store has") && !j.explainsLoss(e) {
			j.fail("true-status", e, "%s reports a loss: %s", e.Who, e.Name)
		}
		// The count starts again with each process. A report may be some seconds old.
		if len(j.kinds["walks"]) == 0 && slices.ContainsFunc(j.kinds["fault"], func(f event) bool {
			return strings.HasPrefix(f.Who, "source") && f.End < e.Start-20_000 && slices.Contains(restarts, strings.Split(f.Name, "/")[0]) &&
				!j.mayScan(f.Start, e.End)
		}) {
			if j.counts["reports after the source's restart"]++; e.Number > 0 {
				j.fail("no-starting-over", e, "the source has scanned %d files since its restart", e.Number)
			}
		}
		for _, f := range j.kinds["fault"] {
			if (f.Name != "kill" && f.Name != "pause") || e.Start < f.Start+8000 || f.End-3000 < e.End || f.Who == "source" && e.Start < f.Start+20_000 ||
				f.Who != "source" && (!strings.HasPrefix(f.Who, e.Site+"-") || strings.Contains(f.Who, "worker")) {
				continue
			}
			j.counts["reports on a node that was down"]++
			for node, state := range e.Entries {
				if strings.HasPrefix(node, f.Who+" ") && state != "unreachable" {
					j.fail("true-status", e, "%s calls %s %s, which is down", e.Who, node, state)
				}
			}
			if e.Count == 0 {
				j.fail("true-status", e, "%s has no problem, while %s is down", e.Who, f.Who)
			}
		}
	}
}

// explainsLoss reports whether the pin that a report of a loss names may have lost files. One that the record lacks may be of any age.
func (j *judge) explainsLoss(report event) bool {
	named := slices.DeleteFunc(slices.Concat(j.kinds["pin"], j.kinds["view"]), func(pin event) bool {
		return pin.Site != report.Site || !strings.Contains(report.Name, strconv.Quote(cmp.Or(pin.Name, pin.PinID))+", fail: no store has")
	})
	return j.mayHaveLost(report.Site, 0, report.End) &&
		(len(named) == 0 || slices.ContainsFunc(named, func(pin event) bool { return j.mayHaveLost(pin.Site, j.heldSince(pin), report.End) }))
}

// mayScan reports whether the source had nothing to compare with in that time, or the sites had yet to catch up after that.
func (j *judge) mayScan(start, end int64) bool {
	return j.during(0, end, "source", "takeover") || j.during(start, end, "source", "lose-both") || slices.ContainsFunc(j.kinds["step"], func(s event) bool {
		return strings.Contains(s.Name, "lose-both") && s.Start <= end && start <= s.End
	})
}

func (j *judge) checkWarming() {
	for _, e := range j.kinds["warm"] {
		// A store that loses blocks meanwhile makes it say, rightly, that some are cold.
		if j.mayHaveEnded(e.Lease, e.End) || j.mayHaveLost(e.Site, j.heldSince(e), e.End) || len(j.kinds["tight"]) > 0 ||
			j.during(e.Start, e.End, e.Who, stops...) || slices.ContainsFunc(j.kinds["fault"], func(f event) bool {
			return f.Check == "store" && f.Site == e.Site && f.Start <= e.End && e.Start <= f.End+startingUp
		}) {
			continue
		}
		if j.counts["checked warms"]++; e.Err != "" {
			j.fail("pinned-stays", e, "warm of %s for %s:", e.Path, e.Lease)
		}
	}
}

// checkVerbs judges the commands that are repeated until they succeed, and those that need only end.
func (j *judge) checkVerbs() {
	for _, e := range j.kinds["try"] {
		if e.Lease == "" {
			continue
		}
		if j.checkStall(e); e.Err != "" && !j.during(e.Start, e.End, e.Who, stops...) && !j.awaitsWord(e) {
			j.fail("verbs-wait", e, "%s of %s failed on %s:", e.Name, e.Lease, e.Who)
		}
	}
	for _, e := range slices.Concat(j.kinds["pin"], j.kinds["unpin"], j.kinds["warm"], j.kinds["verify"]) {
		if e.Who != "" { // The others are made of tries.
			j.checkStall(e)
		}
	}
}
