package disk

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// A block lies in whole pages, each of which ends with its own sum. So any part of it is one
// aligned read, of little more than was asked for.
const (
	pageSize    = 4 << 10
	payloadSize = pageSize - 8

	maxPages = (block.MaxFrameSize + 2 + block.MaxProofSize + payloadSize - 1) / payloadSize
)

var le = binary.LittleEndian

func pagesFor(length int) int { return (length + payloadSize - 1) / payloadSize }

// seedOf returns what is in the sums of a block's pages. A folder may have a block in two forms, whose pages differ.
func (f *folder) seedOf(n name, form extent) uint64 {
	return n.seed ^ f.secret ^ uint64(form&(packed|signed))
}

// pageSum binds a page's payload to its block, and to its number there.
func pageSum(page []byte, seed uint64, number int) uint64 {
	return xxh3.Hash(page[:payloadSize]) ^ (seed + uint64(number))
}

// encodePages fills pages, which are just enough for the data and the trailer after it.
func encodePages(pages, data, trailer []byte, seed uint64) {
	for number := 0; len(pages) > 0; number, pages = number+1, pages[pageSize:] {
		n := copy(pages[:payloadSize], data)
		m := copy(pages[n:payloadSize], trailer)
		clear(pages[n+m : payloadSize])
		le.PutUint64(pages[payloadSize:], pageSum(pages, seed, number))
		data, trailer = data[n:], trailer[m:]
	}
}

// checkPages reports whether pages are a block's, from its page first on.
func checkPages(pages []byte, seed uint64, first int) bool {
	for number := first; len(pages) > 0; number, pages = number+1, pages[pageSize:] {
		if le.Uint64(pages[payloadSize:]) != pageSum(pages, seed, number) {
			return false
		}
	}
	return true
}

// copyPayload fills into with the payload of pages, from skip on. It may begin where pages does.
func copyPayload(into, pages []byte, skip int) {
	for len(into) > 0 {
		page := pages[skip/payloadSize*pageSize:]
		n := copy(into, page[skip%payloadSize:payloadSize])
		into, skip = into[n:], skip+n
	}
}
