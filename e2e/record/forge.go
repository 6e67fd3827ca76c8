package main

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// forgeries show that the judge can fail. Each spoils some events of a passing record, as a bug would, and its check must notice.
var forgeries = []struct {
	check string
	forge func(e *event)
}{
	{"right-bytes", func(e *event) { // one wrong bit
		if e.Kind == "read" && len(e.Sums) > 1 {
			e.Sums = append([]uint32{e.Sums[0] ^ 1}, e.Sums[1:]...)
		}
	}},
	{"right-bytes", func(e *event) { // an early end of file
		if e.Kind == "read" && len(e.Sums) > 1 {
			e.Sums = e.Sums[:1]
		}
	}},
	{"one-snapshot", func(e *event) {
		if e.Kind == "list" && e.Path != "." {
			e.Entries = nil
		}
	}},
	{"pinned-stays", func(e *event) {
		if e.Kind == "list" && e.Path != "." {
			e.Err = "input/output error"
		}
	}},
	{"never-backwards", func(e *event) {
		if e.Kind == "view" && e.Lease == "" && e.View%2 == 0 {
			e.Number = 1
		}
	}},
	{"one-tree-a-job", func(e *event) {
		if e.Kind == "view" && e.Lease != "" && e.View%2 == 0 {
			e.Number++
		}
	}},
	{"ended-stays-ended", earlier("unpin")},
	{"true-pins", earlier("unpin")},
	{"users-apart", earlier("close")},
	{"true-pins", func(e *event) {
		if e.Kind == "pins" {
			e.Err = "refused"
		}
	}},
	{"applied-stays", func(e *event) {
		if e.Kind == "applied" {
			e.Number += 1000
		}
	}},
	{"verbs-wait", func(e *event) {
		if e.Kind == "unpin" {
			e.Kind, e.Who, e.Err = "try", "worker", "refused"
			e.Start, e.End = 1, 1
		}
	}},
	{"true-status", func(e *event) {
		if e.Kind == "status" {
			e.Name, e.Start, e.End = "no store has their blocks", 1, 1
		}
	}},
	{"no-stall", func(e *event) {
		if e.Kind == "list" && e.Path == "." {
			e.End += time.Hour.Milliseconds()
		}
	}},
	{"no-stall", func(e *event) {
		if e.Kind == "read" && e.View%10 == 0 {
			e.End += time.Hour.Milliseconds()
		}
	}},
	{"no-stall", func(e *event) {
		if e.Kind == "view" {
			e.End += time.Hour.Milliseconds()
		}
	}},
	{"right-bytes", func(e *event) { // Answers differ, and the truth is unknown.
		if e.Kind == "truth" {
			e.Kind = ""
		} else if e.Kind == "read" && len(e.Sums) > 0 {
			e.Sums = []uint32{uint32(e.View)}
		}
	}},
	{"jobs-start", func(e *event) {
		if e.Kind == "view" && e.Lease == "" {
			e.Err = "refused"
		}
	}},
}

// rareForgeries apply to the records that have that count.
var rareForgeries = []struct {
	count, check string
	forge        func(e *event)
}{
	{"outages", "hydrated-stays", func(e *event) { // The source is back before any read has ended.
		if e.Kind == "read" {
			e.End += time.Hour.Milliseconds()
		}
	}},
	{"outages", "browses-offline", func(e *event) {
		if e.Kind == "view" && e.Check == "browses-offline" {
			e.End += time.Hour.Milliseconds()
		}
	}},
	{"reports on a node that was down", "true-status", func(e *event) {
		if e.Kind == "status" {
			e.Count = 0
		}
	}},
	{"reports after the source's restart", "no-starting-over", func(e *event) {
		if e.Kind == "status" {
			e.Number = 1
		}
	}},
	{"checked walks", "one-snapshot", func(e *event) {
		if e.Kind == "inodes" {
			e.Inodes = map[string]string{generationLink: "1", "elsewhere": "1"}
		}
	}},
	{"calls failed by a timeout", "pinned-stays", func(e *event) {
		e.Timeout *= 1000
	}},
	{"pins that verify calls hurt", "verifies", func(e *event) { // It calls readable pins hurt.
		if e.Kind == "read" && e.Err != "" {
			e.Kind = ""
		}
	}},
	{"pins that verify calls hurt", "verifies", func(e *event) { // Files are lost with no cause.
		if e.Kind == "fault" && (e.Name == "break" || e.Name == "takeover") {
			e.Name = "kill"
		}
	}},
	{"runs with a failed call", "never-silent", func(e *event) {
		if e.Kind == "closed" {
			e.Err = ""
		}
	}},
	{"pins claimed", "claims", func(e *event) {
		if e.Kind == "claim" {
			e.Number++
		}
	}},
	{"pins claimed", "claims", func(e *event) { // Pins that the backups had are lost.
		switch e.Kind {
		case "claim":
			e.Err = "refused"
		case "restore":
			e.Backup = e.End + time.Hour.Milliseconds()
		}
	}},
	{"names cleared", "claims", func(e *event) { // A name that never had a pin is refused.
		if e.Kind == "clear" {
			e.Name = "unused"
		}
	}},
	{"names made after a restore", "claims", func(e *event) { e.Afresh = false }},
	{"views refused after a restore", "jobs-start", func(e *event) {
		if e.Kind == "restore" {
			e.Kind = ""
		}
	}},
	{"calls rightly denied", "users-apart", func(e *event) {
		if strings.HasSuffix(e.Err, denied) {
			e.Err = ""
		}
	}},
	{"calls rightly denied", "one-snapshot", func(e *event) { // A name that has since been made is still absent.
		if e.Kind == "list" && strings.HasSuffix(e.Name, optional) {
			e.Entries = map[string]string{e.Name: ""}
		}
	}},
	{"reports on a dead disk", "true-status", func(e *event) {
		if e.Kind == "dead-disk" {
			e.Start = 1
		}
	}},
	{"needed counters", "enough-load", func(e *event) {
		if e.Kind == "counter" {
			e.Number = 0
		}
	}},
	{"pauses", "paused-stays", func(e *event) {
		if e.Kind == "paused" {
			e.Generation = 0
		}
	}},
	{"checked layers", "writes-stay", func(e *event) {
		if e.Kind == "wrote" {
			e.Err = "undone"
		}
	}},
	{"saved layers", "writes-stay", func(e *event) {
		if e.Kind == "saved" {
			e.Sums = nil
		}
	}},
	{"compared layers", "writes-stay", func(e *event) { // A job starts with no files.
		if e.Kind == "home" && e.Name == "start" {
			e.Dirs = map[string]map[string]string{"plain": e.Dirs["plain"]}
		}
	}},
	{"views of several subtrees", "one-snapshot", func(e *event) { // A view shows more than was asked for.
		if e.Subtrees != nil {
			e.Subtrees = e.Subtrees[:1]
		}
	}},
	{"copied pins", "one-tree-a-job", func(e *event) {
		if e.Like != "" {
			e.Like = "another"
		}
	}},
	{"reads of kept files", "kept-stays", func(e *event) {
		if e.Kind == "read" && e.Path == twin("c", 0) {
			e.Err, e.End = "input/output error", e.End+time.Minute.Milliseconds()
		}
	}},
	{"results written", "results-stay", func(e *event) { // The results have come off their path.
		if e.Kind == "result" {
			e.Err = "read-only file system"
		}
	}},
	{"results seen again", "results-stay", func(e *event) { // Writes go somewhere else than DIR.
		if e.Kind == "results" && e.View == 0 {
			e.Entries = nil
		}
	}},
	{"results seen again", "results-stay", func(e *event) { // Files are cut short.
		if e.Kind == "results" {
			e.Entries = maps.Clone(e.Entries)
			for name := range e.Entries {
				e.Entries[name] = resultName(nil)
			}
		}
	}},
	{"results written", "one-snapshot", func(e *event) { // Other jobs see the path that was made for results.
		if e.Kind == "list" && e.Path == "." && e.Name == "" && e.Err == "" {
			e.Entries = maps.Clone(e.Entries)
			e.Entries[places[0].hides] = "drwxr-xr-x"
		}
	}},
	{"recorded inputs", "true-inputs", func(e *event) {
		if e.Kind == "inputs" {
			e.Entries = nil
		}
	}},
	{"fresh views", "fresh", func(e *event) { // A change that was saved is missing.
		if e.Fresh > 0 {
			e.Generation += 1000
		}
	}},
	{"fresh views", "fresh", func(e *event) { // The snapshot is from before the request.
		if e.Fresh > 0 {
			e.Start = e.End + time.Minute.Milliseconds()
		}
	}},
	{"fresh views", "jobs-start", func(e *event) { // It gives up early.
		if e.Fresh > 0 {
			e.Err, e.End = "no fresh snapshot", e.Start
		}
	}},
	{"views young enough", "fresh", func(e *event) {
		if e.MaxAge > 0 {
			e.Start += time.Minute.Milliseconds()
		}
	}},
	{"needed counts", "enough-load", func(e *event) {
		if e.Kind == "needed" {
			e.Name = "uses of a feature that was idle"
		}
	}},
	{"checked warms", "pinned-stays", func(e *event) {
		if e.Kind == "warm" {
			e.Err = "some are cold"
		}
	}},
}

// earlier makes it seem that events of a kind came before all others.
func earlier(kind string) func(*event) {
	return func(e *event) {
		if e.Kind == kind {
			e.Start, e.End = 1, 1
		}
	}
}

func missedForgeries(record []event, counts map[string]int) (tried int, missed []string) {
	var mu sync.Mutex
	var judges errgroup.Group
	judges.SetLimit(3) // Each takes about a gigabyte.
	try := func(check string, forge func(*event)) {
		tried++
		judges.Go(func() error {
			forged := slices.Clone(record)
			for i := range forged {
				forge(&forged[i])
			}
			if judgeRecord(forged).broken[check] == nil {
				mu.Lock()
				defer mu.Unlock()
				missed = append(missed, check)
			}
			return nil
		})
	}
	for _, f := range forgeries {
		try(f.check, f.forge)
	}
	for _, f := range rareForgeries {
		if counts[f.count] > 0 {
			try(f.check, f.forge)
		}
	}
	must(judges.Wait())
	return tried, missed
}
