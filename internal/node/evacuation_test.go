package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
)

// BenchmarkEvacuation has 300 jobs on 100 snapshots of 5 million files. It times the
// evacuation of them all, and then their move past a snapshot with many changes.
// Files are cut short, so that the link isn't what is measured.
func BenchmarkEvacuation(b *testing.B) {
	const snapshots, jobsEach = 100, 3
	c := plan(b, options{
		files: 5_000_000, rtt: 60 * time.Millisecond, capacity: 4 << 30, limit: time.Hour,
		history: append(slices.Repeat([]int64{10_000}, snapshots+1), 1_000_000),
	})
	c.fs.maxSize = 1000
	c.startAll()
	var jobs []*job
	inputs := c.fs.Model().Slices()
	for range snapshots {
		for range jobsEach {
			shares := inputs[len(jobs)%len(inputs)].Shares
			jobs = append(jobs, c.pinSubtree(fmt.Sprint("job-", len(jobs)), shares[len(jobs)/len(inputs)%len(shares)]))
		}
		c.snapshot()
	}
	stop(c.source)
	c.source.cfg.Source.HoldBudget = 1
	start(c.source)
	measure := func(name string, head tree.Snapshot) {
		began := time.Now()
		require.Eventually(b, func() bool { return len(c.fs.held()) == 1 && c.fs.held()[0] == head.UUID }, time.Hour, 10*time.Millisecond)
		b.ReportMetric(time.Since(began).Seconds(), name)
		b.Log(name, time.Since(began))
	}
	measure("evacuate-s", c.awaitHead(snapshots+2))
	measure("follow-s", c.snapshot())
	for _, j := range []*job{jobs[0], jobs[len(jobs)/2], jobs[len(jobs)-1]} {
		j.readAll()
	}
}
