package pb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// FromSegment converts a segment.
func FromSegment(s list.Segment) *Segment {
	m := &Segment{List: s.List, From: s.From, To: s.To}
	if s.List == 0 {
		m.File = block.ID{Stub: s.File}.Append(nil)
	}
	return m
}

var errNoSegment = status.Error(codes.InvalidArgument, "the request names a segment that no feed can have")

// Feed returns the segment's feed, or the status that refuses it.
func (m *Segment) Feed() (list.Feed, error) {
	if m.GetList() != 0 {
		return list.Feed{List: m.List}, nil
	}
	first, err := block.ParseID(m.GetFile())
	if err != nil {
		return list.Feed{}, errNoSegment
	}
	return list.Feed{File: first.Stub}, nil
}

// Checked returns the segment, or the status that refuses it.
func (m *Segment) Checked() (list.Segment, error) {
	feed, err := m.Feed()
	s := list.Segment{Feed: feed, From: m.GetFrom(), To: m.GetTo()}
	if err != nil || s.From < 0 || s.To <= s.From || s.To-s.From > list.SegmentBlocks ||
		s.List == 0 && s != list.FileSegment(block.ID{Stub: s.File, Index: s.From}) {
		return s, errNoSegment
	}
	return s, nil
}
