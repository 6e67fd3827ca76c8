package workload

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"farsnap/internal/reader/view"
)

// Report is the outcome of a run.
type Report struct {
	ReadyP99 Seconds `json:"job_ready_p99_seconds"`
	ReadyP50 Seconds `json:"job_ready_p50_seconds"`
	ReadyMax Seconds `json:"job_ready_max_seconds"`
	// ReadyP99WithWait also charges jobs for the time that they waited for the diff.
	ReadyP99WithWait Seconds `json:"job_ready_p99_with_wait_seconds"`
	// FirstReady is when the first job was ready, counted from the start.
	FirstReady Seconds `json:"first_job_ready_seconds"`
	// Lost workers were killed or slowed on purpose, or their machines went. The times
	// leave out their jobs.
	Lost     int `json:"lost_workers,omitempty"`
	LostJobs int `json:"jobs_that_lost_a_worker,omitempty"`
	// LocalSeconds is what the Real variant's script takes on the local disk.
	LocalSeconds Seconds `json:"local_disk_seconds,omitempty"`

	Wrong        int      `json:"wrong"`
	WrongAnswers []string `json:"wrong_answers,omitempty"`
	Failed       int      `json:"failed_workers"`
	Failures     []string `json:"failures,omitempty"`
	// StoppedEarly says that a process stopped streaming before the last job was
	// ready, which made that job's start easier.
	StoppedEarly bool `json:"streams_stopped_early"`

	Plan
	Jobs           int            `json:"jobs"`
	JobsBySnapshot map[uint64]int `json:"jobs_by_snapshot"`
	Mounts         int            `json:"mounts"`
	Clients        int            `json:"library_clients"`
	LookAhead      bool           `json:"look_ahead"`

	// Steps are over the workers that finished each.
	Steps struct {
		Join   Times `json:"join"`
		List   Times `json:"list"`
		Shared Times `json:"shared_set"`
		Large  Times `json:"first_4_mib"`
	} `json:"steps"`
	// Longest is the slowest read of a shared file, by a worker that wasn't lost.
	Longest Wait `json:"longest_shared_read,omitzero"`

	Listed    int64 `json:"listed_entries"`
	ReadBytes int64 `json:"read_bytes"`
	// The look-ahead counts are added up over views, which may have asked for the same bytes.
	LookAheadBytes int64 `json:"look_ahead_bytes"`
	UnreadBytes    int64 `json:"look_ahead_unread_bytes"`
	Traffic
	SiteRatio float64 `json:"site_bytes_over_read,omitzero"`
	Epochs    []Epoch `json:"epochs,omitempty"`
	// Usage is by kind of process.
	Usage map[string]Usage `json:"processes"`

	// The rest is for a breakdown.
	Each           []WorkerResult `json:"-"`
	Requests       Requests       `json:"-"`
	SharedSetBytes int64          `json:"-"`
	Stopped        float64        `json:"-"` // seconds after the start
}

// Traffic is what views took in. A program that doesn't count it leaves zeros.
type Traffic struct {
	// SiteBytes came from stores and other workers, compressed.
	SiteBytes int64              `json:"site_bytes,omitzero"`
	Prefetch  view.PrefetchStats `json:"prefetch,omitzero"`
}

func (t *Traffic) kinds() map[string]*view.Prefetched {
	p := &t.Prefetch
	return map[string]*view.Prefetched{"read-ahead": &p.ReadAhead, "file feed": &p.FileFeed, "list": &p.List, "region": &p.Region, "loader": &p.Loader}
}

func (t *Traffic) add(o Traffic) {
	t.SiteBytes += o.SiteBytes
	sums := t.kinds()
	for name, kind := range o.kinds() {
		sums[name].FetchedBytes += kind.FetchedBytes
		sums[name].ReadBytes += kind.ReadBytes
	}
}

// Seconds is a time that may be infinite, which JSON shows as null.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(s)), nil
}

func (s Seconds) String() string {
	if math.IsInf(float64(s), 0) {
		return "never"
	}
	return fmt.Sprintf("%.2f s", float64(s))
}

// Times sums up a set of times.
type Times struct {
	P50 Seconds `json:"p50_seconds"`
	P99 Seconds `json:"p99_seconds"`
	Max Seconds `json:"max_seconds"`
}

func (t Times) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v", t.P50, t.P99, t.Max) }

// Usage is what some processes took of their machines.
type Usage struct {
	Processes  int     `json:"count"`
	PeakBytes  int64   `json:"peak_memory_bytes"` // resident, of the largest
	CPUSeconds float64 `json:"cpu_seconds"`       // of all
	// InputBytes is what all their read calls returned. For an agent that is what came
	// from the site and from other workers, and the kernel's short requests.
	InputBytes int64 `json:"input_bytes,omitempty"`
}

// Add returns the usage of both.
func (u Usage) Add(o Usage) Usage {
	return Usage{u.Processes + o.Processes, max(u.PeakBytes, o.PeakBytes), u.CPUSeconds + o.CPUSeconds, u.InputBytes + o.InputBytes}
}

// Err says why the run is void or failed, if it is.
func (r *Report) Err() error {
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("the run is void: %d workers got a wrong answer; %s", r.Wrong, r.WrongAnswers[0])
	case r.Failed > 0:
		return fmt.Errorf("%d workers failed; %s", r.Failed, r.Failures[0])
	}
	return nil
}

// Row prints one labelled line of a report.
func Row(w io.Writer, label, format string, args ...any) {
	fmt.Fprintf(w, "%-22s %s\n", label, fmt.Sprintf(format, args...))
}

// Bytes formats a number of bytes.
func Bytes(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }

// Print writes the report as text.
func (r *Report) Print(w io.Writer) {
	Row(w, "Job ready, p99", "%v (p50 %v, max %v, the first %v)", r.ReadyP99, r.ReadyP50, r.ReadyMax, r.FirstReady)
	if r.Variant != Plain {
		Row(w, "Variant", "%s", r.Variant)
	}
	if r.Lost > 0 {
		Row(w, "Lost workers", "%d; the times leave out their %d jobs", r.Lost, r.LostJobs)
	}
	if r.Variant == Real {
		Row(w, "On the local disk", "%v", r.LocalSeconds)
	}
	if r.DiffSnapshot != 0 {
		Row(w, "  with wait for diff", "%v", r.ReadyP99WithWait)
	}
	Row(w, "Wrong answers", "%d, in %s names and %s checked", r.Wrong, humanize.Comma(r.Listed), Bytes(r.ReadBytes))
	Row(w, "Failed workers", "%d", r.Failed)
	for _, example := range slices.Concat(r.WrongAnswers, r.Failures) {
		Row(w, "", "%s", example)
	}
	if r.StoppedEarly {
		Row(w, "Too easy", "a machine stopped streaming before the last job was ready; raise --stream")
	}
	if r.Variant != Real {
		Row(w, "Namespace", "%s files, seed %d", humanize.Comma(r.Files), r.Seed)
	}
	Row(w, "Workers", "%d kernel mounts, %d library clients; threads: %d", r.Mounts, r.Clients, r.Threads)
	jobs := []string{fmt.Sprint(r.Jobs)}
	for _, number := range slices.Sorted(maps.Keys(r.JobsBySnapshot)) {
		jobs = append(jobs, fmt.Sprintf("%d on snapshot %d", r.JobsBySnapshot[number], number))
	}
	Row(w, "Jobs", "%s", strings.Join(jobs, "; "))
	Row(w, "1. Join the pin", "%v", r.Steps.Join)
	if r.Variant.HasSteps() {
		Row(w, "2. List a share", "%v", r.Steps.List)
		Row(w, "3. Read shared files", "%v", r.Steps.Shared)
		Row(w, "   the longest read", "%v, by worker %d from %v on", r.Longest.Seconds, r.Longest.Worker, r.Longest.Began)
		Row(w, "4. First 4 MiB", "%v", r.Steps.Large)
	} else {
		Row(w, "2. Read", "%v", r.Steps.Large)
	}
	for i, e := range r.Epochs {
		e.print(w, fmt.Sprint("Epoch ", i+1))
	}
	if r.LookAhead {
		Row(w, "Look-ahead", "on; views asked for %s and left %s unread", Bytes(r.LookAheadBytes), Bytes(r.UnreadBytes))
	} else {
		Row(w, "Look-ahead", "off")
	}
	if r.SiteBytes > 0 {
		Row(w, "From the site", "%s, %.2f times the bytes read", Bytes(r.SiteBytes), r.SiteRatio)
	}
	kinds := r.kinds()
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		if k := kinds[name]; k.FetchedBytes > 0 {
			Row(w, "Prefetch: "+name, "%s; %.0f%% was read, and %s wasted",
				Bytes(k.FetchedBytes), 100*float64(k.ReadBytes)/float64(k.FetchedBytes), Bytes(k.FetchedBytes-k.ReadBytes))
		}
	}
	if in := r.Usage["agent"].InputBytes; in > 0 && r.Clients == 0 {
		Row(w, "Agents took in", "%s, %.2f times the bytes read", Bytes(in), float64(in)/float64(r.ReadBytes))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Usage)) {
		u := r.Usage[kind]
		Row(w, "Processes: "+kind, "%d; the largest peaked at %s; %.1f CPU seconds in all", u.Processes, Bytes(u.PeakBytes), u.CPUSeconds)
	}
}
