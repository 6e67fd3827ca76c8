package memory

import (
	"slices"
	"sync"

	"farsnap/internal/base/extent"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

const (
	// maxOpen bounds the joints that are kept unpacked, which may take one part in openShare of the capacity on top of it.
	maxOpen, openShare = 16, 8
	// openAhead is how many joints other cores unpack ahead of a reader.
	openAhead = 2
	// maxOpenings is how often a joint is unpacked before it is split into frames. A reader that
	// jumps about would otherwise unpack 4 MiB for each small file.
	maxOpenings = 3
	// A loader leaves a few blocks of each joint for its job to read much later. So an opening that has only one part
	// in restShare left, and isn't among the last few, gives up its room, and that rest is kept as plain frames.
	restShare, keptOpen = 8, openAhead + 3
)

// position is a place in a feed.
type position struct {
	feed list.Feed
	at   int64
}

// joint is what a chunk has beside its slots if it came with a block.Joint.
type joint struct {
	block.Joint
	length     int // of its contents
	joined     int // the part of that which has no frames of its own
	start, end position
	unpacked   func(block.Frame) // as in Arrival
	openings   int
	open       *opening // nil unless it is unpacked, or about to be
}

// opening is one unpacking of a joint.
type opening struct {
	chunk    *chunk
	scratch  []byte
	once     sync.Once
	contents []byte // nil if the joint is damaged

	// These are guarded by Cache.mu. The scratch goes to another opening only while there are no users.
	users int
	left  int  // the bytes of its blocks that haven't been copied to their end
	begun bool // a reader has come to it
}

// openLocked returns the opening of a chunk's joint, for the caller to unpack and then to close.
func (c *Cache) openLocked(of *chunk) *opening {
	j := of.joint
	if j.open == nil {
		j.open = &opening{chunk: of, scratch: c.spareScratchLocked(), left: j.joined}
		j.openings++
	}
	if n := len(c.open); n == 0 || c.open[n-1] != j.open {
		c.open = append(slices.DeleteFunc(c.open, func(o *opening) bool { return o == j.open }), j.open)
	}
	j.open.users++
	return j.open
}

// spareScratchLocked ends an opening that has been read through, and the least recently used ones if there
// are too many. It returns the scratch of one, or nil. So a reader that keeps to its list uses the same few again.
func (c *Cache) spareScratchLocked() (scratch []byte) {
	limit := int(min(c.capacity/openShare/block.MaxJoint, maxOpen))
	for scratch == nil || len(c.open) > limit {
		at := slices.IndexFunc(c.open, func(o *opening) bool { return o.users == 0 && o.left == 0 })
		if at < 0 {
			at = slices.IndexFunc(c.open[:max(len(c.open)-keptOpen, 0)], func(o *opening) bool { return o.users == 0 && o.nearlyRead() })
		}
		if at < 0 && len(c.open) >= limit {
			at = slices.IndexFunc(c.open, func(o *opening) bool { return o.users == 0 })
		}
		if at < 0 {
			break
		}
		o := c.open[at]
		o.keepRestLocked()
		scratch, o.chunk.joint.open = o.scratch, nil
		c.open = slices.Delete(c.open, at, at+1)
	}
	return scratch
}

func (o *opening) nearlyRead() bool { return o.left <= o.chunk.joint.length/restShare }

// keepRestLocked gives frames of their own to the blocks that are left of an opening without users, if they are few.
func (o *opening) keepRestLocked() {
	of := o.chunk
	if o.left == 0 || !o.nearlyRead() || o.contents == nil || of.queue == nil {
		return
	}
	for i := range of.slots {
		if s := &of.slots[i]; s.frame.Joined() && int(s.copiedIn) != of.joint.openings {
			s.frame = o.seal(nil, s, block.Plain)
			of.joint.joined -= s.frame.ID().Len()
			of.bytes += int64(cap(s.frame))
			of.queue.bytes += int64(cap(s.frame))
		}
	}
}

// copyJoinedAndUnlock is copyAndUnlock for a block whose contents are in a joint.
func (c *Cache) copyJoinedAndUnlock(s *slot, skip int, into []byte) bool {
	j, length := s.chunk.joint, s.frame.ID().Len()
	o := c.openLocked(s.chunk)
	if skip+len(into) >= length && int(s.copiedIn) != j.openings {
		s.copiedIn = int32(j.openings)
		o.left -= length
	}
	if !o.begun {
		o.begun = true
		c.openAheadLocked(j)
	}
	c.mu.Unlock()
	defer c.close(o)
	contents := c.unpack(o)
	if contents != nil {
		copy(into, contents[s.at:][skip:length])
	}
	return contents != nil
}

// openAheadLocked has other cores unpack the joints that follow one in its feed, if there is room for them.
func (c *Cache) openAheadLocked(j *joint) {
	for range min(c.capacity/openShare/block.MaxJoint/4, openAhead) {
		next := c.joints[j.end]
		if next == nil {
			return
		} else if j = next.joint; j.openings == 0 {
			o := c.openLocked(next)
			go func() {
				c.unpack(o)
				c.close(o)
			}()
		}
	}
}

// unpack returns an opening's contents, or nil. It is for a user of the opening.
func (c *Cache) unpack(o *opening) []byte {
	o.once.Do(func() {
		j := o.chunk.joint
		if o.scratch == nil {
			o.scratch = make([]byte, block.JointScratchSize)
		}
		o.contents, _ = j.Contents(o.scratch, j.length) // The reader then asks the stores.
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case o.contents == nil:
			c.dropLocked(o.chunk)
		case j.openings == 1 && j.unpacked != nil:
			o.users++
			go c.lend(o)
		case j.openings == maxOpenings:
			o.users++
			go c.split(o)
		}
	})
	return o.contents
}

func (c *Cache) close(o *opening) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o.users--
}

// seal appends the frame of a slot whose contents are in the joint.
func (o *opening) seal(dst []byte, s *slot, effort block.Effort) block.Frame {
	id := s.frame.ID()
	return block.Seal(dst, id, o.contents[s.at:][:id.Len()], effort)
}

func (c *Cache) lend(o *opening) {
	defer c.close(o)
	buffer := extent.Pool.Get(block.MaxFrameSize)
	defer extent.Pool.Put(buffer)
	for i := range o.chunk.slots {
		if s := &o.chunk.slots[i]; s.frame.Joined() {
			o.chunk.joint.unpacked(o.seal((*buffer)[:0], s, block.Plain))
		}
	}
}

// split replaces an opening's chunk with one that has a whole frame for each block.
func (c *Cache) split(o *opening) {
	defer c.close(o)
	var a Arrival
	scratch := make([]byte, 0, block.SealRoom(block.Size))
	for i := range o.chunk.slots {
		frame := o.chunk.slots[i].frame
		if frame.Joined() {
			frame = o.seal(scratch, &o.chunk.slots[i], block.Light)
		}
		a.Frames, a.Size = append(a.Frames, slices.Clone(frame)), a.Size+int64(len(frame))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if q := o.chunk.queue; q != nil {
		c.dropLocked(o.chunk)
		c.addLocked(newChunk(a, nil), q == &c.read)
	}
}
