package workload

import (
	"context"
	"errors"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
)

// Streams is the workload after the start: jobs of one worker, which come and go. Each
// lists a share of a slice, and then streams its large files in an order of its own.
type Streams struct {
	group *Group
	pace  float64 // bytes a second

	mu     sync.Mutex
	reads  []float64
	starts []float64
	bytes  int64
}

// Period is what the jobs of Streams saw in some time. A wait counts when it ends.
type Period struct {
	ReadBytes int64 `json:"read_bytes"`
	// Read has the calls for 256 KiB. Start runs from a job's launch to its first such read's end.
	Read    Times `json:"read"`
	Start   Times `json:"start"`
	Started int   `json:"jobs_started"`
}

// NewStreams prepares jobs that each read at most pace bytes a second. Without such a bound,
// those whose files are hydrated would take all the cores.
func NewStreams(plan Plan, pace float64) (*Streams, error) {
	plan.Workers, plan.Threads = maxWorkers, 1
	model, err := plan.Model()
	if err != nil {
		return nil, err
	}
	return &Streams{group: &Group{plan: plan, model: model, slices: plan.slices(model)}, pace: pace}, nil
}

// Run runs a job that was launched at a time, until it has read all or ctx ends. It calls
// waited with each wait.
func (s *Streams) Run(ctx context.Context, job int, view *View, launch time.Time, waited func(what string, since time.Time)) error {
	truth, err := s.group.truthOf(view)
	if err != nil {
		return err
	}
	w := &worker{group: s.group, number: job}
	check := &checker{view: view, tree: truth.tree, read: &w.read}
	large, err := w.list(ctx, check, s.group.slices[job%len(s.group.slices)].Shares[0], nil)
	if err == nil {
		err = check.touch(large[0].path) // See readShared.
	}
	waited("pin and listing", launch)
	var counted int64
	for i := 0; err == nil && i < len(large); i++ {
		asked := time.Now()
		err = check.file(ctx, large[i].path, &large[i].want, func(int64) {
			n := w.read.Load() - counted
			s.note(n, time.Since(asked), counted == 0, launch)
			waited(large[i].path, asked)
			counted += n
			monitor.Sleep(ctx, time.Duration(float64(n)/s.pace*float64(time.Second)))
			asked = time.Now()
		})
	}
	if errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

func (s *Streams) note(bytes int64, wait time.Duration, first bool, launch time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes, s.reads = s.bytes+bytes, append(s.reads, wait.Seconds())
	if first {
		s.starts = append(s.starts, time.Since(launch).Seconds())
	}
}

// Take returns what happened since it was last called.
func (s *Streams) Take() Period {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := Period{ReadBytes: s.bytes, Read: summarize(s.reads), Start: summarize(s.starts), Started: len(s.starts)}
	s.bytes, s.reads, s.starts = 0, nil, nil
	return p
}
