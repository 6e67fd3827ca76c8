// Package workload is the workers' side of the burst-start benchmark. A worker
// joins its job's pin, lists its share of a slice, reads the shared set and starts
// to stream, through any fs.FS, and checks every answer against the synthetic
// model. Workers need no contact with each other: a Plan determines what each
// does, and Merge turns their results into a Report.
//
// The k-th most popular slice has 1/k of the first one's chance, and is listed one directory
// at a time. All workers read the shared set in one shuffled order, in which half of the files
// follow one in the same directory, with a failed lookup before each. So that jobs pin both
// sides of the diff, one job in 20 launches only once it is applied, and is timed from then.
// A failed worker makes its job infinitely late. Below 100 jobs, p99 is the slowest job.
//
// The variants differ like this, and the last three have no diff and no other steps:
//
//	mixed       30 programs of uneven popularity share their first 40%, and every third has
//	            8 threads. Once ready, every other job reads 4,096 small files at random.
//	similar     Mixed, but each program reads its own copy of the environment, which has
//	            another owner, and 87% of the others' bytes.
//	again       The burst that counts follows an earlier one, a million other small reads,
//	            and a restart of all daemons.
//	faults      A quarter of the way in, a store, the leading catalog node and the agent
//	            furthest ahead are killed. Of other agents, 1% each are killed, paused and
//	            slowed tenfold. Jobs that lose a worker aren't timed.
//	epochs      Once ready, each job reads the start of its slice three times, with 8 threads a worker,
//	            and deals the files out anew each time. The page cache keeps none of them.
//	crowd       Workers read only the largest package, a tenth of the shared set, and stop once
//	            ready. So many fit a machine, and each does the same work at any number.
//	checkpoint  Every worker maps and reads one incompressible file of 1 GB.
//	real        Every worker imports numpy, scipy, pandas, scikit-learn and matplotlib.
//	shard       Each worker reads a random 1/32 of a hydrated slice's small files. The figure
//	            is bytes taken in over bytes read.
package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"farsnap/internal/lab/synthetic"
)

const (
	// jobWorkers is the size of each job but perhaps the last.
	jobWorkers = synthetic.Shares
	// followerEvery is how many jobs there are to each one that waits for the diff.
	followerEvery = 20
	maxWorkers    = 100_000
	maxThreads    = 1024
)

// Plan is what all workers of a run agree on.
type Plan struct {
	Files   int64         `json:"files"`
	Seed    uint64        `json:"seed"`
	Workers int           `json:"workers"`
	Threads int           `json:"threads"` // that read the shared set
	Spread  time.Duration `json:"spread_nanos"`
	// DiffSnapshot is the number of the snapshot that is shipped during the run, or
	// zero if there is none.
	DiffSnapshot uint64 `json:"diff_snapshot"`
	// Diff is how many files that snapshot changes, if known.
	Diff int64 `json:"diff_files"`
	// MaxSize is set for a tree that was written to a real file system. Such a
	// snapshot's UUID says nothing, so its number decides on which side of the diff
	// it is.
	MaxSize int64 `json:"max_size_bytes"`
	// Appends is the synthetic source's setting of that name.
	Appends bool `json:"appends,omitempty"`

	Variant Variant `json:"variant,omitempty"`
	// Draw varies the jobs' choices on one namespace: slices, programs and files.
	Draw uint64 `json:"draw,omitempty"`
	// CheckpointSize is about the size of the Checkpoint variant's file.
	CheckpointSize int64 `json:"checkpoint_bytes,omitempty"`
	// EpochSize is about how much of its slice each job of the Epochs variant reads.
	EpochSize int64 `json:"epoch_bytes,omitempty"`
	// OtherReads is how many small files are read between the Again variant's bursts.
	OtherReads int64 `json:"other_reads,omitempty"`
	// Env is the Real variant's Python environment on the local disk, and Script is
	// what the workers run with it.
	Env    string `json:"env,omitempty"`
	Script string `json:"script,omitempty"`
}

// Model checks the plan and lays out its namespace.
func (p Plan) Model() (*synthetic.Model, error) {
	switch {
	case p.Workers < 1 || p.Workers > maxWorkers:
		return nil, fmt.Errorf("a burst can't have %d workers; choose from 1 to %d", p.Workers, maxWorkers)
	case p.Threads < 1 || p.Threads > maxThreads:
		return nil, fmt.Errorf("a worker can't have %d threads; choose from 1 to %d", p.Threads, maxThreads)
	case p.Spread < 0 || p.Diff < 0:
		return nil, errors.New("neither the spread nor the diff can be negative; give zero for none")
	case p.Variant == Epochs && p.EpochSize < 1e6:
		return nil, errors.New("an epoch needs at least 1 MB; raise --epoch-size")
	case p.MaxSize != 0 && p.MaxSize <= readyBytes:
		return nil, errors.New("workers need files of more than 4 MiB; allow a larger size")
	}
	return synthetic.New(synthetic.Spec{Files: p.Files, Seed: p.Seed, MaxSize: p.MaxSize, Appends: p.Appends, Similar: p.Variant == Similar})
}

// Jobs returns the number of jobs.
func (p Plan) Jobs() int { return (p.Workers + jobWorkers - 1) / jobWorkers }

// JobOf returns a worker's job.
func JobOf(worker int) int { return worker / jobWorkers }

// PinName returns the name of a job's pin in the run that starts at start.
func PinName(start time.Time, job int) string {
	return fmt.Sprintf("burst-%d-%d", start.UnixMilli(), job)
}

// launch returns how long after the start a job launches.
func (p Plan) launch(job int) time.Duration {
	return p.Spread / time.Duration(p.Jobs()) * time.Duration(job)
}

// follows reports whether a job launches only once the diff is applied. Without
// such jobs, all that launch at once would pin the older side.
func (p Plan) follows(job int) bool { return p.DiffSnapshot != 0 && job%followerEvery == 1 }

// slices returns each job's slice.
func (p Plan) slices(m *synthetic.Model) []synthetic.Slice {
	all := m.Slices()
	random := p.random(0)
	byPopularity := random.Perm(len(all))
	chosen := make([]synthetic.Slice, p.Jobs())
	for job, k := range p.ranks(random, len(all)) {
		chosen[job] = all[byPopularity[k]]
	}
	return chosen
}

// programs returns each job's program.
func (p Plan) programs() []int { return p.ranks(p.random(1<<63), mixedPrograms) }

// Environments returns how many the jobs read.
func (p Plan) Environments() int {
	if p.Variant != Similar {
		return 1
	}
	return len(slices.Compact(slices.Sorted(slices.Values(p.programs()))))
}

func (p Plan) random(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(p.Seed+p.Draw<<32, stream))
}

// ranks draws one of n ranks for each job. The k-th has 1/k of the first one's chance.
func (p Plan) ranks(random *rand.Rand, n int) []int {
	totals, total := make([]float64, n), 0.0
	for k := range totals {
		total += 1 / float64(k+1)
		totals[k] = total
	}
	chosen := make([]int, p.Jobs())
	for job := range chosen {
		chosen[job] = sort.SearchFloat64s(totals, random.Float64()*total)
	}
	return chosen
}
