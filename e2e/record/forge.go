package main

import "slices"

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
		if e.Kind == "view" && e.Guest {
			e.Number++
		}
	}},
	{"ended-stays-ended", earlier("unpin")},
	{"true-pins", earlier("unpin")},
	{"users-apart", earlier("close")},
	{"jobs-start", func(e *event) {
		if e.Kind == "view" && e.Lease == "" {
			e.Err = "refused"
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

func missedForgeries(record []event) (missed []string) {
	for _, f := range forgeries {
		forged := slices.Clone(record)
		for i := range forged {
			f.forge(&forged[i])
		}
		if judgeRecord(forged).broken[f.check] == nil {
			missed = append(missed, f.check)
		}
	}
	return missed
}
