package runner

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A runner saves a job's time, and no CPU. So it gains threads while cores idle, and loses them when none does.
const (
	// lookInterval is five of the ticks in which the kernel counts idle time, and glance two.
	lookInterval = 50 * time.Millisecond
	glance       = 20 * time.Millisecond
	// A look that is older than staleLook says nothing of now.
	staleLook = time.Second
	// Cores that were full are looked at less often, which costs them nothing.
	fullInterval = 4 * lookInterval
	// Even full cores idle now and then. So a machine has none to spare below leastIdle cores, or one in idleShare of them.
	// A wider margin would do harm: with fewer threads, each request costs the waking of two cores.
	leastIdle = 0.4
	idleShare = 32
	// In a crowd, one core in startShare must be spare before a runner starts, or goes on after full cores have
	// stopped it. Otherwise the crowd's runners would take every moment that its jobs wait for their front.
	startShare = 5
	// It must have been spare on average, over up to maxOwed.
	maxOwed = 5 * time.Second
	// tick is the unit of /proc/stat.
	tick = 0.01
)

// Cores measures how many of this process's cores are spare. The zero value is ready for use.
type Cores struct {
	// Always has enough count as spare, whatever the machine does.
	Always bool
	// Views is how many the machine has lately had, of any agent.
	Views atomic.Int64

	mu    sync.Mutex
	at    time.Time // of the last look
	idle  float64   // seconds, until then
	spare float64
	full  int // looks in a row that have found none
}

// Spare returns the number of spare cores, which is negative if they are full, and when that was measured.
func (c *Cores) Spare() (float64, time.Time) {
	if c.Always {
		return float64(maxThreads + runtime.NumCPU()), time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if age := time.Since(c.at); age > staleLook {
		c.look()
		time.Sleep(glance)
	} else if age < min(lookInterval*time.Duration(1+c.full/4), fullInterval) {
		return c.spare, c.at
	}
	c.look()
	return c.spare, c.at
}

func (c *Cores) look() {
	idle, cores := idleTime()
	now := time.Now()
	c.spare = (idle-c.idle)/now.Sub(c.at).Seconds() - max(leastIdle, cores/idleShare)
	c.at, c.idle = now, idle
	if c.full++; c.spare >= 0 {
		c.full = 0
	}
}

// idleTime returns the seconds for which this process's cores have idled. Without /proc they never do.
func idleTime() (idle, cores float64) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // After an error it has none.
	stat, _ := os.ReadFile("/proc/stat")
	// Package procfs took a twelfth of a following agent's CPU for this.
	for line := range strings.Lines(string(stat)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && allowed.IsSet(core) {
			halted, _ := strconv.Atoi(fields[4])
			waiting, _ := strconv.Atoi(fields[5]) // for a disk
			idle, cores = idle+float64(halted+waiting)*tick, cores+1
		}
	}
	return idle, cores
}

// pace is the number of a runner's threads that may work.
type pace struct {
	cores   *Cores
	looked  time.Time
	threads int
	// owed is the core-seconds by which the machine has fallen short of plenty, since full cores stopped the runner.
	owed float64
}

func (p *pace) next() int {
	if spare, at := p.cores.Spare(); at != p.looked {
		p.see(spare, min(at.Sub(p.looked), staleLook), plentyOf(runtime.NumCPU(), int(p.cores.Views.Load())))
		p.looked = at
	}
	return p.threads
}

// plentyOf returns the cores that must be spare. It falls to none where all views' runners together need only part of the machine.
func plentyOf(cores, views int) float64 { return float64(min(views*views/cores, cores/startShare)) }

// see follows one look at the cores. A thread keeps about one busy, with the agent's answers.
func (p *pace) see(spare float64, over time.Duration, plenty float64) {
	if p.threads == 0 {
		p.owed = min(max(p.owed+(plenty-spare)*over.Seconds(), 0), maxOwed.Seconds()*plenty)
	}
	switch {
	case spare < 0:
		p.threads /= 2
	case p.owed == 0 && spare >= plenty/2:
		p.threads = min(p.threads+int(spare+0.5), maxThreads)
	}
}

// Worth reports whether a new runner would get a thread.
func (c *Cores) Worth() bool { return (&pace{cores: c}).next() > 0 }
