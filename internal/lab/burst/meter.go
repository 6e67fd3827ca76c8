package burst

import (
	"context"
	"maps"
	"math/bits"
	"runtime"
	"time"

	"farsnap/internal/lab"
	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/workload"
)

const (
	sampleInterval = 250 * time.Millisecond
	// openingTrips is how many round trips it takes to join, list and earn a fill, where listings come from the same machine.
	openingTrips = 4.5
	thisMachine  = "this machine"
)

// Meter follows the CPU of a lab's processes.
type Meter struct {
	Cluster *lab.Cluster
	// Used has what they had taken at the last Update.
	Used Usages

	processes Processes
	updates   uint
}

// Update looks for new processes ever more rarely, since that is slow, and mounts start their helpers early.
func (m *Meter) Update() (cpu int64) {
	if bits.OnesCount(m.updates) <= 1 {
		m.processes = FindProcesses(m.Cluster)
	}
	m.updates++
	m.Used.Update(m.processes)
	return m.Used.ticks()
}

func (u Usages) ticks() (cpu int64) {
	for _, usage := range u {
		cpu += breakdown.Ticks(usage.CPUSeconds)
	}
	return cpu
}

// sample measures this machine until ctx ends. What it sends is what the link carries to the destination.
func (r *run) sample(ctx context.Context, start time.Time, workers children) ([]breakdown.Sample, error) {
	daemons, readers, teams := Meter{Cluster: r.cluster, Used: Usages{}}, Usages{}, Processes{}
	for _, c := range workers {
		teams[c.pid] = WorkerName(c.team.First)
	}
	return breakdown.Measure(ctx, start, sampleInterval, func(s *breakdown.Sample) error {
		readers.Update(teams)
		s.Daemons, s.Lab = daemons.Update(), readers.ticks()
		byKind := map[string]workload.Usage{}
		daemons.Used.AddTo(byKind)
		s.Kinds = map[string]int64{"readers": s.Lab}
		for kind := range maps.Keys(byKind) {
			s.Kinds[kind] = breakdown.Ticks(byKind[kind].CPUSeconds)
		}
		link, err := r.cluster.Link(context.WithoutCancel(ctx), lab.LinkStats)
		s.In, s.Out = link.BytesToSource, link.BytesToDestination
		return err
	})
}

func (r *run) breakDown(samples []breakdown.Sample) *breakdown.Table {
	return breakdown.Make(breakdown.Run{
		Report: r.report.Report, HostOf: func(int) string { return thisMachine },
		Machines: []breakdown.Machine{{Host: thisMachine, Role: "all roles", Samples: samples}},
		Hardware: &breakdown.Hardware{
			Opening: openingTrips * time.Duration(r.Lab.RTT).Seconds(), Link: float64(r.Lab.Rate),
			Each: r.Plan.Workers, Cores: runtime.NumCPU(), Hydrated: r.Keep || r.Warm,
		},
	})
}
