package workload

import (
	"context"
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/synthetic"
)

// fixed gives every worker a view of one tree.
type fixed View

func (*fixed) Kind() string                                       { return Paths }
func (*fixed) Await(context.Context, uint64) error                { return nil }
func (f *fixed) Join(context.Context, int, string) (*View, error) { return (*View)(f), nil }

func run(t *testing.T, plan Plan, view View) *Report { return runOn(t, plan, (*fixed)(&view)) }

func runOn(t *testing.T, plan Plan, site Site) *Report {
	group, err := NewGroup(plan, site, 0, plan.Workers)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		for ctx.Err() == nil && group.Progress().Settled() < plan.Workers {
			time.Sleep(time.Millisecond)
		}
		stop()
	}()
	result, err := group.Run(ctx, time.Now())
	require.NoError(t, err)
	report, err := Merge([]Result{result})
	require.NoError(t, err)
	return report
}

// failing answers one path with an I/O error.
type failing struct {
	fs.FS
	path string
}

func (f failing) Open(name string) (fs.File, error) {
	if name == f.path {
		return nil, syscall.EIO
	}
	return f.FS.Open(name)
}

func TestCheckerCatchesEachKindOfWrongAnswer(t *testing.T) {
	plan := Plan{Files: 1000, Seed: 1, Workers: 5, Threads: 3, Diff: 300, MaxSize: readyBytes + 1}
	model, err := plan.Model()
	require.NoError(t, err)
	top, tree := t.TempDir(), model.At(0)
	require.NoError(t, tree.Write(t.Context(), top))
	t.Chdir(top)
	view := View{FS: Dir(top), Number: 1}
	good := run(t, plan, view)
	require.NoError(t, good.Err())
	require.Greater(t, good.Listed, plan.slices(model)[0].Files)
	require.Greater(t, good.ReadBytes, int64(5*readyBytes))

	var shared synthetic.SharedRead
	for _, read := range tree.SharedReads() {
		if read.File.Size > smallBuffer {
			shared = read
		}
	}
	share, err := tree.Lookup(plan.slices(model)[0].Shares[2])
	require.NoError(t, err)
	var small string
	var large []string
	for path, e := range tree.Walk(&share) {
		if e.Size > readyBytes {
			large = append(large, path)
		} else if e.IsRegular() && e.Nlink == 1 {
			small = path
		}
	}
	flip := func(at int64) func([]byte) []byte { return func(b []byte) []byte { b[at] ^= 1; return b } }
	grow := func(b []byte) []byte { return append(b, 0) }
	for name, fault := range map[string]struct {
		paths      []string
		edit       func([]byte) []byte // nil removes the file
		attributes bool
		wrong      int
		message    string
	}{
		"a bit":            {[]string{shared.Path}, flip(shared.File.Size - 1), false, 5, "wrong bytes"},
		"a bit in a slice": {large, flip(readyBytes - 1), false, 1, "wrong bytes"},
		"short":            {[]string{shared.Path}, func(b []byte) []byte { return b[:len(b)-1] }, false, 5, "ends after"},
		"long":             {[]string{shared.Path}, grow, false, 5, "is longer"},
		"lost file":        {[]string{shared.Path}, nil, false, 5, "not to exist"},
		"phantom file":     {[]string{shared.Missing}, grow, false, 5, "doesn't exist"},
		"missing name":     {[]string{small}, nil, false, 1, filepath.Base(small)},
		"extra name":       {[]string{small + "x"}, grow, false, 1, "doesn't have"},
		"listed size":      {[]string{small}, grow, true, 1, "wrong type, mode, size"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, path := range fault.paths {
				data, err := os.ReadFile(path)
				if kept := filepath.Join(t.TempDir(), "kept"); err == nil {
					require.NoError(t, os.Rename(path, kept))
					defer func() { require.NoError(t, os.Rename(kept, path)) }()
				}
				if fault.edit != nil {
					require.NoError(t, os.WriteFile(path, fault.edit(data), 0o644))
					defer os.Remove(path)
				}
			}
			report := run(t, plan, View{FS: Dir(top), ListsAttributes: fault.attributes})
			require.Equal(t, fault.wrong, report.Wrong)
			require.ErrorContains(t, report.Err(), fault.message)
			require.True(t, math.IsInf(float64(report.ReadyP99), 1))
		})
	}

	failed := run(t, plan, View{FS: failing{Dir(top), shared.Missing}})
	require.Equal(t, []int{0, 5}, []int{failed.Wrong, failed.Failed}, "an error is a failure, and never a missing file")

	plan.DiffSnapshot, view.ListsAttributes = 2, true
	require.NoError(t, run(t, plan, view).Err())
	require.NoError(t, model.At(synthetic.Clock(0).After(plan.Diff)).Update(top, tree))
	require.Equal(t, 5, run(t, plan, view).Wrong, "the other side of the diff")
	view.Number = 2
	require.NoError(t, run(t, plan, view).Err())
}

func TestFewSlicesArePopular(t *testing.T) {
	plan := Plan{Files: 50_000_000, Seed: 2, Workers: 1500, Threads: 1}
	model, err := plan.Model()
	require.NoError(t, err)
	jobs, most := map[synthetic.Slice]int{}, 0
	for _, slice := range plan.slices(model) {
		jobs[slice]++
		most = max(most, jobs[slice])
	}
	require.Greater(t, most, 30)
	require.Greater(t, len(jobs), 60)
}

// results has job n ready n+1 seconds after its launch, and followers launch at 50 s.
func results() []Result {
	plan := Plan{Files: 1000, Workers: 1500, Threads: 1, DiffSnapshot: 2}
	both := []Result{{Plan: plan, Kind: Library, Stopped: 400}, {Plan: plan, Kind: Mounts, Stopped: 400}}
	for n := range plan.Workers {
		w, launch := WorkerResult{Worker: n, Snapshot: 1}, 0.0
		if plan.follows(n / 5) {
			w.Snapshot, launch = 2, 50
		}
		w.Seconds = []float64{launch, launch, launch, launch, launch + float64(n/5+1) - float64(n%5)/10}
		both[n%2].Workers = append(both[n%2].Workers, w)
	}
	return both
}

func TestMerge(t *testing.T) {
	merge := func(change func([]Result)) (*Report, error) {
		r := results()
		change(r)
		return Merge(r)
	}
	report, err := merge(func([]Result) {})
	require.NoError(t, err)
	require.Equal(t, []Seconds{150, 297, 300, 299}, []Seconds{report.ReadyP50, report.ReadyP99, report.ReadyMax, report.ReadyP99WithWait})
	require.Equal(t, map[uint64]int{1: 285, 2: 15}, report.JobsBySnapshot)
	require.Equal(t, []int{750, 750}, []int{report.Mounts, report.Clients})
	require.False(t, report.StoppedEarly)

	report, err = merge(func(r []Result) { r[1].Stopped = 299 })
	require.NoError(t, err)
	require.True(t, report.StoppedEarly)

	report, err = merge(func(r []Result) {
		r[0].Workers[10].Failure = "it broke while streaming"
		r[0].Workers[20].Seconds = r[0].Workers[20].Seconds[:4]
		r[0].Workers[30].Seconds = nil
		r[0].Workers = r[0].Workers[1:]
	})
	require.NoError(t, err)
	require.Equal(t, 4, report.Failed)
	text, err := json.Marshal(report)
	require.NoError(t, err)
	require.Contains(t, string(text), `"job_ready_p99_seconds":null`)

	report, err = merge(func(r []Result) { r[1].Workers[0].Snapshot = 2 })
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "another worker of its job")
	report, err = merge(func(r []Result) { r[1].Workers[2].Snapshot = 1 })
	require.NoError(t, err)
	require.ErrorContains(t, report.Err(), "after 2 was applied")

	_, err = merge(func(r []Result) { r[1].Plan.Seed++ })
	require.ErrorContains(t, err, "different runs")
	_, err = merge(func(r []Result) { r[1].Workers[0].Worker = 0 })
	require.ErrorContains(t, err, "twice")
}

func FuzzMerge(f *testing.F) {
	f.Add([]byte(`{"plan":{"files":1000,"workers":2,"threads":1},"workers":[{"worker":1,"seconds":[0,1,2,3,4]},{"seconds":[1]}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var result Result
		if json.Unmarshal(text, &result) != nil {
			return
		}
		if report, err := Merge([]Result{result}); err == nil {
			require.LessOrEqual(t, report.Wrong+report.Failed, report.Workers)
		}
	})
}

// recorder notes the calls on regular files.
type recorder struct {
	Dir
	calls *[]string
}

type recorded struct {
	fs.File
	calls *[]string
}

func (r recorder) Open(name string) (fs.File, error) {
	f, err := r.Dir.Open(name)
	if err != nil {
		return nil, err
	}
	return recorded{f, r.calls}, nil
}

func (r recorded) Read(p []byte) (int, error) {
	*r.calls = append(*r.calls, "read")
	return r.File.Read(p)
}

func (r recorded) Close() error {
	*r.calls = append(*r.calls, "close")
	return r.File.Close()
}

func TestUnderFaultsAFileIsClosedBeforeAnyIsRead(t *testing.T) {
	plan := Plan{Files: 1000, Seed: 1, Workers: 1, Threads: 1, MaxSize: readyBytes + 1, Variant: Faults}
	group, err := NewGroup(plan, nil, 0, 1)
	require.NoError(t, err)
	top, tree := t.TempDir(), group.model.At(0)
	require.NoError(t, tree.Write(t.Context(), top))
	var calls []string
	require.NoError(t, group.workers[0].readShared(t.Context(), &View{FS: recorder{Dir(top), &calls}}, tree.SharedReads(), 1))
	require.Equal(t, []string{"close", "read"}, calls[:2])
}

// noDiff is a site whose diff never arrives, and whose views never open.
type noDiff struct {
	joined chan int // the workers that have asked for a view
}

func (noDiff) Kind() string                        { return Library }
func (noDiff) Await(context.Context, uint64) error { return syscall.ETIMEDOUT }

func (s noDiff) Join(_ context.Context, worker int, _ string) (*View, error) {
	s.joined <- worker
	return nil, syscall.EIO
}

// On a real site the other jobs' pins race with the diff, so a report can't show this.
func TestOnlyFollowersWaitForTheDiff(t *testing.T) {
	plan := Plan{Files: 1000, Seed: 1, Workers: 2 * jobWorkers, Threads: 1, Diff: 300, DiffSnapshot: 2}
	site := noDiff{make(chan int, plan.Workers)}
	runOn(t, plan, site)
	require.Len(t, site.joined, jobWorkers)
	for range jobWorkers {
		require.Less(t, <-site.joined, jobWorkers)
	}
}
