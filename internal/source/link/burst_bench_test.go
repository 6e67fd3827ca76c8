package link_test

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/console"
)

// firstSeconds is a lab whose source has few cores, and no other process on them.
type firstSeconds struct {
	*lab.Cluster
	b      *testing.B
	site   *site.Site
	source *console.Client
	model  *synthetic.Model
	first  tree.Version
}

const (
	sourceCores = 4
	linkRate    = 400_000_000
)

// onCores runs start, whose processes inherit this one's cores from `from` up to `to`.
func onCores(b *testing.B, from, to int, start func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, some unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &all))
	for core, rank := 0, 0; rank < min(to, all.Count()); core++ {
		if all.IsSet(core) {
			if rank >= from {
				some.Set(core)
			}
			rank++
		}
	}
	require.NoError(b, unix.SchedSetaffinity(0, &some))
	defer func() { require.NoError(b, unix.SchedSetaffinity(0, &all)) }()
	start()
}

func newFirstSeconds(b *testing.B) *firstSeconds {
	return newPinnedLab(b, synthetic.Spec{Files: 6_000_000}, min(sourceCores, (runtime.NumCPU()+3)/4), setting(b, "STORES", 56), linkRate)
}

func newPinnedLab(b *testing.B, spec synthetic.Spec, sourceCores, stores int, linkRate config.Rate) *firstSeconds {
	return newLab(b, spec, lab.Options{Stores: stores, Copies: 1, Rate: linkRate, StoreCache: 64 << 20}, sourceCores)
}

// newLab completes the options. With no cores of its own, the source shares all.
func newLab(b *testing.B, spec synthetic.Spec, options lab.Options, sourceCores int) *firstSeconds {
	spec.Seed = uint64(time.Now().UnixNano()) % 1e6
	f, ctx := &firstSeconds{b: b}, b.Context()
	var err error
	f.model, err = synthetic.New(spec)
	require.NoError(b, err)
	options.Synthetic = &config.Synthetic{Files: spec.Files, Seed: spec.Seed, Similar: spec.Similar, Changes: []int64{3_000_000}}
	options.RTT, options.Interval = config.Duration(60*time.Millisecond), config.Duration(time.Hour)
	options.Catalogs = 1
	if options.Program == "" {
		options.Program = labtest.Program(b)
	}
	f.Cluster, err = lab.Create(labtest.Dir(b), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, f.Down()) })
	onCores(b, 0, cmp.Or(sourceCores, runtime.NumCPU()), func() { require.NoError(b, f.Start(ctx, lab.Source)) })
	onCores(b, sourceCores, runtime.NumCPU(), func() { require.NoError(b, f.Start(ctx, lab.All)) })
	require.NoError(b, f.AwaitSnapshot(ctx, 1))

	pinned, err := client.Open(ctx, f.WorkerConfig(0), client.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { _ = pinned.Close() })
	cfg, err := config.Load(f.WorkerConfig(0))
	require.NoError(b, err)
	f.site, err = site.FromConfig(cfg)
	require.NoError(b, err)
	b.Cleanup(f.site.Close)
	head, err := f.site.Control().Head(ctx, &pb.HeadRequest{AtLeast: 1})
	require.NoError(b, err)
	f.first = head.Head.Tree().Version()
	cfg, err = config.Load(f.SourceConfig())
	require.NoError(b, err)
	f.source, err = console.Dial(cfg)
	require.NoError(b, err)
	b.Cleanup(func() { _ = f.source.Close() })
	time.Sleep(3 * time.Second) // The stores connect, and learn of each other.
	return f
}

// files returns the stubs of the files under a directory, the smallest first.
func (f *firstSeconds) files(dir string) (stubs []tree.Stub) {
	top, err := f.model.At(0).Lookup(dir)
	require.NoError(f.b, err)
	for _, e := range f.model.At(0).Walk(&top) {
		if e.IsRegular() && e.Size > 0 {
			stubs = append(stubs, tree.Stub{Ino: e.Ino, Version: f.first, Size: e.Size})
		}
	}
	slices.SortFunc(stubs, func(a, b tree.Stub) int { return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(a.Ino, b.Ino)) })
	return slices.Compact(stubs)
}

func (f *firstSeconds) hydrate(class pb.Class, job string, ids []block.ID) error {
	outcome, err := f.site.Hydrate(f.b.Context(), site.Ask{Class: class, Job: job}, ids)
	if lacking := len(outcome.Gone) + len(outcome.Failed); lacking > 0 {
		return fmt.Errorf("%d blocks can't be had", lacking)
	}
	return err
}

func (f *firstSeconds) diff() error {
	snapshot, err := f.source.Snapshot(f.b.Context(), false)
	if err == nil {
		_, err = f.site.Control().Head(f.b.Context(), &pb.HeadRequest{AtLeast: snapshot.Number})
	}
	return err
}

// cpuOf returns the CPU seconds that some of a lab's processes have used.
func cpuOf(b *testing.B, c *lab.Cluster, names ...string) (seconds float64) {
	for _, name := range names {
		process, err := procfs.NewProc(c.PID(name))
		require.NoError(b, err)
		stat, err := process.Stat()
		require.NoError(b, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

// timed runs the steps at once. It reports the time of each, and the source's CPU under the first name.
func (f *firstSeconds) timed(name string, steps map[string]func() error) {
	var all errgroup.Group
	took, cpu, start := make(chan func(), len(steps)), cpuOf(f.b, f.Cluster, lab.Source), time.Now()
	for name, step := range steps {
		all.Go(func() error {
			err := step()
			seconds := time.Since(start).Seconds()
			took <- func() { f.b.ReportMetric(seconds, name+"-s") }
			return err
		})
	}
	require.NoError(f.b, all.Wait())
	for range steps {
		(<-took)()
	}
	f.b.ReportMetric(cpuOf(f.b, f.Cluster, lab.Source)-cpu, name+"-cpu-s")
}

// sharedSet returns what hydrates the shared set, as look-ahead with no budget would.
func (f *firstSeconds) sharedSet() func() error {
	ids := blocksOf(f.files(synthetic.SharedSet), 64<<20)
	return func() error {
		var batches errgroup.Group
		for batch := range slices.Chunk(ids, 4096) {
			batches.Go(func() error { return f.hydrate(pb.Class_CLASS_LOOK_AHEAD, "0:job", batch) })
		}
		before, _ := f.Link(f.b.Context(), lab.LinkStats)
		err := batches.Wait()
		after, _ := f.Link(f.b.Context(), lab.LinkStats)
		f.b.ReportMetric(float64(after.BytesToDestination-before.BytesToDestination)/1e6, "wire-MB")
		return err
	}
}

// BenchmarkSharedSet has real stores hydrate the shared set from a source with a quarter of the cores, and four at most.
func BenchmarkSharedSet(b *testing.B) {
	f := newFirstSeconds(b)
	f.timed("shared", map[string]func() error{"shared": f.sharedSet()})
}

// BenchmarkDiffAlone ships a diff of 3M entries from that source.
func BenchmarkDiffAlone(b *testing.B) {
	f := newFirstSeconds(b)
	f.timed("diff", map[string]func() error{"diff": f.diff})
}

// BenchmarkFirstSeconds does both at once.
func BenchmarkFirstSeconds(b *testing.B) {
	f := newFirstSeconds(b)
	f.timed("both", map[string]func() error{"shared": f.sharedSet(), "diff": f.diff})
}

// BenchmarkFirstReads has 150 jobs ask for five times 4 MiB each, from an idle link.
func BenchmarkFirstReads(b *testing.B) {
	const jobs, workers, blocks = 150, 5, 16
	f := newFirstSeconds(b)
	e, err := f.model.At(0).Lookup(synthetic.BigRandom)
	require.NoError(b, err)
	file := tree.Stub{Ino: e.Ino, Version: f.first, Size: e.Size}
	var all errgroup.Group
	ready := make([]float64, jobs)
	f.timed("reads", map[string]func() error{"reads": func() error {
		start := time.Now()
		for job := range ready {
			time.Sleep(time.Millisecond)
			all.Go(func() error {
				from := int64(job) * workers * blocks * block.Size
				err := f.hydrate(pb.Class_CLASS_WAITED, fmt.Sprint("0:", job), block.Span(nil, file, from, from+workers*blocks*block.Size))
				ready[job] = time.Since(start).Seconds()
				return err
			})
		}
		return all.Wait()
	}})
	slices.Sort(ready)
	b.ReportMetric(ready[0], "first-job-s")
	b.ReportMetric(ready[jobs/2], "median-job-s")
	b.ReportMetric(100.0*jobs*workers*blocks*block.Size/linkRate/ready[jobs-1], "%link")
}

// BenchmarkMissesBesideAFold has a job wait for 40 small files one at a time, first alone and then while the source folds a diff.
func BenchmarkMissesBesideAFold(b *testing.B) {
	const misses = 40
	f := newPinnedLab(b, synthetic.Spec{Files: 3_000_000}, 2, 1, linkRate)
	files := f.files(synthetic.SharedSet)
	wait := func(files []tree.Stub) func() error {
		return func() (err error) {
			for i := 0; i < misses && err == nil; i++ {
				err = f.hydrate(pb.Class_CLASS_WAITED, "0:job", []block.ID{{Stub: files[i]}})
			}
			return err
		}
	}
	f.timed("alone", map[string]func() error{"misses-alone": wait(files)})
	f.timed("both", map[string]func() error{"misses-beside": wait(files[misses:]), "diff": f.diff})
}
