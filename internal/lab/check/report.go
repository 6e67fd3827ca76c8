package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

const maxExamples = 5

// findings counts violations, and describes the first few.
type findings struct {
	count    int
	examples []string
}

func (f *findings) add(format string, args ...any) {
	f.count++
	if len(f.examples) < maxExamples {
		f.examples = append(f.examples, fmt.Sprintf(format, args...))
	}
}

func (f *findings) join(others ...findings) {
	for _, other := range others {
		f.count, f.examples = f.count+other.count, append(f.examples, other.examples...)
	}
}

// Verdict is the result of one check.
type Verdict struct {
	Name       string   `json:"name"`
	Promise    string   `json:"promise"`
	Untested   bool     `json:"untested,omitempty"` // the records can't show it
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Report is the result of a run.
type Report struct {
	Passed bool      `json:"passed"`
	Checks []Verdict `json:"checks"`

	// Calls that were answered and held against the truth.
	Checked       int64 `json:"checked_calls"`
	Stats         int64 `json:"stats"`
	Listings      int64 `json:"listings"`
	Reads         int64 `json:"reads"`
	ReadBytes     int64 `json:"read_bytes"`
	ThroughMounts int64 `json:"calls_through_mounts"`
	WithLookAhead int64 `json:"calls_with_look_ahead"`
	Named         int64 `json:"calls_under_named_pins"`
	Reread        int64 `json:"reads_after_blackouts"`
	InCrowds      int64 `json:"calls_in_crowds"`
	// Paths has the bytes that came by each way of reading ahead.
	Paths map[string]int64 `json:"bytes_by_path"`

	FailedCalls   int            `json:"failed_calls"`
	Excused       map[string]int `json:"excused_calls"` // by reason
	Unjudged      int64          `json:"unjudged_calls"`
	LongestWait   float64        `json:"longest_wait_seconds"`
	LongestCall   string         `json:"longest_call"`
	LongestFaults []string       `json:"longest_call_faults,omitempty"` // with their times, from the call's start
	LongestAfter  float64        `json:"longest_wait_after_healing_seconds"`
	Snapshots     int            `json:"snapshots"`
	CutShort      []string       `json:"records_cut_short,omitempty"`

	// Only Run sets the rest.
	Seed       uint64            `json:"seed,omitempty"`
	FaultCount int               `json:"fault_count"`
	Faults     map[string]int    `json:"faults"`
	LeftOut    map[string]string `json:"left_out,omitempty"` // and why
	Evidence   string            `json:"evidence,omitempty"`
}

func (r *Report) count(v *viewEntry, c *call) {
	r.Checked++
	*[verbs]*int64{&r.Stats, &r.Listings, &r.Reads}[c.Question.Verb]++
	if c.Question.Verb == read {
		r.ReadBytes += c.Answer.Length
	}
	add := func(to *int64, applies bool) {
		if applies {
			*to++
		}
	}
	add(&r.ThroughMounts, v.Mount)
	add(&r.WithLookAhead, v.LookAhead)
	add(&r.Named, v.Pin != "")
	add(&r.Reread, v.Hydrated)
	add(&r.InCrowds, v.Crowd)
}

// Print writes the report as text.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "Checked %s calls (%s through mounts) and %s of contents, on %d snapshots. %d calls failed, and the longest took %.1f s.\n",
		humanize.Comma(r.Checked), humanize.Comma(r.ThroughMounts), humanize.Bytes(uint64(r.ReadBytes)), r.Snapshots, r.FailedCalls, r.LongestWait)
	for _, path := range slices.Sorted(maps.Keys(r.Paths)) {
		fmt.Fprintf(w, "%10s came by %s.\n", humanize.Bytes(uint64(r.Paths[path])), path)
	}
	if len(r.Excused) > 0 {
		fmt.Fprintf(w, "Failures that a fault allowed: %s.\n", tally(r.Excused))
	}
	if r.FaultCount > 0 {
		fmt.Fprintf(w, "%d faults: %s.\n", r.FaultCount, tally(r.Faults))
		if len(r.LongestFaults) > 0 {
			fmt.Fprintf(w, "The longest call met: %s.\n", strings.Join(r.LongestFaults, "; "))
		}
		fmt.Fprintf(w, "Once they had healed, no call waited over %.1f s.\n", max(r.LongestAfter, slowCall.Seconds()))
	}
	for _, what := range slices.Sorted(maps.Keys(r.LeftOut)) {
		fmt.Fprintf(w, "Left out %s: %s.\n", what, r.LeftOut[what])
	}
	for _, record := range r.CutShort {
		fmt.Fprintf(w, "%s stops early, and was judged up to there.\n", record)
	}
	for _, c := range r.Checks {
		if c.Untested {
			fmt.Fprintf(w, "--    %-17s not tested by these records\n", c.Name)
			continue
		} else if c.Violations == 0 {
			fmt.Fprintf(w, "ok    %-17s %s\n", c.Name, c.Promise)
			continue
		}
		fmt.Fprintf(w, "FAIL  %-17s %s: %d violations\n", c.Name, c.Promise, c.Violations)
		for _, example := range c.Examples {
			fmt.Fprintf(w, "        %s\n", example)
		}
	}
	if r.Evidence != "" {
		fmt.Fprintf(w, "The records, logs and disks of seed %d are in %s.\n", r.Seed, r.Evidence)
	}
}

func tally(counts map[string]int) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(items, ", ")
}
