package extsort

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// leastRadixSlots is how many slots it takes for a radix pass to beat comparing.
const leastRadixSlots = 32

// sort orders slots by key, in place. Their keys agree on the first `depth`
// bytes, taking missing ones for zero, and their heads have the bytes after those.
func (b *Buffer) sort(slots []slot, depth int) {
	if len(slots) < leastRadixSlots {
		slices.SortFunc(slots, b.compare)
		return
	}
	var differ head
	for _, s := range slots {
		differ.hi, differ.lo = differ.hi|(s.hi^slots[0].hi), differ.lo|(s.lo^slots[0].lo)
	}
	switch {
	case differ != head{}:
		start := 0
		for _, end := range distribute(slots, differ) {
			if end-start > 1 {
				b.sort(slots[start:end], depth)
			}
			start = end
		}
	case b.advance(slots, depth+headBytes):
		b.sort(slots, depth+headBytes)
	default:
		slices.SortFunc(slots, b.compare)
	}
}

func (b *Buffer) key(s slot) []byte {
	key, _, _, _ := cut(b.data[s.offset:])
	return key
}

func (b *Buffer) compare(x, y slot) int {
	if x.hi != y.hi {
		return cmp.Compare(x.hi, y.hi)
	}
	if x.lo != y.lo {
		return cmp.Compare(x.lo, y.lo)
	}
	return bytes.Compare(b.key(x), b.key(y))
}

// advance moves the slots' heads to that depth, and reports whether any key
// goes so far.
func (b *Buffer) advance(slots []slot, depth int) (more bool) {
	for i := range slots {
		key := b.key(slots[i])
		slots[i].head, more = headOf(key[min(depth, len(key)):]), more || len(key) > depth
	}
	return more
}

// distribute groups slots by eight bits of their heads, from the first on which
// they differ. It returns where each group ends.
func distribute(slots []slot, differ head) (ends [256]int) {
	shift := max(bits.Len64(cmp.Or(differ.hi, differ.lo))-8, 0) & 63
	digit := func(s *slot) uint8 {
		if differ.hi != 0 {
			return uint8(s.hi >> shift)
		}
		return uint8(s.lo >> shift)
	}
	for i := range slots {
		ends[digit(&slots[i])]++
	}
	var next [256]int
	for d := 1; d < len(ends); d++ {
		next[d], ends[d] = ends[d-1], ends[d-1]+ends[d]
	}
	for d := range next {
		for next[d] < ends[d] {
			s := &slots[next[d]]
			home := digit(s)
			*s, slots[next[home]] = slots[next[home]], *s
			next[home]++
		}
	}
	return ends
}
