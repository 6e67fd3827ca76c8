package burst

import (
	"strings"

	"github.com/prometheus/procfs"

	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
)

// Usages has what each of a lab's processes has taken since it started, by name.
type Usages map[string]workload.Usage

// Update measures the processes that run, and keeps the last figures of the others.
// A process's CPU time includes that of its children, such as an agent's helpers.
func (u Usages) Update(cluster *lab.Cluster) {
	names, _ := cluster.Names(lab.All)
	byPID := map[int]string{}
	for _, name := range names {
		if pid := cluster.PID(name); pid != 0 {
			byPID[pid] = name
		}
	}
	fresh := Usages{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue // It has just gone.
		}
		usage := workload.Usage{CPUSeconds: stat.CPUTime()}
		name, own := byPID[stat.PID]
		if own {
			status, _ := p.NewStatus()
			io, _ := p.IO()
			usage.Processes, usage.PeakBytes, usage.InputBytes = 1, int64(status.VmHWM), int64(io.RChar)
		} else if name, own = byPID[stat.PPID]; !own {
			continue
		}
		fresh[name] = fresh[name].Add(usage)
	}
	for name, usage := range fresh {
		u[name] = usage
	}
}

// AddTo adds them up by kind of process.
func (u Usages) AddTo(byKind map[string]workload.Usage) {
	for name, usage := range u {
		kind := strings.Replace(lab.KindOf(name), "worker", "agent", 1)
		byKind[kind] = byKind[kind].Add(usage)
	}
}

// WorkerCPU returns the CPU seconds of one agent and its reader, on average. They
// include what the worker streamed while others weren't ready.
func WorkerCPU(r *workload.Report) float64 {
	if r.Mounts == 0 {
		return 0
	}
	return (r.Usage["agent"].CPUSeconds + r.Usage[workload.Mounts].CPUSeconds) / float64(r.Mounts)
}
