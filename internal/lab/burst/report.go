package burst

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"strings"
	"time"

	"farsnap/internal/lab"
	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

// Report adds what the lab can tell to what the workers saw. A time that wasn't
// measured is nil.
type Report struct {
	*workload.Report
	SeedSeconds       *workload.Seconds `json:"seed_seconds"`
	ScanSeconds       *workload.Seconds `json:"source_scan_seconds"`
	HydratedSeconds   *workload.Seconds `json:"hydrated_beforehand_seconds,omitempty"`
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
	// Environments is how many the Similar variant read, and OverOne what it sent over what it read of one, on average.
	Environments int     `json:"environments,omitzero"`
	OverOne      float64 `json:"shared_sent_over_one_environment,omitzero"`

	// WorkerCPU is what one agent and its reader took, on average.
	WorkerCPU float64 `json:"agent_and_reader_cpu_seconds,omitzero"`

	// Asked is what the catalog nodes and stores were, during the burst.
	Asked Asked `json:"nodes_were_asked"`

	Breakdown *breakdown.Table   `json:"breakdown"`
	Timeline  []breakdown.Sample `json:"samples"`
	Views     Jobs               `json:"views"`

	Killed *Killed `json:"killed,omitempty"`
	// Earlier has the rounds before this one.
	Earlier []*workload.Report `json:"earlier_rounds,omitempty"`

	Source        string  `json:"source"`
	RTTSeconds    float64 `json:"rtt_seconds"`
	Rate          int64   `json:"link_bytes_per_second"`
	Stores        int     `json:"stores"`
	StoreCapacity int64   `json:"store_capacity_bytes"` // of each
	CacheSize     int64   `json:"worker_cache_bytes"`
}

// Killed says which nodes were killed, and how long after the start.
type Killed struct {
	Victims
	Seconds workload.Seconds `json:"at_seconds"`
	// Fault says what stood in for those of the variant, if anything.
	Fault string `json:"fault,omitempty"`
}

func (k *Killed) String() string {
	if k.Fault != "" {
		return fmt.Sprintf("%s after %v", k.Fault, k.Seconds)
	}
	text := fmt.Sprintf("%s after %v", strings.Join(k.Nodes, " and "), k.Seconds)
	if len(k.Dead) > 0 {
		text += fmt.Sprintf("; of the workers, %d died, %d paused and %d crawled", len(k.Dead), len(k.Paused), len(k.Crawling))
	}
	return text
}

func since(start time.Time) *workload.Seconds {
	return new(workload.Seconds(time.Since(start).Seconds()))
}

// counts are a lab's running totals.
type counts struct {
	toDestination, toSource, tree, changes, referred int64
	shared                                           synthetic.Traffic
	asked                                            map[string]*Asked
}

func (r *run) count(ctx context.Context) (c counts, err error) {
	link, err := r.cluster.Link(ctx, lab.LinkStats)
	if err != nil {
		return c, err
	}
	status, err := r.cluster.Program().Status(ctx, r.cluster.SourceConfig())
	if err != nil {
		return c, err
	}
	c = counts{
		toDestination: link.BytesToDestination, toSource: link.BytesToSource,
		tree: status.Link.Classes["tree"].WireBytes, changes: status.Source.ChangesRead, asked: r.asked(ctx),
	}
	for _, class := range status.Link.Classes {
		c.referred += class.ReferredBytes
	}
	if r.Lab.Synthetic == nil {
		return c, nil
	}
	machines, err := r.cluster.Names(lab.Sources)
	for _, name := range machines { // What two of them have sent counts as distinct.
		own, err := synthetic.ReadTraffic(filepath.Join(r.cluster.Data(name), "driver"))
		if err != nil {
			return c, err
		}
		c.shared.Bytes, c.shared.Distinct = c.shared.Bytes+own.Bytes, c.shared.Distinct+own.Distinct
	}
	return c, err
}

// measure fills in the lab's part of the report.
func (r *run) measure(ctx context.Context, before counts, used Usages) error {
	out := &r.report
	out.Source, out.RTTSeconds, out.Rate = "synthetic", time.Duration(r.Lab.RTT).Seconds(), int64(r.Lab.Rate)
	out.Stores, out.StoreCapacity, out.CacheSize = r.Lab.Stores, int64(r.Lab.StoreCapacity), int64(r.CacheSize)
	if r.Lab.Btrfs != nil {
		out.Source = "btrfs"
	} else if r.Lab.ZFS != nil {
		out.Source = "zfs"
	} else if r.Lab.Command != nil {
		out.Source = "command"
	}
	out.Views = r.Jobs
	used.AddTo(out.Usage)
	out.WorkerCPU = WorkerCPU(out.Report)

	after, err := r.count(ctx)
	if err != nil {
		return err
	}
	out.ToDestination, out.ToSource = after.toDestination-before.toDestination, after.toSource-before.toSource
	out.DiffBytes, out.DiffFiles = after.tree-before.tree, after.changes-before.changes
	out.SharedBytes, out.SharedDistinct = after.shared.Bytes-before.shared.Bytes-(after.referred-before.referred), after.shared.Distinct-before.shared.Distinct
	out.Asked = askedBetween(before.asked, after.asked)
	if out.SharedDistinct > 0 {
		out.SharedRatio = float64(out.SharedBytes) / float64(out.SharedDistinct)
	}
	if r.Plan.Variant == workload.Similar {
		out.Environments = r.Plan.Environments()
		out.OverOne = out.SharedRatio * float64(out.Environments)
	}
	return nil
}

// usage returns what the lab's processes have taken, the killed ones too.
func (r *run) usage() Usages {
	r.used.Update(FindProcesses(r.cluster))
	return maps.Clone(r.used)
}

// Print writes the report as text.
func (r *Report) Print(w io.Writer) {
	r.Breakdown.Print(w)
	r.Report.Print(w)
	r.Views.Print(w)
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
	if r.Asked.Connections > 0 || r.Asked.Missing != nil {
		row(w, "The nodes served", "%d calls, on %d new connections%s", r.Asked.AllCalls(), r.Asked.Connections, r.Asked.Caveat())
	}
	if r.SharedDistinct > 0 {
		row(w, "Shared set", "%s sent, %.3f times the distinct bytes", size(r.SharedBytes), r.SharedRatio)
	}
	if r.OverOne > 0 {
		row(w, "Environments", "%d, sent as %.2f times one", r.Environments, r.OverOne)
	}
	if r.Killed != nil {
		row(w, "Killed", "%v", r.Killed)
	}
	if r.WorkerCPU > 0 {
		row(w, "An agent and reader", "%.2f CPU seconds", r.WorkerCPU)
	}
	if r.Variant == workload.Again && len(r.Earlier) > 0 {
		row(w, "The first burst, p99", "%v", r.Earlier[0].ReadyP99)
	}
}
