package check

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
)

// The ways by which bytes reach a reader. A run that never used one says nothing about it.
const (
	byStream   = "streams"
	byList     = "reading lists"
	byFileFeed = "a popular file's feed"
	byLoader   = "loaders"
	byWorkers  = "other workers"
	byDisk     = "workers' own disks"
	byPool     = "the disks of a pin's other workers"
	byReuse    = "reuse of a patched file's blocks"
)

// pathOf names a way together with the kind of view that it served.
func pathOf(way string, v *viewEntry) string {
	if v.Mount {
		way += ", to mounts"
	} else {
		way += ", to the library"
	}
	if v.LookAhead {
		way += " with look-ahead"
	}
	return way
}

func (r *recorder) used(v *viewEntry, way string, bytes int64) {
	if bytes > 0 {
		r.note(event{Kind: pathUsed, Who: v.Client, What: pathOf(way, v), Number: uint64(bytes)})
	}
}

// usedHints records what lists and feeds brought to a view, if it opened.
func (r *recorder) usedHints(ctx context.Context, cfg *config.Config, v *viewEntry, s subject) {
	if s != nil {
		stats := statsOf(ctx, cfg, s).Prefetch
		r.used(v, byList, stats.List.ReadBytes)
		r.used(v, byLoader, stats.Loader.ReadBytes)
		r.used(v, byFileFeed, stats.FileFeed.ReadBytes)
	}
}

// plannedPaths returns those that the run must use.
func (r *rig) plannedPaths() (paths []string) {
	if r.options.Source != syntheticSource && !r.options.Small {
		paths = append(paths, byReuse)
	}
	if r.leftOut[mounts] == "" && !r.options.Small && len(r.options.Faults) == 0 {
		paths = append(paths, byDisk, byPool)
	}
	if !r.hasCrowds {
		return paths
	}
	views := []*viewEntry{{}, {LookAhead: true}}
	if r.leftOut[mounts] == "" {
		paths, views = append(paths, byWorkers), append(views, &viewEntry{Mount: true}, &viewEntry{Mount: true, LookAhead: true})
	}
	for _, v := range views {
		paths = append(paths, pathOf(byStream, v), pathOf(byList, v), pathOf(byFileFeed, v))
		if v.Mount {
			paths = append(paths, pathOf(byLoader, v))
		}
	}
	return paths
}

// watchPaths records what daemons count of some ways, but for the last seconds of one that dies.
func (r *rig) watchPaths() {
	const pause = 2 * time.Second
	for _, p := range []struct{ way, kind, metric string }{
		{byReuse, "store", "farsnap_store_reused_bytes_total"},
		{byDisk, "worker", `farsnap_view_supplied_bytes_total{from="disk"}`},
		{byPool, "worker", `farsnap_view_supplied_bytes_total{from="pool"}`},
	} {
		r.background(func(ctx context.Context) error {
			for last := map[string]int64{}; monitor.Sleep(ctx, pause); {
				for who, bytes := range r.counters(p.metric, r.named(p.kind)) {
					if bytes > last[who] {
						r.record.note(event{Kind: pathUsed, Who: who, What: p.way, Number: uint64(bytes - last[who])})
					}
					last[who] = bytes
				}
			}
			return nil
		})
	}
}

// counters returns a metric of each of those processes that answers.
func (r *rig) counters(metric string, processes []string) map[string]int64 {
	values, web := map[string]int64{}, http.Client{Timeout: time.Second}
	for _, who := range processes {
		reply, err := web.Get(r.lab.StatusURL(who) + "metrics")
		if err != nil {
			continue // It is down.
		}
		page, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		_, rest, _ := strings.Cut(string(page), "\n"+metric+" ")
		line, _, _ := strings.Cut(rest, "\n")
		if value, err := strconv.ParseFloat(line, 64); err == nil {
			values[who] = int64(value)
		}
	}
	return values
}
