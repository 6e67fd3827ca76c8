package slurm

import (
	"context"
	"slices"

	"farsnap/internal/base/monitor"
)

// turns takes each user's jobs one after another. Users don't wait for each other.
type turns struct {
	mu     monitor.Monitor
	queues map[uint32][]*tended // the first of each is under way
}

// turn is a place in a user's queue. It must be left.
type turn struct {
	*turns
	job *tended
}

func (t *turns) join(job *tended) turn {
	t.mu.Update(func() {
		if t.queues == nil {
			t.queues = map[uint32][]*tended{}
		}
		t.queues[job.uid] = append(t.queues[job.uid], job)
	})
	return turn{t, job}
}

// take runs work once the job is first, and leaves.
func (t turn) take(ctx context.Context, work func() error) error {
	defer t.leave()
	if !t.mu.Await(ctx, func() bool { return t.queues[t.job.uid][0] == t.job }) {
		return ctx.Err()
	}
	return work()
}

func (t turn) leave() {
	t.mu.Update(func() {
		uid := t.job.uid
		if t.queues[uid] = slices.DeleteFunc(t.queues[uid], func(job *tended) bool { return job == t.job }); len(t.queues[uid]) == 0 {
			delete(t.queues, uid)
		}
	})
}
