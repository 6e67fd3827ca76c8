package burst

import (
	"maps"
	"strings"

	"github.com/prometheus/procfs"

	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
)

// Usages has what each of a lab's processes has taken since it started, by name.
type Usages map[string]workload.Usage

// Processes maps process ids to names in a lab. A child has its parent's name.
type Processes map[int]string

// FindProcesses returns the lab's processes with their children, such as an agent's
// helpers. It looks at every process of the machine.
func FindProcesses(cluster *lab.Cluster) Processes {
	names, _ := cluster.Names(lab.All)
	own := Processes{}
	for _, name := range names {
		if pid := cluster.PID(name); pid != 0 {
			own[pid] = name
		}
	}
	found := maps.Clone(own)
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && own[stat.PPID] != "" {
			found[p.PID] = own[stat.PPID]
		}
	}
	return found
}

// Update measures the processes. For a name that has lost one, it keeps the last figures.
func (u Usages) Update(processes Processes) {
	fresh := Usages{}
	for pid, name := range processes {
		p, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		// One that goes just now has zeros.
		stat, _ := p.Stat()
		status, _ := p.NewStatus()
		io, _ := p.IO()
		ended := float64(stat.CUTime+stat.CSTime) / 100 // its children's
		fresh[name] = fresh[name].Add(workload.Usage{PeakBytes: int64(status.VmHWM), CPUSeconds: stat.CPUTime() + ended, InputBytes: int64(io.RChar)})
	}
	for name, usage := range fresh {
		usage.Processes = 1
		if usage.CPUSeconds >= u[name].CPUSeconds {
			u[name] = usage
		}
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
