// Package lru gives caches that drop what was used least recently, bounded by a count
// of items or by their bytes. Neither is safe for concurrent use.
package lru

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache is bounded by a count of items.
type Cache[K comparable, V any] = simplelru.LRU[K, V]

// New returns a cache of at most n items. It panics if n is below 1.
func New[K comparable, V any](n int) *Cache[K, V] {
	return newCache[K, V](n, nil)
}

func newCache[K comparable, V any](n int, dropped func(K, V)) *Cache[K, V] {
	c, err := simplelru.NewLRU(n, dropped)
	if err != nil {
		panic(err)
	}
	return c
}

// Sized counts the bytes of its values. Its owner bounds it, with Trim or RemoveOldest.
type Sized[K comparable, V any] struct {
	*Cache[K, V]
	size  func(V) int64
	bytes int64
}

// NewSized returns an empty cache. A value's size must not change while it is there.
func NewSized[K comparable, V any](size func(V) int64) *Sized[K, V] {
	s := &Sized[K, V]{size: size}
	s.Cache = newCache(math.MaxInt, func(_ K, value V) { s.bytes -= size(value) })
	return s
}

// Add makes value the most recently used, in place of any other that key has.
func (s *Sized[K, V]) Add(key K, value V) {
	s.Remove(key)
	s.Cache.Add(key, value)
	s.bytes += s.size(value)
}

// Bytes returns the sum of the values' sizes.
func (s *Sized[K, V]) Bytes() int64 { return s.bytes }

// Trim drops the least recently used values until the rest take at most limit bytes.
func (s *Sized[K, V]) Trim(limit int64) {
	for s.bytes > limit && s.Len() > 0 {
		s.RemoveOldest()
	}
}
