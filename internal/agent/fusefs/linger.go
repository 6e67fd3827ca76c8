package fusefs

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	// lingerFor is how long a worker watches for the next request before it sleeps.
	lingerFor = 200 * time.Microsecond
	// loadLifetime is how long one look at the machine's load is good for.
	loadLifetime = 20 * time.Millisecond
)

// lingerer saves waking a worker for each request of a job that asks for one thing
// after another. Waking an idle core takes longer than most answers do. On a busy
// machine no core sleeps, and lingering would take the job's own time.
type lingerer struct {
	looked time.Time
	quiet  bool
}

// linger repeats try for a moment, if cores are to spare, and reports whether it
// succeeded. It isn't safe for concurrent use.
func (l *lingerer) linger(try func() bool) bool {
	start := time.Now()
	if start.Sub(l.looked) > loadLifetime {
		load, _ := os.ReadFile("/proc/loadavg")
		l.looked, l.quiet = start, quiet(string(load), runtime.GOMAXPROCS(0))
	}
	for l.quiet && time.Since(start) < lingerFor {
		if try() {
			return true
		}
	}
	return false
}

// quiet reports whether a line of /proc/loadavg leaves three cores in four idle.
func quiet(load string, cores int) bool {
	var average float64
	var running int
	_, err := fmt.Sscanf(load, "%f %f %f %d/", &average, &average, &average, &running)
	return err == nil && running <= cores/4
}
