package storm

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/wan"
	"farsnap/internal/lab/workload"
)

// maxSkew is how far a machine's clock may seem from the coordinator's, with the time
// that a message takes, before the report says so.
const maxSkew = 300 * time.Millisecond

// machine is one machine's part.
type machine struct {
	*Options
	role    string
	rank    int
	cluster *lab.Cluster
	member  *member
	head    uint64 // the applied snapshot, or the one that this round applies
	// touched waits for fillPageCache.
	touched func() (float64, error)
	// troubled says that this machine's logs belong in the report.
	troubled bool
}

// result is what one machine saw of a round.
type result struct {
	Workers *workload.Result `json:",omitempty"`
	Usage   burst.Usages
	Asked   *burst.Asked `json:",omitempty"` // a node's, unless it didn't say
	Samples []breakdown.Sample
	Cores   int
	Touched float64
	// Problems spoil the run, and Notes don't.
	Problems, Notes []string `json:",omitempty"`

	// The source's alone.
	DiffSeconds *workload.Seconds `json:",omitempty"`
	LinkBytes   map[string]int64  `json:",omitempty"`
	Shared      synthetic.Traffic `json:",omitzero"`
}

func (o *Options) hash() string {
	text, _ := json.Marshal(o) // It has nothing that JSON refuses.
	return fmt.Sprintf("%016x", xxh3.Hash(text))
}

func (m *machine) play(ctx context.Context) (err error) {
	part, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	hello := arrival{Step: arrived, Machine: m.Index, Options: m.hash(), SavedID: m.savedID()}
	if m.member, err = join(ctx, m.Options, hello, fail); err != nil {
		return err
	}
	defer m.member.leave()
	if err = m.steps(part); err != nil {
		err = cmp.Or(context.Cause(part), err)
		m.member.send(arrival{Error: err.Error()})
		if m.cluster != nil {
			err = errors.Join(err, m.cluster.Stop(lab.All))
		}
	}
	return err
}

// standBy is the part of a machine without a role. A run that it can't find is over already.
func standBy(ctx context.Context, o *Options) error {
	if m, err := join(ctx, o, arrival{Step: standing, Options: o.hash()}, func(error) {}); err == nil {
		m.leave()
	}
	return ctx.Err()
}

func (m *machine) steps(ctx context.Context) error {
	// Until it is accepted, a machine leaves its directory alone: another run may use it.
	welcome, err := m.member.next(ctx)
	if err != nil {
		return err
	}
	m.touched = sync.OnceValues(func() (float64, error) { return fillPageCache(ctx, m.Dir, m.Touch) })
	if err := m.clear(); err != nil {
		return err
	}
	if !hasTree(m.role) || welcome.SeedID == "" {
		go func() { _, _ = m.touched() }() // The first round asks again.
	}
	if m.role == source && m.emulatesLink() {
		link, err := wan.Listen(m.listen(linkPort), m.listen(daemonPort), wan.Options{RTT: time.Duration(m.RTT), Rate: int64(m.Rate)})
		if err != nil {
			return err
		}
		defer link.Close()
	}
	if welcome.SeedID != "" {
		if err := m.seed(ctx, welcome.SeedID); err != nil {
			return err
		}
	}
	if m.SeedOnly {
		return nil
	}
	if err := m.use(m.Program, m.Settings); err != nil {
		return err
	}
	for i, plan := range m.Plan.Rounds() {
		if err := m.reset(i == 0, plan.Variant == workload.Again); err != nil {
			return err
		}
		if err := m.round(ctx, plan); err != nil {
			return err
		}
	}
	return m.finish(ctx)
}

// clear ends whatever a run that was cut short has left, and empties the disks.
func (m *machine) clear() error {
	left, err := lab.Part(m.Dir, m.Program, lab.Started(m.Dir))
	if err != nil {
		return err
	}
	if err := left.Stop(lab.All); err != nil {
		return err
	}
	for _, sub := range []string{"data", "logs", "run"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.Dir, sub)))
	}
	return err
}

// use makes a program the one that this machine's processes run.
func (m *machine) use(program lab.Program, settings []string) (err error) {
	if m.cluster, err = lab.Part(m.Dir, program, m.names()); err != nil {
		return err
	}
	return m.writeConfigs(settings)
}

func (m *machine) ownConfig() string { return m.cluster.Config(m.names()[0]) }

// seed takes the first snapshot to every catalog node, and saves the disks. No store
// takes part, so any number can join later.
func (m *machine) seed(ctx context.Context, id string) error {
	if hasTree(m.role) {
		if err := m.use(m.Seeder, nil); err != nil {
			return err
		}
		if err := m.cluster.Start(ctx, lab.All); err != nil {
			return err
		}
		_, err := m.cluster.AwaitStatus(ctx, m.ownConfig(), func(s *lab.Status) bool {
			return s.Head.Number > 0 && (m.role == source || s.Serves(len(m.Catalogs), 0))
		})
		if err != nil {
			return err
		}
	}
	if _, err := m.member.pass(ctx, arrival{Step: seeded}); err != nil {
		return err
	}
	if hasTree(m.role) {
		if err := m.cluster.Terminate(lab.All); err != nil {
			return err
		}
		if err := m.save(id); err != nil {
			return err
		}
	}
	_, err := m.member.pass(ctx, arrival{Step: saved})
	return err
}

// reset leaves stopped what a round must find fresh.
func (m *machine) reset(first, restart bool) error {
	switch {
	case first && hasTree(m.role):
		return m.restore()
	case !first && m.role == worker:
		return m.cluster.Wipe(lab.All)
	case restart:
		return m.cluster.Terminate(lab.All)
	}
	return nil
}

// start brings up the site and then the agents, and learns the applied snapshot.
func (m *machine) start(ctx context.Context) error {
	if _, err := m.member.pass(ctx, arrival{Step: stopped}); err != nil {
		return err
	}
	restarts := m.role == source && m.cluster.PID(m.names()[0]) == 0
	if m.role != worker {
		if err := m.cluster.Start(ctx, lab.All); err != nil {
			return err
		}
	}
	go func() { _, _ = m.touched() }() // The round asks again.
	up, err := m.member.pass(ctx, arrival{Step: nodesUp})
	if err != nil {
		return err
	}
	// This ends before the barrier does, so that the error says what status showed.
	limited, cancel := context.WithTimeoutCause(ctx, m.Wait, errors.New("the site doesn't serve"))
	defer cancel()
	serves := arrival{Step: siteServes, Head: m.head}
	if restarts {
		serves.Head, err = burst.AwaitSource(limited, m.cluster, m.head)
	} else if m.role == catalog && m.rank == 0 {
		stores := slices.DeleteFunc(up.Present, func(machine int) bool { return !slices.Contains(m.Stores, machine) })
		var status lab.Status
		status, err = m.cluster.AwaitStatus(limited, m.ownConfig(), func(s *lab.Status) bool { return s.Serves(len(m.Catalogs), len(stores)) })
		serves.Leader = status.Leader()
	}
	if err != nil {
		return err
	}
	site, err := m.member.pass(ctx, serves)
	if err != nil {
		return err
	}
	m.head = site.Head
	if m.role == catalog && m.rank == 0 {
		return burst.AwaitPins(ctx, m.cluster, m.ownConfig())
	}
	return m.cluster.Start(ctx, lab.Workers)
}

func (m *machine) group(plan workload.Plan) (*workload.Group, error) {
	team := &burst.Team{Plan: plan, Program: m.Program, MountDir: filepath.Join(m.Dir, "mounts"), Jobs: m.Jobs, KeepMounts: true, LookAhead: m.LookAhead}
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
	r := result{Cores: runtime.NumCPU()}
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
	var workErr, meterErr, profileErr error
	working.Go(func() { r.Samples, r.Usage, meterErr = meter.run(during, start) })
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
	if countErr == nil {
		r.LinkBytes, r.Shared = after.since(before)
		r.Asked = new(burst.Asked)
		r.Asked.AddGrowth(before.asked, after.asked)
	}
	if m.role == source && workErr != nil {
		r.Problems, workErr = append(r.Problems, workErr.Error()), nil
	}
	if err := errors.Join(workErr, meterErr, profileErr, countErr); err != nil {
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
		s.asked, err = burst.ReadAsked(ctx, "http://"+m.statusAddress()+"/metrics")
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

// finish ends the processes, and measures the network if the coordinator says so.
func (m *machine) finish(ctx context.Context) error {
	files := m.attachments(ctx)
	if err := m.cluster.Stop(lab.All); err != nil {
		return err
	}
	server, err := serveFloor(m.listen(floorPort))
	if err != nil {
		return err
	}
	defer server.Close()
	last, err := m.member.pass(ctx, arrival{Step: down, Files: files})
	if err != nil || !last.Floor {
		return err
	}
	rate, err := m.measureFloor(ctx, last.Present)
	if err != nil {
		return err
	}
	_, err = m.member.pass(ctx, arrival{Step: measured, Rate: rate})
	return err
}
