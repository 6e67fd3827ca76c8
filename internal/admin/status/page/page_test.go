package page

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/testenv"
)

func reportAt(seconds, sent, hits, misses int64) *status.Report {
	return &status.Report{
		Time: time.Unix(seconds, 0), Source: &status.Source{}, Stores: &status.Stores{Hits: hits, Misses: misses},
		Link: &status.Link{Classes: map[string]status.Use{"tree": {WireBytes: sent}}},
	}
}

func TestRatesComeFromCountsAndRestartsLeaveGaps(t *testing.T) {
	first, second := reportAt(0, 1000, 10, 10), reportAt(10, 6000, 40, 20)
	assert.Equal(t, map[string]float64{"tree": 500, hitRate: 0.75}, sampleOf(first, second).values)
	assert.Empty(t, sampleOf(second, reportAt(20, 5, 1, 1)).values)
}

func TestALineBreaksWhereNothingIsKnown(t *testing.T) {
	at := func(seconds int64, values map[string]float64) sample { return sample{time.Unix(seconds, 0), values} }
	g := plot("Lag", []sample{at(0, map[string]float64{lag: 0}), at(15, map[string]float64{lag: 20}), at(30, nil), at(60, map[string]float64{lag: 10})}, 10, status.Span, lag)
	assert.Equal(t, graph{"Lag", "20s", "1 min ago", []line{{lag, "M0.0 100.0h0L100.0 0.0h0M400.0 50.0h0"}}}, g)
}

func TestVisitorsShareReportsAndHistoryIsBounded(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		asked := 0
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		p := New(ctx, func(context.Context) *status.Report { asked++; return &status.Report{Time: time.Now()} })
		for range 5 {
			p.ServeHTTP(httptest.NewRecorder(), nil)
		}
		require.Equal(t, 1, asked)
		go p.Record(func(*status.Report) {})
		time.Sleep(3 * span)
		_, samples := p.current()
		assert.InDelta(t, int(span/recordPause), len(samples), 2)
	})
}
