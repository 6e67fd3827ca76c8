package breakdown

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab/workload"
)

var half = Sample{Millis: 1000, User: 150, System: 50, Idle: 200, DiskMillis: 100, Out: 5e6}

// even returns 20 workers on a machine each. The last two lose 6 s on the shared files.
func even() Run {
	r := Run{Report: &workload.Report{Plan: workload.Plan{Workers: 20}, Stopped: 16}, HostOf: func(worker int) string { return fmt.Sprint("m", worker) }}
	for worker := range r.Workers {
		seconds := []float64{0, 1, 3, 8, 10}
		if worker >= 18 {
			seconds = []float64{0, 1, 3, 14, 16}
		}
		r.Each = append(r.Each, workload.WorkerResult{Worker: worker, Seconds: seconds, Listed: 1000})
		r.Machines = append(r.Machines, Machine{Host: r.HostOf(worker), Role: "worker", Samples: slices.Repeat([]Sample{half}, 16), Received: 1e8})
	}
	return r
}

func TestTheTableStopsAtTheNinetyPercentAndLeavesOutMissingCounters(t *testing.T) {
	r := even()
	r.Machines[3].Samples = nil
	for _, m := range r.Machines[4:] {
		m.Samples[12] = Sample{Millis: 1000, User: 400}
	}
	table := Make(r)
	assert.Equal(t, Phase{"Ready", 10, 10, 16}, table.Phases[3])
	assert.EqualValues(t, 6, table.Tail)
	assert.Equal(t, []Role{{Name: "worker", Machines: 19, Computing: 50, Idle: 50, DiskBusy: 10, Sent: 5e6, Kinds: map[string]int64{}}}, table.Roles)
	assert.Equal(t, []Wait{{"the pin", 10}, {"listings", 20}, {"the shared files", 52}, {"a first read", 18}}, table.Waits)
	var text strings.Builder
	table.Print(&text)
	assert.Contains(t, text.String(), "counters are missing: m3.")
}

func TestWhyTheLastWereLast(t *testing.T) {
	use := func(s Sample) func(*workload.WorkerResult, *Machine) {
		return func(_ *workload.WorkerResult, m *Machine) { m.Samples = slices.Repeat([]Sample{s}, 16) }
	}
	for _, c := range []struct {
		cause  string
		change func(*workload.WorkerResult, *Machine)
	}{
		{Waiting, use(half)},
		{FullCores, use(Sample{Millis: 1000, User: 400})},
		{SlowerMachine, use(Sample{Millis: 1000, User: 200, Steal: 200})},
		{SlowerMachine, func(_ *workload.WorkerResult, m *Machine) { m.Received = 1e7 }},
		{MoreWork, func(w *workload.WorkerResult, _ *Machine) { w.Seconds[2], w.Listed = 9, 4000 }},
		{Fault, func(w *workload.WorkerResult, _ *Machine) { w.Seconds = nil }},
	} {
		r := even()
		for worker := 18; worker < 20; worker++ {
			c.change(&r.Each[worker], &r.Machines[worker])
		}
		table := Make(r)
		assert.Equal(t, c.cause, table.Last.Cause)
		_, err := json.Marshal(table)
		require.NoError(t, err)
	}
}

func TestARunThatNeverGotReadyHasATable(t *testing.T) {
	r := even()
	for i := range r.Each {
		r.Each[i].Seconds = r.Each[i].Seconds[:3]
	}
	r.ReadyP99 = workload.Seconds(math.Inf(1))
	table := Make(r)
	assert.EqualValues(t, 16, table.Until)
	assert.Equal(t, Wait{"the shared files", 81}, table.Waits[2])
	_, err := json.Marshal(table)
	require.NoError(t, err)
}

// These were counted by hand in journal/storm.md.
func TestLimits(t *testing.T) {
	for _, c := range []struct {
		workers, each int
		link, worker  float64
		limit         float64
	}{{1500, 8, 456e6, 180e6, 16}, {185, 1, 279e6, 180e6, 5.8}, {1500, 1, 1250e6, 1250e6, 6.4}} {
		r := even()
		r.Workers, r.SharedSetBytes = c.workers, 700e6
		r.Hardware = &Hardware{Opening: 0.9, Link: c.link, Worker: c.worker, Each: c.each, Cores: 4}
		assert.InDelta(t, c.limit, float64(r.limit().Seconds), 0.15)
	}
}
