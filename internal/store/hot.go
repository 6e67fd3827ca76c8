package store

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"farsnap/internal/base/extent"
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

// hotCache holds synced frames in memory. A hit takes only its entry's lock.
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
	id   block.ID
	size int64

	mu    sync.RWMutex
	frame mem.Buffer // nil once the entry has left its queue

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

// add is lent the frame.
func (h *hotCache) add(frame mem.Buffer, use disk.Use) *hotEntry {
	e := &hotEntry{id: block.Frame(frame.ReadOnlyData()).ID(), size: extent.Size(frame) + hotOverhead, frame: frame}
	e.setUse(use)
	frame.Ref()
	if first, found := h.entries.LoadOrStore(e.id, e); found {
		frame.Free()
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
	if stays && h.peek(e.id) == e {
		h.main.push(e)
		return
	}
	h.entries.CompareAndDelete(e.id, e)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.frame.Free()
	e.frame = nil
}

// take returns a block's frame, which is the caller's to free, and its entry. Both are nil if it isn't here.
func (h *hotCache) take(id block.ID) (mem.Buffer, *hotEntry) {
	e := h.peek(id)
	if e == nil {
		return nil, nil
	}
	e.mu.RLock()
	defer e.mu.RUnlock()
	if e.frame == nil {
		return nil, nil
	}
	e.frame.Ref()
	return e.frame, e
}

// lend is take, but first brings into the cache a block that is only on the disk. Slow says that it has asked the disk.
func (s *commons) lend(id block.ID) (frame mem.Buffer, e *hotEntry, slow bool) {
	if frame, e = s.hot.take(id); e != nil {
		return frame, e, false
	}
	frame, use := s.disk.Lend(id, disk.Cached)
	if frame != nil {
		e = s.hot.add(frame, use)
	}
	return frame, e, true
}

// ownFrame returns nil unless the block is hydrated here. The frame is never freed, so it is the caller's for good.
func (s *commons) ownFrame(id block.ID) block.Frame {
	frame, e, _ := s.lend(id)
	if frame == nil {
		return nil
	}
	e.hit()
	return frame.ReadOnlyData()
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
	q.bytes += e.size
}

func (q *hotQueue) pop() *hotEntry {
	e := q.entries[0]
	q.entries[0], q.entries = nil, q.entries[1:]
	q.bytes -= e.size
	return e
}
