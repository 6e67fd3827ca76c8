// Package breakdown shows where a burst's time went: beside the least that its machines could
// need, by phase and by request, by what each role's machines did, and why the last workers were last.
package breakdown

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"farsnap/internal/lab/workload"
)

// Run is what is known of a burst.
type Run struct {
	*workload.Report
	Machines []Machine
	// HostOf names a worker's machine.
	HostOf func(worker int) string
	// Hardware is nil unless it has been measured.
	Hardware *Hardware
}

// Table is the breakdown. Its times leave out workers that were lost.
type Table struct {
	Took  workload.Seconds `json:"job_ready_p99_seconds"`
	Limit *Limit           `json:"limit"` // nil if it can't be counted

	Phases []Phase `json:"phases"`
	// Tail is from when 90% of the workers were ready until the last was.
	Tail workload.Seconds `json:"long_tail_seconds"`
	// FirstShared is when the first worker had the shared files, from the start.
	FirstShared workload.Seconds `json:"first_has_shared_files_seconds"`
	Requests    []Request        `json:"requests"`

	// Until is when 90% were ready, from the start. Roles and Waits end there.
	Until workload.Seconds `json:"until_seconds"`
	Roles []Role           `json:"roles"`
	Waits []Wait           `json:"workers_waited_for"`

	Last *Last `json:"last"`
	// Missing names the machines without counters, which Roles leaves out.
	Missing []string `json:"machines_without_counters"`
}

// Phase has the times from a worker's launch until half had finished a step, 90% had, and the last had.
type Phase struct {
	Name string           `json:"name"`
	Half workload.Seconds `json:"half_seconds"`
	Most workload.Seconds `json:"p90_seconds"`
	Last workload.Seconds `json:"last_seconds"`
}

// Request has the typical time of one kind of request, and that of the slowest 1%. They are in milliseconds.
type Request struct {
	Name    string  `json:"name"`
	Typical float64 `json:"typical_millis"`
	Slowest float64 `json:"p99_millis"`
}

// Role is what a role's machines did, in percent of their cores' or busiest disks' time.
type Role struct {
	Name      string `json:"name"`
	Machines  int    `json:"machines"` // that have counters
	Computing int64  `json:"computing"`
	Withheld  int64  `json:"withheld"` // by a virtual machine's host
	Idle      int64  `json:"idle"`
	DiskBusy  int64  `json:"disk_busy"`
	// Sent is by each machine, in bytes a second.
	Sent float64 `json:"sent_bytes_per_second"`
	// Kinds divides the computing by kind of process, where one machine has all roles.
	Kinds map[string]int64 `json:"computing_by_kind,omitempty"`
}

// Wait is a step's share of the workers' time.
type Wait struct {
	For     string `json:"for"`
	Percent int64  `json:"percent"`
}

// step is one of a worker's. It ends at the moment with that index in its Seconds.
type step struct {
	end             int
	phase, waitsFor string
}

var (
	joining, listing = step{1, "Joined", "the pin"}, step{2, "Listed", "listings"}
	sharing, reading = step{3, "Shared files", "the shared files"}, step{4, "Ready", "a first read"}
)

func stepsOf(v workload.Variant) []step {
	if v.HasSteps() {
		return []step{joining, listing, sharing, reading}
	}
	return []step{joining, {reading.end, reading.phase, "their reads"}}
}

// worker is one that wasn't lost.
type worker struct {
	workload.WorkerResult
	machine *Machine // may be nil
}

// at returns when it reached a moment, from the start.
func (w *worker) at(moment int) float64 {
	if failed := w.Failure != "" && moment == reading.end; failed || moment >= len(w.Seconds) {
		return math.Inf(1)
	}
	return w.Seconds[moment]
}

// between is infinite unless it reached the later moment.
func (w *worker) between(from, to int) float64 {
	if math.IsInf(w.at(to), 1) {
		return math.Inf(1)
	}
	return w.at(to) - w.at(from)
}

func (w *worker) spent(s step) float64   { return w.between(s.end-1, s.end) }
func (w *worker) through(s step) float64 { return w.between(0, s.end) }

// ranked returns a percentile of a figure over workers, by nearest rank.
func ranked(workers []worker, percent int, figure func(*worker) float64) float64 {
	all := make([]float64, len(workers))
	for i := range workers {
		all[i] = figure(&workers[i])
	}
	slices.Sort(all)
	return all[max((len(all)*percent+99)/100-1, 0)]
}

// Make returns nil if no worker is left to judge.
func Make(r Run) *Table {
	workers := r.workers()
	if len(workers) == 0 {
		return nil
	}
	t, steps := &Table{Took: r.ReadyP99, Limit: r.limit()}, stepsOf(r.Variant)
	for _, s := range steps {
		at := func(percent int) workload.Seconds {
			return workload.Seconds(ranked(workers, percent, func(w *worker) float64 { return w.through(s) }))
		}
		t.Phases = append(t.Phases, Phase{s.phase, at(50), at(90), at(100)})
	}
	ready := t.Phases[len(t.Phases)-1]
	if t.Tail = ready.Last; !math.IsInf(float64(t.Tail), 1) {
		t.Tail -= ready.Most
	}
	if r.Variant.HasSteps() {
		t.FirstShared = workload.Seconds(ranked(workers, 0, func(w *worker) float64 { return w.at(sharing.end) }))
	}
	t.Requests = r.requests(workers)
	until := min(ranked(workers, 90, func(w *worker) float64 { return w.at(reading.end) }), r.Stopped)
	t.Until, t.Waits = workload.Seconds(until), waits(workers, steps, until)
	t.Roles, t.Missing = roles(r.Machines, until)
	t.Last = judgeLast(workers, steps)
	return t
}

// workers returns them from the quickest to the slowest.
func (r Run) workers() (workers []worker) {
	machines := map[string]*Machine{}
	for i, m := range r.Machines {
		machines[m.Host] = &r.Machines[i]
	}
	for _, w := range r.Each {
		if !w.Lost {
			workers = append(workers, worker{w, machines[r.HostOf(w.Worker)]})
		}
	}
	slices.SortStableFunc(workers, func(a, b worker) int { return cmp.Compare(a.through(reading), b.through(reading)) })
	return workers
}

// requests has those that were answered.
func (r Run) requests(workers []worker) (all []Request) {
	add := func(name string, typical, slowest float64) {
		if !math.IsInf(slowest, 1) {
			all = append(all, Request{name, typical * 1e3, slowest * 1e3})
		}
	}
	ofEach := func(name string, figure func(*worker) float64) {
		done := slices.DeleteFunc(slices.Clone(workers), func(w worker) bool { return math.IsInf(figure(&w), 1) })
		if len(done) > 0 {
			add(name, ranked(done, 50, figure), ranked(done, 99, figure))
		}
	}
	counted := func(name string, l workload.Latencies) {
		add(name, float64(l.Percentile(50)), float64(l.Percentile(99)))
	}
	ofEach("Joining a pin", func(w *worker) float64 { return w.spent(joining) })
	if r.Variant.HasSteps() {
		ofEach("Listing a share", func(w *worker) float64 { return w.spent(listing) })
		ofEach("A view's wait for listings, in all steps", func(w *worker) float64 { return float64(w.ListingWait) })
		counted("Listing a directory", r.Requests.Listings)
		counted("A shared file", r.Requests.SharedFiles)
		ofEach("A worker's slowest shared file", func(w *worker) float64 { return float64(w.Longest.Seconds) })
		ofEach("The first 4 MiB", func(w *worker) float64 { return w.spent(reading) })
	}
	return all
}

// waits divides the time that workers weren't ready, up to a moment.
func waits(workers []worker, steps []step, until float64) (shares []Wait) {
	spent, all := make([]float64, len(steps)), 0.0
	for i, s := range steps {
		for _, w := range workers {
			spent[i] += min(w.at(s.end), until) - min(w.at(s.end-1), until)
		}
		all += spent[i]
	}
	for i, s := range steps {
		shares = append(shares, Wait{s.waitsFor, percent(spent[i], all)})
	}
	return shares
}

// roles keeps the machines' order.
func roles(machines []Machine, until float64) (all []Role, missing []string) {
	var names []string
	sums, counts := map[string]Sample{}, map[string]int{}
	for _, m := range machines {
		if len(m.Samples) == 0 {
			missing = append(missing, m.Host)
			continue
		}
		if counts[m.Role] == 0 {
			names = append(names, m.Role)
		}
		sums[m.Role] = sums[m.Role].Plus(1, m.Between(0, until))
		counts[m.Role]++
	}
	for _, name := range names {
		s := sums[name]
		kinds := maps.Clone(s.Kinds)
		for kind, cpu := range kinds {
			kinds[kind] = s.Percent(cpu)
		}
		all = append(all, Role{
			Name: name, Machines: counts[name], Computing: s.Percent(s.User + s.System), Withheld: s.Percent(s.Steal), Idle: s.Percent(s.Idle),
			DiskBusy: percent(float64(s.DiskMillis), float64(s.Millis)), Sent: float64(s.Out) * 1e3 / float64(max(s.Millis, 1)), Kinds: kinds,
		})
	}
	return all, missing
}
