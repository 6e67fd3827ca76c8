package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// longWait is when a waiting read becomes a problem.
const longWait = 30 * time.Second

type count int

const (
	hits count = iota
	misses
	merged
	fetchedBytes
	fetchedWireBytes
	reusedBytes
	matchedBytes
	unmatchedBytes
	peerBytes
	servedBytes
	evictedBytes
	reclaimedBytes
	offeredBlocks
	damaged
	countKinds
)

var counters = [countKinds]prometheus.Counter{
	hits:             counter("hits_total", "Blocks that were hydrated when a job asked."),
	misses:           counter("misses_total", "Blocks that were not hydrated when a job asked."),
	merged:           counter("merged_total", "Misses that joined a fetch under way."),
	fetchedBytes:     counter("fetched_bytes_total", "Contents fetched from the source, before compression."),
	fetchedWireBytes: counter("fetched_wire_bytes_total", "Frames fetched from the source."),
	reusedBytes:      counter("reused_bytes_total", "Contents taken from another version of their file, on the source's word."),
	matchedBytes:     counter("matched_bytes_total", "Contents taken from an identical file, on the source's word."),
	unmatchedBytes:   counter("unmatched_bytes_total", "Contents asked for again, since the identical file was no longer at the site."),
	peerBytes:        counter("peer_bytes_total", "Frames received from other stores."),
	servedBytes:      counter("served_bytes_total", "Frames sent to readers."),
	evictedBytes:     counter("evicted_bytes_total", "Frames evicted to make room."),
	reclaimedBytes:   counter("reclaimed_bytes_total", "Contents dropped because no live snapshot has them."),
	offeredBlocks:    counter("offered_blocks_total", "Blocks that repair has asked another store about."),
	damaged:          counter("damaged_total", "Frames, labels and indexes found damaged on the disk."),
}

var (
	capacityGauge       = gauge("capacity_bytes", "The configured capacity.")
	usedGauge           = gauge("used_bytes", "Disk space in use.")
	evacuatedGauge      = gauge("kept_bytes", "Frames kept for evacuated pins.")
	evacuatedLimitGauge = gauge("kept_limit_bytes", "The most that may be kept for evacuated pins.")
	fetchesGauge        = gauge("fetches", "Blocks on their way to this store.")
	oldestWaitGauge     = gauge("oldest_wait_seconds", "The age of the oldest fetch that a reader is blocked on.")
	failedDisksGauge    = gauge("failed_disks", "Those of node.store.dirs that are out of use.")
	problemsGauge       = gauge("problems", "Things that an operator should mend.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_store_" + name, Help: help})
}

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "farsnap_store_" + name, Help: help})
}

type counts [countKinds]atomic.Int64

func (c *counts) add(kind count, n int) {
	if n != 0 {
		c[kind].Add(int64(n))
	}
}

// Report returns the store's state.
func (s *Store) Report() *pb.StoreReport {
	stats, r := s.disk.Stats(), s.roster.Load()
	fetches, oldest := s.flights.waits()
	report := &pb.StoreReport{
		Name: s.name, CapacityBytes: s.capacity, UsableBytes: stats.Usable, UsedBytes: stats.Used, KeptBytes: stats.Evacuated, KeptLimitBytes: stats.EvacuatedLimit,
		Hits: s.counts[hits].Load(), Misses: s.counts[misses].Load(), Merged: s.counts[merged].Load(),
		FetchedBytes: s.counts[fetchedBytes].Load(), FetchedWireBytes: s.counts[fetchedWireBytes].Load(),
		PeerBytes: s.counts[peerBytes].Load(), ServedBytes: s.counts[servedBytes].Load(),
		EvictedBytes: stats.Evicted, Damaged: stats.Damaged, Fetches: int64(fetches), OldestWaitMillis: oldest.Milliseconds(),
		Retiring: r.retiring, Repairing: s.repair.repairing(r),
	}
	keeps := s.disk.HasClaims()
	report.KeptUnchecked, report.Problems = keeps && s.evacuation.isUnchecked(r), s.id.Problems()
	s.recheck.report(report)
	problem := func(remedy, format string, args ...any) {
		report.Problems = append(report.Problems, &pb.Problem{What: fmt.Sprintf("store %q ", s.name) + fmt.Sprintf(format, args...), Remedy: remedy})
	}
	for _, p := range r.unlisted {
		report.Unlisted = append(report.Unlisted, p.name)
		problem(fmt.Sprintf("start it, or run `farsnap retire --dead %s` if it is gone for good", p.name),
			"remembers store %q, which hasn't enrolled since the catalog nodes lost their list, and may have evacuated data", p.name)
	}
	s.reportDisks(report, problem)
	if t := s.twin.Load(); t != nil && time.Since(t.heard) < s.timing.evacuatedLost {
		problem("stop one of them, or give it another node.name", "has the same name as the store at %q, which is left out", t.address)
	}
	if keeps && len(r.members) == 1 && lacksSecondStore(r.site) {
		problem(OneStoreRemedy, "has the only copy of some evacuated data")
	}
	if stats.Evacuated > stats.EvacuatedLimit {
		problem("raise node.store.capacity, or end old pins", "keeps more evacuated data than its capacity allows")
	}
	if oldest > longWait {
		problem("check the link and the source", "has a read that has waited for %v", oldest.Round(time.Second))
	}
	for _, failure := range s.troubles.List() {
		problem(failure.Remedy, "%s", failure.What)
	}
	slices.SortFunc(report.Problems, func(a, b *pb.Problem) int { return cmp.Compare(a.What, b.What) })
	return report
}

// setTrouble records how a background task last went.
func (s *commons) setTrouble(ctx context.Context, task, remedy string, err error) {
	if ctx.Err() == nil {
		s.troubles.Note(task, remedy, err)
	}
}

// publishMetrics keeps Prometheus off the path of reads.
func (s *Store) publishMetrics(ctx context.Context) {
	var published [countKinds]int64
	for monitor.Sleep(ctx, 2*s.timing.tick) {
		r := s.Report()
		s.counts[evictedBytes].Store(r.EvictedBytes)
		s.counts[damaged].Store(r.Damaged)
		for kind := range countKinds {
			now := s.counts[kind].Load()
			counters[kind].Add(float64(now - published[kind]))
			published[kind] = now
		}
		capacityGauge.Set(float64(r.CapacityBytes))
		usedGauge.Set(float64(r.UsedBytes))
		evacuatedGauge.Set(float64(r.KeptBytes))
		evacuatedLimitGauge.Set(float64(r.KeptLimitBytes))
		fetchesGauge.Set(float64(r.Fetches))
		oldestWaitGauge.Set(float64(r.OldestWaitMillis) / 1000)
		failedDisksGauge.Set(float64(len(slices.DeleteFunc(r.Disks, func(d *pb.DiskReport) bool { return d.State != diskFailed }))))
		problemsGauge.Set(float64(len(r.Problems)))
	}
}
