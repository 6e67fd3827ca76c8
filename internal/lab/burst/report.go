package burst

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

// Report adds what the lab can tell to what the workers saw. A time that wasn't
// measured is nil.
type Report struct {
	*workload.Report
	SeedSeconds       *workload.Seconds `json:"seed_seconds"`
	ScanSeconds       *workload.Seconds `json:"source_scan_seconds"`
	TreeBytesPerEntry float64           `json:"tree_bytes_per_entry,omitzero"`
	DiffSeconds       *workload.Seconds `json:"diff_applied_seconds"`
	DiffFiles         int64             `json:"diff_changed_files"` // as the source's driver reported them
	DiffBytes         int64             `json:"diff_wire_bytes"`

	// WAN bytes are those of the burst, without the seed's.
	ToDestination int64 `json:"wan_bytes_to_destination"`
	ToSource      int64 `json:"wan_bytes_to_source"`
	// Shared bytes are before compression, and known only of a synthetic source.
	SharedBytes    int64   `json:"shared_bytes_sent,omitzero"`
	SharedDistinct int64   `json:"shared_distinct_bytes_sent,omitzero"`
	SharedRatio    float64 `json:"shared_sent_over_distinct,omitzero"`

	Killed *Killed `json:"killed,omitempty"`

	Source        string  `json:"source"`
	RTTSeconds    float64 `json:"rtt_seconds"`
	Rate          int64   `json:"link_bytes_per_second"`
	Stores        int     `json:"stores"`
	StoreCapacity int64   `json:"store_capacity_bytes"` // of each
	CacheSize     int64   `json:"worker_cache_bytes"`
}

// Killed says which nodes were killed, and how long after the start.
type Killed struct {
	Nodes   []string         `json:"nodes"`
	Seconds workload.Seconds `json:"at_seconds"`
	usage   map[string]workload.Usage
}

func since(start time.Time) *workload.Seconds {
	return new(workload.Seconds(time.Since(start).Seconds()))
}

func kindOf(name string) string {
	kind, _, _ := strings.Cut(name, "-")
	return kind
}

// counts are a lab's running totals.
type counts struct {
	toDestination, toSource, tree, changes int64
	shared                                 synthetic.Traffic
}

func (r *run) count(ctx context.Context) (c counts, err error) {
	link, err := r.cluster.Link(ctx, lab.LinkStats)
	if err != nil {
		return c, err
	}
	report, err := r.source.Report(ctx)
	if err != nil {
		return c, err
	}
	c = counts{toDestination: link.BytesToDestination, toSource: link.BytesToSource, changes: report.ChangesRead}
	for _, class := range report.Link.GetClasses() {
		if class.Name == "tree" {
			c.tree = class.WireBytes
		}
	}
	if r.Lab.Synthetic != nil {
		c.shared, err = synthetic.ReadTraffic(filepath.Join(r.cluster.Data(lab.Source), "driver"))
	}
	return c, err
}

// measure fills in the lab's part of the report.
func (r *run) measure(ctx context.Context, before counts) error {
	out := &r.report
	out.Source, out.RTTSeconds, out.Rate = "synthetic", time.Duration(r.Lab.RTT).Seconds(), int64(r.Lab.Rate)
	out.Stores, out.StoreCapacity, out.CacheSize = r.Lab.Stores, int64(r.Lab.StoreCapacity), int64(r.CacheSize)
	if r.Lab.Btrfs != nil {
		out.Source = "btrfs"
	}
	names, _ := r.cluster.Names(lab.All)
	for _, name := range names {
		usage, kind := usageOf(r.cluster.PID(name)), strings.Replace(kindOf(name), "worker", "agent", 1)
		if out.Killed != nil {
			usage = usage.Add(out.Killed.usage[name])
		}
		out.Usage[kind] = out.Usage[kind].Add(usage)
	}

	after, err := r.count(ctx)
	if err != nil {
		return err
	}
	out.ToDestination, out.ToSource = after.toDestination-before.toDestination, after.toSource-before.toSource
	out.DiffBytes, out.DiffFiles = after.tree-before.tree, after.changes-before.changes
	out.SharedBytes, out.SharedDistinct = after.shared.Bytes-before.shared.Bytes, after.shared.Distinct-before.shared.Distinct
	if out.SharedDistinct > 0 {
		out.SharedRatio = float64(out.SharedBytes) / float64(out.SharedDistinct)
	}
	return nil
}

// usageOf returns zero for a process that has gone.
func usageOf(pid int) workload.Usage {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return workload.Usage{}
	}
	stat, statErr := p.Stat()
	status, statusErr := p.NewStatus()
	if statErr != nil || statusErr != nil {
		return workload.Usage{}
	}
	return workload.Usage{Processes: 1, PeakBytes: int64(status.VmHWM), CPUSeconds: stat.CPUTime()}
}

// Print writes the report as text.
func (r *Report) Print(w io.Writer) {
	r.Report.Print(w)
	row, size := workload.Row, workload.Bytes
	row(w, "Lab", "%s source; %.0f ms, %.3g Gb/s; %d stores of %s; caches of %s",
		r.Source, r.RTTSeconds*1e3, float64(r.Rate)*8/1e9, r.Stores, size(r.StoreCapacity), size(r.CacheSize))
	if r.SeedSeconds != nil {
		row(w, "Seed", "%v, at %.1f bytes an entry, after the source's scan of %v", r.SeedSeconds, r.TreeBytesPerEntry, r.ScanSeconds)
	}
	if r.DiffSeconds != nil {
		row(w, "Diff", "%d files in %s, applied after %v", r.DiffFiles, size(r.DiffBytes), r.DiffSeconds)
	}
	row(w, "WAN", "%s to the destination, %s back", size(r.ToDestination), size(r.ToSource))
	if r.SharedDistinct > 0 {
		row(w, "Shared set", "%s sent, %.3f times the distinct bytes", size(r.SharedBytes), r.SharedRatio)
	}
	if r.Killed != nil {
		row(w, "Killed", "%s after %v", strings.Join(r.Killed.Nodes, " and "), r.Killed.Seconds)
	}
}
