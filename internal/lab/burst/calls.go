package burst

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"farsnap/internal/lab"
)

// Asked counts what nodes have been asked.
type Asked struct {
	Calls       map[string]int64 `json:"calls"` // by method
	Connections int64            `json:"connections"`
	// Missing names the nodes that didn't say.
	Missing []string `json:"nodes_without_counters,omitempty"`
}

// asked returns each node's totals, or nil for one that doesn't answer.
func (r *run) asked(ctx context.Context) map[string]*Asked {
	names, _ := r.cluster.Names(lab.All)
	all := map[string]*Asked{}
	for _, name := range names {
		if kind := lab.KindOf(name); kind != "catalog" && kind != "store" {
			continue
		}
		all[name] = nil
		if a, err := ReadAsked(ctx, r.cluster.StatusURL(name)+"metrics"); err == nil {
			all[name] = &a
		}
	}
	return all
}

// ReadAsked returns a node's totals, from the address of its metrics.
func ReadAsked(ctx context.Context, url string) (Asked, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	a := Asked{Calls: map[string]int64{}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return a, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, m := range families["farsnap_calls_total"].GetMetric() {
		method := m.GetLabel()[0].GetValue()
		a.Calls[method[strings.LastIndexByte(method, '.')+1:]] = int64(m.GetCounter().GetValue())
	}
	for _, m := range families["farsnap_connections_total"].GetMetric() {
		a.Connections = int64(m.GetCounter().GetValue())
	}
	return a, err
}

// askedBetween sums over the nodes that answered both times, and names the others.
func askedBetween(before, after map[string]*Asked) (sum Asked) {
	for _, name := range slices.Sorted(maps.Keys(after)) {
		if before[name] == nil || after[name] == nil {
			sum.Missing = append(sum.Missing, name)
		} else {
			sum.AddGrowth(*before[name], *after[name])
		}
	}
	return sum
}

// Caveat says whose counts are missing, if any are.
func (a *Asked) Caveat() string {
	if len(a.Missing) == 0 {
		return ""
	}
	return "; the calls leave out " + strings.Join(a.Missing, ", ") + ", whose counters are missing"
}

// AddGrowth adds what one node was asked between two readings.
func (a *Asked) AddGrowth(before, after Asked) {
	if a.Calls == nil {
		a.Calls = map[string]int64{}
	}
	a.Connections += max(after.Connections-before.Connections, 0) // It may have restarted.
	for method, n := range after.Calls {
		if n -= before.Calls[method]; n > 0 {
			a.Calls[method] += n
		}
	}
}

// AllCalls adds up the methods.
func (a *Asked) AllCalls() (sum int64) {
	for _, n := range a.Calls {
		sum += n
	}
	return sum
}
