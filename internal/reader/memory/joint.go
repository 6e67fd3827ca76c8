package memory

import (
	"slices"
	"sync"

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
	users  int
	copied int // bytes
}

// openLocked returns the opening of a chunk's joint, for the caller to unpack and then to close.
func (c *Cache) openLocked(of *chunk) *opening {
	j := of.joint
	if j.open == nil {
		j.open = &opening{chunk: of, scratch: c.spareScratchLocked()}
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
		at := slices.IndexFunc(c.open, func(o *opening) bool { return o.users == 0 && o.copied >= o.chunk.joint.length })
		if at < 0 && len(c.open) >= limit {
			at = slices.IndexFunc(c.open, func(o *opening) bool { return o.users == 0 })
		}
		if at < 0 {
			break
		}
		scratch, c.open[at].chunk.joint.open = c.open[at].scratch, nil
		c.open = slices.Delete(c.open, at, at+1)
	}
	return scratch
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
				c.close(o, 0)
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

func (c *Cache) close(o *opening, copied int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o.users, o.copied = o.users-1, o.copied+copied
}

// seal appends the frame of a slot whose contents are in the joint.
func (o *opening) seal(dst []byte, s *slot, effort block.Effort) block.Frame {
	id := s.frame.ID()
	return block.Seal(dst, id, o.contents[s.at:][:id.Len()], effort)
}

func (c *Cache) lend(o *opening) {
	defer c.close(o, 0)
	buffer := takeBuffer(block.MaxFrameSize)
	defer giveBuffer(buffer)
	for i := range o.chunk.slots {
		if s := &o.chunk.slots[i]; s.frame.Joined() {
			o.chunk.joint.unpacked(o.seal((*buffer)[:0], s, block.Plain))
		}
	}
}

// split replaces an opening's chunk with one that has a whole frame for each block.
func (c *Cache) split(o *opening) {
	defer c.close(o, 0)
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
