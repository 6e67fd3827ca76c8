package tree

import (
	"encoding/binary"
	"iter"
)

// Holes lists stretches of a file that are known to read as zeros, so that nobody
// fetches or keeps them. The file may have others. It belongs to the stub: every entry
// with one stub has the same list, which lets evacuation leave out what any pin would.
//
// It is a pair of varints for each hole, in order: the distance from the end of the hole
// before, and the length.
type Holes string

// Range is the bytes from Start up to but excluding End.
type Range struct{ Start, End int64 }

// Len returns the number of bytes.
func (r Range) Len() int64 { return r.End - r.Start }

// HolesAt encodes rising ranges that have data between them.
func HolesAt(ranges ...Range) Holes {
	var encoded []byte
	var end int64
	for _, r := range ranges {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(r.Start-end)), uint64(r.Len()))
		end = r.End
	}
	return Holes(encoded)
}

// Data yields, in order, the parts of a range that lie in no hole.
func (h Holes) Data(within Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		var start int64 // of the data before the next hole
		for r := (reader{buf: []byte(h)}); start < within.End; {
			end, next := within.End, within.End
			if gap, length := int64(r.uvarint()), int64(r.uvarint()); !r.failed {
				end, next = start+gap, start+gap+length
			}
			if part := (Range{max(start, within.Start), min(end, within.End)}); part.Len() > 0 && !yield(part) {
				return
			}
			start = next
		}
	}
}

// SeekData is lseek's SEEK_DATA. Where that gives ENXIO, ok is false.
func (a *Attr) SeekData(offset int64) (at int64, ok bool) {
	if offset >= 0 {
		for data := range a.Holes.Data(Range{offset, a.Size}) {
			return data.Start, true
		}
	}
	return 0, false
}

// SeekHole is lseek's SEEK_HOLE, for which the end of the file is a hole too.
func (a *Attr) SeekHole(offset int64) (at int64, ok bool) {
	if offset < 0 || offset >= a.Size {
		return 0, false
	}
	for data := range a.Holes.Data(Range{offset, a.Size}) {
		if data.Start == offset {
			return data.End, true
		}
		break
	}
	return offset, true
}
