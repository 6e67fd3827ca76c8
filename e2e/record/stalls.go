package main

import (
	"slices"
	"strings"
	"time"
)

// longestStall is how many seconds a call may wait, in all, while it has what it needs. Of the times that
// docs/failures.md gives for getting round one sick node, this is the longest.
const longestStall = 20

// longFault is long enough that a call which waits for its end breaks that bound.
const longFault = 30 * time.Second

// moment is one second at one site.
type moment struct {
	site   string
	second int64
}

// trouble is what has a fault at a moment, or is being mended.
type trouble struct {
	machines                 map[string]bool
	hosts                    map[string]bool // of stores, or their racks
	sources, voters, stores  int
	mostVoters               bool
	halfOfStores, mostStores bool
	mostWitnesses            bool // may be among those
}

func (j *judge) troubleAt(at moment) trouble {
	t, known := j.troubles[at]
	if known {
		return t
	}
	t.machines, t.hosts = map[string]bool{}, map[string]bool{}
	for _, f := range slices.Concat(j.kinds["fault"], j.kinds["step"], j.kinds["down"]) {
		if f.Start/1000 <= at.second && at.second <= (f.End+startingUp)/1000 {
			for name := range strings.FieldsSeq(f.Who) {
				t.machines[name] = true
			}
		}
	}
	count := func(role string) (hit, all int) {
		for _, e := range j.kinds[role] {
			if e.Site != at.site {
				continue
			}
			if all++; t.machines[e.Who] {
				if hit++; role == "store" {
					t.hosts[e.Name] = true
				}
			}
		}
		return hit, all
	}
	for _, e := range append([]event{{Who: "source"}}, j.kinds["reader"]...) {
		if t.machines[e.Who] {
			t.sources++
		}
	}
	var voters, stores int
	t.voters, voters = count("voter")
	t.stores, stores = count("store")
	t.mostVoters, t.halfOfStores, t.mostStores = 2*t.voters > voters, t.stores > 0 && 2*t.stores >= stores, 2*t.stores > stores
	t.mostWitnesses = t.mostStores || 2*t.stores > maxWitnesses && len(t.hosts) > 1 && j.mayBeMostWitnesses(t.machines, at)
	j.troubles[at] = t
	return t
}

// mayBeMostWitnesses goes by the last report before a moment and the first after it, since the witnesses may change in between.
func (j *judge) mayBeMostWitnesses(sick map[string]bool, at moment) bool {
	var before, after []string
	for _, e := range j.kinds["status"] {
		switch {
		case e.Site != at.site || e.Witnesses == nil:
		case e.End/1000 < at.second:
			before = e.Witnesses
		case at.second < e.Start/1000 && after == nil:
			after = e.Witnesses
		}
	}
	hit := slices.DeleteFunc(slices.Concat(before, after), func(name string) bool { return !sick[name] })
	slices.Sort(hit)
	return 2*len(slices.Compact(hit)) >= min(len(before), len(after))
}

// regrouping reports whether most voters have had a fault at once, and not all have been well since.
func (j *judge) regrouping(at moment) bool {
	for ; j.troubleAt(at).voters > 0; at.second-- {
		if j.troubleAt(at).mostVoters {
			return true
		}
	}
	return false
}

// lacksStores reports whether half of the stores, or perhaps most witnesses, have had a fault since most voters or stores did.
func (j *judge) lacksStores(at moment) bool {
	for still := j.troubleAt(at).mostWitnesses; j.troubleAt(at).halfOfStores || still && j.troubleAt(at).mostWitnesses; at.second-- {
		if t := j.troubleAt(at); t.mostStores || t.mostVoters {
			return true
		}
	}
	return false
}

// mayWait reports whether docs/failures.md lets a call wait, in that view or command.
func (j *judge) mayWait(call, caller event, at moment) bool {
	t := j.troubleAt(at)
	if t.machines[caller.Who] || t.mostVoters { // A snapshot need only be on most voters.
		return true
	}
	noSource := t.sources > min(len(j.kinds["reader"]), 1) || t.machines["link"]
	needsSource := noSource && (call.Kind != "read" || t.stores > 0 || !j.isHydrated(call, at)) // A sick store may have the only copy so far.
	noBlock := needsSource || len(t.hosts) > 1 || t.mostStores ||
		(t.stores > 0 || j.regrouping(at)) && j.mayHaveLost(at.site, j.heldSince(caller), at.second*1000) && j.mayBeGone(call, caller) // All must say that it is gone.
	if call.Fresh > 0 && j.mayLackSnapshots(at) {
		return true
	}
	switch call.Kind {
	case "list", "result", "results":
		return false
	case "read":
		return noBlock
	case "pins":
		return j.regrouping(at)
	case "warm":
		return j.regrouping(at) || noBlock
	case "verify":
		return noSource || t.sources > 0 || t.stores > 0 || t.voters > 0 || t.machines[at.site+"-mirror0"]
	}
	return j.regrouping(at) || j.lacksStores(at) || t.mostWitnesses && caller.Lease != "" // Only names need the witnesses.
}

func (j *judge) checkStall(e event) {
	caller := e
	if v, ok := j.views[e.View]; ok {
		caller = v
	}
	waited := -int(e.Idle / 1000)
	if e.Fresh > 0 { // It may need a new leader first, and then a snapshot.
		waited -= longestStall
	}
	for second := e.Start/1000 + 1; second < e.End/1000 && waited <= longestStall; second++ {
		if !j.mayWait(e, caller, moment{caller.Site, second}) {
			waited++
		}
	}
	if j.counts["longest stall, s"] = max(j.counts["longest stall, s"], waited); waited > longestStall {
		j.fail("no-stall", e, "%s %s waited for over %d s that no fault explains", e.Kind, e.Path, longestStall)
	}
}
