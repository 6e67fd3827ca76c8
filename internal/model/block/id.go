// Package block defines the unit in which file contents are fetched, checked,
// compressed and stored. It does no I/O.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"farsnap/internal/model/tree"
)

// Size is the length of every block of a file but the last.
const Size = 256 << 10

// IDSize is the length of an encoded ID.
const IDSize = 40

// ErrDamaged reports an ID or frame that is malformed or fails its checksum.
var ErrDamaged = errors.New("damaged block")

// ID names one block of one version of one file.
type ID struct {
	Stub  tree.Stub
	Index int64
}

// Count returns how many blocks a file of that size has.
func Count(size int64) int64 { return size/Size + min(size%Size, 1) }

// Span appends the blocks that hold a file's bytes from `from` up to `to`, or up to
// its end if that comes first.
func Span(dst []ID, file tree.Stub, from, to int64) []ID {
	for i := from / Size; i < Count(min(to, file.Size)); i++ {
		dst = append(dst, ID{Stub: file, Index: i})
	}
	return dst
}

// Runs yields the first and past-the-end index of each run of a file's blocks that
// don't lie wholly in one of its holes.
func Runs(file tree.Stub, holes tree.Holes) iter.Seq2[int64, int64] {
	return func(yield func(first, end int64) bool) {
		var end int64
		for data := range holes.Data(tree.Range{End: file.Size}) {
			first := max(end, data.Start/Size)
			if end = Count(data.End); !yield(first, end) {
				return
			}
		}
	}
}

// Data yields the blocks of those runs.
func Data(file tree.Stub, holes tree.Holes) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for first, end := range Runs(file, holes) {
			for i := first; i < end; i++ {
				if !yield(ID{Stub: file, Index: i}) {
					return
				}
			}
		}
	}
}

// Cut splits ids after the block with which their length reaches n bytes.
func Cut(ids []ID, n int) (first, rest []ID) {
	i := 0
	for ; i < len(ids) && n > 0; i++ {
		n -= ids[i].Len()
	}
	return ids[:i], ids[i:]
}

// Offset returns where the block starts in its file, or for a map, where its first does.
func (id ID) Offset() int64 {
	if id.IsMap() {
		id.Index, _ = id.Covers()
	}
	return id.Index * Size
}

// Len returns the block's length before compression.
func (id ID) Len() int {
	if id.IsMap() {
		return Size
	}
	return int(min(Size, id.Stub.Size-id.Offset()))
}

func (id ID) String() string {
	if id.IsMap() {
		return fmt.Sprintf("map %d of inode %d version %d", id.Index-firstMap, id.Stub.Ino, id.Stub.Version.Number)
	}
	return fmt.Sprintf("block %d of inode %d version %d", id.Index, id.Stub.Ino, id.Stub.Version.Number)
}

// Append appends the encoding of id, which sorts by file and then by index.
func (id ID) Append(dst []byte) []byte {
	s := id.Stub
	for _, v := range [...]uint64{uint64(s.Ino), s.Version.Number, s.Version.Tag, uint64(s.Size), uint64(id.Index)} {
		dst = binary.BigEndian.AppendUint64(dst, v)
	}
	return dst
}

// ParseID decodes the ID at the start of src, and checks that its file has
// such a block.
func ParseID(src []byte) (ID, error) {
	if len(src) < IDSize {
		return ID{}, ErrDamaged
	}
	id := decodeID(src)
	last := ID{Stub: id.Stub, Index: Count(id.Stub.Size) - 1}
	if id.IsMap() && id.Stub.Size > MappedSize {
		last = last.Map()
	}
	if id.Index < 0 || id.Index > last.Index {
		return ID{}, ErrDamaged
	}
	return id, nil
}

func decodeID(src []byte) ID {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(src[8*i:]) }
	version := tree.Version{Number: word(1), Tag: word(2)}
	return ID{Stub: tree.Stub{Ino: tree.Ino(word(0)), Version: version, Size: int64(word(3))}, Index: int64(word(4))}
}

// PackIDs encodes ids end to end, as messages carry them.
func PackIDs(ids []ID) []byte {
	packed := make([]byte, 0, len(ids)*IDSize)
	for _, id := range ids {
		packed = id.Append(packed)
	}
	return packed
}

// UnpackIDs decodes what PackIDs wrote.
func UnpackIDs(packed []byte) ([]ID, error) {
	ids := make([]ID, 0, len(packed)/IDSize)
	for ; len(packed) > 0; packed = packed[IDSize:] {
		id, err := ParseID(packed)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
