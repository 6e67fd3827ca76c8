package zfs

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"farsnap/internal/model/tree"
)

// inoSet takes a few bits for each of a dense run of numbers. It is safe for concurrent use.
type inoSet struct {
	mu    sync.RWMutex
	words map[tree.Ino]uint64
}

func (s *inoSet) add(ino tree.Ino) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.words == nil {
		s.words = map[tree.Ino]uint64{}
	}
	s.words[ino/64] |= 1 << (ino % 64)
}

func (s *inoSet) has(ino tree.Ino) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.words[ino/64]&(1<<(ino%64)) != 0
}

// all yields, in order, those that were in the set at the call.
func (s *inoSet) all() iter.Seq[tree.Ino] {
	s.mu.RLock()
	words := maps.Clone(s.words)
	s.mu.RUnlock()
	return func(yield func(tree.Ino) bool) {
		for _, at := range slices.Sorted(maps.Keys(words)) {
			for word := words[at]; word != 0; word &= word - 1 {
				if !yield(at*64 + tree.Ino(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// chunks yields the sequence in slices of up to n.
func chunks[T any](all iter.Seq[T], n int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var chunk []T
		for item := range all {
			if chunk = append(chunk, item); len(chunk) == n {
				if !yield(chunk) {
					return
				}
				chunk = nil
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}
