// Package burst runs the burst-start benchmark against farsnap. Run does all of it
// on one machine: it sets up a lab, spreads the workers over child processes and
// ships a diff while they start. Team.Work is one machine's part in a burst on
// many. Package workload has what the workers do.
package burst

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

// Options describe a burst on one machine.
type Options struct {
	// Plan needs no DiffSnapshot or MaxSize. A Diff of zero ships none.
	Plan   workload.Plan
	Mounts int // the first workers; the rest are library clients
	Jobs
	LookAhead  bool
	Keep, Warm bool        // that verb hydrates the shared set beforehand
	Processes  int         // for library clients; zero: one for every two cores
	CacheSize  config.Size // of each worker; zero: an equal part of a quarter of the free memory
	Kill       bool        // a store and a catalog node, at the peak
	// Fault, if set, stands in for those of the Faults variant.
	Fault   lab.Fault
	Timeout time.Duration

	// Cluster is the directory of a running lab with a synthetic source, whose files,
	// seed and diff then replace the plan's. Without one, the rest describes a new lab.
	Cluster     string
	Lab         lab.Options
	Dir         string // in which to make the lab's directory; "": the system's temporary one
	Btrfs       string // a directory on btrfs in which to write the source's tree
	ZFS         string // or a dataset
	SnapshotsBy string // the command driver's program, which takes the subvolume and a folder; "": the btrfs driver
	Guarded     bool   // a synthetic tree lies below a closed directory

	Progress io.Writer
}

// run is a burst under way.
type run struct {
	Options
	model   *synthetic.Model
	cluster *lab.Cluster
	head    uint64 // the applied snapshot
	leader  string // the catalog node that led before the round
	// endFaults frees the workers that a round's faults hit.
	endFaults func() error
	scratch   string // for mount points, and a lab of its own
	live      string // where a source that isn't synthetic has its tree
	report    Report
	used      Usages
	// cleanups are run last first.
	cleanups []func() error
}

// written reports whether the source is a real file system.
func (r *run) written() bool { return r.Btrfs != "" || r.ZFS != "" }

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) later(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

// Run runs a burst and cleans up after it. If the workers ran to their end there is
// a report, also beside an error. A void or failed run is an error, and keeps the
// logs of its lab.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	r := &run{Options: options, endFaults: func() error { return nil }}
	if err := r.check(); err != nil {
		return nil, err
	}
	if r.scratch, err = os.MkdirTemp(r.Dir, "farsnap-burst-"); err != nil {
		return nil, err
	}
	if r.Users > 0 {
		err = os.Chmod(r.scratch, 0o755)
	}
	if err == nil {
		err = r.run(ctx)
	}
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	keepLogs := err != nil && ctx.Err() == nil && r.Cluster == "" && r.cluster != nil
	for i := len(r.cleanups) - 1; i >= 0; i-- {
		err = errors.Join(err, r.cleanups[i]())
	}
	if mountErr := r.removeMountPoints(); mountErr != nil {
		err = errors.Join(err, mountErr) // Removing the rest would walk the whole tree.
	} else if keepLogs {
		r.say("The lab's logs are in %s.", filepath.Dir(r.cluster.Log(lab.Source)))
	} else {
		err = errors.Join(err, os.RemoveAll(r.scratch))
	}
	if r.report.Report == nil {
		return nil, err
	}
	return &r.report, err
}

func (r *run) mountDir() string { return filepath.Join(r.scratch, "mounts") }

func (r *run) removeMountPoints() (err error) {
	left, _ := os.ReadDir(r.mountDir())
	for _, entry := range left {
		err = errors.Join(err, os.Remove(filepath.Join(r.mountDir(), entry.Name())))
	}
	return err
}

// check refuses what can't work, and fills in the defaults.
func (r *run) check() (err error) {
	if r.Cluster != "" {
		if err := r.adopt(); err != nil {
			return err
		}
	} else if r.written() {
		r.Plan.MaxSize = writtenSize
	}
	if r.model, err = r.Plan.Model(); err != nil {
		return err
	}
	if err := r.Check(r.Plan.Workers - r.Mounts); err != nil {
		return err
	}
	switch variant := r.Plan.Variant; {
	case r.Mounts < 0 || r.Mounts > r.Plan.Workers:
		return fmt.Errorf("%d of the workers can't be mounts; choose from 0 to %d", r.Mounts, r.Plan.Workers)
	case r.Processes < 0 || r.Timeout <= 0:
		return errors.New("--processes and --timeout must be above zero; leave them out for the defaults")
	case (r.Kill || variant.HasFaults()) && (r.Lab.Catalogs < 3 || r.Lab.Stores < 2):
		return errors.New("killing two nodes would leave no site; have at least 3 catalog nodes and 2 stores")
	case r.Lab.Stores < variant.Racks():
		return fmt.Errorf("each rack needs a store; have at least %d", variant.Racks())
	case r.Mounts < r.Plan.Workers && (r.Lab.Foreign || variant == workload.Real || variant.HasFaults()):
		return fmt.Errorf("--program, and the real, faults and rack variants, need every worker to be a mount; give --mounts %d", r.Plan.Workers)
	case r.Fault != lab.Fault{} && variant != workload.Faults:
		return errors.New("--fault needs --variant faults")
	case variant == workload.Real && (r.Plan.Env == "" || !r.written()):
		return errors.New("the real variant needs a Python environment and a source; give --env and --btrfs")
	case variant == workload.Again && (r.written() || r.Kill):
		return errors.New("the again variant needs a synthetic source and a whole site; leave out --btrfs and --kill")
	case r.Cluster != "" && (variant == workload.Again || variant == workload.Similar || variant.HasFaults()):
		return fmt.Errorf("the %s variant needs a lab of its own; leave out --cluster", variant)
	case r.Mounts > 0:
		if err := CanMount(); err != nil {
			return fmt.Errorf("can't mount (%w); run as root on a machine with FUSE, or leave out --mounts", err)
		}
	}
	if r.CacheSize == 0 {
		r.CacheSize, err = fairCache(r.Plan.Workers)
	}
	return err
}

// fairCache shares out a quarter of the free memory: a Go heap takes twice what it
// holds, and the daemons and the page cache need the rest.
func fairCache(workers int) (config.Size, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return 0, err
	}
	return config.Size(min(max(*memory.MemAvailableBytes/4/uint64(workers)>>20, 8), 256) << 20), nil
}

func (r *run) run(ctx context.Context) error {
	if r.Plan.Variant != workload.Real {
		r.say("%d workers on %d files, with seed %d.", r.Plan.Workers, r.Plan.Files, r.Plan.Seed)
	}
	if err := r.setUp(ctx); err != nil {
		return err
	}
	if err := r.hydrate(ctx); err != nil {
		return err
	}
	var earlier []*workload.Report
	for _, plan := range r.Plan.Rounds() {
		if last := r.report.Report; last != nil {
			r.say("That round's job p99 was %v.", last.ReadyP99)
			earlier = append(earlier, last)
		}
		if err := r.prepare(ctx, &plan); err != nil {
			return err
		}
		r.report.Earlier, r.report.DiffSeconds = earlier, nil
		if err := r.round(ctx, plan); err != nil {
			return err
		}
		r.head = max(r.head, plan.DiffSnapshot)
	}
	return nil
}

// round runs one burst, and fills in the report.
func (r *run) round(ctx context.Context, plan workload.Plan) (err error) {
	r.used = Usages{}
	var workers children
	defer func() {
		workers.stop()
		err = errors.Join(err, r.endFaults())
		workers.wait()
	}()
	for _, team := range r.teams(plan) {
		c, err := startChild(team, r.Progress)
		if err != nil {
			return err
		}
		workers = append(workers, c)
	}
	for _, c := range workers {
		<-c.prepared
	}
	before, err := r.count(ctx)
	if err != nil {
		return err
	}

	start := time.Now()
	workers.tell(start)
	if r.Cluster != "" {
		r.later(func() error { return r.unpin(start) })
	}
	limited, cancel := context.WithDeadline(ctx, start.Add(r.Timeout))
	defer cancel()
	shipped := make(chan error, 1)
	go func() { shipped <- r.shipDiff(limited, plan, start) }()
	samples, err := r.watchAndSample(limited, workers, start)
	if err != nil {
		return err
	}
	used := r.usage()
	results := workers.stop()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if r.report.Report, err = workload.Merge(results); err != nil {
		return err
	}
	r.report.Breakdown, r.report.Timeline = r.breakDown(samples), samples
	if r.report.Err() != nil {
		cancel() // The diff may be what went wrong.
	}
	if r.Fault.Role == lab.Source { // The counts come from it.
		err = r.endFaults()
	}
	return cmp.Or(r.report.Err(), err, <-shipped, r.measure(ctx, before, used))
}

// teams gives the mounts one process, and spreads the library clients evenly.
func (r *run) teams(plan workload.Plan) (teams []Team) {
	team := Team{Plan: plan, Program: r.cluster.Program(), SiteConfig: r.nodeConfig(), LookAhead: r.LookAhead, CacheSize: r.CacheSize}
	if r.Mounts > 0 {
		mounts := team
		mounts.Count, mounts.MountDir, mounts.Jobs = r.Mounts, r.mountDir(), r.Jobs
		for n := range r.Mounts {
			mounts.Configs = append(mounts.Configs, r.cluster.WorkerConfig(n))
		}
		teams = append(teams, mounts)
	}
	clients := r.Plan.Workers - r.Mounts
	processes := min(cmp.Or(r.Processes, (runtime.GOMAXPROCS(0)+1)/2), clients)
	team.First, team.Configs = r.Mounts, []string{r.cluster.WorkerConfig(0)}
	for i := range processes {
		team.Count = (clients + i) / processes
		teams = append(teams, team)
		team.First += team.Count
	}
	return teams
}
