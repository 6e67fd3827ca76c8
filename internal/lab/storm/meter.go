package storm

import (
	"context"
	"fmt"
	"maps"
	"net"
	"time"

	"github.com/prometheus/procfs"

	"farsnap/internal/lab"
	"farsnap/internal/lab/breakdown"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// meter reads this machine's counters.
type meter struct {
	daemons burst.Meter
	proc    procfs.FS
	// device has the machine's address. A tunnel's bytes would count twice on all devices.
	device string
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
	m, ip := &meter{daemons: burst.Meter{Cluster: cluster, Used: burst.Usages{}}, proc: proc}, local.(*net.TCPAddr).IP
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

// run returns a sample for each second from start until ctx ends, and what each process took in that time.
func (m *meter) run(ctx context.Context, start time.Time) ([]breakdown.Sample, burst.Usages, error) {
	m.daemons.Update() // The first look for processes is off the clock.
	var before burst.Usages
	samples, err := breakdown.Measure(ctx, start, time.Second, func(s *breakdown.Sample) error {
		s.Daemons, s.Lab = m.daemons.Update(), breakdown.Ticks(workload.OwnUsage().CPUSeconds)
		if before == nil {
			before = maps.Clone(m.daemons.Used)
		}
		devices, err := m.proc.NetDev()
		s.In, s.Out = int64(devices[m.device].RxBytes), int64(devices[m.device].TxBytes)
		return err
	})
	used := m.daemons.Used
	used.Update(burst.FindProcesses(m.daemons.Cluster))
	for name, usage := range used {
		usage.CPUSeconds -= before[name].CPUSeconds
		usage.InputBytes -= before[name].InputBytes
		used[name] = usage
	}
	return samples, used, err
}
