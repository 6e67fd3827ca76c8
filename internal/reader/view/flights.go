package view

import (
	"context"
	"sync"
)

// flights marks what is being fetched, so that others wait instead of asking too.
// A flight carries no result: its waiters look in the cache again, and fetch for
// themselves if it failed. So nobody fails because another was cancelled.
type flights[K comparable] struct {
	mu   sync.Mutex
	done map[K]chan struct{}
}

// begin returns nil if the caller now has the flight and must end it, and
// otherwise a channel that is closed when the flight ends.
func (f *flights[K]) begin(key K) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if done, flying := f.done[key]; flying {
		if done == nil {
			done = make(chan struct{})
			f.done[key] = done
		}
		return done
	}
	if f.done == nil {
		f.done = map[K]chan struct{}{}
	}
	f.done[key] = nil
	return nil
}

func (f *flights[K]) end(key K) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if done := f.done[key]; done != nil {
		close(done)
	}
	delete(f.done, key)
}

func (f *flights[K]) endAll(keys []K) {
	for _, key := range keys {
		f.end(key)
	}
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
