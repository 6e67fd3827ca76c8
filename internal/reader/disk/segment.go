package disk

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/evict"
)

const (
	maxSegmentSize = pageSize << pageBits
	// A row is a block's key (8), its extent (4), and a check of those (4).
	rowSize = 16
)

// row lists a block of a segment. Rows only say where to look: the pages prove what they hold.
type row struct {
	key uint64
	extent
}

// segment is a file of pages, and beside it a file of their rows. Both only grow.
type segment struct {
	folder *folder
	serial uint64 // its name, which rises in a folder, and gives its lane
	number uint32 // in the index
	unit   *evict.Unit[*segment]
	gone   atomic.Bool

	size, rows int64 // only for the drive's goroutine
}

// lane keeps apart the blocks that are to leave a full cache first.
type lane uint64

const mainLane, spareLane, lanes lane = 0, 1, 2

func (s *segment) lane() lane { return lane(s.serial) % lanes }

func (s *segment) rowCheck(row []byte) uint32 {
	return uint32(xxh3.HashSeed(row[:rowSize-4], s.folder.secret+s.serial))
}

func (s *segment) formatRows(rows []row) []byte {
	text := make([]byte, 0, len(rows)*rowSize)
	for i, r := range rows {
		text = le.AppendUint32(le.AppendUint64(text, r.key), uint32(r.extent))
		text = le.AppendUint32(text, s.rowCheck(text[i*rowSize:]))
	}
	return text
}

// parseRows leaves out those that are damaged, or whose pages a crash has lost.
func (s *segment) parseRows(text []byte, size int64) []row {
	rows := make([]row, 0, len(text)/rowSize)
	for text := range slices.Chunk(text[:len(text)/rowSize*rowSize], rowSize) {
		r := row{le.Uint64(text), extent(le.Uint32(text[8:]))}
		if le.Uint32(text[12:]) == s.rowCheck(text) && r.page()+int64(r.pages()) <= size/pageSize && r.pages() <= maxPages {
			rows = append(rows, r)
		}
	}
	return rows
}

func (s *segment) delete() error {
	_, err := s.folder.porter.do(deleteOrder{s.serial})
	return err
}
