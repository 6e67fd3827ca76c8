package evacuate

import (
	"cmp"
	"context"
	"encoding/binary"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/extsort"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const spoolBufferBytes = 16 << 20

// file is a version that a move would lose.
type file struct {
	stub      tree.Stub
	holes     tree.Holes
	allocated int64  // bytes
	needed    uint64 // the snapshot of the oldest member of its lot that would lose it
}

func fileOf(a *tree.Attr, needed uint64) file { return file{a.Stub(), a.Holes, a.Blocks * 512, needed} }

// spool has the files of a round's lots on disk, so that their number is no limit.
//
//	key    lot (4) | needed (8) | ID of the first block
//	value  allocated (8) | holes
type spool struct{ *extsort.Sorter }

const spooledIDAt = 4 + 8

func newSpool(c *catalog.Catalog, fill func(put func(lot int, f file)) error) (spool, error) {
	sorter, err := c.NewSorter(1, spoolBufferBytes)
	if err != nil {
		return spool{}, err
	}
	var key, value []byte
	err = sorter.Add(func(buffer *extsort.Buffer) error {
		return fill(func(lot int, f file) {
			key = binary.BigEndian.AppendUint64(appendLot(key[:0], lot), f.needed)
			key = block.ID{Stub: f.stub}.Append(key)
			value = append(binary.BigEndian.AppendUint64(value[:0], uint64(f.allocated)), f.holes...)
			buffer.Put(key, value)
		})
	})
	if err = cmp.Or(err, sorter.Finish()); err != nil {
		sorter.Close()
	}
	return spool{sorter}, err
}

func appendLot(key []byte, lot int) []byte { return binary.BigEndian.AppendUint32(key, uint32(lot)) }

// lot returns a lot.eachFile.
func (s spool) lot(number int) func(context.Context, func(file) error) error {
	return func(_ context.Context, fn func(file) error) error {
		return s.Merge(appendLot(nil, number), appendLot(nil, number+1), func(key, value []byte) error {
			id, err := block.ParseID(key[spooledIDAt:])
			if err != nil {
				return err
			}
			return fn(file{id.Stub, tree.Holes(value[8:]), int64(binary.BigEndian.Uint64(value)), binary.BigEndian.Uint64(key[4:])})
		})
	}
}
