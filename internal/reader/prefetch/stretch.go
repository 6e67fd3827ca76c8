package prefetch

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// stretch is some of a file in a run's offsets, from a block boundary.
type stretch struct {
	file     File
	backward bool
	from, to int64
}

// blockEnd rounds up to a block boundary, whatever the sign.
func blockEnd(offset int64) int64 { return (offset + block.Size - 1) &^ (block.Size - 1) }

// limit returns where the file ends.
func (s stretch) limit() int64 {
	if s.backward {
		return 0
	}
	return blockEnd(min(s.file.Size, maxOffset))
}

// blocks returns, in the order of reading, those that aren't all hole.
func (s stretch) blocks() (ids []block.ID) {
	within := tree.Range{Start: s.from, End: s.to}
	if s.backward {
		within = tree.Range{Start: -s.to, End: -s.from}
	}
	within.End = min(within.End, s.file.Size) // What lies beyond is in no hole.
	for data := range s.file.Holes.Data(within) {
		ids = block.Span(ids, s.file.Stub, data.Start, data.End)
	}
	ids = slices.Compact(ids)
	if s.backward {
		slices.Reverse(ids)
	}
	return ids
}

// start returns where the run will come to a block.
func (s stretch) start(id block.ID) int64 {
	if s.backward {
		return -id.Offset() - block.Size
	}
	return id.Offset()
}

// advance fetches a stretch's blocks as far as the credit goes, if that is a step worth a call.
// It returns where the next step starts.
func (f *Files) advance(s stretch, step, credit int64, urgency Urgency, fetch Fetcher) int64 {
	s.to = min(blockEnd(s.to), s.limit())
	if s.to <= s.from || s.to-s.from < step && s.to < s.limit() {
		return s.from
	}
	all := s.blocks()
	ids, taken := f.ledger.affordable(all, credit), 0
	// What the credit cuts short may be a smaller step, but not one block for each read.
	if len(ids) > 0 && (len(ids) == len(all) || int64(len(ids))*block.Size >= min(step, nearStep)) {
		taken = fetch(urgency, slices.Clone(ids))
	}
	if credit != free {
		f.ledger.charge(ids[:min(taken, len(ids))])
	}
	if taken < len(all) {
		return s.start(all[taken])
	}
	return s.to + int64(taken-len(all))*block.Size
}
