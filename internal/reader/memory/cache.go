// Package memory keeps the contents that a worker has lately received, as the frames in which they came,
// and unpacks them for readers. None of its calls waits for a disk or for another machine.
package memory

import (
	linked "container/list"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/base/extent"
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

const (
	// unreadLifetime is how long a prefetched block is protected.
	unreadLifetime = 2 * time.Minute
	// slotCost is what a block costs beside its frame.
	slotCost = 192
	// maxPassed is what is kept behind streams, for the kernel's reads that come out of order. Their next
	// blocks then go into memory that a core's cache still has, and push nothing else out.
	maxPassed = 16 << 20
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
	element *linked.Element

	joint  *joint     // or nil
	buffer mem.Buffer // that has its one frame, or nil if the collector owns the memory
	// users counts the cache, until it drops the chunk, and the readers of its frames. It rises only under
	// Cache.mu and for a chunk in the index, so never again from zero.
	users atomic.Int32
}

type slot struct {
	frame             block.Frame
	chunk             *chunk
	at                int32 // where its contents begin in the joint, if it is joined
	copiedIn          int32 // the opening of that, counted from 1, in which it was last copied to its end
	touched, finished bool
}

// queue has chunks, oldest first.
type queue struct {
	linked.List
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
	passed       queue               // what streams have read of files that are too large to be read again from here
	joints       map[position]*chunk // by their start
	open         []*opening          // the least recently used first
}

// New returns a cache for so many bytes of frames.
func New(capacity int64) *Cache {
	return &Cache{capacity: capacity, unpacker: newUnpacker(capacity), index: map[block.ID]*slot{}, joints: map[position]*chunk{}}
}

// Capacity returns what New was given.
func (c *Cache) Capacity() int64 { return c.capacity }

// Has reports whether the cache has a block.
func (c *Cache) Has(id block.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.index[id] != nil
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

// Arrival is checked frames that have come together.
type Arrival struct {
	Frames []block.Frame
	// Size is the memory that they take, with the joint. It must never change, unless it is Lent.
	Size int64
	// Lent says that there is one frame, which is only lent. It is copied, unless Buffer has just that frame.
	Lent   bool
	Buffer mem.Buffer

	// Joint has the contents of the frames that are joined. It came as that segment of a feed.
	Joint   block.Joint
	Segment list.Segment
	// Unpacked, if set, is lent a whole frame for each of those, once a reader has come near the joint.
	Unpacked func(block.Frame)
}

// Put caches an arrival. It was prefetched if there is a tally. finished says that it has been read to its end.
func (c *Cache) Put(a Arrival, t *Tally, finished bool) {
	added := newChunk(a, t)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addLocked(added, finished)
}

func newChunk(a Arrival, t *Tally) *chunk {
	c := &chunk{slots: make([]slot, len(a.Frames)), bytes: a.Size + slotCost*int64(len(a.Frames)), unread: len(a.Frames), added: time.Now(), tally: t}
	c.users.Store(1)
	var length, joined int
	for i, frame := range a.Frames {
		c.slots[i] = slot{frame: frame, chunk: c, at: int32(joined)}
		if length += frame.ID().Len(); frame.Joined() {
			joined += frame.ID().Len()
		}
	}
	if t != nil {
		t.FetchedBytes.Add(int64(length))
	}
	switch {
	case joined > 0 && !a.Lent:
		c.joint = &joint{Joint: a.Joint, length: joined, joined: joined, start: position{a.Segment.Feed, a.Segment.From}, end: position{a.Segment.Feed, a.Segment.To}, unpacked: a.Unpacked}
	case a.Lent:
		c.keep(a)
	}
	return c
}

// keep makes a lent frame the chunk's own.
func (c *chunk) keep(a Arrival) {
	buffer := a.Buffer
	if buffer == nil {
		buffer = extent.Copy(a.Frames[0])
	} else {
		buffer.Ref()
	}
	c.slots[0].frame, c.bytes = buffer.ReadOnlyData(), extent.Size(buffer)+slotCost
	if buffer.Len() > extent.Small {
		c.buffer = buffer
	}
}

func (c *Cache) addLocked(added *chunk, finished bool) {
	if finished || len(added.slots) == 0 {
		added.moveTo(&c.read)
	} else {
		added.moveTo(&c.unread)
	}
	for i := range added.slots {
		id := added.slots[i].frame.ID()
		if old := c.index[id]; old != nil {
			c.finishLocked(old)
		}
		c.index[id] = &added.slots[i]
	}
	if added.joint != nil {
		c.joints[added.joint.start] = added
	}
	c.expireLocked(added.added)
	for c.unread.bytes+c.read.bytes+c.passed.bytes > c.capacity || c.passed.bytes > maxPassed {
		if c.passed.bytes > min(maxPassed, c.capacity/16) || c.unread.Len()+c.read.Len() == 0 {
			c.dropLocked(c.passed.oldest())
		} else if c.unread.Len() > 0 && c.read.bytes <= c.capacity/16 {
			c.dropLocked(c.unread.oldest())
		} else {
			c.dropLocked(c.read.oldest())
		}
	}
}

func (c *Cache) dropLocked(old *chunk) {
	if old.queue == nil {
		return
	}
	old.moveTo(nil)
	for i := range old.slots {
		if id := old.slots[i].frame.ID(); c.index[id] == &old.slots[i] {
			delete(c.index, id)
		}
	}
	if old.joint != nil && c.joints[old.joint.start] == old {
		delete(c.joints, old.joint.start)
	}
	old.release()
}

// release ends one use of the chunk's frames.
func (c *chunk) release() {
	if c.users.Add(-1) == 0 && c.buffer != nil {
		c.buffer.Free()
	}
}
