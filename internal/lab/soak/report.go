package soak

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
)

// Report is a soak's result.
type Report struct {
	Periods []Period `json:"periods"`
}

// Period is one row of a report.
type Period struct {
	workload.Period
	Ended workload.Seconds `json:"ended_seconds"`
	Fault string           `json:"fault,omitempty"`
	// LinkShare is the bytes that crossed to the destination, over those that could have.
	LinkShare float64 `json:"link_share"`
	// What the stores did. A store that restarted counts from then.
	ReusedBytes  int64 `json:"reused_bytes"`
	EvictedBytes int64 `json:"evicted_bytes"`

	Slowest workload.Wait     `json:"slowest"`
	Daemons map[string]Daemon `json:"daemons"` // those that answered
}

// Daemon is what a process has at a period's end.
type Daemon struct {
	ResidentBytes int64   `json:"resident_bytes"`
	HeapGoalBytes int64   `json:"heap_goal_bytes"` // about twice the live heap
	Goroutines    int     `json:"goroutines"`
	OpenFiles     int     `json:"open_files"`
	CPUSeconds    float64 `json:"cpu_seconds"` // in the period
}

// watch makes the faults, and adds each period to the report.
func (r *run) watch(ctx context.Context) error {
	names, _ := r.cluster.Names(lab.All)
	names = slices.DeleteFunc(names, func(name string) bool { return name == lab.Link })
	earlier := map[string]map[string]float64{}
	link, err := r.cluster.Link(ctx, lab.LinkStats)
	if err != nil {
		return err
	}
	printHeading(r.Progress)
	for n, began := 0, r.start; n < int(r.For/r.Period); n++ {
		var p Period
		if n%2 == 1 && len(r.Faults) > 0 && monitor.Sleep(ctx, r.Period/6) {
			if p.Fault, err = r.strike(ctx, n/2); err != nil {
				return err
			}
		}
		if !monitor.Sleep(ctx, time.Until(began.Add(r.Period))) {
			return context.Cause(ctx)
		}
		before, now := link, time.Now()
		if link, err = r.cluster.Link(ctx, lab.LinkStats); err != nil {
			return err
		}
		p.Period, p.Ended = r.streams.Take(), workload.Seconds(now.Sub(r.start).Seconds())
		p.LinkShare = float64(link.BytesToDestination-before.BytesToDestination) / now.Sub(began).Seconds() / float64(r.Lab.Rate)
		began, p.Daemons = now, map[string]Daemon{}
		for _, name := range names {
			if m, err := r.cluster.Metrics(ctx, name); err == nil {
				p.add(name, m, earlier[name])
				earlier[name] = m
			}
		}
		r.mu.Lock()
		p.Slowest, r.slowest = r.slowest, workload.Wait{}
		r.mu.Unlock()
		r.report.Periods = append(r.report.Periods, p)
		p.print(r.Progress)
	}
	return nil
}

// add takes in a daemon's metrics, and those of a period before.
func (p *Period) add(name string, m, earlier map[string]float64) {
	const started = "process_start_time_seconds"
	if m[started] != earlier[started] {
		earlier = nil
	}
	rise := func(counter string) float64 { return m[counter] - earlier[counter] }
	p.Daemons[name] = Daemon{
		ResidentBytes: int64(m["process_resident_memory_bytes"]), HeapGoalBytes: int64(m["go_memstats_next_gc_bytes"]),
		Goroutines: int(m["go_goroutines"]), OpenFiles: int(m["process_open_fds"]), CPUSeconds: rise("process_cpu_seconds_total"),
	}
	p.ReusedBytes += int64(rise("farsnap_store_reused_bytes_total"))
	p.EvictedBytes += int64(rise("farsnap_store_evicted_bytes_total"))
}

const rowFormat = "%6s %5s %7s %6s  %18s  %18s  %6s %7s %5s %5s  %s\n"

func printHeading(w io.Writer) {
	fmt.Fprintf(w, rowFormat, "", "", "", "", "A read, s", "A start, s", "Most", "memory,", "MB", "", "")
	fmt.Fprintf(w, rowFormat, "Until", "Link", "Read", "Reused", "p50   p99   max", "p50   p99   max", "source", "catalog", "store", "agent", "Fault")
}

func (p *Period) print(w io.Writer) {
	times := func(t workload.Times) string { return fmt.Sprintf("%5.2f %5.2f %5.2f", t.P50, t.P99, t.Max) }
	most := func(kind string) string {
		var bytes int64
		for name, d := range p.Daemons {
			if lab.KindOf(name) == kind {
				bytes = max(bytes, d.ResidentBytes)
			}
		}
		return fmt.Sprint(bytes / 1e6)
	}
	fmt.Fprintf(w, rowFormat, time.Duration(p.Ended)*time.Second, fmt.Sprintf("%.0f%%", 100*p.LinkShare),
		workload.Bytes(p.ReadBytes), workload.Bytes(p.ReusedBytes), times(p.Read), times(p.Start),
		most(lab.Source), most("catalog"), most("store"), most("worker"), p.Fault)
}

// Print sums the report up. Its rows were printed as they came.
func (r *Report) Print(w io.Writer) {
	var read int64
	var jobs int
	var share float64
	for _, p := range r.Periods {
		read, jobs, share = read+p.ReadBytes, jobs+p.Started, share+p.LinkShare/float64(len(r.Periods))
	}
	fmt.Fprintf(w, "%d jobs read and checked %s. The link was %.0f%% full.\n", jobs, workload.Bytes(read), 100*share)
}
