package control

import (
	"cmp"
	"iter"

	"github.com/zeebo/xxh3"
)

// A copy has so many pages that each has a pin or a name or two, even in the largest state. The
// live pins and the jobs' ties are spread over the first third, and the ended and spent names over the next.
// Each rule of `keep` has a page of the last third to itself, since it may have megabytes.
const (
	kindPages    = 1 << 16
	allPages     = 3 * kindPages
	chapterPages = 256
)

type page struct {
	data []byte // a pb.WitnessPage
	sum  uint64 // 0 if it is empty
}

type chapter [chapterPages]page

// book is the pages of a copy. It is immutable, and shares its unchanged chapters with the book that it was made from.
type book [allPages / chapterPages]*chapter

var blank = &chapter{}

func (b *book) page(number uint32) page {
	if number >= allPages {
		return page{}
	}
	return cmp.Or(b[number/chapterPages], blank)[number%chapterPages]
}

// with returns b itself if it has those pages already.
func (b *book) with(pages map[uint32][]byte) *book {
	next := b
	for number, data := range pages {
		p, i := page{}, number/chapterPages
		if len(data) > 0 {
			p = page{data, xxh3.Hash(data)}
		}
		if p.sum == b.page(number).sum {
			continue
		}
		if next == b {
			next = new(*b)
		}
		if next[i] == b[i] {
			next[i] = new(*cmp.Or(b[i], blank))
		}
		next[i][number%chapterPages] = p
	}
	return next
}

// since yields the pages that differ from an older book's.
func (b *book) since(old *book) iter.Seq2[uint32, page] {
	return func(yield func(uint32, page) bool) {
		for i := range uint32(len(b)) {
			for number := i * chapterPages; b[i] != old[i] && number < (i+1)*chapterPages; number++ {
				if p := b.page(number); p.sum != old.page(number).sum && !yield(number, p) {
					return
				}
			}
		}
	}
}

// unlike yields the pages that differ from those of a copy with these sums.
func (b *book) unlike(sums map[uint32]uint64) iter.Seq2[uint32, page] {
	return func(yield func(uint32, page) bool) {
		for number, p := range b.since(&book{}) {
			if p.sum != sums[number] && !yield(number, p) {
				return
			}
		}
		for number := range sums {
			if b.page(number).sum == 0 && !yield(number, page{}) {
				return
			}
		}
	}
}
