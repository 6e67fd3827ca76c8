package burst

import (
	"context"
	"fmt"
	"io"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/workload"
)

// Work runs a team with no word from the other machines of its burst. Since it
// can't know when those are ready, it goes on until `stream` after the start, and
// beyond that until its own workers are ready or `timeout` has passed. A result
// may come with an error from cleaning up.
func (t *Team) Work(ctx context.Context, start time.Time, stream, timeout time.Duration, progress io.Writer) (*workload.Result, error) {
	group, err := t.Group()
	if err != nil {
		return nil, err
	}
	if late := time.Since(start); late > timeout {
		return nil, fmt.Errorf("the start was %v ago; give a time a little ahead", late.Round(time.Second))
	}
	ctx, stop := context.WithDeadline(ctx, start.Add(timeout))
	defer stop()
	go func() {
		defer stop()
		show := NewTicker(progress, start)
		for monitor.Sleep(ctx, pollInterval) {
			p := group.Progress()
			show(p)
			if p.Settled() == t.Count && time.Since(start) >= stream {
				return
			}
		}
	}()
	result, err := group.Run(ctx, start)
	return &result, err
}

// pollInterval is how often progress is taken.
const pollInterval = 100 * time.Millisecond

// NewTicker returns what prints progress, once a second at first and ever more
// rarely.
func NewTicker(w io.Writer, start time.Time) func(workload.Progress) {
	next := time.Second
	return func(p workload.Progress) {
		if now := time.Since(start); now >= next {
			fmt.Fprintf(w, "%5.0f s  %v\n", now.Seconds(), p)
			next = now.Truncate(time.Second) + max(time.Second, now/20)
		}
	}
}
