package storm

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// named is how many workers, machines, problems and notes the text names.
const named = 5

// Report is the outcome of a run on separate machines.
type Report struct {
	*workload.Report
	Program string `json:"program"`
	Peers   bool   `json:"peer_listen"`
	// Problems, such as a machine that is gone, make the run incomplete. Notes don't.
	Problems []string `json:"problems"`
	Notes    []string `json:"notes"`

	DiffSeconds *workload.Seconds  `json:"diff_applied_seconds"`
	LinkBytes   map[string]int64   `json:"link_bytes"` // by class
	SharedRatio float64            `json:"shared_sent_over_distinct,omitzero"`
	WorkerCPU   float64            `json:"agent_and_reader_cpu_seconds"`
	EachWorker  map[string]Work    `json:"site_work_for_each_worker"` // by role
	Killed      *burst.Killed      `json:"killed,omitempty"`
	Earlier     []*workload.Report `json:"earlier_rounds,omitempty"`
	Floor       *Floor             `json:"floor"`
	Phases      []Phase            `json:"phases"`

	Breakdown *breakdown.Table `json:"breakdown"`
	Views     burst.Jobs       `json:"views"`

	Timeline []Second  `json:"timeline"`
	Machines []Machine `json:"machines"`
	// Slowest has all workers that weren't lost, the slowest first.
	Slowest []Worker `json:"slowest_workers"`
}

// Work is what the daemons of a role did during the burst, divided by the workers.
type Work struct {
	CPUSeconds  float64            `json:"cpu_seconds"`
	Calls       float64            `json:"calls"`
	ByMethod    map[string]float64 `json:"calls_by_method"`
	Connections float64            `json:"connections"` // that they accepted
	SentBytes   int64              `json:"sent_bytes"`  // by their machines
	// Missing names the machines whose calls and connections aren't counted.
	Missing []string `json:"machines_without_counters,omitempty"`
}

// Phase is a step of the run itself.
type Phase struct {
	Name    string           `json:"name"`
	Seconds workload.Seconds `json:"seconds"`
}

// Second is one second of the burst.
type Second struct {
	// Workers counts, at its end, those that are joining, listing, reading the shared
	// files, starting a stream, and ready.
	Workers [5]int                      `json:"workers"`
	Roles   map[string]breakdown.Sample `json:"roles"` // added up over the machines
}

// Machine is one machine's burst.
type Machine struct {
	breakdown.Machine
	Cores int `json:"cores"`
	// Touched is the share of its free memory that it filled with page cache beforehand.
	Touched float64          `json:"memory_touched"`
	Total   breakdown.Sample `json:"total"`
}

// Worker is one worker's burst.
type Worker struct {
	Host string `json:"host"`
	workload.WorkerResult
}

// took returns the time from its launch until it was ready.
func (w Worker) took() float64 {
	if len(w.Seconds) < len(Second{}.Workers) || w.Failure != "" {
		return math.Inf(1)
	}
	return w.Seconds[len(w.Seconds)-1] - w.Seconds[0]
}

// merge makes the report of a round. The workers of a machine that is gone are lost.
func (c *coordinator) merge(plan workload.Plan, start time.Time, arrivals map[int]arrival) (_ *Report, err error) {
	r := &Report{Program: string(c.Program), Peers: c.Peers, Views: c.Jobs}
	var results []workload.Result
	used, asked := burst.Usages{}, map[string]*burst.Asked{source: {}, catalog: {}, store: {}}
	for _, machine := range c.all() {
		host, own := c.host(machine), arrivals[machine].Result
		role, _ := c.roleOf(machine)
		if role != worker && (own == nil || own.Asked == nil) {
			asked[role].Missing = append(asked[role].Missing, host)
		}
		if own == nil {
			r.Machines = append(r.Machines, Machine{Machine: breakdown.Machine{Host: host, Role: role}})
			r.Problems = append(r.Problems, fmt.Sprintf("%s, a %s, is missing: %s", host, role, c.barrier.gone[machine]))
			lost := workload.Result{Plan: plan, Start: start, Kind: workload.Mounts, Stopped: math.Inf(1)}
			if c.Clients > 0 {
				lost.Kind = workload.Library
			}
			first, count := c.workersOn(machine)
			for i := range count {
				lost.Workers = append(lost.Workers, workload.WorkerResult{Worker: first + i, Lost: true})
			}
			results = append(results, lost)
			continue
		}
		if own.Workers != nil {
			results = append(results, *own.Workers)
		}
		maps.Copy(used, own.Usage)
		if role != worker && own.Asked != nil {
			asked[role].AddGrowth(burst.Asked{}, *own.Asked)
		}
		r.add(host, role, own)
	}
	if r.Report, err = workload.Merge(results); err != nil {
		return nil, err
	}
	used.AddTo(r.Usage)
	r.WorkerCPU = burst.WorkerCPU(r.Report)
	r.EachWorker = map[string]Work{}
	for role, a := range asked {
		r.EachWorker[role] = r.workOf(role, a)
	}
	slices.SortStableFunc(r.Slowest, func(a, b Worker) int { return cmp.Compare(b.took(), a.took()) })
	for i := range r.Timeline {
		for _, w := range r.Slowest {
			if passed, _ := slices.BinarySearch(w.Seconds, float64(i+1)); passed > 0 {
				r.Timeline[i].Workers[passed-1]++
			}
		}
	}
	return r, nil
}

// opening is the least time in which a worker of a crowd has joined, listed and earned a fill, with a round trip of 60 ms.
const opening = 0.9

// breakDown adds the table, which has a limit once the network has been measured.
func (c *coordinator) breakDown(r *Report) {
	run := breakdown.Run{Report: r.Report, HostOf: c.hostOf}
	h := breakdown.Hardware{Opening: opening, Each: c.workersEach()}
	if f := r.Floor; f != nil && f.SourceToStores > 0 && f.WorkerP50 > 0 {
		h.Link, h.Worker, run.Hardware = f.SourceToStores, f.WorkerP50, &h
		if c.Rate != 0 { // The measurement passes the emulated link by.
			h.Link = min(h.Link, float64(c.Rate))
		}
		for i, m := range r.Machines {
			r.Machines[i].Received = f.Received[m.Host]
		}
	}
	for _, m := range r.Machines {
		run.Machines = append(run.Machines, m.Machine)
		if m.Role == worker {
			h.Cores = max(h.Cores, m.Cores)
		}
	}
	r.Breakdown = breakdown.Make(run)
}

func (r *Report) workOf(role string, asked *burst.Asked) Work {
	workers := float64(r.Workers)
	w := Work{
		CPUSeconds: r.Usage[role].CPUSeconds / workers, Calls: float64(asked.AllCalls()) / workers,
		ByMethod: map[string]float64{}, Connections: float64(asked.Connections) / workers, Missing: asked.Missing,
	}
	for method, n := range asked.Calls {
		w.ByMethod[method] = float64(n) / workers
	}
	for _, second := range r.Timeline {
		w.SentBytes += second.Roles[role].Out
	}
	w.SentBytes /= int64(workers)
	return w
}

func (w Work) String() string {
	text := fmt.Sprintf("%.1f ms of CPU, %s sent", w.CPUSeconds*1e3, workload.Bytes(w.SentBytes))
	if w.Calls == 0 { // The source's aren't counted.
		return text
	}
	methods := slices.SortedFunc(maps.Keys(w.ByMethod), func(a, b string) int {
		return cmp.Or(cmp.Compare(w.ByMethod[b], w.ByMethod[a]), cmp.Compare(a, b))
	})
	methods = methods[:min(len(methods), named)]
	for i, method := range methods {
		methods[i] = fmt.Sprintf("%s %.1f", method, w.ByMethod[method])
	}
	return fmt.Sprintf("%s, %.1f connections, %.1f calls (%s)", text, w.Connections, w.Calls, strings.Join(methods, ", "))
}

func (r *Report) add(host, role string, own *result) {
	machine := Machine{Machine: breakdown.Machine{Host: host, Role: role, Samples: own.Samples}, Cores: own.Cores, Touched: own.Touched}
	for i, sample := range own.Samples {
		if i == len(r.Timeline) {
			r.Timeline = append(r.Timeline, Second{Roles: map[string]breakdown.Sample{}})
		}
		r.Timeline[i].Roles[role] = r.Timeline[i].Roles[role].Plus(1, sample)
		machine.Total = machine.Total.Plus(1, sample)
	}
	r.Machines = append(r.Machines, machine)
	for _, problem := range own.Problems {
		r.Problems = append(r.Problems, host+": "+problem)
	}
	for _, note := range own.Notes {
		r.Notes = append(r.Notes, host+": "+note)
	}
	if own.Workers != nil {
		for _, w := range own.Workers.Workers {
			if !w.Lost {
				r.Slowest = append(r.Slowest, Worker{host, w})
			}
		}
	}
	if role == source {
		r.DiffSeconds, r.LinkBytes = own.DiffSeconds, own.LinkBytes
		r.SharedRatio = float64(own.Shared.Bytes) / float64(max(own.Shared.Distinct, 1))
	}
}

// Err says why the run is void, failed or incomplete, if it is.
func (r *Report) Err() error {
	if err := r.Report.Err(); err != nil || len(r.Problems) == 0 {
		return err
	}
	return fmt.Errorf("the run is incomplete: %s", r.Problems[0])
}

func (r *Report) save(o *Options) error {
	var text bytes.Buffer
	r.Print(&text)
	stem := filepath.Join(o.Out, o.Name)
	return errors.Join(writeJSON(stem+".json", r), os.WriteFile(stem+".txt", text.Bytes(), 0o644))
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Print writes the report as text. The last line is the whole run in brief.
func (r *Report) Print(w io.Writer) {
	r.printTimeline(w)
	r.printSlowest(w)
	r.Breakdown.Print(w)
	r.Report.Print(w)
	r.Views.Print(w)
	row, rate := workload.Row, func(n float64) string { return workload.Bytes(int64(n)) + "/s" }
	row(w, "Program", "%s; peer_listen: %v", r.Program, r.Peers)
	if r.Mounts > 0 {
		row(w, "An agent and reader", "%.2f CPU seconds", r.WorkerCPU)
	}
	for _, role := range []string{source, catalog, store} {
		row(w, "A worker costs "+role, "%v%s", r.EachWorker[role], (&burst.Asked{Missing: r.EachWorker[role].Missing}).Caveat())
	}
	var classes []string
	for _, name := range slices.Sorted(maps.Keys(r.LinkBytes)) {
		classes = append(classes, name+" "+workload.Bytes(r.LinkBytes[name]))
	}
	if len(classes) == 0 {
		row(w, "Link", "the source's counters are missing")
	} else {
		row(w, "Link", "%s; the shared set %.3f times", strings.Join(classes, ", "), r.SharedRatio)
	}
	if f := r.Floor; f != nil {
		row(w, "Network, at "+f.Measured.Format("15:04"), "source to stores %s; worker to worker p50 %s, and %s to %s",
			rate(f.SourceToStores), rate(f.WorkerP50), rate(f.WorkerMin), f.SlowestWorker)
	}
	if r.Killed != nil {
		row(w, "Killed", "%v", r.Killed)
	}
	if r.Variant == workload.Again && len(r.Earlier) > 0 {
		row(w, "The first burst, p99", "%v", r.Earlier[0].ReadyP99)
	}
	var phases []string
	for _, phase := range r.Phases {
		phases = append(phases, fmt.Sprintf("%s %.1f", phase.Name, float64(phase.Seconds)))
	}
	row(w, "Seconds spent", "%s", strings.Join(phases, ", "))
	for _, note := range r.Notes[:min(len(r.Notes), named)] {
		row(w, "Note", "%s", note)
	}
	for _, problem := range r.Problems[:min(len(r.Problems), named)] {
		row(w, "PROBLEM", "%s", problem)
	}
	fmt.Fprintln(w, r.Brief())
}

// Brief returns the main figures in under 80 characters.
func (r *Report) Brief() string {
	diff := "none"
	if r.DiffSeconds != nil {
		diff = fmt.Sprintf("%.1f", float64(*r.DiffSeconds))
	}
	return fmt.Sprintf("p99 %.1f p50 %.1f first %.1f diff %s wrong %d failed %d lost %d problems %d",
		float64(r.ReadyP99), float64(r.ReadyP50), float64(r.FirstReady), diff, r.Wrong, r.Failed, r.Lost, len(r.Problems))
}

func (r *Report) printTimeline(w io.Writer) {
	fmt.Fprintln(w, "CPU in % of a role's cores: user, system, idle, steal, farsnap's daemons. Traffic in MB/s, added up.")
	fmt.Fprintf(w, "%-29s", "    workers")
	for _, role := range roles {
		fmt.Fprintf(w, "| %-31s", role)
	}
	fmt.Fprintln(w, "\n  s join list shrd 4MiB redy"+strings.Repeat(" |usr sys idl stl far    in   out", len(roles)))
	for i, second := range r.Timeline {
		fmt.Fprintf(w, "%3d", i+1)
		for _, n := range second.Workers {
			fmt.Fprintf(w, "%5d", n)
		}
		for _, role := range roles {
			s := second.Roles[role]
			fmt.Fprintf(w, " |%3d%4d%4d%4d%4d%6d%6d", s.Percent(s.User), s.Percent(s.System), s.Percent(s.Idle), s.Percent(s.Steal), s.Percent(s.Daemons), s.In/1e6, s.Out/1e6)
		}
		fmt.Fprintln(w)
	}
}

// printSlowest names the slowest worker of each of the slowest machines, and the
// busiest machine of each role.
func (r *Report) printSlowest(w io.Writer) {
	load := map[string]string{}
	busiest := map[string]Machine{}
	for _, m := range r.Machines {
		if len(m.Samples) == 0 {
			load[m.Host] = m.Host + ": its counters are missing"
			continue
		}
		s := m.Total
		load[m.Host] = fmt.Sprintf("%s: %d%% busy, %d%% stolen, %s in, %s out, %.0f%% of memory filled",
			m.Host, s.Percent(s.User+s.System), s.Percent(s.Steal), workload.Bytes(s.In), workload.Bytes(s.Out), 100*m.Touched)
		if most, ok := busiest[m.Role]; !ok || s.Percent(s.Idle) < most.Total.Percent(most.Total.Idle) {
			busiest[m.Role] = m
		}
	}
	seen := map[string]bool{}
	for _, worker := range r.Slowest {
		if !seen[worker.Host] && len(seen) < named {
			seen[worker.Host] = true
			workload.Row(w, fmt.Sprint("Slow: worker ", worker.Worker), "at %.1f on %s", worker.Seconds, load[worker.Host])
		}
	}
	for _, role := range roles {
		workload.Row(w, "Busiest "+role, "%s", load[busiest[role].Host])
	}
}
