package view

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

// tally counts the contents that one kind of prefetch has brought into memory, and those that were then read.
type tally struct{ fetched, read, readBlocks atomic.Int64 }

// chunk is frames that share one piece of memory, and so leave the cache together.
type chunk struct {
	slots   []slot
	bytes   int64
	unread  int // slots that haven't been read to their end
	added   time.Time
	tally   *tally // nil unless it was prefetched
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

// blockCache holds contents. A block that has been read to its end is usually in the
// kernel's cache, or won't be wanted again, so it goes before one that is still to be
// read. In plain LRU order a stream would push out the prefetches.
type blockCache struct {
	flights  flights[block.ID]
	capacity int64

	mu           sync.Mutex
	index        map[block.ID]*slot
	unread, read queue
}

func newBlockCache(capacity int64) *blockCache {
	return &blockCache{capacity: capacity, index: map[block.ID]*slot{}}
}

func (c *blockCache) has(id block.ID) bool {
	_, found := c.peek(id)
	return found
}

// peek returns a block, and doesn't count that as a read.
func (c *blockCache) peek(id block.ID) (block.Frame, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.index[id]; s != nil {
		return s.frame, true
	}
	return nil, false
}

// get returns a block. finished says that the caller reads it to its end.
func (c *blockCache) get(id block.ID, finished bool) (block.Frame, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.index[id]
	if s == nil {
		return nil, false
	}
	if t := s.chunk.tally; t != nil && !s.touched {
		t.read.Add(int64(id.Len()))
		t.readBlocks.Add(1)
	}
	s.touched = true
	if s.chunk.queue == &c.read {
		c.read.MoveToBack(s.chunk.element)
	} else if finished {
		c.finishLocked(s)
	}
	return s.frame, true
}

func (c *blockCache) finishLocked(s *slot) {
	if s.finished {
		return
	}
	s.finished = true
	if s.chunk.unread--; s.chunk.unread == 0 {
		s.chunk.moveTo(&c.read)
	}
}

// unreadBytes returns the size of the prefetches that are still protected.
func (c *blockCache) unreadBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expireLocked(time.Now())
	return c.unread.bytes
}

func (c *blockCache) expireLocked(now time.Time) {
	for c.unread.Len() > 0 && now.Sub(c.unread.oldest().added) > unreadLifetime {
		stale := c.unread.oldest()
		stale.moveTo(&c.read)
		c.read.MoveToFront(stale.element)
	}
}

// put caches frames that share so many bytes of memory, and must never change. They were
// prefetched if there is a tally. finished says that they have been read to their end.
func (c *blockCache) put(frames []block.Frame, bytes int64, t *tally, finished bool) {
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
			t.fetched.Add(int64(id.Len()))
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

func (c *blockCache) dropLocked(old *chunk) {
	old.moveTo(nil)
	for i := range old.slots {
		if id := old.slots[i].frame.ID(); c.index[id] == &old.slots[i] {
			delete(c.index, id)
		}
	}
}
