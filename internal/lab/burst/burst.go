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
	"farsnap/internal/reader/site"
	"farsnap/internal/source"
)

// Options describe a burst on one machine.
type Options struct {
	// Plan needs no DiffSnapshot or MaxSize. A Diff of zero ships none.
	Plan      workload.Plan
	Mounts    int // the first workers; the rest are library clients
	LookAhead bool
	Processes int         // for library clients; zero: one for every two cores
	CacheSize config.Size // of each worker; zero: an equal part of a quarter of the free memory
	Kill      bool        // a store and a catalog node, at the peak
	Timeout   time.Duration

	// Cluster is the directory of a running lab with a synthetic source, whose files,
	// seed and diff then replace the plan's. Without one, the rest describes a new lab.
	Cluster string
	Lab     lab.Options
	Dir     string // in which to make the lab's directory; "": the system's temporary one
	Btrfs   string // a directory on btrfs in which to write the source's tree

	Progress io.Writer
}

// run is a burst under way.
type run struct {
	Options
	model   *synthetic.Model
	cluster *lab.Cluster
	source  *source.Client
	site    *site.Site
	scratch string // for mount points, and a lab of its own
	report  Report
	// cleanups are run last first.
	cleanups []func() error
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) later(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

// Run runs a burst and cleans up after it. If the workers ran to their end there is
// a report, also beside an error. A void or failed run is an error, and keeps the
// logs of its lab.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	r := &run{Options: options}
	if err := r.check(); err != nil {
		return nil, err
	}
	if r.scratch, err = os.MkdirTemp(r.Dir, "farsnap-burst-"); err != nil {
		return nil, err
	}
	err = r.run(ctx)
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
	} else if r.Btrfs != "" {
		r.Plan.MaxSize = writtenSize
	}
	if r.model, err = r.Plan.Model(); err != nil {
		return err
	}
	switch {
	case r.Mounts < 0 || r.Mounts > r.Plan.Workers:
		return fmt.Errorf("%d of the workers can't be mounts; choose from 0 to %d", r.Mounts, r.Plan.Workers)
	case r.Processes < 0 || r.Timeout <= 0:
		return errors.New("--processes and --timeout must be above zero; leave them out for the defaults")
	case r.Kill && (r.Lab.Catalogs < 3 || r.Lab.Stores < 2):
		return errors.New("--kill would leave no site; have at least 3 catalog nodes and 2 stores")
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
	r.say("%d workers on %d files, with seed %d.", r.Plan.Workers, r.Plan.Files, r.Plan.Seed)
	if err := r.setUp(ctx); err != nil {
		return err
	}
	var workers children
	defer func() { workers.stop() }()
	for _, team := range r.teams() {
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
	for _, c := range workers {
		c.tell(start)
	}
	if r.Cluster != "" {
		r.later(func() error { return r.unpin(start) })
	}
	limited, cancel := context.WithDeadline(ctx, start.Add(r.Timeout))
	defer cancel()
	shipped := make(chan error, 1)
	go func() { shipped <- r.shipDiff(limited, start) }()
	if err := r.watch(limited, workers, start); err != nil {
		return err
	}
	results := workers.stop()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if r.report.Report, err = workload.Merge(results); err != nil {
		return err
	}
	if r.report.Err() != nil {
		cancel() // The diff may be what went wrong.
	}
	return cmp.Or(r.report.Err(), <-shipped, r.measure(ctx, before))
}

// teams gives the mounts one process, and spreads the library clients evenly.
func (r *run) teams() (teams []Team) {
	team := Team{Plan: r.Plan, LookAhead: r.LookAhead, CacheSize: r.CacheSize}
	if r.Mounts > 0 {
		mounts := team
		mounts.Count, mounts.MountDir = r.Mounts, r.mountDir()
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
