package view

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// newLRU returns a cache of at most n items, which isn't safe for concurrent use.
func newLRU[K comparable, V any](n int, evicted func(K, V)) *simplelru.LRU[K, V] {
	cache, err := simplelru.NewLRU(n, evicted)
	if err != nil {
		panic(err) // Only a size below one is refused.
	}
	return cache
}

// shelf is an LRU list that knows the size of what it holds. Its owner decides
// when to evict.
type shelf[K comparable, V interface{ size() int64 }] struct {
	*simplelru.LRU[K, V]
	bytes int64
}

func newShelf[K comparable, V interface{ size() int64 }]() *shelf[K, V] {
	s := &shelf[K, V]{}
	s.LRU = newLRU(math.MaxInt, func(_ K, value V) { s.bytes -= value.size() })
	return s
}

func (s *shelf[K, V]) put(key K, value V) {
	s.Remove(key)
	s.Add(key, value)
	s.bytes += value.size()
}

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

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
