package warm

import (
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// rateSpan is how far back the rate looks, so that a start on files that were
	// already hydrated is soon forgotten.
	rateSpan = 10 * time.Second
	// A log gets a line this often. A terminal's line is redrawn with each report.
	logInterval = 10 * time.Second
)

// Meter shows a task's progress and warnings.
type Meter struct {
	Out      io.Writer
	Terminal bool

	recent []Report
	logged float64 // the Seconds of the last line
	warned []string
	drawn  bool
}

// Show takes the next report.
func (m *Meter) Show(r Report) {
	m.warn(r)
	m.recent = append(m.recent, r)
	for len(m.recent) > 2 && r.Seconds-m.recent[0].Seconds > rateSpan.Seconds() {
		m.recent = m.recent[1:]
	}
	if m.Terminal {
		fmt.Fprintf(m.Out, "\r%s\x1b[K", m.line(r))
		m.drawn = true
	} else if r.Seconds-m.logged >= logInterval.Seconds() {
		fmt.Fprintln(m.Out, m.line(r))
		m.logged = r.Seconds
	}
}

// End takes the last report, and clears the line.
func (m *Meter) End(r Report) {
	m.warn(r)
	m.clear()
}

func (m *Meter) clear() {
	if m.drawn {
		fmt.Fprint(m.Out, "\r\x1b[K")
		m.drawn = false
	}
}

func (m *Meter) warn(r Report) {
	for _, warning := range r.Warnings() {
		if !slices.Contains(m.warned, warning) {
			m.warned = append(m.warned, warning)
			m.clear()
			fmt.Fprintln(m.Out, "farsnap:", warning)
		}
	}
}

func (m *Meter) line(r Report) string {
	atLeast := "at least "
	if r.Counted {
		atLeast = ""
	}
	total, old := max(r.Bytes, r.DoneBytes), m.recent[0]
	line := fmt.Sprintf("%s of %s%s", size(r.DoneBytes), atLeast, size(total))
	switch elapsed := r.Seconds - old.Seconds; {
	case r.DoneBytes > old.DoneBytes:
		rate := float64(r.DoneBytes-old.DoneBytes) / elapsed
		line += fmt.Sprintf(", %s/s, %s%v left", size(int64(rate)), atLeast, span(float64(total-r.DoneBytes)/rate).Round(time.Second))
	case elapsed > rateSpan.Seconds()/2:
		line += ", waiting; `farsnap status` may say why"
	}
	return line
}
