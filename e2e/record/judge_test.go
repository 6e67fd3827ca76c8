package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const failedRead = "input/output error"

// at gives an event of site x its times, in seconds.
func at(start, end int64, e event) event {
	e.Site, e.Start, e.End = "x", start*1000, end*1000
	return e
}

// restoredSite has a restore at 20 s, lease "old" with view 1 from before it, and lease "new" with view 2 from after.
// Views 3 and 4 are theirs without the source. Only the file "changed" differs between their snapshots.
var restoredSite = []event{
	at(1, 2, event{Kind: "truth", UUID: "one", Generation: 1, Files: map[string][]uint32{"same": {1}, "changed": {2}}}),
	at(3, 4, event{Kind: "pin", Lease: "old", Name: "old", PinID: "1", UUID: "one", Number: 1}),
	at(5, 6, event{Kind: "view", View: 1, Lease: "old", UUID: "one", Number: 1}),
	at(20, 21, event{Kind: "restore"}),
	at(25, 26, event{Kind: "view", View: 9, UUID: "one", Number: 1}),
	at(30, 31, event{Kind: "truth", UUID: "two", Generation: 2, Files: map[string][]uint32{"same": {1}, "changed": {3}}}),
	at(40, 41, event{Kind: "pin", Lease: "new", Name: "new", PinID: "2", UUID: "two", Number: 2}),
	at(50, 51, event{Kind: "view", View: 2, Lease: "new", UUID: "two", Number: 2}),
	at(50, 51, event{Kind: "view", View: 3, Lease: "old", UUID: "one", Number: 1, Check: "hydrated-stays"}),
	at(50, 51, event{Kind: "view", View: 4, Lease: "new", UUID: "two", Number: 2, Check: "hydrated-stays"}),
}

// stores returns nine, named a to i, each in a rack of its own.
func stores() (all []event) {
	for _, name := range "abcdefghi" {
		all = append(all, event{Kind: "store", Site: "x", Who: string(name), Name: string(name)})
	}
	return all
}

func TestAnExcuseCoversOnlyWhatItsFaultCanCause(t *testing.T) {
	lost := func(view int64, path string) event {
		return at(60, 61, event{Kind: "read", View: view, Path: path, Err: failedRead})
	}
	report := func(pin string) event {
		return at(60, 61, event{Kind: "status", Name: `reads of 1 evacuated pins, such as "` + pin + `", fail: no store has their blocks`})
	}
	warm := func(lease, err string) event {
		return at(45, 46, event{Kind: "warm", Lease: lease, Path: "same", Err: err})
	}
	slow := func(path string) event { return at(60, 100, event{Kind: "read", View: 1, Path: path}) }
	down := func(who string) event { return at(55, 105, event{Kind: "fault", Name: "kill", Who: who}) }
	witnesses := event{Kind: "status", Witnesses: []string{"a", "b", "c", "d", "e"}}
	naming := []event{at(50, 51, witnesses), at(110, 111, witnesses), at(60, 100, event{Kind: "try", Lease: "new"})}
	lacked, late := at(49, 120, event{Kind: "lacked"}), func(view int64) event { return at(51, 115, event{Kind: "closed", View: view}) }
	for name, c := range map[string]struct {
		check           string
		excused, broken []event
	}{
		"a newer file":      {"hydrated-stays", []event{lost(3, "changed"), lost(4, "same")}, []event{lost(4, "changed")}},
		"a warmed file":     {"hydrated-stays", []event{warm("new", ""), lost(3, "same")}, []event{warm("old", ""), lost(3, "same")}},
		"erased caches":     {"hydrated-stays", []event{at(35, 36, event{Kind: "forgotten"}), lost(3, "same")}, []event{at(35, 36, event{Kind: "forgotten"}), lost(4, "same")}},
		"a failed warm":     {"pinned-stays", []event{warm("old", failedRead)}, []event{warm("new", failedRead)}},
		"a whole tree":      {"pinned-stays", []event{lacked, late(3)}, []event{lacked, late(3), late(4)}},
		"a reported loss":   {"true-status", []event{report("old")}, []event{report("new")}},
		"a refused name":    {"claims", []event{at(60, 61, event{Kind: "clear", Name: "old"})}, []event{at(60, 61, event{Kind: "clear", Name: "new"})}},
		"one sick store":    {"no-stall", []event{down("a"), slow("changed")}, []event{down("a"), slow("same")}},
		"three sick stores": {"no-stall", append([]event{down("a b c")}, naming...), append([]event{down("a h i")}, naming...)},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, judgeRecord(slices.Concat(stores(), restoredSite, c.excused)).broken[c.check])
			assert.NotEmpty(t, judgeRecord(slices.Concat(stores(), restoredSite, c.broken)).broken[c.check])
		})
	}
}

func TestOnlyAReadThatMayBeColdWaitsForTheSource(t *testing.T) {
	site := append(stores(),
		at(1, 2, event{Kind: "truth", UUID: "one", Files: map[string][]uint32{"f": {1, 2}}}),
		at(3, 4, event{Kind: "view", View: 1, UUID: "one"}),
		at(3, 4, event{Kind: "view", View: 2, UUID: "two"}),
		at(55, 105, event{Kind: "fault", Name: "kill", Who: "source"}),
		at(60, 100, event{Kind: "read", View: 1, Path: "f", Count: 1, Sums: []uint32{1}}))
	had := func(view int64, first int) event {
		return at(10, 11, event{Kind: "read", View: view, Path: "f", First: first, Count: 1, Sums: []uint32{uint32(first + 1)}})
	}
	lost := func(start int64) event {
		return at(start, start+1, event{Kind: "fault", Name: "lose-disk", Check: "store", Who: "a"})
	}
	stalls := func(more ...event) []string { return judgeRecord(slices.Concat(site, more)).broken["no-stall"] }
	assert.NotEmpty(t, stalls(had(1, 0), had(1, 1), lost(30)))
	assert.Empty(t, stalls(had(1, 0)), "half of the file")
	assert.Empty(t, stalls(had(2, 0), had(2, 1)), "another snapshot's file")
	for name, excuse := range map[string]event{
		"a fresh copy's disk": lost(15),
		"a sick store":        at(55, 105, event{Kind: "fault", Name: "kill", Who: "a"}),
		"a restore":           at(5, 6, event{Kind: "restore"}),
		"an eviction":         at(5, 6, event{Kind: "try", Name: "evict"}),
		"small stores":        {Kind: "tight"},
		"one copy":            {Kind: "one-copy"},
	} {
		assert.Empty(t, stalls(had(1, 0), had(1, 1), excuse), name)
	}
}

func TestVerifyMayNameAnEndedPinOnlyIfARestoreCanHaveBroughtItBack(t *testing.T) {
	site := slices.Concat(restoredSite, []event{
		at(60, 61, event{Kind: "view", View: 5, PinID: "5", UUID: "two", Number: 2}),
		at(60, 65, event{Kind: "closed", View: 5}),
		at(200, 201, event{Kind: "pins", Entries: map[string]string{"5": ""}}),
		at(202, 203, event{Kind: "hurt", Name: "5", Count: 1}),
	})
	broken := at(100, 101, event{Kind: "fault", Name: "break", Who: "source"})
	fault := func(name string, start int64) event {
		return at(start, start+1, event{Kind: "fault", Name: name, Who: "x-catalog0"})
	}
	backup, restore := fault("backup", 62), fault("lose-catalogs/restore", 70)
	finds := func(more ...event) []string { return judgeRecord(slices.Concat(site, more)).broken["verifies"] }
	assert.Empty(t, finds(broken, backup, restore))
	assert.NotEmpty(t, finds(broken, backup, fault("lose-catalogs/restore", 90)), "the witnesses had its end")
	assert.NotEmpty(t, finds(backup, restore), "its hold is whole")
	assert.NotEmpty(t, finds(broken, backup, fault("lose-node/restore", 70)), "one voter brings nothing back")
	assert.NotEmpty(t, finds(broken, fault("backup", 45), restore), "the backup is older than the pin")
}

func TestARestoreExcusesAHurtPinOnlyByItsEvacuation(t *testing.T) {
	site := slices.Concat(restoredSite, []event{
		at(7, 8, event{Kind: "anchor", Lease: "old"}),
		at(200, 201, event{Kind: "pins", Entries: map[string]string{"1": "old"}}),
		at(202, 205, event{Kind: "hurt", Name: "old", Count: 1}),
	})
	finds := func(more ...event) []string { return judgeRecord(slices.Concat(site, more)).broken["verifies"] }
	assert.Empty(t, finds(at(10, 10, event{Kind: "evacuated", PinID: "1"})))
	assert.NotEmpty(t, finds(at(30, 30, event{Kind: "evacuated", PinID: "1"})), "the stores have had its files since")
	assert.NotEmpty(t, finds(at(10, 10, event{Kind: "evacuated", PinID: "2"})), "that is another pin")
	assert.NotEmpty(t, finds(at(203, 204, event{Kind: "read", View: 1, Path: "changed", Err: "input/output error"})), "its hold should have stayed")
}

func TestResultsAndAgesAreJudgedByWhatCameBefore(t *testing.T) {
	site := []event{
		at(10, 10, event{Kind: "truth", UUID: "one", Generation: 5}),
		at(8, 12, event{Kind: "view", View: 1, UUID: "one", Fresh: 60_000, Generation: 5}),
		at(20, 21, event{Kind: "result", View: 1, Path: "dir", Name: "f"}),
	}
	look := func(start int64, entries map[string]string) event {
		return at(start, 30, event{Kind: "results", Path: "dir", Entries: entries})
	}
	view := func(start, end int64, e event) event {
		e.Kind, e.View, e.UUID = "view", 2, "one"
		return at(start, end, e)
	}
	late, old := event{Fresh: 3000, Err: "no fresh snapshot after 3s"}, event{MaxAge: 10_000, Err: "snapshot 1 is 11s old, and the job allows 10s"}
	for name, c := range map[string]struct {
		check           string
		excused, broken event
	}{
		"a missing result":    {"results-stay", look(20, nil), look(22, nil)},
		"a result's bytes":    {"results-stay", look(22, map[string]string{"f": "f"}), look(22, map[string]string{"f": "g"})},
		"an earlier snapshot": {"fresh", view(9, 15, event{Fresh: 3000}), view(11, 15, event{Fresh: 3000})},
		"a missing change":    {"fresh", view(9, 15, event{Fresh: 3000, Generation: 5}), view(9, 15, event{Fresh: 3000, Generation: 6})},
		"an old snapshot":     {"fresh", view(14, 15, event{MaxAge: 5000}), view(17, 18, event{MaxAge: 5000})},
		"giving up":           {"jobs-start", view(20, 23, late), view(20, 22, late)},
		"a refusal for age":   {"jobs-start", view(20, 21, old), view(13, 14, old)},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Empty(t, judgeRecord(append(slices.Clone(site), c.excused)).broken[c.check])
			assert.NotEmpty(t, judgeRecord(append(slices.Clone(site), c.broken)).broken[c.check])
		})
	}
}

func TestARunForStallsNeedsALongFaultThatEachKindOfCallShouldGetRound(t *testing.T) {
	catches := func(seconds int64, who ...string) bool {
		record := append(stores(), event{Kind: "long-faults"})
		for i := range int64(5) {
			record = append(record, at(100*i, 100*i+seconds, event{Kind: "fault", Name: "kill", Who: strings.Join(who, " ")}))
		}
		for second := range int64(500) {
			for _, kind := range []string{"view", "list", "read"} {
				record = append(record, at(second, second, event{Kind: kind, View: second + 1, Who: "worker"}))
			}
		}
		return judgeRecord(record).catchesStalls(record)
	}
	assert.True(t, catches(30, "a"))
	assert.False(t, catches(10, "a"), "a call may wait for the end of each")
	assert.False(t, catches(30, "a", "b"), "two stores explain any read's wait")
}
