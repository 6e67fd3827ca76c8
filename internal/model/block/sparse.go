package block

import (
	"iter"

	"farsnap/internal/model/tree"
)

// A file's attributes list only its longest holes. A map tells the rest from its data, so that
// evacuation can leave them out. It is a block like any other, under an index that no file reaches,
// and has a bit for each of mapSpan blocks: clear if that one lies wholly in a hole.
const (
	firstMap = 1 << 62
	mapSpan  = 8 * Size

	// MappedSize is the size up to which no file has maps.
	MappedSize = 16 << 20
)

// IsMap reports whether id is a map, and no part of its file's contents.
func (id ID) IsMap() bool { return id.Index >= firstMap }

// Map returns the map that covers the block.
func (id ID) Map() ID { return ID{Stub: id.Stub, Index: firstMap + id.Index/mapSpan} }

// Covers returns the first and past-the-end index of a map's blocks.
func (id ID) Covers() (first, end int64) {
	first = (id.Index - firstMap) * mapSpan
	return first, min(first+mapSpan, Count(id.Stub.Size))
}

// Maps yields the maps that cover the blocks of Data.
func Maps(file tree.Stub, holes tree.Holes) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		var next int64
		for first, end := range Runs(file, holes) {
			for next = max(next, first/mapSpan); next*mapSpan < end; next++ {
				if !yield(ID{Stub: file, Index: firstMap + next}) {
					return
				}
			}
		}
	}
}

// Bitmap is the contents of a map.
type Bitmap []byte

// Draw fills the bitmap of a map. Data returns the first stretch from an offset on
// that may not be zeros, which is empty if there is none.
func (b Bitmap) Draw(id ID, data func(offset int64) tree.Range) {
	clear(b)
	for i, end := id.Covers(); i < end; {
		stretch := data(i * Size)
		if stretch.Len() <= 0 {
			return
		}
		for i = max(i, stretch.Start/Size); i < min(end, Count(stretch.End)); i++ {
			b[i%mapSpan/8] |= 1 << (i % 8)
		}
	}
}

// Has reports whether one of the map's blocks may have data.
func (b Bitmap) Has(index int64) bool { return b[index%mapSpan/8]&(1<<(index%8)) != 0 }

// Zeros returns the frame of a block that lies in a hole.
func Zeros(id ID) Frame { return Seal(nil, id, zeros[:id.Len()], Plain) }
