package view

import (
	"sort"
	"sync"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
)

// maxLongDirs bounds the directories of several pages whose marks are kept.
const maxLongDirs = 4096

type dirKey struct {
	version tree.Version
	dir     tree.Ino
}

type pageKey struct {
	dirKey
	after string
}

type page struct {
	*tree.Page
	more bool // entries follow it
}

func (p page) size() int64 { return int64(p.Size()) + 160 }

func (p page) last() string { return string(p.Name(p.Len() - 1)) }

// mark is where a page of a directory starts.
type mark struct {
	after  string
	offset int64
}

// pageCache holds listings. Pages always break at the same names, so the marks
// of a long directory lead from a name or an offset straight to its page.
type pageCache struct {
	flights flights[pageKey]

	mu       sync.Mutex
	capacity int64
	pages    *lru.Sized[pageKey, page]
	marks    *lru.Cache[dirKey, []mark] // of the second and later pages, without gaps
}

func newPageCache(capacity int64) *pageCache {
	return &pageCache{capacity: capacity, pages: lru.NewSized[pageKey](page.size), marks: lru.New[dirKey, []mark](maxLongDirs)}
}

func (c *pageCache) get(key pageKey) (page, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pages.Get(key)
}

// around returns the last known page of a directory that starts before name.
func (c *pageCache) around(dir dirKey, name string) (key pageKey, p page, cached bool) {
	key.dirKey = dir
	if p, cached = c.get(key); !cached || p.more {
		key.after = c.seek(dir, func(m mark) bool { return m.after >= name }).after
		p, cached = c.get(key)
	}
	return key, p, cached
}

func (c *pageCache) put(key pageKey, p page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pages.Add(key, p)
	c.pages.Trim(c.capacity)
	c.extend(key, p)
}

// passed notes where the page after p starts.
func (c *pageCache) passed(key pageKey, p page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.extend(key, p)
}

func (c *pageCache) extend(key pageKey, p page) {
	if !p.more {
		return
	}
	known, _ := c.marks.Get(key.dirKey)
	var end mark
	if len(known) > 0 {
		end = known[len(known)-1]
	}
	if end.after == key.after {
		c.marks.Add(key.dirKey, append(known, mark{after: p.last(), offset: end.offset + int64(p.Len())}))
	}
}

// seek returns the last known mark of a directory that isn't past the target.
func (c *pageCache) seek(key dirKey, past func(mark) bool) mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, _ := c.marks.Get(key)
	if i := sort.Search(len(known), func(i int) bool { return past(known[i]) }); i > 0 {
		return known[i-1]
	}
	return mark{}
}
