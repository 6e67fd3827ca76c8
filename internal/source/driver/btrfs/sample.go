package btrfs

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// sampleSize bounds the extents whose references one measurement looks up. Up to
// that many, the sum is exact; beyond, its standard error is 1.6% of the bytes
// that were sampled from.
const sampleSize = 4096

// extent is some file data, or a tree leaf, that a held snapshot has and the next one lacks.
type extent struct {
	address uint64 // for a leaf, whose address isn't known, a hash that stands for it
	size    int64
	holder  uint64 // the snapshot's subvolume id
	leaf    bool
	written uint64 // a leaf's transaction
	rank    float64
}

// sample is a priority sample: an extent's rank is
// its size over a uniform number, and the highest ranks stay. That number is a
// hash of the address, so samples merge, and an extent seen twice counts once.
type sample []extent

func (s *sample) add(e extent) {
	var address [8]byte
	le.PutUint64(address[:], e.address)
	e.rank = float64(e.size) / (float64(xxh3.Hash(address[:])>>11+1) / (1 << 53))
	if *s = append(*s, e); len(*s) > 4*sampleSize {
		s.trim()
	}
}

func (s *sample) merge(other sample) {
	for _, e := range other {
		s.add(e)
	}
}

// trim keeps one more than sampleSize, since the next rank sets the weights.
func (s *sample) trim() {
	slices.SortFunc(*s, func(a, b extent) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.address, b.address)) })
	*s = slices.CompactFunc(*s, func(a, b extent) bool { return a.address == b.address })
	*s = (*s)[:min(len(*s), sampleSize+1)]
}

// weighted returns the extents, each with the size of all that it stands for.
func (s sample) weighted() []extent {
	s.trim()
	if len(s) <= sampleSize {
		return s
	}
	for i := range sampleSize {
		s[i].size = max(s[i].size, int64(s[sampleSize].rank))
	}
	return s[:sampleSize]
}
