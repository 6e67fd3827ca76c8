package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// judge checks a record. It uses nothing else.
type judge struct {
	kinds  map[string][]event
	views  map[int64]event
	truths map[int64]*event            // by view
	since  map[string]int64            // when a snapshot's truth was read, by UUID
	leases map[string]map[string]event // by lease, then by kind
	broken map[string][]string         // by check
	counts map[string]int
	first  map[string]string // answers that have no truth, by snapshot and place

	troubles map[moment]trouble
	supplies map[shownFile][]event // the reads that got something, by their ends; nil until it is needed
	fetches  map[[2]string][]event // the reads and warms, by lease and path; likewise
}

// startingUp is how many milliseconds a fault counts for after its end, when a daemon has only just been started.
const startingUp = 3000

// stops are the kinds of fault that can stop an agent.
var stops = []string{"kill", "term", "offline", "crash-loop", "kill-peers", "cache-power"}

// readRecord stops at a line that was cut short.
func readRecord(path string) (record []event) {
	f, err := os.Open(path)
	must(err)
	defer f.Close()
	for in := json.NewDecoder(f); ; {
		var e event
		if in.Decode(&e) != nil {
			return record
		}
		record = append(record, e)
	}
}

func judgeFile(path string) int {
	record := readRecord(path)
	j := judgeRecord(record)
	for _, name := range slices.Sorted(maps.Keys(j.counts)) {
		fmt.Printf("%s: %d; ", name, j.counts[name])
	}
	fmt.Println()
	for _, check := range slices.Sorted(maps.Keys(j.broken)) {
		all := j.broken[check]
		fmt.Printf("BROKEN %s, %d times:\n  %s\n", check, len(all), strings.Join(all[:min(len(all), 6)], "\n  "))
	}
	if len(j.broken) > 0 {
		return 1
	}
	tried, missed := missedForgeries(record, j.counts)
	if !j.catchesStalls(record) {
		missed = append(missed, "no-stall")
	}
	if len(missed) > 0 {
		fmt.Println("The record is too thin, or the judge is wrong. These checks passed a forgery:", missed)
		return 2
	}
	fmt.Printf("HELD, and each of %d forgeries of the record was caught\n", tried)
	return 0
}

func judgeRecord(record []event) *judge {
	j := &judge{kinds: map[string][]event{}, views: map[int64]event{}, truths: map[int64]*event{}, since: map[string]int64{},
		leases: map[string]map[string]event{}, broken: map[string][]string{}, counts: map[string]int{}, first: map[string]string{}, troubles: map[moment]trouble{}}
	for _, e := range record {
		j.kinds[e.Kind] = append(j.kinds[e.Kind], e)
		switch e.Kind {
		case "view":
			j.views[e.View] = e
		case "pin", "close", "unpin", "anchor", "clear":
			if j.leases[e.Lease] == nil {
				j.leases[e.Lease] = map[string]event{}
			}
			j.leases[e.Lease][e.Kind] = e
		case "fault":
			j.counts["fault "+e.Name]++
		case "kept":
			j.counts["evacuated MB"] += int(e.Number / 1e6)
		}
	}
	j.counts["pins"] = len(j.kinds["pin"])
	j.findTruths()
	j.checkCalls()
	j.checkViews()
	j.checkEnds()
	j.checkClaims()
	j.checkClearing()
	j.checkOrder()
	j.checkListings()
	j.checkReports()
	j.checkWarming()
	j.checkOffline()
	j.checkNumbers()
	j.checkVerbs()
	j.checkInodes()
	j.checkLosses()
	j.checkWholeTrees()
	j.checkDeadDisks()
	j.checkPauses()
	j.checkExtras()
	j.checkHomes()
	j.checkResults()
	j.checkInputs()
	j.checkAges()
	j.checkCounters()
	for _, e := range j.kinds["step"] {
		if e.Err != "" {
			j.fail(e.Check, e, "waited in vain until %s", e.Name)
		}
	}
	for _, e := range j.kinds["exit"] { // A daemon may give up on its own disk.
		if !j.during(e.Start, e.End, e.Who, "full-disk", "no-files", "stalled-disk") {
			j.fail("no-crash", e, "%s", e.Who)
		}
	}
	return j
}

func (j *judge) fail(check string, e event, format string, args ...any) {
	clock := func(ms int64) string { return time.UnixMilli(ms).Format("15:04:05.000") }
	text := clock(e.Start) + "-" + clock(e.End)
	if v, ok := j.views[e.View]; ok {
		text += fmt.Sprintf(" view %d on %s, lease %q, snapshot %d:", v.View, v.Who, v.Lease, v.Number)
	}
	j.broken[check] = append(j.broken[check], text+" "+fmt.Sprintf(format, args...)+" "+e.Err)
}

// during reports whether a fault of one of those kinds hit a machine in that time, or just before.
func (j *judge) during(start, end int64, who string, kinds ...string) bool {
	return slices.ContainsFunc(j.kinds["fault"], func(f event) bool {
		kind, _, _ := strings.Cut(f.Name, "/")
		return f.Start <= end && start <= f.End+startingUp && strings.Contains(f.Who, who) && slices.Contains(kinds, kind)
	})
}
