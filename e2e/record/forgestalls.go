package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// So many stalls of a minute are forged for each kind of call, and so many of them all must be caught.
// With -stalls, so many must be caught of each kind.
const forgedStalls, neededStalls, neededOfEach = 10, 10, 5

// catchesStalls reports whether the record has enough time in which no fault explains a wait. With -stalls, it also needs
// long faults that a call should have got round.
func (j *judge) catchesStalls(record []event) bool {
	var first, last int64
	var minutes, faults []event
	for _, e := range j.kinds["fault"] {
		if e.Site == "" {
			continue
		}
		if first, last = min(cmp.Or(first, e.Start), e.Start), max(last, e.End); e.End-e.Start >= longFault.Milliseconds() {
			faults = append(faults, e)
		}
	}
	slices.SortFunc(faults, func(a, b event) int { return cmp.Compare(a.Start, b.Start) })
	for n, stall := int64(0), time.Minute.Milliseconds(); n < forgedStalls; n++ {
		start := first + max(last-stall-first, 0)*n/forgedStalls
		minutes = append(minutes, event{Start: start, End: start + stall})
	}
	all, each := 0, true
	for _, kind := range []string{"list", "read", "view"} {
		spread := caughtStalls(record, kind, minutes, func(call, stall event) int64 { return call.End + stall.End - stall.Start })
		whole := caughtStalls(record, kind, faults, func(call, stall event) int64 { return max(call.End, stall.End) })
		fmt.Printf("Forged stalls of a %s that were caught: %d of %d for a minute, and %d of %d to the end of a long fault\n", kind, spread, len(minutes), whole, len(faults))
		all, each = all+spread, each && spread >= neededOfEach && whole > 0
	}
	if !each {
		fmt.Println("That says little about stalls, which -stalls is for.")
	}
	return all >= neededStalls && (each || len(j.kinds["long-faults"]) == 0)
}

// caughtStalls gives a later end to the first call of a kind in each of those times, and returns how many of them
// `no-stall` notices. The rest fall where faults explain the wait.
func caughtStalls(record []event, kind string, stalls []event, end func(call, stall event) int64) int {
	if stalls == nil {
		return 0
	}
	forged := slices.Clone(record)
	for i, e := range forged {
		if len(stalls) > 0 && e.Kind == kind && e.Fresh == 0 && e.Start >= stalls[0].Start {
			forged[i].End, stalls = end(e, stalls[0]), stalls[1:]
		}
	}
	return len(judgeRecord(forged).broken["no-stall"])
}
