package storm

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

func (m *machine) group(plan workload.Plan) (*workload.Group, error) {
	team := &burst.Team{Plan: plan, Program: m.Program, MountDir: filepath.Join(m.Dir, "mounts"), KeepMounts: true, LookAhead: m.LookAhead}
	team.SiteConfig = m.cluster.Config(siteConfig)
	team.First, team.Count = m.workersOn(m.Index)
	for _, name := range m.names() {
		team.Configs = append(team.Configs, m.cluster.Config(name))
	}
	if m.Clients > 0 {
		team.Configs, team.MountDir, team.CacheSize = []string{team.SiteConfig}, "", m.CacheSize
	}
	return team.Group()
}

// round runs one burst, and reports it.
func (m *machine) round(ctx context.Context, plan workload.Plan) (err error) {
	if err := m.start(ctx); err != nil {
		return err
	}
	if plan.Diff != 0 {
		m.head++
		plan.DiffSnapshot = m.head
	}
	var r result
	if r.Touched, err = m.touched(); err != nil {
		return err
	}
	var group *workload.Group
	if m.role == worker {
		if group, err = m.group(plan); err != nil {
			return err
		}
		m.member.show(group.Progress)
		defer m.member.show(nil)
	}
	meter, err := newMeter(m.cluster, m.member.LocalAddr())
	if err != nil {
		return err
	}
	before, err := m.count(ctx)
	if err != nil {
		return err
	}
	signal, err := m.member.pass(ctx, arrival{Step: prepared})
	if err != nil {
		return err
	}
	start := signal.Start
	if skew := time.Since(signal.Now); time.Now().After(start) {
		r.Problems = append(r.Problems, fmt.Sprintf("it heard of the start %v late; check its clock", time.Since(start).Round(time.Millisecond)))
	} else if skew.Abs() > maxSkew {
		r.Notes = append(r.Notes, fmt.Sprintf("its clock or the start's message was off by %v", skew.Round(time.Millisecond)))
	}

	during, stop := context.WithCancel(ctx)
	defer stop()
	var working sync.WaitGroup
	var workErr, profileErr error
	working.Go(func() { r.Samples, r.Usage = meter.run(during, start) })
	if m.Profile && m.rank == 0 {
		working.Go(func() { profileErr = m.profile(during, start) })
	}
	if group != nil {
		working.Go(func() {
			r.Workers = new(workload.Result)
			*r.Workers, workErr = group.Run(during, start)
		})
	} else if m.role == source && plan.DiffSnapshot != 0 {
		working.Go(func() { r.DiffSeconds, workErr = m.shipDiff(ctx, start) })
	}
	endFaults, hit, err := m.watch(ctx, group)
	stop()
	working.Wait()
	for _, name := range m.names() {
		if m.cluster.PID(name) == 0 && !slices.Contains(hit, name) {
			r.Problems = append(r.Problems, name+" stopped during the burst")
		}
	}
	if err = errors.Join(err, endFaults()); err != nil {
		return err
	}
	after, countErr := m.count(ctx)
	r.LinkBytes, r.Shared = after.since(before)
	r.Asked.AddGrowth(before.asked, after.asked)
	if m.role == source && workErr != nil {
		r.Problems, workErr = append(r.Problems, workErr.Error()), nil
	}
	if err := errors.Join(workErr, profileErr, countErr); err != nil {
		r.Notes = append(r.Notes, fmt.Sprintf("%.300s", err))
	}
	m.troubled = m.troubled || len(r.Problems) > 0 || r.Workers != nil && r.Workers.Err() != nil
	_, err = m.member.pass(ctx, arrival{Step: reported, Result: &r})
	return err
}

// watch returns when the burst is over. It names the processes that the faults killed.
func (m *machine) watch(ctx context.Context, group *workload.Group) (endFaults func() error, killed []string, _ error) {
	endFaults = func() error { return nil }
	for {
		word, err := m.member.next(ctx)
		if err != nil || word.Victims == nil {
			return endFaults, killed, err
		}
		if group != nil {
			group.Lose(word.Victims.Workers())
		}
		killed = word.Victims.Nodes
		for _, worker := range word.Victims.Dead {
			killed = append(killed, burst.WorkerName(worker))
		}
		if endFaults, err = word.Victims.Strike(m.cluster); err != nil {
			return endFaults, killed, err
		}
	}
}

// shipDiff has the source take a snapshot at the start, and waits until it is applied.
func (m *machine) shipDiff(ctx context.Context, start time.Time) (*workload.Seconds, error) {
	ctx, cancel := context.WithDeadline(ctx, start.Add(m.Timeout))
	defer cancel()
	monitor.Sleep(ctx, time.Until(start))
	if err := m.Program.Run(ctx, m.ownConfig(), nil, "snapshot", "--wait"); err != nil {
		return nil, fmt.Errorf("the diff wasn't applied: %w", err)
	}
	return new(workload.Seconds(time.Since(start).Seconds())), nil
}

// counts are what the source has sent since it started, or what a node has been asked.
type counts struct {
	asked  burst.Asked
	status lab.Status
	shared synthetic.Traffic
}

func (m *machine) count(ctx context.Context) (s counts, err error) {
	switch m.role {
	case worker:
		return s, nil
	case catalog, store:
		if m.cluster.PID(m.names()[0]) != 0 {
			s.asked, err = burst.ReadAsked(ctx, "http://"+m.statusAddress()+"/metrics")
		}
		return s, err
	}
	if s.status, err = m.Program.Status(ctx, m.ownConfig()); err != nil {
		return s, err
	}
	s.shared, err = synthetic.ReadTraffic(filepath.Join(m.disk(), "driver"))
	return s, err
}

func (s counts) since(before counts) (byClass map[string]int64, shared synthetic.Traffic) {
	byClass = map[string]int64{}
	for name, class := range s.status.Link.Classes {
		byClass[name] = class.WireBytes - before.status.Link.Classes[name].WireBytes
	}
	return byClass, synthetic.Traffic{Bytes: s.shared.Bytes - before.shared.Bytes, Distinct: s.shared.Distinct - before.shared.Distinct}
}
