package memory

import (
	"hash/maphash"
	"sync"

	"farsnap/internal/model/block"
)

const (
	// maxUnpacked bounds the compressed blocks that a host keeps unpacked.
	maxUnpacked = 256
	// A stream has one room in streamShare, for blocks that are unpacked ahead of it.
	// At most that is about 5 ms of reading, which outlasts a wait for a core.
	streamShare = 10
)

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

func newUnpacker(cacheBytes int64) *unpacker {
	return &unpacker{seed: maphash.MakeSeed(), rooms: make([]room, min(max(cacheBytes/12/block.Size, 1), maxUnpacked))}
}

// Unpack is Copy from a frame that the caller has.
func (c *Cache) Unpack(frame block.Frame, skip int, into []byte, streaming bool) error {
	if streaming && skip == 0 {
		c.unpackAhead(frame.ID())
	}
	return c.unpacker.copyOut(into, frame, skip, streaming)
}

// copyOut copies the frame's contents from skip on, as far as into has space.
// streaming says that unpackAhead may have been there first.
func (u *unpacker) copyOut(into []byte, frame block.Frame, skip int, streaming bool) error {
	id := frame.ID()
	if !frame.Compressed() || !streaming && skip == 0 && len(into) >= id.Len() {
		// A decoder is faster with room to spare, and may scribble there. Only a file's last
		// block has no other behind it.
		scratch := into[:0:min(len(into), id.Len())]
		if id.Offset()+int64(id.Len()) == id.Stub.Size {
			scratch = into[:0]
		}
		contents, err := frame.Contents(scratch)
		if err == nil && &contents[skip] != &into[0] {
			copy(into, contents[skip:])
		}
		return err
	}
	r := u.roomOf(id)
	r.Lock()
	defer r.Unlock()
	err := r.hold(frame)
	if err == nil {
		copy(into, r.contents[skip:])
	}
	return err
}

// roomOf gives neighbouring blocks neighbouring rooms, so that they don't collide.
func (u *unpacker) roomOf(id block.ID) *room {
	return &u.rooms[(maphash.Comparable(u.seed, id.Stub)>>1+uint64(id.Index))%uint64(len(u.rooms))]
}

func (r *room) hold(frame block.Frame) (err error) {
	if r.contents == nil || r.id != frame.ID() {
		if r.scratch == nil {
			r.scratch = make([]byte, block.ScratchSize)
		}
		r.id = frame.ID()
		r.contents, err = frame.Contents(r.scratch)
	}
	return err
}

// unpackAhead has another core unpack the block that a stream will reach soon after
// id. One core unpacks text more slowly than the link brings it.
func (c *Cache) unpackAhead(id block.ID) {
	lead := len(c.unpacker.rooms) / streamShare
	if lead == 0 {
		return
	}
	id.Index += int64(lead)
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.index[id]
	if s == nil || !s.frame.Compressed() || s.frame.Joined() {
		return
	}
	if r := c.unpacker.roomOf(id); r.TryLock() {
		s.chunk.users.Add(1)
		go func() {
			defer r.Unlock()
			defer s.chunk.release()
			_ = r.hold(s.frame) // The reader will meet the error.
		}()
	}
}
