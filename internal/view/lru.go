package view

import (
	"math"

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
