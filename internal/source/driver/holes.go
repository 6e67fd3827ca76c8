package driver

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// maxHoles keeps a list to about 5 KB, since each of a file's names repeats it and
	// each read goes through it. A hole that is left out costs a header for each block.
	maxHoles = 512
	// maxSeeks bounds the time that one fragmented file can add to a snapshot.
	maxSeeks = 1 << 16
)

// WithHoles returns an Emit that first sets Attr.Holes of each sparse file. open must
// return a Reader from NewReader. A file that can't be asked gets no list, which is safe.
func WithHoles(emit Emit, open func(*File) (Reader, error)) Emit {
	return func(files []File) error {
		for i := range files {
			a := &files[i].Attr
			if !a.IsRegular() || a.Size-a.Blocks*512 < block.Size {
				continue
			}
			if r, err := open(&files[i]); err == nil {
				a.Holes = r.(*checkedReader).holes()
				_ = r.Close() // nothing was written
			}
		}
		return emit(files)
	}
}

// holes lists the longest holes, of those that are at least a block long.
func (r *checkedReader) holes() tree.Holes {
	var holes []tree.Range
	fd := int(r.file.Fd())
	for from, seeks := int64(0), 0; from < r.size && seeks < maxSeeks; seeks++ {
		start, err := unix.Seek(fd, from, unix.SEEK_HOLE)
		if err != nil {
			return ""
		}
		end, err := unix.Seek(fd, start, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			end = r.size
		} else if err != nil {
			return ""
		}
		if end-start >= block.Size {
			holes = append(holes, tree.Range{Start: start, End: end})
		}
		from = end + 1
	}
	if r.check() != nil {
		return ""
	}
	slices.SortStableFunc(holes, func(a, b tree.Range) int { return cmp.Compare(b.Len(), a.Len()) })
	holes = holes[:min(len(holes), maxHoles)]
	slices.SortFunc(holes, func(a, b tree.Range) int { return cmp.Compare(a.Start, b.Start) })
	return tree.HolesAt(holes...)
}
