package slurm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/monitor"
)

const (
	arrivalInterval = 500 * time.Millisecond
	// restFactor keeps the looks at a long queue to a small part of the controller's time.
	restFactor = 10
)

// arrivals finds new batch jobs in the controller's state, which costs the controller nothing.
type arrivals struct {
	stateDir string
	known    map[uint64]bool
}

// await returns once a job has come that needs tending, or after the interval. It takes how long the last look at the queue took.
func (a *arrivals) await(ctx context.Context, interval, took time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	for monitor.Sleep(ctx, max(arrivalInterval, restFactor*took)) {
		began := time.Now()
		if a.any() {
			return
		}
		took = time.Since(began)
	}
}

// any reports whether a job that needs tending has come since the last call. What it misses, the interval finds.
func (a *arrivals) any() (found bool) {
	known := make(map[uint64]bool, len(a.known))
	for hash := 0; hash < 10 && a.stateDir != ""; hash++ {
		entries, _ := os.ReadDir(filepath.Join(a.stateDir, fmt.Sprint("hash.", hash)))
		for _, entry := range entries {
			id, err := strconv.ParseUint(strings.TrimPrefix(entry.Name(), "job."), 10, 32)
			if known[id] = err != nil || a.known[id]; !known[id] {
				env := readEnvironment(a.stateDir, id)
				known[id], found = env != nil, found || needsTending(env)
			}
		}
	}
	a.known = known
	return found
}
