package disk

import (
	"sync"

	"farsnap/internal/model/evict"
)

// running counts each job's open views.
type running struct {
	mu    sync.Mutex
	views map[evict.Job]int
}

func (r *running) has(job evict.Job) bool { return r.add(job, 0) > 0 }

func (r *running) add(job evict.Job, views int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.views == nil {
		r.views = map[evict.Job]int{}
	}
	if r.views[job] += views; r.views[job] == 0 {
		delete(r.views, job)
	}
	return r.views[job]
}

// Begin says that a job has opened a view. The job runs until it has closed the last.
func (c *Cache) Begin(job evict.Job) (closed func()) {
	if c == nil {
		return func() {}
	}
	c.jobs.add(job, 1)
	return sync.OnceFunc(func() {
		if c.jobs.add(job, -1) == 0 {
			c.End(job)
		}
	})
}
