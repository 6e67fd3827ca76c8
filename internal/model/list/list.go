// Package list names the parts of reading lists and feeds. It does no I/O.
//
// A reading list is the order in which a program first read blocks. It only grows, so a
// position always means the same block. A feed is the contents of a list or of a file.
package list

import (
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// SegmentBytes of contents end a segment of a list.
	SegmentBytes = 4 << 20
	// SegmentBlocks blocks end one too.
	SegmentBlocks = 512
	// FileSegmentBlocks is the length of a file's segments, which start at its multiples.
	FileSegmentBlocks = SegmentBytes / block.Size
	// MaxPath is the most blocks in one report.
	MaxPath = 4096
	// Reach is how far from its place in a list a view may read and still be on it. Parallel
	// readers take files a little out of order.
	Reach = 64
	// Strays is how many blocks in a row must be out of reach for a view to have left a list.
	Strays = 8
	// ProvenHits is how many of a list's blocks a second view must read for it to be worth keeping.
	ProvenHits = 2 * Strays
	// MaxRegions is the most regions in one report.
	MaxRegions = 8
	// FrontLease is how long a front may be silent before its list stops being live.
	FrontLease = 600 * time.Millisecond
)

// Mark stands for a block in a list. It leaves out the version, so that a file keeps its
// place when it changes. Two blocks that share a mark cost only time.
type Mark uint32

// MarkOf returns a block's mark.
func MarkOf(id block.ID) Mark {
	x := (uint64(id.Stub.Ino) + uint64(id.Index)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return Mark((x ^ x>>29) * 0x94d049bb133111eb >> 32)
}

// Feed names a list, or if List is zero, a file.
type Feed struct {
	List uint64
	File tree.Stub
}

// Segment is the positions From up to To of a feed. A file's positions are its blocks.
type Segment struct {
	Feed
	From, To int64
}

// FileSegment returns the segment that has a block of a file.
func FileSegment(id block.ID) Segment {
	from := id.Index - id.Index%FileSegmentBlocks
	return Segment{Feed{File: id.Stub}, from, min(from+FileSegmentBlocks, block.Count(id.Stub.Size))}
}

// FileBlocks returns the blocks of a file's segment.
func (s Segment) FileBlocks() (ids []block.ID) {
	for i := s.From; i < s.To; i++ {
		ids = append(ids, block.ID{Stub: s.File, Index: i})
	}
	return ids
}
