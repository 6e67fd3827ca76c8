package zfs

import (
	"context"
	"sync"

	"farsnap/internal/source/driver"
)

// workers hides the disks' latency, since each file that isn't cached is a read.
const workers = 16

// worker has what one goroutine at a time may use.
type worker struct {
	older  driver.Listing // nil in a scan
	batch  *driver.Batch
	buffer []byte
}

// workerGroup runs tasks on a few workers. It has no queue: with none idle, a task runs in its caller.
type workerGroup struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	all     []*worker // the first is the caller's
	idle    chan *worker
	running sync.WaitGroup
}

// do runs task, and now on w if no other worker is idle. Any task's error ends ctx, and comes from wait.
func (c *workerGroup) do(w *worker, task func(*worker) error) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	select {
	case other := <-c.idle:
		c.running.Go(func() {
			if err := task(other); err != nil {
				c.fail(err)
			}
			c.idle <- other
		})
		return nil
	default:
		return task(w)
	}
}

// wait ends a step, whose own error is err.
func (c *workerGroup) wait(err error) error {
	if err != nil {
		c.fail(err)
	}
	c.running.Wait()
	return context.Cause(c.ctx)
}
