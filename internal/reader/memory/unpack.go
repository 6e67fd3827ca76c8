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
	// A file that came ahead of its reader never becomes a stream. So once runStart of its blocks have
	// been read in a row, one more is unpacked ahead for each, up to maxRunLead.
	runStart, maxRunLead = 2, 6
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
	runs  [16]run // by inode number
}

// run is the blocks of one file that have just been read in a row.
type run struct {
	sync.Mutex
	first int64
	last  block.ID
}

func newUnpacker(cacheBytes int64) *unpacker {
	return &unpacker{seed: maphash.MakeSeed(), rooms: make([]room, min(max(cacheBytes/12/block.Size, 1), maxUnpacked))}
}

// Unpack is Copy from a frame that the caller has.
func (c *Cache) Unpack(frame block.Frame, skip int, into []byte, streaming bool) error {
	id, lead := frame.ID(), int64(len(c.unpacker.rooms)/streamShare)
	from, to := id.Index+lead, id.Index+lead
	if !streaming && frame.Slow() && id.Stub.Size > runStart*block.Size {
		ahead := min(c.unpacker.runTo(id)-runStart+1, maxRunLead, lead)
		from, to, streaming = id.Index+1, id.Index+ahead, ahead > 0
	}
	for id.Index = from; streaming && skip == 0 && lead > 0 && id.Index <= to; id.Index++ {
		c.unpackAhead(id)
	}
	return c.unpacker.copyOut(into, frame, skip, streaming)
}

// runTo notes a read of a block, and returns how many of its file have been read in a row.
func (u *unpacker) runTo(id block.ID) int64 {
	r := &u.runs[uint64(id.Stub.Ino)%uint64(len(u.runs))]
	r.Lock()
	defer r.Unlock()
	if step := id.Index - r.last.Index; id.Stub != r.last.Stub || step < 0 || step > 1 {
		r.first = id.Index
	}
	r.last = id
	return id.Index - r.first + 1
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

// unpackAhead has another core unpack a block that a reader will soon reach.
// One core unpacks text more slowly than the link brings it.
func (c *Cache) unpackAhead(id block.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.index[id]
	if s == nil || !s.frame.Compressed() || s.frame.Joined() {
		return
	}
	r := c.unpacker.roomOf(id)
	if !r.TryLock() {
		return
	} else if r.id == id {
		r.Unlock()
		return
	}
	s.chunk.users.Add(1)
	go func() {
		defer r.Unlock()
		defer s.chunk.release()
		_ = r.hold(s.frame) // The reader will meet the error.
	}()
}
