// Package page serves the status page: a report, and graphs of the last hour's.
package page

import (
	"context"
	_ "embed" // for the template
	"html/template"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/printable"
)

const (
	// freshFor is how long one report serves every visitor. With span, it bounds the
	// number of samples.
	freshFor    = 2 * time.Second
	span        = time.Hour
	recordPause = 10 * time.Second
	maxRows     = 50
)

//go:embed page.html
var source string

var layout = template.Must(template.New("page").Funcs(template.FuncMap{"line": printable.Line}).Parse(source))

// Page is an http.Handler.
type Page struct {
	ctx    context.Context
	report func(context.Context) *status.Report
	asking singleflight.Group

	mu      sync.Mutex
	latest  *status.Report
	fetched time.Time
	samples []sample // oldest first
}

// New returns a page that gets a report when it is visited, until ctx ends.
func New(ctx context.Context, report func(context.Context) *status.Report) *Page {
	return &Page{ctx: ctx, report: report}
}

// Record keeps the graphs growing while nobody visits, and shows each report to see.
// It returns when the page's context ends.
func (p *Page) Record(see func(*status.Report)) {
	for pause := freshFor; monitor.Sleep(p.ctx, pause); pause = recordPause {
		report, _ := p.current()
		see(report)
	}
}

func (p *Page) current() (*status.Report, []sample) {
	_, _, _ = p.asking.Do("", func() (any, error) {
		if time.Since(p.fetched) >= freshFor { // Only this function writes it.
			p.add(p.report(p.ctx))
		}
		return nil, nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest, slices.Clone(p.samples)
}

func (p *Page) add(report *status.Report) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.samples = slices.DeleteFunc(p.samples, func(s sample) bool { return report.Time.Sub(s.time).Abs() > span })
	p.samples = append(p.samples, sampleOf(p.latest, report))
	p.latest, p.fetched = report, time.Now()
}

func (p *Page) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	report, samples := p.current()
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:")
	w.Header().Set("Cache-Control", "no-store")
	err := layout.Execute(w, struct {
		*status.Report
		Graphs []graph
		Tables []status.Table
	}{report, graphs(report, samples), report.Tables(maxRows)})
	if err != nil {
		slog.Debug("the status page was cut short", "error", err)
	}
}
