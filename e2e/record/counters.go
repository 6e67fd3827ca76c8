package main

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// counters names the metrics that show which parts a run has used, and says which of them its options must raise.
func (r *run) counters() map[string]bool {
	return map[string]bool{
		"loaders_started_total":                  r.crowd > 0,
		"neighbour_served_bytes_total":           false,
		`view_supplied_bytes_total{from="site"}`: false,
		`view_supplied_bytes_total{from="disk"}`: r.caches,
		`view_supplied_bytes_total{from="pool"}`: r.caches && r.crowd > 0,
		"disk_cache_evicted_bytes_total":         false,
		"disk_cache_failed_reads_total":          false,
		"pool_failed_calls_total":                false,
		`block_calls_total{attempt="hedge"}`:     false,
		"store_offered_blocks_total":             false,
		"store_peer_bytes_total":                 false,
		"store_reused_bytes_total":               false,
		"store_damaged_total":                    false,
		"store_matched_bytes_total":              r.extras || r.clones,
		"plan_asked_bytes_total":                 r.clones,
		"store_unmatched_bytes_total":            false,
	}
}

func (m *machine) statusAddress() string { return fmt.Sprint("127.0.0.1:", m.port+2) }

// keepScraping misses what a process counts in its last seconds, so the sums are lower bounds.
func (m *machine) keepScraping() {
	for client := (http.Client{Timeout: 2 * time.Second}); ; time.Sleep(2 * time.Second) {
		p := m.process.Load()
		if reply, err := client.Get("http://" + m.statusAddress() + "/metrics"); err == nil {
			text, err := io.ReadAll(reply.Body)
			if _ = reply.Body.Close(); err == nil && p != nil && p == m.process.Load() {
				m.scraped.Store(p, string(text))
			}
		}
	}
}

// neededCounts names the judge's own counts that a run's options must raise.
func (r *run) neededCounts() map[string]bool {
	return map[string]bool{
		"orders given": r.orders, "results seen again": r.results, "fresh views": r.fresh,
		"recorded inputs": r.everything, "compared layers": r.everything, "evacuations": r.everything,
	}
}

func (r *run) recordCounters() {
	for name, needed := range r.neededCounts() {
		if needed {
			r.rec.add(event{Kind: "needed", Name: name})
		}
	}
	for _, s := range r.sites {
		r.rec.add(event{Kind: "counter", Name: "evacuations", Number: int64(len(s.evacuations()))})
	}
	for name, needed := range r.counters() {
		e := event{Kind: "counter", Name: name}
		if needed {
			e.Check = "enough-load"
		}
		for _, text := range r.scraped.Range {
			_, rest, _ := strings.Cut(text.(string), "\nfarsnap_"+name+" ")
			figure, _, _ := strings.Cut(rest, "\n")
			value, _ := strconv.ParseFloat(figure, 64) // Each role has only some.
			e.Number += int64(value)
		}
		r.rec.add(e)
	}
}

func (j *judge) checkCounters() {
	for _, e := range j.kinds["counter"] {
		if j.counts[e.Name] += int(e.Number); e.Check == "" {
			continue
		}
		if j.counts["needed counters"]++; e.Number == 0 {
			j.fail(e.Check, e, "%s stayed at 0", e.Name)
		}
	}
	for _, e := range j.kinds["needed"] {
		if j.counts["needed counts"]++; j.counts[e.Name] == 0 {
			j.fail("enough-load", e, "there were no %s", e.Name)
		}
	}
}
