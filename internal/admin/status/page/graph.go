package page

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/config"
)

// The plot's size, as in the template's viewBox.
const (
	width  = 400
	height = 100
)

const (
	lag     = "lag"
	headAge = "age of the head"
	hitRate = "hit rate"

	connected = "connected"
	busy      = "with jobs"
	waiting   = "waiting"
)

// longestStep is the most time between two samples that a line may bridge.
const longestStep = 3 * recordPause

// sample has what was known at one time: the series above, and the link's classes.
type sample struct {
	time   time.Time
	values map[string]float64
}

// sampleOf takes rates from the counts in two reports, so that it misses no burst
// between them. The earlier may be nil. A count that fell has started again.
func sampleOf(before, now *status.Report) sample {
	s := sample{time: now.Time, values: map[string]float64{}}
	if now.Head != nil && now.Head.Number > 0 {
		s.values[headAge] = float64(now.Head.AgeSeconds)
		if now.Source != nil && !now.Source.Stale {
			s.values[lag] = now.LagSeconds
		}
	}
	if f := now.Fleet; f != nil {
		s.values[connected], s.values[busy], s.values[waiting] = float64(f.Workers), float64(f.Workers-f.States["idle"].Workers), float64(f.Waiting)
	}
	if before == nil || now.Time.Sub(before.Time) > longestStep {
		return s
	}
	if before.Link != nil && now.Link != nil {
		elapsed := now.Time.Sub(before.Time).Seconds() - now.Source.SilentSeconds + before.Source.SilentSeconds
		for name, class := range now.Link.Classes {
			if sent := class.WireBytes - before.Link.Classes[name].WireBytes; sent >= 0 && elapsed > 0 {
				s.values[name] = float64(sent) / elapsed
			}
		}
	}
	if b, n := before.Fleet, now.Fleet; b != nil && n != nil && b.CatalogNodes == n.CatalogNodes {
		for name, supply := range n.Supply {
			if got := supply.Bytes - b.Supply[name].Bytes; got >= 0 {
				s.values[name] = float64(got) / now.Time.Sub(before.Time).Seconds()
			}
		}
	}
	// With another set of stores answering, the sums can't be compared.
	if b, n := before.Stores, now.Stores; b != nil && n != nil && b.CapacityBytes == n.CapacityBytes {
		if hits, misses := n.Hits-b.Hits, n.Misses-b.Misses; hits >= 0 && misses >= 0 && hits+misses > 0 {
			s.values[hitRate] = float64(hits) / float64(hits+misses)
		}
	}
	return s
}

type graph struct {
	Title     string
	Top, Left string // the labels of the far ends of the axes
	Lines     []line
}

type line struct {
	Name, Path string
}

func graphs(report *status.Report, samples []sample) []graph {
	rate := func(v float64) string { return config.Rate(v).String() }
	all := []graph{
		plot("Lag", samples, 10, status.Span, lag, headAge),
		plot("Link use", samples, 125e3, rate, status.Classes...),
	}
	if len(report.Nodes) > 0 { // The source doesn't see the stores.
		all = append(all, plot("Hit rate", samples, 1, func(float64) string { return "100%" }, hitRate),
			plot("Workers", samples, 1, humanize.Commaf, connected, waiting, busy), plot("Workers' bytes, from", samples, 125e3, rate, status.Suppliers...))
	}
	return all
}

// plot scales the series to the highest value, or to top if that is more.
func plot(title string, samples []sample, top float64, label func(float64) string, series ...string) graph {
	for _, s := range samples {
		for _, name := range series {
			top = max(top, s.values[name])
		}
	}
	end := samples[len(samples)-1].time
	minutes := max(math.Ceil(end.Sub(samples[0].time).Minutes()), 1)
	g := graph{Title: title, Top: label(top), Left: fmt.Sprintf("%.0f min ago", minutes)}
	for _, name := range series {
		var path strings.Builder
		var last time.Time // of the previous sample, if it had a value
		for _, s := range samples {
			value, known := s.values[name]
			if !known {
				last = time.Time{}
				continue
			}
			command := "L"
			if s.time.Sub(last) > longestStep {
				command = "M"
			}
			// A segment of no length shows a lone sample as a dot.
			fmt.Fprintf(&path, "%s%.1f %.1fh0", command, width*(1-end.Sub(s.time).Minutes()/minutes), height*(1-value/top))
			last = s.time
		}
		g.Lines = append(g.Lines, line{name, path.String()})
	}
	return g
}
