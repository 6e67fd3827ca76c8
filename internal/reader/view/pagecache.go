package view

import (
	"slices"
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
	version tree.Version
	tree.PageStart
}

type cachedPage struct {
	*tree.Page
	// open has, for each Detail, the subdirectories below which pages may be missing.
	// It is nil until a search first comes here. What a search finds complete it takes
	// out, so the next one neither looks there again nor asks for pages that have been
	// used and evicted since.
	open [2][]tree.Ino
}

func (p *cachedPage) size() int64 { return int64(p.Size()) + 200 }

func (p *cachedPage) has(detail tree.Detail) bool {
	return p.Detail == tree.WithAttrs || detail == tree.NamesOnly
}

// mark is where a page of a directory starts.
type mark struct {
	after  string
	offset int64
}

// pageCache holds listings, one copy of each page. Pages always break at the same names,
// so the marks of a long directory lead from a name or an offset straight to its page.
type pageCache struct {
	capacity int64

	mu    sync.Mutex
	pages *lru.Sized[pageKey, *cachedPage]
	marks *lru.Cache[dirKey, []mark] // of the second and later pages, without gaps
	// asked has the pages that a call in flight names, and is closed when that ends. Its
	// waiters then look again, and fetch for themselves if need be. So nobody fails
	// because another was cancelled.
	asked map[pageKey]chan struct{}
}

func newPageCache(capacity int64) *pageCache {
	return &pageCache{
		capacity: capacity, pages: lru.NewSized[pageKey]((*cachedPage).size),
		marks: lru.New[dirKey, []mark](maxLongDirs), asked: map[pageKey]chan struct{}{},
	}
}

// room returns how many entries surely fit, beside others.
func (c *pageCache) room() int64 { return c.capacity / 256 }

// usualRoom returns how many entries with attributes fill the cache.
func (c *pageCache) usualRoom() int64 { return c.capacity / 64 }

// get returns nil unless the page is cached with at least that detail.
func (c *pageCache) get(key pageKey, detail tree.Detail) *tree.Page {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p, cached := c.pages.Get(key); cached && p.has(detail) {
		return p.Page
	}
	return nil
}

// drop forgets a snapshot's pages.
func (c *pageCache) drop(version tree.Version) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range c.pages.Keys() {
		if key.version == version {
			c.pages.Remove(key)
		}
	}
	c.marks.Purge()
}

// around returns the last known page of a directory that starts before name, with any
// detail. The page is nil if it isn't cached.
func (c *pageCache) around(dir dirKey, name string) (pageKey, *tree.Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, p := c.aroundLocked(dir, name)
	if p == nil {
		return key, nil
	}
	return key, p.Page
}

func (c *pageCache) aroundLocked(dir dirKey, name string) (pageKey, *cachedPage) {
	key := pageKey{dir.version, tree.PageStart{Dir: dir.dir}}
	p, _ := c.pages.Get(key)
	if p == nil || p.More {
		key.After = c.seekLocked(dir, func(m mark) bool { return m.after >= name }).after
		p, _ = c.pages.Get(key)
	}
	return key, p
}

// passed notes where the page after p starts.
func (c *pageCache) passed(version tree.Version, p *tree.Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.extendLocked(version, p)
}

func (c *pageCache) extendLocked(version tree.Version, p *tree.Page) {
	if !p.More {
		return
	}
	dir := dirKey{version, p.Dir}
	known, _ := c.marks.Get(dir)
	var end mark
	if len(known) > 0 {
		end = known[len(known)-1]
	}
	if end.after == p.After {
		c.marks.Add(dir, append(known, mark{after: p.Next().After, offset: end.offset + int64(p.Len())}))
	}
}

// seek returns the last known mark of a directory that isn't past an offset.
func (c *pageCache) seek(dir dirKey, offset int64) mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seekLocked(dir, func(m mark) bool { return m.offset > offset })
}

func (c *pageCache) seekLocked(dir dirKey, past func(mark) bool) mark {
	known, _ := c.marks.Get(dir)
	if i := sort.Search(len(known), func(i int) bool { return past(known[i]) }); i > 0 {
		return known[i-1]
	}
	return mark{}
}

// listCall is one call for pages. Whoever gets one must end it.
type listCall struct {
	cache     *pageCache
	version   tree.Version
	detail    tree.Detail
	starts    []tree.PageStart
	room      int // for more starts
	backwards bool
	done      chan struct{}
}

// begin returns a page if it is cached. Otherwise it returns the end of a call that
// asks for the page, or else a new call, which asks for nothing else yet.
func (c *pageCache) begin(key pageKey, detail tree.Detail) (*tree.Page, <-chan struct{}, *listCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p, cached := c.pages.Get(key); cached && p.has(detail) {
		return p.Page, nil, nil
	}
	if done := c.asked[key]; done != nil {
		return nil, done, nil
	}
	call := c.newCall(key.version, detail)
	call.ask(key)
	return nil, nil, call
}

// newCall returns a call that asks for nothing yet.
func (c *pageCache) newCall(version tree.Version, detail tree.Detail) *listCall {
	return &listCall{cache: c, version: version, detail: detail, done: make(chan struct{})}
}

func (l *listCall) ask(key pageKey) {
	l.starts, l.room, l.cache.asked[key] = append(l.starts, key.PageStart), l.room-1, l.done
}

// widen adds missing pages, those nearest to a directory first. The plan's path
// leads up from there, and the search stays below its last parent.
func (l *listCall) widen(from tree.Ino, plan listPlan) {
	c := l.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	l.room, l.backwards = plan.budget/8, plan.backwards
	missed := slices.Contains(l.starts, tree.PageStart{Dir: from})
	l.search(tree.PageStart{Dir: from}, 0)
	for i, dir := range plan.path {
		if _, p := c.aroundLocked(dirKey{l.version, dir.Parent}, dir.Name); p != nil {
			open := l.openOf(p)
			if i == 0 && missed && !slices.Contains(*open, dir.ino) {
				// It was complete once and is wanted again, so its siblings may be too.
				*open = nil
				open = l.openOf(p)
			}
			// A walk goes on with the siblings that follow, or with those before.
			at := slices.Index(*open, dir.ino) + 1
			*open = append((*open)[at:], (*open)[:at]...)
			l.search(p.PageStart, 0)
		}
		l.search(tree.PageStart{Dir: dir.Parent}, 0)
	}
}

func (l *listCall) openOf(p *cachedPage) *[]tree.Ino {
	open := &p.open[l.detail]
	if *open == nil {
		*open = []tree.Ino{}
		var a tree.Attr
		for i := range p.Len() {
			p.Attr(i, &a)
			if a.IsDir() {
				*open = append(*open, a.Ino)
			}
		}
	}
	return open
}

// search asks for what is missing of a page, those after it and those below them. It
// reports whether nothing is.
func (l *listCall) search(start tree.PageStart, depth int) (complete bool) {
	complete = true
	for key := (pageKey{l.version, start}); l.room > 0 && depth < maxSearchDepth; {
		p, cached := l.cache.pages.Peek(key)
		if !cached || !p.has(l.detail) {
			if l.cache.asked[key] == nil {
				l.ask(key)
			}
			break
		}
		open := l.openOf(p)
		l.turn(*open)
		*open = slices.DeleteFunc(*open, func(dir tree.Ino) bool { return l.search(tree.PageStart{Dir: dir}, depth+1) })
		l.turn(*open)
		complete = complete && len(*open) == 0
		if !p.More {
			return complete
		}
		key.PageStart = p.Next()
	}
	return false
}

// turn puts directories from name order into the walk's, or back.
func (l *listCall) turn(dirs []tree.Ino) {
	if l.backwards {
		slices.Reverse(dirs)
	}
}

// end caches what the call brought, if anything, and wakes its waiters.
func (l *listCall) end(pages []*tree.Page) {
	c := l.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range pages {
		key := pageKey{l.version, p.PageStart}
		if old, cached := c.pages.Peek(key); !cached || !old.has(p.Detail) {
			c.pages.Add(key, &cachedPage{Page: p})
		}
		c.extendLocked(l.version, p)
	}
	c.pages.Trim(c.capacity)
	for _, start := range l.starts {
		delete(c.asked, pageKey{l.version, start})
	}
	close(l.done)
}
