package soak_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/client"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/lab/soak"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

var (
	snapshots  = flag.Int("snapshots", 100, "of the soak of retention")
	jobsAtOnce = flag.Int("jobs", 300, "that have pins at any time")
	seed       = flag.Uint64("seed", 0, "of its changes and jobs (default: a new one)")
	faultEvery = flag.Int("fault-every", 4, "snapshots; 0 for no faults")
	budget     = flag.Int64("budget", 16e6, "the source's hold_budget; a snapshot overwrites about 4 MB")
)

const (
	longestLife = 40 // of most jobs, in snapshots; one in twenty lasts to the end
	rowEvery    = 10 // snapshots
	faultTime   = 3 * time.Second
	patience    = 5 * time.Minute // the time between a real site's snapshots
)

// job has a pin, and reads nothing until it ends. So most of what it then reads is only on the stores.
type job struct {
	name, subtree string
	files         files
	ends          int // with that round
}

type retention struct {
	*testing.B
	*labtest.Lab
	random *rand.Rand
	faults []lab.Fault
	jobs   []*job
	began  int // jobs
	read   int64

	lastCPU map[string]float64 // by process
}

// row is what some rounds have cost. Those with a fault count apart, since each fault has its own price.
type row struct {
	took         []time.Duration
	calm, struck map[string]float64 // CPU-seconds by kind
	faults       int
	yardstick    time.Duration
}

func newRow() *row { return &row{calm: map[string]float64{}, struck: map[string]float64{}} }

// yardstick returns the CPU time of a fixed task, which rises when other programs share the machine's cores and caches.
func yardstick() time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	now := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every thread has that clock.
		return time.Duration(t.Nano())
	}
	began := now()
	slices.Sort(rand.New(rand.NewPCG(0, 0)).Perm(200_000))
	return now() - began
}

// BenchmarkRetention keeps a btrfs source under its budget while jobs come and go on all of its snapshots, and machines fail in
// the middle of evacuations. Each job checks every byte of its subtree before it ends. A row says what a round has cost of late.
func BenchmarkRetention(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError) // Each client would tell of each fault.
	for b.Loop() {
		chosen := *seed
		if chosen == 0 {
			chosen = uint64(rand.Uint32())
		}
		fmt.Println("seed", chosen)
		r := &retention{B: b, random: rand.New(rand.NewPCG(chosen, 0)), faults: soak.AllFaults(false), lastCPU: map[string]float64{}}
		disk := btrfstest.New(b, 2<<30)
		h := newHistory(b, disk.Subvolume, r.random)
		r.Lab = labtest.Up(b, lab.Options{
			Btrfs: new(disk.Config()), RTT: config.Duration(20 * time.Millisecond), Interval: config.Duration(24 * time.Hour), Cuttable: true, Workers: 1,
			HoldBudget: config.Size(*budget), StoreCapacity: 1e9, StoreCache: 64e6, CatalogCache: 64e6,
		})
		r.run(h)
	}
}

func (r *retention) run(h *history) {
	fmt.Println("Snapshot  Jobs  Holds  Held MB | A round: mean s  longest | CPU-s: source  catalogs  stores  with a fault, all | Yardstick ms | Kept MB  Labels  Read MB")
	head := maps.Clone(h.live)
	row := newRow()
	for round := range *snapshots {
		r.startJobs(round, head)
		head = h.change()
		r.meter(map[string]float64{}) // The jobs' starts and reads are no part of a round.
		began, cpu := time.Now(), row.calm
		r.Lab.Run(lab.Source, "snapshot", "--wait")
		if *faultEvery > 0 && round%*faultEvery == *faultEvery-1 {
			cpu, row.faults = row.struck, row.faults+1
			r.strike(round / *faultEvery, cpu)
		}
		source := r.awaitBudget()
		row.took = append(row.took, time.Since(began))
		r.meter(cpu)
		row.yardstick += yardstick()
		r.endJobs(round)
		if len(row.took) == rowEvery {
			r.printRow(round+1, source, row)
			row = newRow()
		}
	}
	r.endJobs(2**snapshots + longestLife)
	r.await("the stores to free all", func() bool { return r.ofStores("farsnap_store_kept_bytes") == 0 && r.labels() == 0 })
	fmt.Printf("%d jobs have checked %d MB.\n", r.began, r.read/1e6)
}

func (r *retention) printRow(round int, source map[string]float64, row *row) {
	var sum time.Duration
	for _, one := range row.took {
		sum += one
	}
	calm, struck := float64(rowEvery-row.faults), row.struck[lab.Source]+row.struck["catalog"]+row.struck["store"]
	fmt.Printf("%8d %5d %6.0f %8.1f | %15.1f %8.1f | %13.2f %9.2f %7.2f %18.2f | %12.1f | %7.0f %7d %8d\n", round, len(r.jobs),
		source["farsnap_source_held_snapshots"], source["farsnap_source_held_bytes"]/1e6, sum.Seconds()/rowEvery, slices.Max(row.took).Seconds(),
		row.calm[lab.Source]/calm, row.calm["catalog"]/calm, row.calm["store"]/calm, struck/float64(max(row.faults, 1)), row.yardstick.Seconds()*1000/rowEvery,
		r.ofStores("farsnap_store_kept_bytes")/1e6, r.labels(), r.read/1e6)
}

// startJobs fills the free places, over the first twenty rounds.
func (r *retention) startJobs(round int, head files) {
	for len(r.jobs) < *jobsAtOnce*min(round+1, 20)/20 {
		j := &job{name: fmt.Sprint("job-", r.began), ends: round + 1 + r.random.IntN(longestLife)}
		if r.random.IntN(20) == 0 {
			j.ends = *snapshots
		}
		if r.random.IntN(50) != 0 {
			j.subtree = project(r.random.IntN(1 + r.random.IntN(projects))) // Some are far more popular.
		}
		j.files = head.below(j.subtree)
		require.NoError(r, r.use(j, func(*client.FS) error { return nil }))
		r.jobs, r.began = append(r.jobs, j), r.began+1
	}
}

func (r *retention) use(j *job, fn func(*client.FS) error) error {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	view, err := client.Open(ctx, r.WorkerConfig(0), client.Options{Pin: j.name, Subtree: j.subtree, ReadTimeout: patience, CacheSize: 32 << 20})
	if err != nil {
		return err
	}
	defer view.Close()
	return fn(view)
}

func (r *retention) endJobs(round int) {
	var ending errgroup.Group
	ending.SetLimit(8)
	args := []string{"unpin"}
	r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool {
		if j.ends <= round {
			args = append(args, j.name)
			ending.Go(func() error { return r.use(j, func(view *client.FS) error { return r.check(j, view) }) })
			for _, c := range j.files {
				r.read += int64(c.size)
			}
		}
		return j.ends <= round
	})
	require.NoError(r, ending.Wait())
	if len(args) > 1 {
		r.Lab.Run("worker-0", args...)
	}
}

// check first evicts the job's files, so that only a label or a hold saves any.
func (r *retention) check(j *job, view *client.FS) error {
	if err := r.Program().Run(r.Context(), r.WorkerConfig(0), nil, "evict", "--pin", j.name, cmp.Or(j.subtree, ".")); err != nil {
		return err
	}
	var reading errgroup.Group
	reading.SetLimit(64)
	reading.Go(func() error { return j.files.checkNames(view) })
	for name := range j.files {
		reading.Go(func() error { return j.files.checkFile(view, name) })
	}
	if err := reading.Wait(); err != nil {
		return fmt.Errorf("%s, on %q of snapshot %d: %w", j.name, j.subtree, view.Snapshot().Number, err)
	}
	return nil
}

// strike makes the nth fault, at about the time when the source finds itself over its budget.
func (r *retention) strike(n int, cpu map[string]float64) {
	fault, name := r.faults[n%len(r.faults)], lab.Source
	switch fault.Role {
	case "store":
		name = fmt.Sprint("store-", r.random.IntN(r.Options.Stores))
	case "catalog":
		status, err := r.AwaitStatus(r.Context(), r.Config("catalog-0"), func(s *lab.Status) bool { return s.Leader() != "" })
		require.NoError(r, err)
		name = status.Leader()
	}
	fetched := r.ofStores("farsnap_store_fetched_bytes_total")
	for began := time.Now(); time.Since(began) < faultTime && r.ofStores("farsnap_store_fetched_bytes_total") == fetched; {
		time.Sleep(20 * time.Millisecond)
	}
	r.meter(cpu)
	end, err := r.Strike(r.Context(), fault.Harm, name)
	require.NoError(r, err)
	time.Sleep(faultTime)
	require.NoError(r, end(r.Context()))
}

// awaitBudget returns the source's metrics once it has measured the new snapshot's holds, and found them within the budget.
func (r *retention) awaitBudget() (source map[string]float64) {
	r.await("the holds to fit the budget", func() bool {
		type hold struct{ Bytes int64 }
		var holds []hold
		err := r.Program().Run(r.Context(), r.SourceConfig(), &holds, "holds")
		if unmeasured := slices.ContainsFunc(holds, func(h hold) bool { return h.Bytes < 0 }); err != nil || unmeasured {
			return false
		}
		source, _ = r.Metrics(r.Context(), lab.Source)
		held, said := source["farsnap_source_held_bytes"]
		return said && 0 <= held && held <= float64(*budget)
	})
	return source
}

func (r *retention) await(what string, met func() bool) {
	for began := time.Now(); !met(); time.Sleep(250 * time.Millisecond) {
		if time.Since(began) > patience {
			r.Fatalf("still waiting for %s:\n%s", what, r.Lab.Run("catalog-0", "status"))
		}
	}
}

// meter adds the daemons' CPU-seconds since its last call.
func (r *retention) meter(byKind map[string]float64) {
	names, _ := r.Names(lab.Destination)
	for _, name := range append(names, lab.Source) {
		if metrics, err := r.Metrics(r.Context(), name); err == nil {
			run := fmt.Sprint(name, metrics["process_start_time_seconds"])
			byKind[lab.KindOf(name)] += metrics["process_cpu_seconds_total"] - r.lastCPU[run]
			r.lastCPU[run] = metrics["process_cpu_seconds_total"]
		}
	}
}

func (r *retention) ofStores(metric string) (sum float64) {
	for i := range r.Options.Stores {
		metrics, err := r.Metrics(r.Context(), fmt.Sprint("store-", i))
		require.NoError(r, err)
		sum += metrics[metric]
	}
	return sum
}

func (r *retention) labels() int {
	names, err := filepath.Glob(filepath.Join(r.Data("store-*"), "store", "*.keep"))
	require.NoError(r, err)
	return len(names)
}
