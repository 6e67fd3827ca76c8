package disk

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/rpc/pb"
)

const (
	// damageShown is how long a failed read stays a problem.
	damageShown = 10 * time.Minute

	// rowMemory is the most that the index takes for a block.
	rowMemory = 34
)

var (
	writtenBytes = counter("written_bytes", "Bytes written to this worker's disks.")
	evictedBytes = counter("evicted_bytes", "Bytes that made way for others.")
	passedBytes  = counter("passed_bytes", "Bytes left out because the disks were full of what running jobs use.")
	droppedBytes = counter("dropped_bytes", "Bytes left out because the disks were too slow, or failed.")
	failedReads  = counter("failed_reads", "Blocks that a disk couldn't read, or that failed their check.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_disk_cache_" + name + "_total", Help: help})
}

// Usage is how full a cache is.
type Usage struct {
	Bytes, Blocks int64
	// Room is what it may hold now. That is below its capacity if a disk is missing, or has too little free space.
	Room int64
}

// Usage doesn't touch a disk.
func (c *Cache) Usage() (u Usage) {
	if c == nil {
		return u
	}
	for _, d := range c.drives {
		if f := d.folder.Load(); f != nil {
			u = Usage{u.Bytes + f.used.Load(), u.Blocks + f.rows.Load(), u.Room + f.room.Load()}
		}
	}
	return u
}

// Memory returns the most that the cache takes of the heap, with the blocks that it now holds.
func (c *Cache) Memory() int64 {
	if c == nil {
		return 0
	}
	return rowMemory * c.Usage().Blocks
}

// Problems lists what is wrong with the disks, without touching them.
func (c *Cache) Problems() []*pb.Problem {
	if c == nil {
		return nil
	}
	problems := c.failures.List()
	for _, d := range c.drives {
		if d.watch.stuck() {
			problems = append(problems, &pb.Problem{What: fmt.Sprintf("the cache's disk at %q hasn't answered for over %v", d.dir, stuckLooks*watchInterval), Remedy: remedy})
		}
		if count, last := d.damage.lately(); count > 0 {
			problems = append(problems, &pb.Problem{
				What:   fmt.Sprintf("the cache's disk at %q has lost blocks, %d of late: %v", d.dir, count, last),
				Remedy: "jobs got them from the stores; if this goes on, root must replace that disk, or take it out of agent.disk.dirs",
			})
		}
	}
	return problems
}

// damage counts a drive's failed reads, until there have been none for damageShown.
type damage struct {
	mu    sync.Mutex
	count int
	last  error
	at    time.Time
}

func (d *damage) note(err error) {
	failedReads.Inc()
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.at) > damageShown {
		d.count = 0
	}
	d.count, d.last, d.at = d.count+1, err, time.Now()
}

func (d *damage) lately() (count int, last error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.at) > damageShown {
		return 0, nil
	}
	return d.count, d.last
}

func (d *damage) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count = 0
}
