package listing

import (
	"hash/maphash"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
)

var loads = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_listing_loads_total", Help: "Pages and subtree sizes that were not cached, and were read from the catalog.",
})

const (
	// itemOverhead is about what the cache spends on an item, beside its contents.
	itemOverhead = 400
	// shardCount spreads the locking: one reply may take thousands of pages.
	shardCount = 64
)

// place names a page, or with an empty `after` a directory. What a snapshot has
// there never changes, so nothing is ever invalidated.
type place struct {
	snapshot tree.Version
	dir      tree.Ino
	after    string
}

// cache keeps up to a number of bytes, and loads each item once however many ask.
type cache[V any] struct {
	seed   maphash.Seed
	shards [shardCount]shard[V]
}

type shard[V any] struct {
	mu      sync.Mutex
	items   *lru.Sized[place, *item[V]]
	loading map[place]*item[V]
	limit   int64
}

type item[V any] struct {
	ready sync.WaitGroup
	value V
	size  int64
	err   error
}

func newCache[V any](limit int64) *cache[V] {
	c := &cache[V]{seed: maphash.MakeSeed()}
	for i := range c.shards {
		items := lru.NewSized[place](func(it *item[V]) int64 { return it.size })
		c.shards[i] = shard[V]{items: items, loading: map[place]*item[V]{}, limit: limit / shardCount}
	}
	return c
}

// get returns an item. A load reads only the local disk and takes no context, so
// one caller's leaving can't fail the others. Errors aren't kept.
func (c *cache[V]) get(key place, load func(place) (value V, size int, err error)) (V, error) {
	return c.shards[maphash.Comparable(c.seed, key)%shardCount].get(key, load)
}

func (c *shard[V]) get(key place, load func(place) (V, int, error)) (V, error) {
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

	loads.Inc()
	var size int
	it.value, size, it.err = load(key)
	it.size = int64(size + len(key.after) + itemOverhead)

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loading, key)
	if it.err == nil {
		c.items.Add(key, it)
		c.items.Trim(c.limit)
	}
	return it.value, it.err
}
