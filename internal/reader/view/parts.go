package view

import (
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

const (
	// maxPart is the longest read that asks for a part of a block. It has a page more, for one that begins within a page. A page fault's is longer.
	maxPart = block.Size/4 + 4<<10
	// A view asks for parts once it has a credit of minScattered. A small miss in a new block earns one,
	// up to twice that, and any other miss in a large file spends one.
	minScattered = 8
	// maxParts are asked of one block. They have then cost about what all of it would have.
	maxParts = 3
	// minParted is the size of the smallest file that is read in parts. Less is soon in memory whole.
	minParted = 16 << 20
)

// scattering tells whether a job reads small pieces all over large files, as from a database or
// an index of tokens. Whole blocks would then bring 64 times what it reads, and push out what it does read again.
type scattering struct {
	mu     sync.Mutex
	credit int
	misses map[list.Mark]uint8 // of as many blocks as memory could hold; forgotten all at once
}

// missed notes a miss, and reports whether it should ask for its part alone.
func (s *scattering) missed(id block.ID, small bool, remembered int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !small {
		s.credit = max(s.credit-1, 0)
		return false
	} else if s.misses == nil || len(s.misses) >= remembered {
		s.misses = map[list.Mark]uint8{}
	}
	mark := list.MarkOf(id)
	before := s.misses[mark]
	s.misses[mark] = min(before+1, maxParts)
	if before == 0 {
		s.credit = min(s.credit+1, 2*minScattered)
	}
	return s.credit >= minScattered && before < maxParts
}

// parted reports whether the file may be read in parts. A worker's disk wants whole blocks.
func (r *demand) parted() bool { return r.file.Size >= minParted && r.view.host.disk == nil }

func (r *demand) small() bool { return len(r.into) <= maxPart && !r.streaming() }

// wantsTwoParts reports whether a read lies across two blocks, of which it should ask for a part each.
func (r *demand) wantsTwoParts(ids []block.ID) bool {
	return len(ids) == 2 && r.parted() && r.small()
}

// partToAsk returns what a read should ask for of the blocks that it lacks.
func (r *demand) partToAsk(ids []block.ID) block.Part {
	h := r.view.host
	if !r.parted() {
		return block.Part{}
	}
	skip, into := r.partOf(ids[0])
	small := len(ids) == 1 && r.small()
	if !r.view.scattering.missed(ids[0], small, int(h.memory.Capacity()/block.Size)) {
		return block.Part{}
	}
	return block.Part{Skip: skip, Length: min(len(into), ids[0].Len()-skip)}
}

// take copies the read's bytes from a frame that has just come, for which it had asked for that part.
func (r *demand) take(frame block.Frame, part block.Part) error {
	skip, into := r.partOf(frame.ID())
	if !frame.Partial() {
		return r.view.host.memory.Unpack(frame, skip, into, r.streaming())
	} else if part.Length == 0 {
		return block.ErrDamaged
	}
	contents, err := part.Contents(frame)
	copy(into, contents)
	return err
}
