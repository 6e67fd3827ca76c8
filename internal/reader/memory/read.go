package memory

import "farsnap/internal/model/block"

// Copy copies a block's contents from skip on, as far as into has space, if the cache has them. It may use
// into's spare capacity after a file's last block. streaming says that the next blocks will be read too.
func (c *Cache) Copy(id block.ID, skip int, into []byte, streaming bool) bool {
	c.mu.Lock()
	s := c.index[id]
	if s != nil {
		c.noteReadLocked(s, id, skip+len(into) >= id.Len())
		if streaming && s.chunk.queue == &c.read && s.chunk.buffer != nil && id.Stub.Size > c.capacity/2 {
			s.chunk.moveTo(&c.passed)
		}
	}
	return c.copyAndUnlock(s, skip, into, func(f block.Frame) error { return c.Unpack(f, skip, into, streaming) })
}

// Lend is Copy into the kernel's cache, ahead of any reader. It is no read, and unpacks no other frame. A block that
// the kernel has to its end gives up its room here, so a region may be larger than this cache.
func (c *Cache) Lend(id block.ID, skip int, into []byte) bool {
	c.mu.Lock()
	s := c.index[id]
	if s != nil && skip+len(into) >= id.Len() {
		c.finishLocked(s)
	}
	return c.copyAndUnlock(s, skip, into, func(f block.Frame) error { return c.unpacker.copyOut(into, f, skip, false) })
}

// Touch counts a block as read to its end.
func (c *Cache) Touch(id block.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.index[id]; s != nil {
		c.noteReadLocked(s, id, true)
	}
}

func (c *Cache) noteReadLocked(s *slot, id block.ID, finished bool) {
	if t := s.chunk.tally; t != nil && !s.touched {
		t.ReadBytes.Add(int64(id.Len()))
		t.ReadBlocks.Add(1)
	}
	s.touched = true
	if s.chunk.queue == &c.read {
		c.read.MoveToBack(s.chunk.element)
	} else if finished {
		c.finishLocked(s)
	}
}

// copyAndUnlock becomes a user of the slot's memory before it lets go of the lock, and copies after that.
func (c *Cache) copyAndUnlock(s *slot, skip int, into []byte, unpack func(block.Frame) error) bool {
	switch {
	case s == nil:
		c.mu.Unlock()
		return false
	case s.chunk.joint != nil && s.frame.Joined():
		return c.copyJoinedAndUnlock(s, skip, into)
	default:
		s.chunk.users.Add(1)
		c.mu.Unlock()
		defer s.chunk.release()
		return unpack(s.frame) == nil
	}
}
