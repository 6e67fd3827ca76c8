package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"farsnap/internal/model/block"
	"farsnap/internal/model/evict"
)

const (
	// maxLead is how many blocks are read ahead of a stream. The kernel asks for half a block at a
	// time, which would leave a disk idle for most of it.
	maxLead = 8
	// maxRecent bounds the whole blocks that wait in memory for their readers.
	maxRecent = 192
	// abandoned is the age at which one of those makes way for another stream's.
	abandoned = time.Second
)

// streams has the blocks that streams should reach next. Each has a place by its key, which holds
// the top of that key, and in the lowest byte how many blocks came before it.
type streams [1 << 10]atomic.Uint64

// readAhead is for a reader that has reached a block. Its lead grows by a block for each that it reads.
func (c *Cache) readAhead(job evict.Job, id block.ID) {
	place := func(index int64) (*atomic.Uint64, uint64) {
		key := c.nameOf(block.ID{Stub: id.Stub, Index: index}).key
		return &c.streams[key%uint64(len(c.streams))], key &^ 0xff
	}
	var before int64
	if at, top := place(id.Index); at.Load()&^0xff == top {
		before = int64(at.Swap(0) & 0xff)
	}
	next, top := place(id.Index + 1)
	next.Store(top | uint64(min(before+1, maxLead+1)))
	from, to := id.Index+max(min(before-1, maxLead), 1), min(id.Index+min(before, maxLead), block.Count(id.Stub.Size)-1)
	for id.Index = from; id.Index <= to; id.Index++ {
		n := c.nameOf(id)
		if r, found := c.find(n); found && c.recent.wants(id) {
			if f := startFetch(job, id, n, r, 0, r.pages()*payloadSize); f != nil {
				c.keepAhead(f)
			}
		}
	}
}

// keepAhead takes over a fetch that nobody waits for yet.
func (c *Cache) keepAhead(f *fetch) {
	if c.recent.add(f); !f.is(packed) {
		f.release()
		return
	}
	go func() {
		defer f.release()
		f.unpacking.Do(f.unpack)
	}()
}

// recent has fetches of whole blocks, until those have been copied.
type recent struct {
	mu      sync.Mutex
	fetches *simplelru.LRU[block.ID, *fetch]
}

func newRecent() *recent {
	fetches, _ := simplelru.NewLRU(maxRecent, func(_ block.ID, f *fetch) { f.release() }) // It fails only on its size.
	return &recent{fetches: fetches}
}

// get returns a fetch, which the caller must release, or nil.
func (r *recent) get(id block.ID) *fetch {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, found := r.fetches.Peek(id)
	if found {
		f.users.Add(1)
	}
	return f
}

// wants reports whether it lacks a block, and has room for it or an abandoned one to drop.
func (r *recent) wants(id block.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, oldest, _ := r.fetches.GetOldest()
	return !r.fetches.Contains(id) && (r.fetches.Len() < maxRecent || time.Since(oldest.began) >= abandoned)
}

// add takes a fetch, unless it has the block.
func (r *recent) add(f *fetch) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.fetches.Contains(f.id) {
		f.began = now
		f.users.Add(1)
		r.fetches.Add(f.id, f)
	}
}

func (r *recent) remove(f *fetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if held, _ := r.fetches.Peek(f.id); held == f {
		r.fetches.Remove(f.id)
	}
}
