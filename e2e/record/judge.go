package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// judge checks a record. It uses nothing else.
type judge struct {
	kinds  map[string][]event
	views  map[int64]event
	truths map[int64]*event            // by view
	leases map[string]map[string]event // by lease, then by kind
	broken map[string][]string         // by check
	counts map[string]int
	first  map[string]string // answers that have no truth, by snapshot and place

	troubles map[moment]trouble
}

// startingUp is how many milliseconds a fault counts for after its end, when a daemon has only just been started.
const startingUp = 3000

// stops are the kinds of fault that can stop an agent.
var stops = []string{"kill", "term", "offline", "crash-loop", "kill-peers", "cache-power"}

func judgeFile(path string) int {
	f, err := os.Open(path)
	must(err)
	defer f.Close()
	var record []event
	for in := json.NewDecoder(f); ; {
		var e event
		if in.Decode(&e) != nil {
			break
		}
		record = append(record, e)
	}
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
	caught := caughtStalls(record)
	if fmt.Printf("%d of %d forged stalls were caught\n", caught, forgedStalls); caught == 0 {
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
	j := &judge{kinds: map[string][]event{}, views: map[int64]event{}, truths: map[int64]*event{},
		leases: map[string]map[string]event{}, broken: map[string][]string{}, counts: map[string]int{}, first: map[string]string{}, troubles: map[moment]trouble{}}
	for _, e := range record {
		j.kinds[e.Kind] = append(j.kinds[e.Kind], e)
		switch e.Kind {
		case "view":
			j.views[e.View] = e
		case "pin", "close", "unpin", "anchor":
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
	j.checkOrder()
	j.checkListings()
	j.checkReports()
	j.checkWarming()
	j.checkOffline()
	j.checkNumbers()
	j.checkVerbs()
	j.checkInodes()
	j.checkLosses()
	j.checkDeadDisks()
	j.checkCounters()
	for _, e := range j.kinds["step"] {
		if e.Err != "" {
			j.fail(e.Check, e, "waited in vain until %s", e.Name)
		}
	}
	for _, e := range j.kinds["lacked"] {
		if !j.mayHaveLost(e.Site, 0, e.End) {
			j.fail("pinned-stays", e, "whole trees weren't read within a minute, with one store down")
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

// mayHaveLost reports whether something in that time may have cost a site's pins their files. No name means any site.
func (j *judge) mayHaveLost(site string, start, end int64) bool {
	return j.during(start, end, "source", "break", "takeover") || j.restored(site, start, end)
}

// findTruths knows a snapshot by its btrfs UUID, or else by the generation that its first view showed.
func (j *judge) findTruths() {
	byUUID, byGeneration := map[string]*event{}, map[int64]*event{}
	for i, t := range j.kinds["truth"] {
		if t.UUID != "" {
			byUUID[t.UUID] = &j.kinds["truth"][i]
		} else {
			byGeneration[t.Generation] = &j.kinds["truth"][i]
		}
	}
	for _, e := range j.kinds["list"] {
		if uuid := j.views[e.View].UUID; e.Path == "." && byUUID[uuid] == nil {
			byUUID[uuid] = byGeneration[generationOf(e.Entries)]
		}
	}
	for id, v := range j.views {
		j.truths[id] = byUUID[v.UUID]
	}
}

// mayHaveEnded reports whether a lease had been unpinned by then, or may have lapsed.
func (j *judge) mayHaveEnded(lease string, by int64) bool {
	l := j.leases[lease]
	unpin, unpinned := l["unpin"]
	anchor, anchored := l["anchor"]
	lapse := l["pin"].Start + pinLifetime.Milliseconds()
	return lease != "" && (unpinned && unpin.Start <= by || by > lapse && (!anchored || anchor.End > lapse))
}

func (j *judge) checkCalls() {
	for _, e := range slices.Concat(j.kinds["list"], j.kinds["read"]) {
		v, truth := j.views[e.View], j.truths[e.View]
		path := filepath.Join(v.Subtree, e.Path)
		j.counts["longest call, s"] = max(j.counts["longest call, s"], int(e.End-e.Start)/1000)
		if j.checkStall(e); j.checkDenial(e, v, path) {
			continue
		} else if e.Err != "" {
			j.checkFailure(e, v)
		}
		if truth == nil {
			j.counts["unchecked calls"]++
			j.checkAgreement(e, v.UUID, path)
			continue
		}
		j.counts["checked calls"]++
		if want, ok := asked(truth, path, e); e.Kind == "list" && e.Err == "" && (!ok || !maps.Equal(want, e.Entries)) {
			j.fail("one-snapshot", e, "%s has %v in place of %v", path, without(e.Entries, want), without(want, e.Entries))
		}
		want, ok := truth.Files[path]
		count := e.Count
		if e.Err != "" {
			count = len(e.Sums)
		}
		if want = want[min(e.First, len(want)):min(e.First+count, len(want))]; e.Kind == "read" && (!ok || !slices.Equal(want, e.Sums)) {
			j.fail("right-bytes", e, "%s from chunk %d has %x in place of %x", path, e.First, e.Sums, want)
		}
	}
	if j.counts["checked calls"] < 100+10*j.counts["unchecked calls"] || len(j.kinds["end"]) == 0 {
		j.fail("enough-load", event{}, "too few calls were checked, or the run didn't end")
	}
}

// asked returns what a listing should have. One with a name is a lookup of that alone.
func asked(truth *event, dir string, e event) (map[string]string, bool) {
	entries, ok := truth.Dirs[dir]
	if e.Kind == "list" && e.Name != "" {
		entries = map[string]string{e.Name: entries[e.Name]}
	}
	return entries, ok
}

func without(these, those map[string]string) map[string]string {
	these = maps.Clone(these)
	maps.DeleteFunc(these, func(name, value string) bool { return those[name] == value })
	return these
}

// heldSince returns the first time at which the view's snapshot is known to have existed.
func (j *judge) heldSince(v event) int64 {
	made := v.Start
	if v.Lease != "" {
		made = j.leases[v.Lease]["pin"].Start
	}
	if truth := j.truths[v.View]; truth != nil {
		made = min(made, truth.End)
	}
	return made
}

func (j *judge) checkFailure(e, v event) {
	made := j.heldSince(v)
	if strings.HasPrefix(e.Err, signalled) {
		j.counts["reads ended by a signal"]++
	}
	eio := e.Kind == "read" && strings.HasSuffix(e.Err, "input/output error")
	switch {
	case j.mayHaveEnded(v.Lease, e.End) && (eio || strings.HasSuffix(e.Err, "stale file handle")):
		j.counts["calls failed by an unpin"]++
	case strings.HasSuffix(e.Err, "input/output error") && v.Timeout > 0 && e.End-e.Start >= v.Timeout: // It bounds listings too.
		j.counts["calls failed by a timeout"]++
	case v.Check != "" && eio && j.lastFetches(e, v):
		j.counts["fresh fetches lost with a disk"]++
	case v.Check != "" && eio && j.restored(v.Site, 0, e.End): // Even a later pin may have had it from a worker's cache.
		j.counts["hydrated files lost in a restore"]++
	case v.Check != "":
		j.fail(v.Check, e, "%s of %s from chunk %d:", e.Kind, e.Path, e.First)
	case eio && (j.during(made, e.End, "source", "takeover") || j.during(made, e.End, "source", "break") && j.mayHaveChanged(e, v)):
		j.counts["calls failed by a broken hold"]++
	case eio && j.restored(v.Site, made, e.End) && j.mayHaveChanged(e, v):
		j.counts["calls failed by a restore"]++
	default:
		j.fail("pinned-stays", e, "%s of %s from chunk %d:", e.Kind, e.Path, e.First)
	}
}

// mayHaveChanged reports whether a later snapshot than the view's had another file at that path, by the time of the call.
// Huge files are only sampled, so they always may have.
func (j *judge) mayHaveChanged(e, v event) bool {
	truth, path := j.truths[v.View], filepath.Join(v.Subtree, e.Path)
	if truth == nil {
		return true
	}
	dir, name := filepath.Dir(path), filepath.Base(path)
	var size int64
	_, rest, _ := strings.Cut(truth.Dirs[dir][name], " size=")
	_, _ = fmt.Sscan(rest, &size) // A path that isn't a file fails another check.
	return size > hugeFile || slices.ContainsFunc(j.kinds["truth"], func(t event) bool {
		return t.Generation >= truth.Generation && t.End <= e.End+5000 && (t.Dirs[dir][name] != truth.Dirs[dir][name] || !slices.Equal(t.Files[path], truth.Files[path]))
	})
}

// lastFetches reports whether the chunk that failed may have had only one copy when a store's disk was lost:
// its pin got it in the 10 s before that, and not after.
func (j *judge) lastFetches(again, v event) bool {
	var last event
	for _, e := range slices.Concat(j.kinds["read"], j.kinds["warm"]) {
		at, lease := again.First+len(again.Sums), cmp.Or(e.Lease, j.views[e.View].Lease)
		if e.Err == "" && e.Path == again.Path && lease == v.Lease && e.First <= at && at < e.First+e.Count && last.End < e.End && e.End < again.Start {
			last = e
		}
	}
	return slices.ContainsFunc(j.kinds["fault"], func(f event) bool {
		kind, _, _ := strings.Cut(f.Name, "/")
		return f.Site == v.Site && f.Check == "store" && slices.Contains([]string{"lose-node", "lose-machine", "lose-rack", "lose-disk", "retire-dead", "lose-catalogs-and-store"}, kind) && last.Start <= f.Start+1000 && f.Start <= last.End+10000
	})
}

// checkOffline takes a call that outlasted an outage for one that needed the source.
func (j *judge) checkOffline() {
	for _, outage := range j.kinds["offline"] {
		if j.counts["outages"]++; !j.restored(outage.Site, 0, outage.End) {
			j.counts["outages before any restore"]++
		}
		for _, e := range slices.Concat(j.kinds["list"], j.kinds["read"]) {
			if v := j.views[e.View]; v.Site == outage.Site && v.Check != "" && outage.Start <= e.Start && e.Start < outage.End && outage.End < e.End && e.Err == "" {
				e.Err, e.Sums, e.End = "it waited for the source: input/output error", nil, outage.End
				j.checkFailure(e, v)
			}
		}
		for _, v := range j.kinds["view"] {
			if v.Site == outage.Site && v.Check != "" && outage.Start <= v.Start && v.Start < outage.End && outage.End < v.End {
				j.fail("browses-offline", v, "it waited for the source")
			}
		}
	}
}

// checkLosses lets `verify` say that pins have lost files only if their holds were broken, and their reads then showed it.
func (j *judge) checkLosses() {
	for _, e := range j.kinds["hurt"] {
		hurt, named := map[string]bool{}, false
		for _, read := range j.kinds["read"] {
			v := j.views[read.View]
			if v.Site == e.Site && v.Lease != "" && e.Start <= read.Start && read.End <= e.End && strings.HasSuffix(read.Err, "input/output error") &&
				j.mayHaveLost(v.Site, j.heldSince(v), e.Start) {
				pin := j.leases[v.Lease]["pin"]
				hurt[v.Lease], named = true, named || e.Name == cmp.Or(pin.Name, pin.PinID)
			}
		}
		revived := 0
		if j.restored(e.Site, 0, e.Start) {
			unread := j.unreadPins(e)
			revived, named = len(unread), named || slices.Contains(unread, e.Name)
		} else {
			j.counts["pins that verify calls hurt"] += e.Count
		}
		if !named || len(hurt)+revived < e.Count {
			j.fail("verifies", e, "it calls %d pins hurt, such as %s, and broken holds explain %v", e.Count, e.Name, slices.Sorted(maps.Keys(hurt)))
		}
	}
}

// checkReports judges `status`.
func (j *judge) checkReports() {
	restarts := []string{"kill", "term", "power", "source-power", "tree-power", "backup", "lose-source", "offline", "crash-loop"}
	for _, e := range j.kinds["status"] {
		if e.Err != "" {
			continue
		}
		j.counts["reports"]++
		if strings.Contains(e.Name, "no store has") && !j.mayHaveLost(e.Site, 0, e.End) {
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

// mayScan reports whether the source had nothing to compare with in that time, or the sites had yet to catch up after that.
func (j *judge) mayScan(start, end int64) bool {
	return j.during(0, end, "source", "takeover") || j.during(start, end, "source", "lose-both") || slices.ContainsFunc(j.kinds["step"], func(s event) bool {
		return strings.Contains(s.Name, "lose-both") && s.Start <= end && start <= s.End
	})
}

func (j *judge) checkWarming() {
	for _, e := range j.kinds["warm"] {
		// A store that loses blocks meanwhile makes it say, rightly, that some are cold.
		if j.mayHaveEnded(e.Lease, e.End) || j.mayHaveLost(e.Site, 0, e.End) || len(j.kinds["tight"]) > 0 ||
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

func (j *judge) checkViews() {
	for _, v := range j.kinds["view"] {
		l := j.leases[v.Lease]
		unpin, unpinned := l["unpin"]
		closed, shut := l["close"]
		j.counts["views"]++
		j.checkStall(v)
		switch {
		case v.Err != "" && (j.mayHaveEnded(v.Lease, v.End) || v.Guest && shut && closed.Start <= v.End):
			j.counts["views rightly refused"]++
		case v.Err != "" && (j.awaitsWord(v) || v.Guest && strings.Contains(v.Err, "permission denied") && j.restored(v.Site, l["pin"].Start, v.End)):
			j.counts["views refused after a restore"]++
		case v.Err != "" && v.Check != "":
			j.fail("browses-offline", v, "")
		case v.Err != "" && j.during(v.Start, v.End, v.Who, stops...):
			j.counts["views failed by a stopped agent"]++
		case v.Err != "":
			j.fail("jobs-start", v, "")
		case v.Lease == "":
		case v.UUID != l["pin"].UUID || v.Number != l["pin"].Number || v.PinID != "" && v.PinID != l["pin"].PinID:
			j.fail("one-tree-a-job", v, "its pin was made on snapshot %d", l["pin"].Number)
		case unpinned && unpin.Err == "" && unpin.End < v.Start:
			j.fail("ended-stays-ended", v, "it joined a pin that had ended")
		case v.Guest && shut && closed.End < v.Start:
			j.fail("users-apart", v, "a guest joined a pin that was no longer shared")
		case v.Guest && slices.ContainsFunc(j.kinds["restore"], func(r event) bool { return r.Site == v.Site && l["pin"].End < r.Start && r.End < v.Start }):
			j.fail("users-apart", v, "a guest joined a pin from before a restore")
		}
	}
	for _, e := range j.kinds["close"] {
		if pin := j.leases[e.Lease]["pin"]; e.PinID != pin.PinID && !j.mayHaveEnded(e.Lease, e.End) && !j.awaitsWord(e) {
			j.fail("one-tree-a-job", e, "lease %s changed from pin %s to %s", e.Lease, pin.PinID, e.PinID)
		}
	}
}

// checkEnds judges how jobs ended. Each failed call needs an excuse of its own.
func (j *judge) checkEnds() {
	failed := map[int64][]event{}
	for _, e := range slices.Concat(j.kinds["list"], j.kinds["read"]) {
		if e.Err != "" && !strings.HasSuffix(e.Err, denied) { // checkCalls judges those.
			failed[e.View] = append(failed[e.View], e)
		}
	}
	for _, e := range j.kinds["closed"] {
		if v, calls := j.views[e.View], failed[e.View]; e.Name == strictJob && calls != nil {
			named := slices.ContainsFunc(calls, func(call event) bool { return strings.Contains(e.Said, call.Path) })
			if j.counts["runs with a failed call"]++; e.Err == "" {
				j.fail("never-silent", e, "it exited with 0 after its %s of %s failed: %s", calls[0].Kind, calls[0].Path, calls[0].Err)
			} else if !named && !j.mayHaveEnded(v.Lease, e.End) {
				j.fail("never-silent", e, "it didn't name %s, but said %q", calls[0].Path, e.Said)
			}
		} else if e.Err != "" && !j.mayHaveEnded(v.Lease, e.End) {
			j.fail("pinned-stays", e, "the job was ended:")
		}
	}
}

// checkOrder compares each new pin with all that its site had shown before it was asked for.
func (j *judge) checkOrder() {
	shown := slices.DeleteFunc(slices.Concat(j.kinds["view"], j.kinds["pin"]), func(e event) bool { return e.Err != "" })
	generation := func(e event) int64 {
		if t := j.truths[e.View]; t != nil {
			return t.Generation
		}
		return 0
	}
	for _, e := range shown {
		for _, old := range shown {
			if old.Site != e.Site || old.End >= e.Start || e.Kind == "view" && e.Lease != "" {
				continue
			}
			if old.Number > e.Number || old.Number == e.Number && old.UUID != e.UUID || generation(e) > 0 && generation(old) > generation(e) {
				j.fail("never-backwards", e, "%s %s got snapshot %d (generation %d) after %d (generation %d)", e.Kind, e.Lease, e.Number, generation(e), old.Number, generation(old))
				break
			}
			if old.Kind == "pin" && e.Kind == "pin" && old.PinID == e.PinID {
				j.fail("ended-stays-ended", e, "lease %s has the id of %s", e.Lease, old.Lease)
			}
		}
		for _, old := range j.kinds["applied"] {
			if old.Err == "" && old.Site == e.Site && old.End < e.Start && (e.Kind == "pin" || e.Lease == "") && (old.Number > e.Number || old.Number == e.Number && old.UUID != e.UUID ||
				generation(e) > 0 && old.Generation > generation(e)) {
				j.fail("applied-stays", e, "%s %s got snapshot %d after `wait` had returned %d", e.Kind, e.Lease, e.Number, old.Number)
				break
			}
		}
	}
}

func (j *judge) checkListings() {
	for _, e := range j.kinds["pins"] {
		if j.checkStall(e); e.Err != "" && !j.during(e.Start, e.End, e.Who, stops...) {
			j.fail("true-pins", e, "it failed on %s:", e.Who)
		}
		for _, pin := range j.kinds["pin"] {
			if e.Err != "" || pin.Site != e.Site || pin.End >= e.Start {
				continue
			}
			unpin, unpinned := j.leases[pin.Lease]["unpin"]
			if name, listed := e.Entries[pin.PinID]; strings.HasPrefix(name, unclaimed) {
				if j.counts["pins listed as unclaimed"]++; !j.mayBeUnclaimed(pin.Lease, e) {
					j.fail("claims", e, "%s lists %s as unclaimed", e.Who, pin.Lease)
				}
			} else if listed && unpinned && unpin.Err == "" && unpin.End < e.Start {
				j.fail("true-pins", e, "%s lists %s, which had ended", e.Who, pin.Lease)
			} else if !listed && !j.mayHaveEnded(pin.Lease, e.End) && !j.mayBeUnknown(pin.Lease, e) && (pin.Name != "" || !j.during(pin.Start, e.End, pin.Site+"-", "lose-catalogs", "lose-majority", "retire-dead", "lose-both", "lose-catalogs-and-store", "restore-site")) {
				j.fail("true-pins", e, "%s leaves out %s", e.Who, pin.Lease)
			}
		}
	}
}

// checkAgreement judges a call whose snapshot went before its truth was read: all answers about it must at least agree.
func (j *judge) checkAgreement(e event, uuid, path string) {
	agree := func(check string, at int, answer any) {
		key, text := fmt.Sprint(uuid, path, " ", at), fmt.Sprint(answer)
		if j.first[key] = cmp.Or(j.first[key], text); j.first[key] != text {
			j.fail(check, e, "%s has %s, and had %s", path, text, j.first[key])
		}
	}
	if e.Kind == "list" && e.Err == "" {
		path += "/" + e.Name
		agree("one-snapshot", 0, e.Entries)
	}
	for i, sum := range e.Sums {
		agree("right-bytes", e.First+i, sum)
	}
}

// checkInodes finds two paths that are one file in a view and two at the source, or the reverse.
func (j *judge) checkInodes() {
	for _, e := range j.kinds["inodes"] {
		truth, shown, meant := j.truths[e.View], map[string]string{}, map[string]string{}
		if truth == nil {
			continue
		}
		j.counts["checked walks"]++
		for path, got := range e.Inodes {
			want := truth.Inodes[filepath.Join(j.views[e.View].Subtree, path)]
			if shown[want], meant[got] = cmp.Or(shown[want], got), cmp.Or(meant[got], want); shown[want] != got || meant[got] != want {
				j.fail("one-snapshot", e, "%s is inode %s, which doesn't fit the other names", path, got)
			}
		}
	}
}

// checkNumbers finds a number that has stood for two snapshots at one site.
func (j *judge) checkNumbers() {
	named := map[string]string{}
	for _, e := range slices.Concat(j.kinds["view"], j.kinds["pin"], j.kinds["applied"]) {
		if key := fmt.Sprint(e.Site, e.Number); e.Err == "" {
			if named[key] = cmp.Or(named[key], e.UUID); named[key] != e.UUID {
				j.fail("never-backwards", e, "snapshot %d is %s, and was %s", e.Number, e.UUID, named[key])
			}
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
