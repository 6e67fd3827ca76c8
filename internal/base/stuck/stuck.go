// Package stuck makes calls that may hang in the kernel, as on a dead file server or a frozen disk.
// Nothing can end such a call, so its caller leaves it behind.
package stuck

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrHung reports a call that was given up. It may still take effect.
var ErrHung = errors.New("doesn't answer")

// Calls are those that go to one disk or server.
type Calls struct {
	hung     error
	patience time.Duration
	slots    chan struct{}

	mu    sync.Mutex
	begun list.List // when each call that is under way began, oldest first
}

// New names what is called, for errors. At most limit calls are under way at once, counting those that
// were given up, since each keeps a thread.
func New(what string, patience time.Duration, limit int) *Calls {
	return &Calls{hung: fmt.Errorf("%s %w", what, ErrHung), patience: patience, slots: make(chan struct{}, limit)}
}

// Do returns call's error, or ErrHung once the patience has run out, or the cause of ctx's end.
// The call may then still be running, so it must use nothing that its caller goes on to change or free.
func (c *Calls) Do(ctx context.Context, call func() error) error {
	_, err := Get(ctx, c, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// Get is Do for a call with a result. One that comes too late is dropped.
func Get[T any](ctx context.Context, c *Calls, call func() (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.patience, c.hung)
	defer cancel()
	select {
	case c.slots <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	var err error
	done, end := make(chan struct{}), c.begin()
	go func() {
		defer close(done)
		defer end()
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (c *Calls) begin() (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.begun.PushBack(time.Now())
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.begun.Remove(call)
		<-c.slots
	}
}

// Hung is ErrHung for as long as a call has outlasted the patience, and otherwise nil.
func (c *Calls) Hung() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if oldest := c.begun.Front(); oldest != nil && time.Since(oldest.Value.(time.Time)) >= c.patience {
		return c.hung
	}
	return nil
}
