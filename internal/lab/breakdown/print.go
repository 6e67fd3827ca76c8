package breakdown

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Print writes the table in Markdown, with its columns lined up. A nil one writes nothing.
func (t *Table) Print(w io.Writer) {
	if t == nil {
		return
	}
	t.printLimit(w)
	t.printPhases(w)
	rows := [][]string{{"Single requests", "Typical", "Slowest 1%"}}
	for _, r := range t.Requests {
		rows = append(rows, []string{r.Name, short(r.Typical), short(r.Slowest)})
	}
	printRows(w, rows)
	t.printRoles(w)
	t.Last.print(w)
	fmt.Fprintln(w)
}

// short gives milliseconds to two or three digits.
func short(millis float64) string {
	d := time.Duration(millis * 1e6)
	return d.Round(time.Duration(math.Pow10(int(math.Log10(float64(max(d, 100)))) - 2))).String()
}

func printRows(w io.Writer, rows [][]string) {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], len([]rune(cell)))
		}
	}
	rule := make([]string, len(widths))
	for i, width := range widths {
		rule[i] = strings.Repeat("-", width)
	}
	fmt.Fprintln(w)
	for _, row := range slices.Insert(rows, 1, rule) {
		for i, cell := range row {
			fmt.Fprintf(w, "| %-*s ", widths[i], cell)
		}
		fmt.Fprintln(w, "|")
	}
}

func (t *Table) printLimit(w io.Writer) {
	if t.Limit == nil {
		fmt.Fprintf(w, "\nThe job p99 was %v. No limit is counted for this run.\n", t.Took)
		return
	}
	rows := [][]string{{"The limit", "Time"}}
	for _, term := range t.Limit.Terms {
		rows = append(rows, []string{term.What, term.Seconds.String()})
	}
	took := t.Took.String()
	if ratio := float64(t.Took / t.Limit.Seconds); !math.IsInf(ratio, 1) {
		took += fmt.Sprintf(", %.1f times that", ratio)
	}
	printRows(w, append(rows, []string{"In all", t.Limit.Seconds.String()}, []string{"The job p99", took}))
}

func (t *Table) printPhases(w io.Writer) {
	rows := [][]string{{"From a worker's launch", "Half", "90%", "The last"}}
	for _, p := range t.Phases {
		rows = append(rows, []string{p.Name, p.Half.String(), p.Most.String(), p.Last.String()})
	}
	printRows(w, rows)
	fmt.Fprintf(w, "\nThe long tail was %v.", t.Tail)
	if t.FirstShared > 0 {
		fmt.Fprintf(w, " The first worker had the shared files after %v.", t.FirstShared)
	}
	fmt.Fprintln(w)
}

func (t *Table) printRoles(w io.Writer) {
	rows := [][]string{{"Up to the 90%, at " + t.Until.String(), "Computing", "Withheld", "Idle", "Disk busy", "Sent by each"}}
	share := func(percent int64) string { return fmt.Sprint(percent, "%") }
	for _, r := range t.Roles {
		rows = append(rows, []string{fmt.Sprintf("%s (%d)", r.Name, r.Machines), share(r.Computing), share(r.Withheld), share(r.Idle), share(r.DiskBusy), perSecond(r.Sent)})
		for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
			rows = append(rows, []string{"  " + kind, share(r.Kinds[kind]), "", "", "", ""})
		}
	}
	printRows(w, rows)
	var waits []string
	for _, wait := range t.Waits {
		waits = append(waits, wait.For+" "+share(wait.Percent))
	}
	fmt.Fprintf(w, "\nThe workers' time went to: %s.\n", strings.Join(waits, ", "))
	if len(t.Missing) > 0 {
		fmt.Fprintf(w, "Left out, since their counters are missing: %s.\n", strings.Join(t.Missing, ", "))
	}
}

func (l *Last) print(w io.Writer) {
	if l == nil {
		return
	}
	row := func(name string, cell func(Group) string) []string {
		return []string{name, cell(l.Last), cell(l.Others)}
	}
	printRows(w, [][]string{
		{"Why the last were last", "The last tenth", "The others"},
		row("Workers; never ready", func(g Group) string { return fmt.Sprintf("%d; %d", g.Workers, g.Failed) }),
		row("Time for "+l.LostIn+", where they lost most", func(g Group) string { return g.Spent.String() }),
		row("Meanwhile on slow machines", func(g Group) string { return fmt.Sprintf("%d of %d", g.OnSlow, g.Metered) }),
		row("Meanwhile on full cores", func(g Group) string { return fmt.Sprintf("%d of %d", g.OnFull, g.Metered) }),
		row("Entries listed", func(g Group) string { return humanize.Comma(g.Listed) }),
		row("Their views' wait for listings", func(g Group) string { return g.Listings.String() }),
	})
	fmt.Fprintf(w, "\nThat points to %s. The very last was worker %d, on %s.\n", l.Cause, l.Slowest, l.Host)
}
