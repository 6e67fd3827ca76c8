package disk

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// holdingsOf lists all blocks of some inodes, which must rise.
func (d *Disk) holdingsOf(inodes []tree.Ino) pager {
	from := []byte{blockPrefix}
	next := func() (page []block.ID, err error) {
		var left []tree.Ino
		err = d.view(func(x *index) error {
			if d.indexing.Load() {
				return ErrIndexing
			}
			page, left = d.holdings(x, inodes, from)
			return nil
		})
		if inodes = left; len(page) > 0 {
			from = append(blockKey(page[len(page)-1]), 0)
		}
		return page, err
	}
	return func() ([]block.ID, error) {
		for {
			page, err := next()
			if len(page) == 0 || err != nil {
				return page, err
			} else if page = d.withoutBaseless(page); len(page) > 0 {
				return page, nil
			}
		}
	}
}

// stillHas takes an iterator's row. If that points into a segment that has gone, the block was lost in a crash, or has just been moved.
func (d *Disk) stillHas(x *index, id block.ID, row []byte) bool {
	if len(row) == locationSize && d.space.segment(binary.BigEndian.Uint64(row)) != nil {
		return true
	}
	_, _, ok := d.locateIn(x, id)
	return ok
}

// holdings returns one page from a key on, and the inodes that it hasn't passed.
func (d *Disk) holdings(x *index, inodes []tree.Ino, from []byte) (page []block.ID, left []tree.Ino) {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from})
	x.fail(err)
	if err != nil {
		return nil, nil
	}
	defer func() { x.fail(it.Close()) }()
	// The limit stops Pebble short of the tombstones that an eviction leaves, and a seek
	// that falls short of where it stands costs it next to nothing.
	limit := append([]byte{blockPrefix}, bytes.Repeat([]byte{0xff}, block.IDSize+1)...)
	prefix := limit[:1+8]
	for i, ino := range inodes {
		binary.BigEndian.PutUint64(prefix[1:], uint64(ino))
		state := it.SeekGEWithLimit(prefix, limit)
		for ; state == pebble.IterValid && bytes.HasPrefix(it.Key(), prefix); state = it.NextWithLimit(limit) {
			if len(page) == pageSize {
				return page, inodes[i:]
			}
			id, err := block.ParseID(it.Key()[1:])
			if err == nil && d.stillHas(x, id, it.Value()) {
				page = append(page, id)
			}
		}
		if state == pebble.IterExhausted { // or failed, which the next seek would forget
			break
		}
	}
	return page, nil
}
