package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// skew is how many milliseconds the machines' clocks may differ by. Each call counts as begun that much earlier.
const skew = 50

// merge writes one record of all machines' lives and of the faults from outside, and returns its path.
func (r *run) merge(logs string) string {
	r.dir = filepath.Join(logs, "merged")
	must(errors.Join(os.RemoveAll(r.dir), os.Mkdir(r.dir, 0o755), os.Symlink("..", r.path("logs"))))
	r.rec = newRecorder(r.path("record.jsonl"))
	r.layOut()
	var all []event
	for _, m := range r.machines() {
		all = append(all, m.lives(logs)...)
	}
	anchored := map[string]bool{}
	all = append(all, r.notedFaults(filepath.Join(logs, "faults"))...)
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(max(a.Start, a.End), max(b.Start, b.End)) })
	for _, e := range all {
		if e.Kind == "anchor" && anchored[e.Lease] { // A late one would excuse a lapse.
			continue
		} else if e.Kind == "anchor" {
			anchored[e.Lease] = true
		}
		e.Start = max(e.Start-skew, 0)
		r.rec.add(e)
	}
	metrics, _ := filepath.Glob(filepath.Join(logs, "*.metrics")) // The pattern is sound.
	for _, file := range metrics {
		text, err := os.ReadFile(file)
		must(err)
		r.scraped.Store(file, string(text))
	}
	r.recordCounters()
	r.sites[0].recordEvacuations()
	r.rec.add(event{Kind: "end"})
	return r.path("record.jsonl")
}

// lives returns a machine's events, and a failed step for each thing that it should have got to.
func (m *machine) lives(logs string) (all []event) {
	require := func(among []event, what string, is func(event) bool) {
		if !slices.ContainsFunc(among, is) {
			all = append(all, event{Kind: "step", Check: "enough-load", Name: m.name + " " + what, Err: "it never did"})
		}
	}
	var life []event
	for i, file := range m.records(logs) {
		life = readRecord(file)
		if all = append(all, life...); i > 0 && m.verb == "agent" {
			require(life, fmt.Sprint("has checked its life ", i-1), func(e event) bool { return e.Name == inherited })
		}
	}
	require(life, "is done", func(e event) bool { return e.Kind == "done" })
	require(all, "has lost unsynced writes", func(e event) bool { return e.Kind == "fault" && e.Name == "power" })
	return all
}

// notedFaults reads lines of a Unix time, and optionally a kind of fault and whom it hits. Each fault lasts until the next line.
func (r *run) notedFaults(path string) (faults []event) {
	text, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		must(err)
	}
	var last event
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		seconds, err := strconv.ParseFloat(words[0], 64)
		must(err)
		if last.End = int64(seconds * 1000); last.Name != "" {
			faults = append(faults, last)
		}
		if last = (event{Kind: "fault", Site: r.sites[0].name, Start: last.End}); len(words) > 1 {
			last.Name, last.Who = words[1], strings.Join(words[2:], " ")
		}
	}
	return faults
}
