package fusefs

import (
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
)

// maxFailedPages is twice what a mount's stalled read-ahead may cover.
const maxFailedPages = 2 * maxStalledReads * usualRead / 4096

var pageSize = int64(os.Getpagesize())

// hasCached reports whether the kernel has all of a part of the request's file. It asks for bytes back from
// the kernel's cache, which takes no lock. The kernel sends them in a request, up to the first page that it lacks.
func (f *FS) hasCached(c *call, part tree.Range) bool {
	// Two bytes tell of two pages. The first answer alone settles most first readings.
	var probes []tree.Range
	for page := part.Start / pageSize; page <= (part.End-1)/pageSize; page += 2 {
		last := min(page*pageSize+(pageSize-1), part.End-1)
		probes = append(probes, tree.Range{Start: last, End: last + min(2, part.End-last)})
	}
	return f.retrieve(c, probes[:1]) && f.retrieve(c, probes[1:]) && !f.unfilled(c.in.NodeId, part)
}

func (f *FS) retrieve(c *call, probes []tree.Range) bool {
	done := c.Done() // Another worker gets the answers.
	id, answers := rand.Uint64(), make(chan uint32, len(probes))
	f.retrievals.Store(id, answers)
	defer f.retrievals.Delete(id)
	type message struct {
		fuse.OutHeader
		fuse.NotifyRetrieveOut
	}
	notice, lacking := make([]byte, unsafe.Sizeof(message{})), int64(0)
	for _, p := range probes {
		put(notice, message{
			fuse.OutHeader{Length: uint32(len(notice)), Status: -fuse.NOTIFY_RETRIEVE_CACHE},
			fuse.NotifyRetrieveOut{NotifyUnique: id, Nodeid: c.in.NodeId, Offset: uint64(p.Start), Size: uint32(p.Len())},
		})
		if _, err := f.device.Write(notice); err != nil {
			return false
		}
		lacking += p.Len()
	}
	for range probes {
		select {
		case n := <-answers:
			lacking -= int64(n)
		case <-done:
			return false
		}
	}
	return lacking == 0
}

// retrieved takes one of the kernel's answers, which may be to an earlier agent.
func (f *FS) retrieved(in *fuse.NotifyRetrieveIn) {
	if answers, found := f.retrievals.Load(in.Unique); found {
		answers.(chan uint32) <- in.Size
	}
}

// unfilled reports whether a page of that part waits for its contents, or has been refused them.
// Older kernels send such a page back like any other.
func (f *FS) unfilled(node uint64, part tree.Range) bool {
	return slices.ContainsFunc(f.waiting.of(opRead), func(c waiter) bool {
		return c.in.NodeId == node && c.mayBeReadAhead() && c.part().Start < part.End && part.Start < c.part().End
	}) || f.failedPages.has(node, part)
}

// part returns what a request to read is for.
func (c *call) part() tree.Range {
	return tree.Range{Start: int64(c.in.Offset), End: int64(min(c.in.Offset+uint64(c.in.Size), math.MaxInt64))}
}

// failedPages remembers the latest pages whose last request failed.
type failedPages struct {
	any   atomic.Bool
	mu    sync.Mutex
	pages *lru.Cache[filePage, struct{}]
}

type filePage struct {
	node  uint64
	index int64
}

func (p *failedPages) note(c *call, failed bool) {
	if !c.mayBeReadAhead() || !failed && !p.any.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.any.Swap(true) {
		p.pages = lru.New[filePage, struct{}](maxFailedPages)
	}
	for page := range pagesOf(c.part()) {
		if failed {
			p.pages.Add(filePage{c.in.NodeId, page}, struct{}{})
		} else {
			p.pages.Remove(filePage{c.in.NodeId, page})
		}
	}
}

func (p *failedPages) has(node uint64, part tree.Range) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for page := range pagesOf(part) {
		if p.pages != nil && p.pages.Contains(filePage{node, page}) {
			return true
		}
	}
	return false
}

// pagesOf yields the indexes of the pages of a part that isn't empty.
func pagesOf(part tree.Range) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for page := part.Start / pageSize; page <= (part.End-1)/pageSize; page++ {
			if !yield(page) {
				return
			}
		}
	}
}
