package breakdown

import (
	"context"
	"maps"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
)

// Sample is what machines did in a stretch of time. CPU is in hundredths of a second. User, System,
// Idle and Steal are of the cores that the burst may use, and add up to those.
type Sample struct {
	Millis int64 `json:"millis"` // its length

	User   int64 `json:"user"`
	System int64 `json:"system"` // with interrupts
	Idle   int64 `json:"idle"`   // with waits for the disk
	Steal  int64 `json:"steal"`
	// Daemons are farsnap's processes, and Lab those with the readers.
	Daemons int64 `json:"farsnap"`
	Lab     int64 `json:"lab"`
	// Kinds divides those by kind of process, where one machine has all roles.
	Kinds map[string]int64 `json:"by_kind,omitempty"`

	DiskMillis int64 `json:"disk_busy_millis"` // of the busiest disk
	In         int64 `json:"bytes_in"`
	Out        int64 `json:"bytes_out"`
}

// Plus returns s + times × o.
func (s Sample) Plus(times float64, o Sample) Sample {
	add := func(a, b int64) int64 { return a + int64(times*float64(b)) }
	kinds := map[string]int64{}
	maps.Copy(kinds, s.Kinds)
	for kind, cpu := range o.Kinds {
		kinds[kind] = add(kinds[kind], cpu)
	}
	return Sample{
		add(s.Millis, o.Millis), add(s.User, o.User), add(s.System, o.System), add(s.Idle, o.Idle), add(s.Steal, o.Steal),
		add(s.Daemons, o.Daemons), add(s.Lab, o.Lab), kinds, add(s.DiskMillis, o.DiskMillis), add(s.In, o.In), add(s.Out, o.Out),
	}
}

func (s Sample) allCPU() int64 { return s.User + s.System + s.Idle + s.Steal }

// Percent returns a CPU time as a part of all cores'.
func (s Sample) Percent(cpu int64) int64 { return percent(float64(cpu), float64(s.allCPU())) }

func percent(part, all float64) int64 {
	if all <= 0 {
		return 0
	}
	return int64(100*part/all + 0.5)
}

// Ticks turns CPU seconds into a sample's unit.
func Ticks(seconds float64) int64 { return int64(seconds*100 + 0.5) }

// Measure returns a sample for each interval from start until ctx ends. The last is shorter.
// own fills in the running totals of processes and traffic. After an error there are no samples.
func Measure(ctx context.Context, start time.Time, interval time.Duration, own func(*Sample) error) (samples []Sample, _ error) {
	monitor.Sleep(ctx, time.Until(start))
	last, err := read(start, own)
	last.Millis = 0 // However late it woke, the samples' times count from the start.
	for more := true; more && err == nil; {
		more = monitor.Sleep(ctx, time.Until(start.Add(time.Duration(len(samples)+1)*interval)))
		var now totals
		if now, err = read(start, own); err == nil {
			samples, last = append(samples, now.since(last)), now
		}
	}
	if err != nil {
		return nil, err
	}
	return samples, nil
}

// totals are counters as they stand.
type totals struct {
	Sample
	disks map[string]int64 // busy milliseconds
}

func (r totals) since(last totals) Sample {
	s := r.Plus(-1, last.Sample)
	for name, busy := range r.disks {
		if before, known := last.disks[name]; known {
			s.DiskMillis = max(s.DiskMillis, min(busy-before, s.Millis))
		}
	}
	return s
}

func read(start time.Time, own func(*Sample) error) (r totals, err error) {
	r.Millis = time.Since(start).Milliseconds()
	if err := readCores(&r.Sample); err != nil {
		return r, err
	}
	if r.disks, err = readDisks(); err != nil {
		return r, err
	}
	return r, own(&r.Sample)
}

func readCores(s *Sample) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, err := proc.Stat()
	if err != nil {
		return err
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core, cpu := range stat.CPU {
		if allowed.IsSet(int(core)) {
			s.User += Ticks(cpu.User + cpu.Nice)
			s.System += Ticks(cpu.System + cpu.IRQ + cpu.SoftIRQ)
			s.Idle += Ticks(cpu.Idle + cpu.Iowait)
			s.Steal += Ticks(cpu.Steal)
		}
	}
	return nil
}

func readDisks() (map[string]int64, error) {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	all, err := devices.ProcDiskstats()
	busy := map[string]int64{}
	for _, disk := range all {
		busy[disk.DeviceName] = int64(disk.IOsTotalTicks)
	}
	return busy, err
}

// Machine is one machine's burst.
type Machine struct {
	Host string `json:"host"`
	Role string `json:"role"`
	// Samples follow each other from the start. There are none if its counters are missing.
	Samples []Sample `json:"seconds"`
	// Received is what it can take a second in plain TCP, or zero if that isn't known.
	Received float64 `json:"plain_tcp_bytes_per_second,omitzero"`
}

// Between adds up what it did between two moments, in seconds from the start.
func (m *Machine) Between(from, to float64) (sum Sample) {
	var began float64
	for _, s := range m.Samples {
		length := float64(s.Millis) / 1e3
		if overlap := min(began+length, to) - max(began, from); overlap > 0 {
			sum = sum.Plus(min(overlap/length+1e-9, 1), s)
		}
		began += length
	}
	return sum
}
