package store

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/store/disk"
)

const (
	// hotOverhead is what an entry costs beside its frame.
	hotOverhead = 320
	// An entry that is hit this often while it is new is worth keeping. One hit
	// may be only the Read that follows a Hydrate.
	hitsToStay = 2
	maxHits    = 3
)

// hotCache holds synced frames in memory. A hit takes no lock, and once an entry
// is popular it writes nothing either.
//
// New entries pass through a short queue, so that streams don't displace what
// many workers read. The main queue gives an entry another lap for each hit.
// Libraries did worse: see journal/library-caches.md.
type hotCache struct {
	entries sync.Map // block.ID -> *hotEntry
	limit   int64

	mu          sync.Mutex
	fresh, main hotQueue
}

type hotEntry struct {
	frame  block.Frame
	buffer mem.Buffer // the frame, as gRPC takes it
	hits   atomic.Int32
	job    atomic.Uint32 // as in disk.Use
	shared atomic.Bool
}

type hotQueue struct {
	entries []*hotEntry
	bytes   int64
}

func newHotCache(limit int64) *hotCache { return &hotCache{limit: limit} }

func (h *hotCache) peek(id block.ID) *hotEntry {
	found, _ := h.entries.Load(id)
	e, _ := found.(*hotEntry)
	return e
}

func (h *hotCache) forget(id block.ID) { h.entries.Delete(id) }

func (h *hotCache) forgetAll() { h.entries.Clear() }

func (h *hotCache) add(frame block.Frame, use disk.Use) *hotEntry {
	e := &hotEntry{frame: frame, buffer: mem.SliceBuffer(frame)}
	e.setUse(use)
	if first, found := h.entries.LoadOrStore(frame.ID(), e); found {
		return first.(*hotEntry)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if use.Shared {
		h.main.push(e)
	} else {
		h.fresh.push(e)
	}
	for h.fresh.bytes+h.main.bytes > h.limit || h.fresh.bytes > h.limit/4 {
		h.evictLocked()
	}
	return e
}

func (h *hotCache) evictLocked() {
	var e *hotEntry
	var stays bool
	if h.fresh.bytes > h.limit/8 || h.main.bytes == 0 {
		e = h.fresh.pop()
		stays = e.hits.Load() >= hitsToStay
	} else {
		e = h.main.pop()
		stays = e.hits.Add(-1) >= 0
	}
	if id := e.frame.ID(); stays && h.peek(id) == e {
		h.main.push(e)
	} else {
		h.entries.CompareAndDelete(id, e)
	}
}

func (e *hotEntry) hit() {
	if e.hits.Load() < maxHits {
		e.hits.Add(1)
	}
}

func (e *hotEntry) use() disk.Use { return disk.Use{Job: e.job.Load(), Shared: e.shared.Load()} }

func (e *hotEntry) setUse(use disk.Use) {
	e.job.Store(use.Job)
	e.shared.Store(use.Shared)
}

func (q *hotQueue) push(e *hotEntry) {
	q.entries = append(q.entries, e)
	q.bytes += int64(cap(e.frame)) + hotOverhead
}

func (q *hotQueue) pop() *hotEntry {
	e := q.entries[0]
	q.entries[0], q.entries = nil, q.entries[1:]
	q.bytes -= int64(cap(e.frame)) + hotOverhead
	return e
}
