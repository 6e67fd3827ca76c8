package burst

import (
	"context"
	"fmt"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/workload"
)

// watchAndSample has no samples if the machine's counters are missing.
func (r *run) watchAndSample(ctx context.Context, workers children, start time.Time) (samples []breakdown.Sample, err error) {
	during, stop := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	var missing error
	sampling.Go(func() { samples, missing = r.sample(during, start, workers) })
	err = r.watch(ctx, workers, start)
	stop()
	sampling.Wait()
	if missing != nil {
		r.say("This machine's counters are missing: %v.", missing)
	}
	return samples, err
}

// watch shows progress until every worker is ready or never will be, or ctx ends.
func (r *run) watch(ctx context.Context, workers children, start time.Time) error {
	show, peak := NewTicker(r.Progress, start), Peak(r.Plan)
	for monitor.Sleep(ctx, pollInterval) {
		p := workers.progress()
		show(p)
		if (r.Kill || r.Plan.Variant.HasFaults()) && r.report.Killed == nil && p.SharedFiles >= peak {
			if err := r.strike(ctx, p.Front, workers, start); err != nil {
				return err
			}
		}
		if p.Settled() == r.Plan.Workers {
			break
		}
	}
	return nil
}

// shipDiff has the source take a snapshot, and waits until it is applied.
func (r *run) shipDiff(ctx context.Context, plan workload.Plan, start time.Time) error {
	if plan.DiffSnapshot == 0 {
		return nil
	}
	err := r.cluster.Program().Run(ctx, r.cluster.SourceConfig(), nil, "snapshot", "--wait")
	if err != nil && r.Fault.Role == lab.Source { // It takes a snapshot when it starts again.
		err = r.cluster.Program().Wait(ctx, r.nodeConfig(), plan.DiffSnapshot)
	}
	if err != nil {
		return fmt.Errorf("the diff wasn't applied: %w", err)
	}
	r.report.DiffSeconds = since(start)
	r.say("Snapshot %d is applied, %v after the start.", plan.DiffSnapshot, r.report.DiffSeconds)
	return nil
}

func (r *run) strike(ctx context.Context, front int, workers children, start time.Time) (err error) {
	r.used.Update(FindProcesses(r.cluster))
	if r.Fault != (lab.Fault{}) {
		return r.strikeOne(ctx, front, workers, start)
	}
	victims := ChooseVictims(r.Plan, r.Lab.Catalogs+r.Lab.Mirrors, r.Lab.Stores, r.leader, front)
	r.report.Killed = &Killed{Victims: victims, Seconds: *since(start)}
	workers.tell(victims.Workers())
	r.endFaults, err = victims.Strike(r.cluster)
	if r.Cluster != "" {
		for _, name := range victims.Nodes {
			r.later(func() error { return r.cluster.Start(context.Background(), name) })
		}
	}
	r.say("Killed %v.", r.report.Killed)
	return err
}

// unpin ends the jobs' pins, which would hold snapshots of a lab that goes on.
func (r *run) unpin(start time.Time) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var pins []struct{ Name string }
	program, jobs := r.cluster.Program(), map[string]bool{}
	for job := range r.Plan.Jobs() {
		jobs[workload.PinName(start, job)] = true
	}
	err := program.Run(ctx, r.nodeConfig(), &pins, "pins")
	for _, pin := range pins {
		if err == nil && jobs[pin.Name] {
			err = program.Run(ctx, r.nodeConfig(), nil, "unpin", pin.Name)
		}
	}
	return err
}
