package view

import (
	"bytes"
	"sync"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
)

// unreadLifetime is how long a block that was fetched on a guess is protected.
const unreadLifetime = 2 * time.Minute

type cached struct {
	frame block.Frame
	added time.Time
}

func (c cached) size() int64 { return int64(len(c.frame)) + 256 }

// blockCache holds contents. A block that has been read to its end is usually in
// the kernel's cache, or won't be wanted again, so it goes before one that is
// still to be read. In plain LRU order a stream would push out the guesses.
type blockCache struct {
	flights  flights[block.ID]
	capacity int64

	mu           sync.Mutex
	unread, read *lru.Sized[block.ID, cached]
}

func newBlockCache(capacity int64) *blockCache {
	return &blockCache{capacity: capacity, unread: lru.NewSized[block.ID](cached.size), read: lru.NewSized[block.ID](cached.size)}
}

func (c *blockCache) has(id block.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread.Contains(id) || c.read.Contains(id)
}

// get returns a block. finished says that the caller reads it to its end.
func (c *blockCache) get(id block.ID, finished bool) (block.Frame, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, found := c.unread.Get(id)
	if !found {
		b, found = c.read.Get(id)
	} else if finished {
		c.unread.Remove(id)
		c.read.Add(id, b)
	}
	return b.frame, found
}

// unreadBytes returns the size of the guesses that are still protected.
func (c *blockCache) unreadBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		id, oldest, found := c.unread.GetOldest()
		if !found || time.Since(oldest.added) < unreadLifetime {
			return c.unread.Bytes()
		}
		c.unread.Remove(id)
		c.read.Add(id, oldest)
	}
}

// keep caches a frame that nobody has read yet.
func (c *blockCache) keep(frame block.Frame) { c.put(frame, false) }

// put caches a copy of a frame.
func (c *blockCache) put(frame block.Frame, finished bool) {
	id, b := frame.ID(), cached{frame: bytes.Clone(frame), added: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	into, other := c.unread, c.read
	if finished {
		into, other = other, into
	}
	other.Remove(id)
	into.Add(id, b)
	for c.unread.Bytes()+c.read.Bytes() > c.capacity {
		_, oldest, found := c.unread.GetOldest()
		if found && (c.read.Bytes() <= c.capacity/16 || b.added.Sub(oldest.added) > unreadLifetime) {
			c.unread.RemoveOldest()
		} else {
			c.read.RemoveOldest()
		}
	}
}
