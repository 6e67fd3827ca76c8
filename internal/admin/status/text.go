package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"farsnap/internal/base/printable"
)

// maxRows keeps a table of jobs or holds within a screen.
const maxRows = 10

// Print writes the report for a terminal, with the problems first.
func (r *Report) Print(w io.Writer) {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer out.Flush()
	line := func(cells ...string) {
		safe := make([]string, len(cells))
		for i, cell := range cells {
			safe[i] = printable.Line(cell)
		}
		fmt.Fprintln(out, strings.Join(safe, "\t"))
	}
	if len(r.Problems) == 0 {
		line("Health", "all is well")
	}
	for _, p := range r.Problems {
		line("PROBLEM", p.What)
		line("  to mend", p.Remedy)
	}
	for _, fact := range r.Facts() {
		line(fact.Name, fact.Text)
	}
	for _, table := range r.Tables(maxRows) {
		line()
		fmt.Fprintln(out, strings.ToUpper(strings.Join(table.Columns, "\t")))
		for _, row := range table.Rows {
			line(row...)
		}
		if table.More > 0 {
			line(fmt.Sprintf("and %d more; --json lists them all", table.More))
		}
	}
}
