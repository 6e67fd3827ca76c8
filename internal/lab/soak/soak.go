// Package soak keeps a lab's link full with streams for a long time, through stores that are
// too small for them, while the source changes and machines fail. It reports what the jobs
// and the daemons saw in each period, so that a drift or a leak shows.
//
// A job pins the head, lists a share of a slice as in a burst, and streams its large files at
// up to three times an equal share of the link. After two periods another takes its place.
// Snapshots include appends. A fault lasts a sixth of its period.
package soak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

const (
	// appetite is how many links the jobs together could fill.
	appetite = 3
	// changedShare of the files change in each snapshot.
	changedShare = 0.05
	// The caches are small, so that they are soon full and any further growth is a leak.
	jobCache, nodeCache, agentCache = 32 << 20, 128 << 20, 256 << 20
	// mountsPerAgent share one agent and its cache.
	mountsPerAgent = agentCache / jobCache
	// settleTime bounds the lab's start, a fault's repair and the jobs' last calls.
	settleTime = 2 * time.Minute
	// restartWait is how long a command must wait for an agent that is away.
	restartWait = 5 * time.Second
	// spareWait is how much longer than a fault a call may take.
	spareWait = 30 * time.Second
)

// Options describe a soak. The lab's source is made from Files and Seed.
type Options struct {
	Files        int64
	Seed         uint64
	Jobs, Mounts int // at any time; those that aren't mounts are library clients
	For, Period  time.Duration
	// Faults take turns, one in every second period.
	Faults []lab.Fault
	Lab    lab.Options
	Dir    string // in which to make the lab's directory

	Progress io.Writer
}

// run is a soak under way.
type run struct {
	Options
	cluster *lab.Cluster
	streams *workload.Streams
	mounts  string // the directory of mount points
	start   time.Time
	jobs    atomic.Int64 // launched so far
	// agentFaults counts the starts and ends of faults to an agent, and so is odd during one.
	agentFaults atomic.Int64

	mu      sync.Mutex
	report  Report
	slowest workload.Wait // in this period
}

// Run runs a soak and cleans up after it. If the jobs ran there is a report, also beside
// an error. A wrong answer or a failed job is an error, and keeps the lab's logs.
func Run(ctx context.Context, options Options) (_ *Report, err error) {
	r := &run{Options: options}
	if err := r.check(); err != nil {
		return nil, err
	}
	plan := workload.Plan{Files: r.Files, Seed: r.Seed, Appends: true}
	if r.streams, err = workload.NewStreams(plan, appetite*float64(r.Lab.Rate)/float64(r.Jobs)); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(r.Dir, "farsnap-soak-")
	if err != nil {
		return nil, err
	}
	r.mounts = filepath.Join(dir, "mounts")
	r.Lab.Synthetic = &config.Synthetic{Files: r.Files, Seed: r.Seed, Appends: true, Changes: []int64{int64(changedShare * float64(r.Files))}}
	r.Lab.Workers, r.Lab.Interval = (r.Mounts+mountsPerAgent-1)/mountsPerAgent, config.Duration(r.Period/2)
	r.Lab.StoreCache, r.Lab.CatalogCache, r.Lab.AgentCache, r.Lab.Neighbours = nodeCache, nodeCache, agentCache, true
	r.Lab.Cuttable = slices.ContainsFunc(r.Faults, lab.Fault.NeedsCgroup)
	starting, cancel := context.WithTimeout(ctx, settleTime)
	defer cancel()
	if r.cluster, err = lab.Up(starting, dir, r.Lab); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	r.say("%d jobs on %d files, with seed %d, in %s.", r.Jobs, r.Files, r.Seed, dir)
	if err = errors.Join(r.run(ctx), r.cluster.Down()); err != nil && ctx.Err() == nil {
		r.say("The lab's logs are in %s.", filepath.Dir(r.cluster.Log(lab.Source)))
		return &r.report, err
	}
	return &r.report, errors.Join(err, os.RemoveAll(dir))
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

func (r *run) check() error {
	switch {
	case r.Jobs < 1 || r.Mounts < 0 || r.Mounts > r.Jobs:
		return errors.New("a soak needs a job, and no more mounts than jobs; check --jobs and --mounts")
	case r.Period < time.Second || r.For < r.Period:
		return errors.New("a soak lasts at least one period, of a second or more; check --for and --period")
	case r.Lab.Rate <= 0:
		return errors.New("a link without a limit can't be filled; give a --rate")
	case r.Mounts > 0:
		if err := burst.CanMount(); err != nil {
			return fmt.Errorf("can't mount (%w); run as root on a machine with FUSE, or give --mounts 0", err)
		}
	}
	for _, fault := range r.Faults {
		if fault.Role == agent && r.Mounts == 0 {
			return fmt.Errorf("%v needs an agent; give --mounts", fault)
		}
	}
	return nil
}

func (r *run) run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.start = time.Now()
	working, ctx := errgroup.WithContext(ctx)
	for slot := range r.Jobs {
		working.Go(func() error { return r.fill(ctx, slot) })
	}
	err := r.watch(ctx)
	stop()
	ended := make(chan error, 1)
	go func() { ended <- working.Wait() }()
	select {
	case failure := <-ended:
		return cmp.Or(failure, err)
	case <-time.After(settleTime):
		return errors.Join(err, fmt.Errorf("a job's call hasn't ended %v after the last fault", settleTime))
	}
}

// fill keeps one job running until ctx ends or a job fails.
func (r *run) fill(ctx context.Context, slot int) error {
	team := burst.Team{Program: r.cluster.Program(), Configs: []string{r.cluster.WorkerConfig(0)}, CacheSize: jobCache}
	if slot < r.Mounts {
		team.Configs, team.MountDir = []string{r.cluster.WorkerConfig(slot / mountsPerAgent)}, r.mounts
	}
	// The first jobs arrive over a quarter of a period, and end at different times.
	arrival := r.Period / 4 * time.Duration(slot) / time.Duration(r.Jobs)
	for life := arrival*8 + r.Period/4; monitor.Sleep(ctx, arrival); arrival, life = 0, 2*r.Period {
		job := int(r.jobs.Add(1))
		if err := r.job(ctx, &team, job, life); err != nil {
			return fmt.Errorf("job %d: %w", job, err)
		}
	}
	return nil
}

func (r *run) job(ctx context.Context, team *burst.Team, job int, life time.Duration) error {
	launch := time.Now()
	view, end, err := r.join(context.WithoutCancel(ctx), team, job)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, life)
	defer cancel()
	var late error
	err = r.streams.Run(ctx, job, view, launch, func(what string, since time.Time) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if took, limit := time.Since(since), r.faultTime()+spareWait; took > limit {
			late = fmt.Errorf("it waited %v for %q, and the limit is %v", took.Round(time.Second), what, limit)
			cancel()
		}
		if took := workload.Seconds(time.Since(since).Seconds()); took > r.slowest.Seconds {
			r.slowest = workload.Wait{Worker: job, Path: what, Began: workload.Seconds(since.Sub(r.start).Seconds()), Seconds: took}
		}
	})
	return errors.Join(err, late, end())
}

// join gives a job its view.
func (r *run) join(ctx context.Context, team *burst.Team, job int) (view *workload.View, end func() error, err error) {
	if team.MountDir == "" {
		view, err = team.Join(ctx, job, "")
		return view, func() error {
			_, err := view.Close(ctx)
			return err
		}, err
	}
	at := filepath.Join(team.MountDir, strconv.Itoa(job))
	err = r.pastOutage(func() (err error) {
		if view, err = team.Join(ctx, job, ""); err != nil {
			// The agent may have died just after it had attached the mount.
			_ = team.Program.Run(ctx, team.Configs[0], nil, "unmount", at)
		}
		return err
	})
	return view, func() error {
		return r.pastOutage(func() error {
			err := team.Program.Run(ctx, team.Configs[0], nil, "unmount", at)
			if os.Remove(at) != nil {
				return cmp.Or(err, fmt.Errorf("%s is still mounted", at))
			}
			return nil
		})
	}, err
}

// pastOutage repeats a command only if it has failed as it should: after waiting out its time for
// an agent that a fault kept away.
func (r *run) pastOutage(command func() error) error {
	for {
		began, faults := time.Now(), r.agentFaults.Load()
		err := command()
		if struck := faults%2 == 1 || r.agentFaults.Load() != faults; err == nil || !struck || time.Since(began) < restartWait {
			return err
		}
	}
}
