package storm

import (
	"context"
	"fmt"
	"maps"
	"net"
	"time"

	"github.com/prometheus/procfs"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// Sample is what machines did in one second. CPU is in hundredths of a second. User,
// System, Idle and Steal are the whole machine's, and add up to its cores.
type Sample struct {
	User   int64 `json:"user"`
	System int64 `json:"system"` // with interrupts
	Idle   int64 `json:"idle"`   // with waits for the disk
	Steal  int64 `json:"steal"`
	// Daemons are farsnap's processes. Lab is this process, which has the readers.
	Daemons int64 `json:"farsnap"`
	Lab     int64 `json:"lab"`

	In  int64 `json:"bytes_in"`
	Out int64 `json:"bytes_out"`
}

// plus returns s + times × o.
func (s Sample) plus(times int64, o Sample) Sample {
	return Sample{
		s.User + times*o.User, s.System + times*o.System, s.Idle + times*o.Idle, s.Steal + times*o.Steal,
		s.Daemons + times*o.Daemons, s.Lab + times*o.Lab, s.In + times*o.In, s.Out + times*o.Out,
	}
}

// percent returns a CPU time as a part of all cores'.
func (s Sample) percent(cpu int64) int64 {
	all := max(s.User+s.System+s.Idle+s.Steal, 1)
	return (100*cpu + all/2) / all
}

// meter reads this machine's counters.
type meter struct {
	cluster *lab.Cluster
	proc    procfs.FS
	// device has the machine's address. A tunnel's bytes would count twice on all devices.
	device    string
	used      burst.Usages
	processes burst.Processes
}

func newMeter(cluster *lab.Cluster, local net.Addr) (*meter, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	m, ip := &meter{cluster: cluster, proc: proc, used: burst.Usages{}}, local.(*net.TCPAddr).IP
	for _, device := range devices {
		addresses, _ := device.Addrs() // A device that has just gone isn't ours.
		for _, address := range addresses {
			if own, ok := address.(*net.IPNet); ok && (own.IP.Equal(ip) || own.IP.IsLoopback() && ip.IsLoopback()) {
				m.device = device.Name
			}
		}
	}
	if m.device == "" {
		return nil, fmt.Errorf("no network device has the address %v, so its traffic can't be counted", ip)
	}
	return m, nil
}

// totals returns the counters since the machine started. One that can't be read is zero.
func (m *meter) totals() Sample {
	stat, _ := m.proc.Stat()
	devices, _ := m.proc.NetDev()
	m.used.Update(m.processes)
	var daemons float64
	for _, usage := range m.used {
		daemons += usage.CPUSeconds
	}
	cpu, ticks := stat.CPUTotal, func(seconds float64) int64 { return int64(seconds*100 + 0.5) }
	return Sample{
		User: ticks(cpu.User + cpu.Nice), System: ticks(cpu.System + cpu.IRQ + cpu.SoftIRQ), Idle: ticks(cpu.Idle + cpu.Iowait), Steal: ticks(cpu.Steal),
		Daemons: ticks(daemons), Lab: ticks(workload.OwnUsage().CPUSeconds),
		In: int64(devices[m.device].RxBytes), Out: int64(devices[m.device].TxBytes),
	}
}

// run returns a sample for each second from start until ctx ends, and what each process
// took in that time. The last sample is of part of a second.
func (m *meter) run(ctx context.Context, start time.Time) (samples []Sample, used burst.Usages) {
	m.processes = burst.FindProcesses(m.cluster)
	monitor.Sleep(ctx, time.Until(start))
	last := m.totals()
	before := maps.Clone(m.used)
	for more := true; more; {
		more = monitor.Sleep(ctx, time.Until(start.Add(time.Duration(len(samples)+1)*time.Second)))
		if !more || len(samples) == 2 { // By then, a mount has started any helpers.
			m.processes = burst.FindProcesses(m.cluster)
		}
		now := m.totals()
		samples, last = append(samples, now.plus(-1, last)), now
	}
	for name, usage := range m.used {
		usage.CPUSeconds -= before[name].CPUSeconds
		usage.InputBytes -= before[name].InputBytes
		m.used[name] = usage
	}
	return samples, m.used
}
