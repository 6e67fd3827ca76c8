// Package memory keeps the contents that a worker has lately received, as the frames in which they came,
// and unpacks them for readers. None of its calls waits for a disk or for another machine.
package memory

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
)

const (
	// unreadLifetime is how long a prefetched block is protected.
	unreadLifetime = 2 * time.Minute
	// slotCost is what a block costs beside its frame.
	slotCost = 192
)

// Tally counts the contents that one kind of prefetch has brought into memory, and those that were then read.
type Tally struct{ FetchedBytes, ReadBytes, ReadBlocks atomic.Int64 }

// chunk is frames that share one piece of memory, and so leave the cache together.
type chunk struct {
	slots   []slot
	bytes   int64
	unread  int // slots that haven't been read to their end
	added   time.Time
	tally   *Tally // nil unless it was prefetched
	queue   *queue
	element *list.Element
}

type slot struct {
	frame             block.Frame
	chunk             *chunk
	touched, finished bool
}

// queue has chunks, oldest first.
type queue struct {
	list.List
	bytes int64
}

func (q *queue) oldest() *chunk { return q.Front().Value.(*chunk) }

// moveTo takes c out of its queue, and puts it last in q, if there is one.
func (c *chunk) moveTo(q *queue) {
	if c.queue != nil {
		c.queue.Remove(c.element)
		c.queue.bytes -= c.bytes
	}
	c.queue = q
	if q != nil {
		c.element = q.PushBack(c)
		q.bytes += c.bytes
	}
}

// Cache holds contents. A block that has been read to its end is usually in the
// kernel's cache, or won't be wanted again, so it goes before one that is still to be
// read. In plain LRU order a stream would push out the prefetches. It is safe for concurrent use.
type Cache struct {
	unpacker *unpacker
	capacity int64

	mu           sync.Mutex
	index        map[block.ID]*slot
	unread, read queue
}

// New returns a cache for so many bytes of frames.
func New(capacity int64) *Cache {
	return &Cache{capacity: capacity, unpacker: newUnpacker(capacity), index: map[block.ID]*slot{}}
}

// Capacity returns what New was given.
func (c *Cache) Capacity() int64 { return c.capacity }

// Copy copies a block's contents from skip on, as far as into has space, if the cache has them. It may use
// into's spare capacity after a file's last block. streaming says that the next blocks will be read too.
func (c *Cache) Copy(id block.ID, skip int, into []byte, streaming bool) bool {
	frame, found := c.get(id, skip+len(into) >= id.Len())
	return found && c.Unpack(frame, skip, into, streaming) == nil
}

// Has reports whether the cache has a block.
func (c *Cache) Has(id block.ID) bool {
	_, found := c.peek(id)
	return found
}

// peek returns a block, and doesn't count that as a read.
func (c *Cache) peek(id block.ID) (block.Frame, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.index[id]; s != nil {
		return s.frame, true
	}
	return nil, false
}

// get returns a block. finished says that the caller reads it to its end.
func (c *Cache) get(id block.ID, finished bool) (block.Frame, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.index[id]
	if s == nil {
		return nil, false
	}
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
	return s.frame, true
}

func (c *Cache) finishLocked(s *slot) {
	if s.finished {
		return
	}
	s.finished = true
	if s.chunk.unread--; s.chunk.unread == 0 {
		s.chunk.moveTo(&c.read)
	}
}

// UnreadBytes returns the size of the prefetches that are still protected.
func (c *Cache) UnreadBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expireLocked(time.Now())
	return c.unread.bytes
}

func (c *Cache) expireLocked(now time.Time) {
	for c.unread.Len() > 0 && now.Sub(c.unread.oldest().added) > unreadLifetime {
		stale := c.unread.oldest()
		stale.moveTo(&c.read)
		c.read.MoveToFront(stale.element)
	}
}

// Put caches frames that share so many bytes of memory, and must never change. They were
// prefetched if there is a tally. finished says that they have been read to their end.
func (c *Cache) Put(frames []block.Frame, bytes int64, t *Tally, finished bool) {
	added := &chunk{slots: make([]slot, len(frames)), bytes: bytes + slotCost*int64(len(frames)), unread: len(frames), added: time.Now(), tally: t}
	c.mu.Lock()
	defer c.mu.Unlock()
	added.moveTo(&c.unread)
	if finished || len(frames) == 0 {
		added.moveTo(&c.read)
	}
	for i, frame := range frames {
		id := frame.ID()
		added.slots[i] = slot{frame: frame, chunk: added}
		if old := c.index[id]; old != nil {
			c.finishLocked(old)
		}
		c.index[id] = &added.slots[i]
		if t != nil {
			t.FetchedBytes.Add(int64(id.Len()))
		}
	}
	c.expireLocked(added.added)
	for c.unread.bytes+c.read.bytes > c.capacity {
		if c.unread.Len() > 0 && c.read.bytes <= c.capacity/16 {
			c.dropLocked(c.unread.oldest())
		} else {
			c.dropLocked(c.read.oldest())
		}
	}
}

func (c *Cache) dropLocked(old *chunk) {
	old.moveTo(nil)
	for i := range old.slots {
		if id := old.slots[i].frame.ID(); c.index[id] == &old.slots[i] {
			delete(c.index, id)
		}
	}
}
