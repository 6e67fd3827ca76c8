// Package monitor is a mutex whose users can wait, with a context, for a
// condition on the state that it guards.
package monitor

import (
	"context"
	"sync"
	"time"
)

// Monitor guards some state. The zero value is ready for use.
type Monitor struct {
	sync.Mutex
	changed chan struct{} // nil while nobody waits
}

// Update runs change under the lock, and wakes those who wait.
func (m *Monitor) Update(change func()) {
	m.Lock()
	defer m.Unlock()
	change()
	m.NotifyLocked()
}

// NotifyLocked wakes those who wait.
func (m *Monitor) NotifyLocked() {
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// Await runs ready under the lock, now and after each update, until it returns
// true or ctx ends. It reports which.
func (m *Monitor) Await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		m.Lock()
		if ready() {
			m.Unlock()
			return true
		}
		if m.changed == nil {
			m.changed = make(chan struct{})
		}
		changed := m.changed
		m.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// AwaitFor is Await with a time limit.
func (m *Monitor) AwaitFor(ctx context.Context, limit time.Duration, ready func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return m.Await(ctx, ready)
}

// Sleep waits for d or the end of ctx, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Signal wakes the goroutine that waits on c, now or when it next looks. C has room for one.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
