package listing

import (
	"hash/maphash"
	"sync"

	"farsnap/internal/base/lru"
)

const (
	// itemOverhead is about what the cache spends on an item, beside its contents.
	itemOverhead = 400
	// shardCount spreads the locking: one reply may take thousands of pages.
	shardCount = 64
)

// cache keeps up to a number of bytes, and loads each item once however many ask. A key
// never names two values, so nothing is invalidated.
type cache[K comparable, V any] struct {
	seed   maphash.Seed
	shards [shardCount]shard[K, V]
}

type shard[K comparable, V any] struct {
	mu      sync.Mutex
	items   *lru.Sized[K, *item[V]]
	loading map[K]*item[V]
	limit   int64
}

type item[V any] struct {
	ready sync.WaitGroup
	value V
	size  int64
	err   error
}

func newCache[K comparable, V any](limit int64) *cache[K, V] {
	c := &cache[K, V]{seed: maphash.MakeSeed()}
	for i := range c.shards {
		items := lru.NewSized[K](func(it *item[V]) int64 { return it.size })
		c.shards[i] = shard[K, V]{items: items, loading: map[K]*item[V]{}, limit: limit / shardCount}
	}
	return c
}

// get returns an item. A load reads only the local disk and takes no context, so
// one caller's leaving can't fail the others. Errors aren't kept.
func (c *cache[K, V]) get(key K, load func(K) (value V, size int, err error)) (V, error) {
	return c.shard(key).get(key, load)
}

// cached returns an item if it is there, without waiting for a load.
func (c *cache[K, V]) cached(key K) (value V, ok bool) {
	shard := c.shard(key)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if it, ok := shard.items.Get(key); ok {
		return it.value, true
	}
	return value, false
}

func (c *cache[K, V]) shard(key K) *shard[K, V] {
	return &c.shards[maphash.Comparable(c.seed, key)%shardCount]
}

func (c *shard[K, V]) get(key K, load func(K) (V, int, error)) (V, error) {
	c.mu.Lock()
	it, ok := c.items.Get(key)
	if !ok {
		it, ok = c.loading[key]
	}
	if ok {
		c.mu.Unlock()
		it.ready.Wait()
		return it.value, it.err
	}
	it = &item[V]{}
	it.ready.Add(1)
	defer it.ready.Done()
	c.loading[key] = it
	c.mu.Unlock()

	var size int
	it.value, size, it.err = load(key)
	it.size = int64(size + itemOverhead)

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loading, key)
	if it.err == nil {
		c.items.Add(key, it)
		c.items.Trim(c.limit)
	}
	return it.value, it.err
}
