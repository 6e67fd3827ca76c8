package disk

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// Versions returns, oldest first, the stubs with that inode number of which the index
// lists any block. It takes one seek for each, and one more.
func (d *Disk) Versions(ino tree.Ino) []tree.Stub { return d.versions(blockPrefix, ino) }

// versions takes the prefix of keys that go on with a block's ID.
func (d *Disk) versions(prefix byte, ino tree.Ino) (stubs []tree.Stub) {
	from := binary.BigEndian.AppendUint64([]byte{prefix}, uint64(ino))
	to := binary.BigEndian.AppendUint64([]byte{prefix}, uint64(ino)+1)
	_ = d.view(func(x *index) error { // They are only hints.
		stubs = nil
		it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		x.fail(err)
		if err != nil {
			return err
		}
		for ok := it.First(); ok; {
			id, err := block.ParseID(it.Key()[1:])
			if err != nil {
				break
			}
			stubs = append(stubs, id.Stub)
			ok = it.SeekGE(block.ID{Stub: id.Stub, Index: math.MaxInt64}.Append([]byte{prefix}))
		}
		x.fail(it.Close())
		return nil
	})
	return stubs
}
