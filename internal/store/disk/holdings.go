package disk

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/block"
	"farsnap/internal/tree"
)

// holdingsPage is the most IDs that Holdings gives at a time.
const holdingsPage = 4096

// Holdings gives fn the IDs of all blocks of some inodes, in order and a page at a
// time, until it fails. The inodes must rise. The index is read only where it has one
// of them or passes from one to the next, so absent inodes cost next to nothing.
func (d *Disk) Holdings(inodes []tree.Ino, fn func([]block.ID) error) error {
	for from := []byte{blockPrefix}; ; {
		var page []block.ID
		var left []tree.Ino
		err := d.view(func(x *index) error {
			page, left = d.holdings(x, inodes, from)
			return x.err()
		})
		if err != nil || len(page) == 0 {
			return err
		}
		inodes, from = left, append(blockKey(page[len(page)-1]), 0)
		if err := fn(page); err != nil || len(page) < holdingsPage {
			return err
		}
	}
}

// holdings returns one page from a key on, and the inodes that it hasn't passed.
func (d *Disk) holdings(x *index, inodes []tree.Ino, from []byte) (page []block.ID, left []tree.Ino) {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{blockPrefix + 1}})
	if x.fail(err); err != nil {
		return nil, nil
	}
	key := []byte{blockPrefix}
	for ok := it.First(); ok && len(inodes) > 0 && len(page) < holdingsPage; {
		key = binary.BigEndian.AppendUint64(key[:1], uint64(inodes[0]))
		switch {
		case bytes.HasPrefix(it.Key(), key):
			// After a crash the index may still point into segments that have gone.
			id, err := block.ParseID(it.Key()[1:])
			if at := it.Value(); err == nil && len(at) == locationSize && d.space.segment(binary.BigEndian.Uint64(at)) != nil {
				page = append(page, id)
			}
			ok = it.Next()
		case bytes.Compare(it.Key(), key) > 0:
			inodes = inodes[1:]
		default:
			ok = it.SeekGE(key)
		}
	}
	x.fail(it.Close())
	return page, inodes
}
