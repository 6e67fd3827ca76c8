package disk

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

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

// alignedPages returns memory that suits direct I/O.
func alignedPages(count int) []byte { return aligned(count*pageSize, pageSize) }

func aligned(size int, to uintptr) []byte {
	room := make([]byte, size+int(to))
	return room[-uintptr(unsafe.Pointer(&room[0]))%to:][:size]
}

const hugePageSize = 2 << 20

// slabs cuts memory from huge pages. A disk fills that as one piece, where it would have many of 4 KiB.
type slabs struct {
	mu   sync.Mutex
	left []byte
}

var slab slabs

func (s *slabs) take(size int) (pages []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.left) < size {
		s.left = aligned(4*hugePageSize, hugePageSize)
		_ = unix.Madvise(s.left, unix.MADV_HUGEPAGE) // Small pages are only slower.
	}
	pages, s.left = s.left[:size:size], s.left[size:]
	return pages
}
