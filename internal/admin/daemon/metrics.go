package daemon

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
)

// The roles. A node may have two.
const (
	source  = "source"
	catalog = "catalog"
	store   = "store"
	worker  = "worker"
)

// owners says whose metrics begin with each prefix; the first match counts. One
// binary registers them all, and another role's zeros would set off alerts.
var owners = []struct {
	prefix string
	roles  []string
}{
	{"farsnap_link_sessions_lost", []string{store}},
	{"farsnap_link_fetches_repeated", []string{store}},
	{"farsnap_link_", []string{source}},
	{"farsnap_source_", []string{source}},
	{"farsnap_transfer_", []string{source, catalog}},
	{"farsnap_replica_", []string{catalog}},
	{"farsnap_quorum_", []string{catalog}},
	{"farsnap_pins_", []string{catalog}},
	{"farsnap_listing_", []string{catalog}},
	{"farsnap_site_", []string{catalog}},
	{"farsnap_store_", []string{store}},
	{"farsnap_worker_", []string{worker}},
	{"farsnap_fuse_", []string{worker}},
	{"farsnap_disk_cache_", []string{worker}},
	{"farsnap_pool_", []string{worker}},
	{"farsnap_view_", []string{worker}},
	{"farsnap_neighbour_", []string{worker}},
}

var (
	roleInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "farsnap_role", Help: "1 for each role of this daemon."}, []string{"role"})

	workerProblems = promauto.NewGauge(prometheus.GaugeOpts{Name: "farsnap_worker_problems", Help: "Problems of this worker's own that farsnap status shows there."})

	// These are vectors without labels, so that they are absent until the first survey.
	siteProblems = siteGauge("problems", "Problems that farsnap status shows at the destination.")
	siteLeader   = siteGauge("has_leader", "Whether a catalog node leads, without which no new job starts.")
	siteDown     = siteGauge("unreachable_nodes", "Nodes that don't answer this one.", "role")
)

func siteGauge(name, help string, labels ...string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "farsnap_site_" + name, Help: help}, labels)
}

func rolesOf(cfg *config.Config) map[string]bool {
	roles := map[string]bool{}
	for role, has := range map[string]bool{
		source: cfg.Source != nil, worker: cfg.Agent != nil,
		catalog: cfg.Node != nil && cfg.Node.Catalog != nil, store: cfg.Node != nil && cfg.Node.Store != nil,
	} {
		if has {
			roles[role] = true
		}
	}
	return roles
}

func metrics(roles map[string]bool) http.Handler {
	for role := range roles {
		roleInfo.WithLabelValues(role).Set(1)
	}
	foreign := func(family *dto.MetricFamily) bool {
		for _, owner := range owners {
			if strings.HasPrefix(family.GetName(), owner.prefix) {
				return !slices.ContainsFunc(owner.roles, func(role string) bool { return roles[role] })
			}
		}
		// The embedded etcd's are of no use to anyone who can't address it.
		return !hasAnyPrefix(family.GetName(), "farsnap_", "go_", "process_")
	}
	own := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.DefaultGatherer.Gather()
		return slices.DeleteFunc(families, foreign), err
	})
	return promhttp.HandlerFor(own, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

func hasAnyPrefix(name string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func exportSite(report *status.Report) {
	down, leader := map[string]float64{catalog: 0, store: 0}, 0.0
	for _, node := range report.Nodes {
		switch node.State {
		case status.Unreachable:
			down[node.Role]++
		case status.Leader:
			leader = 1
		}
	}
	for role, count := range down {
		siteDown.WithLabelValues(role).Set(count)
	}
	siteLeader.WithLabelValues().Set(leader)
	siteProblems.WithLabelValues().Set(float64(len(report.Problems)))
}

func exportWorker(ctx context.Context, reporter *status.Reporter) {
	for monitor.Sleep(ctx, 10*time.Second) {
		workerProblems.Set(float64(reporter.WorkersProblems(ctx)))
	}
}
