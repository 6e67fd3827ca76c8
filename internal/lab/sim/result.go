package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// Times sums up the jobs that lost no worker, each by its slowest, in seconds from its launch.
// One that never got there is infinitely late.
type Times struct{ First, P50, P99, Max float64 }

// Role has the most that any one process of a kind handled, and the mean.
type Role struct{ Most, Mean Load }

// Result is what came of a scenario.
type Result struct {
	// Shared is the time to have the shared files, and Ready the benchmark's figure.
	Shared, Ready           Times
	Home                    Load // the first catalog node
	Catalog, Store, Worker  Role
	CatalogCalls            map[string]int64 // by method
	SharedBytes             int64            // that one worker reads
	LinkShared, LinkOwn     int64            // bytes
	StoreWaits, ReadByViews int64            // as in view.Stats, added up
	SiteBytes, ListBytes    int64            // the latter were brought by lists, and read
	Abandoned               int64            // packs, as they were being sent
	// Loading is how many workers still lacked shared files at the end of each second.
	Loading []int
	// Last has the workers that took longest for those, from the very last.
	Last []Laggard
}

// Laggard is what a late worker has handled, and its machine's network in bytes a second.
type Laggard struct {
	Took time.Duration
	Rate float64
	Load
}

func (b *burst) result() *Result {
	r := &Result{Catalog: roleOf(b.catalogs), Store: roleOf(b.stores), Worker: roleOf(b.agents), Home: roleOf(b.catalogs[:1]).Most}
	r.Shared = b.times(func(w *worker) int64 { return w.shared.Load() })
	r.Ready = b.times(func(w *worker) int64 { return w.ready.Load() })
	r.Abandoned = b.abandoned.Load()
	r.Loading = make([]int, time.Since(b.start)/time.Second)
	for _, w := range b.workers {
		stats := w.view.Stats()
		r.Last = append(r.Last, Laggard{time.Duration(w.shared.Load()), w.nic.rate, roleOf([]*node{w.node}).Most})
		r.StoreWaits, r.ReadByViews = r.StoreWaits+stats.StoreWaits, r.ReadByViews+stats.ReadBytes
		r.SiteBytes, r.ListBytes = r.SiteBytes+stats.SiteBytes, r.ListBytes+stats.Prefetch.List.ReadBytes
		for i := range r.Loading {
			if took := time.Duration(w.shared.Load()); w.is(well) && (took == 0 || w.launch+took > time.Duration(i+1)*time.Second) {
				r.Loading[i]++
			}
		}
	}
	slices.SortFunc(r.Last, func(a, b Laggard) int { return cmp.Compare(b.Took, a.Took) })
	r.Last = r.Last[:min(len(r.Last), 4)]
	for _, file := range b.workers[0].files {
		r.SharedBytes += file.Size
	}
	b.wan.mu.Lock()
	r.LinkShared, r.LinkOwn = b.wan.shared, b.wan.own
	b.wan.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	r.CatalogCalls = maps.Clone(b.listCalls)
	return r
}

func (b *burst) times(of func(*worker) int64) Times {
	var jobs []float64
	for job := range slices.Chunk(b.workers, jobWorkers) {
		if slices.ContainsFunc(job, func(w *worker) bool { return !w.is(well) }) {
			continue
		}
		slowest := 0.0
		for _, w := range job {
			slowest = max(slowest, time.Duration(of(w)).Seconds())
			if of(w) == 0 {
				slowest = math.Inf(1)
			}
		}
		jobs = append(jobs, slowest)
	}
	slices.Sort(jobs)
	if len(jobs) == 0 {
		return Times{}
	}
	at := func(part float64) float64 { return jobs[int(math.Ceil(part*float64(len(jobs))))-1] }
	return Times{jobs[0], at(0.5), at(0.99), at(1)}
}

func roleOf(nodes []*node) (r Role) {
	fields := func(l *Load) []*int64 { return []*int64{&l.Served, &l.Made, &l.Peers, &l.In, &l.Out} }
	most, mean := fields(&r.Most), fields(&r.Mean)
	for _, n := range nodes {
		n.mu.Lock()
		for i, value := range fields(&n.load) {
			*most[i], *mean[i] = max(*most[i], *value), *mean[i]+*value
		}
		n.mu.Unlock()
	}
	for _, sum := range mean {
		*sum /= int64(len(nodes))
	}
	return r
}

func (t Times) String() string {
	return fmt.Sprintf("first %.1f p50 %.1f p99 %.1f max %.1f", t.First, t.P50, t.P99, t.Max)
}

func (l Load) String() string {
	return fmt.Sprintf("served %d made %d peers %d in %d MB out %d MB", l.Served, l.Made, l.Peers, l.In/1e6, l.Out/1e6)
}

func (r *Result) String() string {
	var s strings.Builder
	fmt.Fprintf(&s, "shared: %v; ready: %v\nloading: %v\nhome: %v\n", r.Shared, r.Ready, r.Loading, r.Home)
	fmt.Fprintf(&s, "catalog calls: %v; packs abandoned %d\n", r.CatalogCalls, r.Abandoned)
	fmt.Fprintf(&s, "store: most %v; mean %v\nworker: most %v; mean %v\n", r.Store.Most, r.Store.Mean, r.Worker.Most, r.Worker.Mean)
	fmt.Fprintf(&s, "a worker's shared files %d MB; link: shared %d MB, own %d MB; reads that asked a store %d; from the site %.2f times the bytes read\n",
		r.SharedBytes/1e6, r.LinkShared/1e6, r.LinkOwn/1e6, r.StoreWaits, float64(r.SiteBytes)/float64(r.ReadByViews))
	for _, l := range r.Last {
		fmt.Fprintf(&s, "late: %.1f s on %.0f MB/s: %v\n", l.Took.Seconds(), l.Rate/1e6, l.Load)
	}
	return s.String()
}
