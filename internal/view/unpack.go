package view

import (
	"hash/maphash"
	"sync"

	"farsnap/internal/block"
)

// maxUnpacked bounds the compressed blocks that a host keeps unpacked.
const maxUnpacked = 64

// room holds one unpacked block.
type room struct {
	sync.Mutex
	id       block.ID
	contents []byte // of id, or nil
	scratch  []byte
}

// unpacker copies bytes out of frames. The kernel reads a block in pieces, so the
// latest blocks stay unpacked, each in the room that its hash names. The rooms are
// reused, since fresh memory costs about as much as unpacking does.
type unpacker struct {
	seed  maphash.Seed
	rooms []room
}

// spareRooms are for blocks that are read whole.
var spareRooms = sync.Pool{New: func() any { return new(room) }}

func newUnpacker(cacheBytes int64) *unpacker {
	return &unpacker{seed: maphash.MakeSeed(), rooms: make([]room, min(max(cacheBytes/16/block.Size, 1), maxUnpacked))}
}

// copyOut copies the frame's contents from skip on, as far as into has space.
func (u *unpacker) copyOut(into []byte, frame block.Frame, skip int64) (err error) {
	id := frame.ID()
	var r *room
	if !frame.Compressed() || skip == 0 && len(into) >= id.Len() {
		r = spareRooms.Get().(*room)
		defer spareRooms.Put(r)
		defer func() { r.contents = nil }() // It may be the frame's own memory.
	} else {
		r = &u.rooms[maphash.Comparable(u.seed, id)%uint64(len(u.rooms))]
		r.Lock()
		defer r.Unlock()
	}
	if r.contents == nil || r.id != id {
		if r.scratch == nil {
			r.scratch = make([]byte, block.ScratchSize)
		}
		r.id = id
		if r.contents, err = frame.Contents(r.scratch); err != nil {
			return err
		}
	}
	copy(into, r.contents[skip:])
	return nil
}
