package view

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A call for one page also brings missing pages near it, up to a budget of entries.
// The budget grows fourfold at each miss that closely follows another, and shrinks as
// much for each quiet period: a job that seldom misses loses little to round trips.
//
// What comes is paid for from a credit, which each entry that the job lists tops up
// twice over. So a walk never runs out, shuffled lookups can bring one large tree of
// libraries, and a job that jumps about a huge tree soon gets only the least budget.
const (
	minListBudget = 256
	maxListBudget = 32768
	maxListCredit = 131072
	listQuiet     = time.Second
)

const (
	// maxKnownDirs bounds the directories whose place in the tree a view remembers.
	maxKnownDirs = 32768
	// maxSearchDepth bounds how far up and down from a miss a call looks for other pages.
	maxSearchDepth = 64
	// recentMisses is how many earlier misses tell which subtree the job is in.
	recentMisses = 2
)

// walkState is what a view has learned from the job's browsing.
type walkState struct {
	used atomic.Int64 // entries listed since the last miss

	mu     sync.Mutex
	dirs   *lru.Cache[tree.Ino, tree.Link]
	budget int
	credit int
	last   pageMiss
	recent [recentMisses][]ancestor // the paths of the last misses, the newest first
	stats  ListStats
}

// ListStats counts a view's calls for pages, and what they brought.
type ListStats struct{ Calls, Entries, Bytes int64 }

// ListStats returns the counts so far.
func (v *View) ListStats() ListStats {
	v.walk.mu.Lock()
	defer v.walk.mu.Unlock()
	return v.walk.stats
}

// pageMiss is a page that the job waits for.
type pageMiss struct {
	dir     tree.Ino
	detail  tree.Detail
	listing bool // and not looking up a name
	at      time.Time
}

// ancestor is a directory on the way up to the root.
type ancestor struct {
	ino tree.Ino
	tree.Link
}

func (w *walkState) init() {
	w.dirs, w.budget, w.credit = lru.New[tree.Ino, tree.Link](maxKnownDirs), minListBudget, maxListCredit
}

func (w *walkState) saw(dir *tree.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.dirs.Get(dir.Ino); !known {
		w.dirs.Add(dir.Ino, tree.Link{Parent: dir.Parent, Name: strings.Clone(dir.Name)})
	}
}

func (w *walkState) linkOf(dir tree.Ino) (tree.Link, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dirs.Get(dir)
}

// plan returns the budget of the call for a miss, and the path from its directory up to
// the smallest subtree that has the recent misses too.
func (w *walkState) plan(m pageMiss) (budget int, path []ancestor) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for dir := m.dir; len(path) < maxSearchDepth; {
		link, known := w.dirs.Get(dir)
		if !known {
			break
		}
		path, dir = append(path, ancestor{dir, link}), link.Parent
	}
	// Following one path down is no sign of wanting more.
	descending := !m.listing && slices.ContainsFunc(path, func(a ancestor) bool { return a.Parent == w.last.dir })
	switch quiet := m.at.Sub(w.last.at) / listQuiet; {
	case m.detail != w.last.detail:
		w.budget = minListBudget
	case quiet > 0:
		w.budget = max(w.budget>>(2*min(quiet, 8)), minListBudget)
	case !descending:
		w.budget = min(4*w.budget, maxListBudget)
	}
	w.credit = min(w.credit+2*int(min(w.used.Swap(0), maxListCredit)), maxListCredit)

	// The path ends below the first directory that all recent misses lie in.
	climb := slices.IndexFunc(path, func(a ancestor) bool {
		return !slices.ContainsFunc(w.recent[:], func(other []ancestor) bool {
			return !slices.ContainsFunc(other, func(b ancestor) bool { return a.ino == b.ino })
		})
	})
	if climb < 0 {
		climb = len(path)
	}
	copy(w.recent[1:], w.recent[:])
	w.last, w.recent[0] = m, path
	return max(min(w.budget, w.credit), minListBudget), path[:climb]
}

// brought charges a call's entries. The time that the call took doesn't count as quiet.
func (w *walkState) brought(entries int, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.credit, w.last.at = max(w.credit-entries, 0), at
}

func (w *walkState) count(packs [][]byte, pages []*tree.Page) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stats.Calls++
	for _, pack := range packs {
		w.stats.Bytes += int64(len(pack))
	}
	for _, p := range pages {
		w.stats.Entries += int64(p.Len())
	}
}

// page returns one page of a directory.
func (v *View) page(ctx context.Context, start tree.PageStart, detail tree.Detail, listing bool) (*tree.Page, error) {
	if p := v.host.pages.get(pageKey{v.version, start}, detail); p != nil {
		return p, nil
	}
	var p *tree.Page
	err := v.wait(ctx, func(ctx context.Context) (err error) {
		for {
			cached, other, call := v.host.pages.begin(pageKey{v.version, start}, detail)
			switch {
			case cached != nil:
				p = cached
				return nil
			case call != nil:
				p, err = v.list(ctx, call, listing)
				return err
			}
			select {
			case <-other:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return p, err
}

// list makes a call, caches all that it brings, and returns its first page.
func (v *View) list(ctx context.Context, call *listCall, listing bool) (*tree.Page, error) {
	wanted := call.starts[0]
	budget, path := v.walk.plan(pageMiss{wanted.Dir, call.detail, listing, time.Now()})
	// What doesn't fit in the cache would be pushed out before its use.
	budget = min(budget, int(v.host.pages.capacity/256))
	call.widen(path, budget/8)
	pages, err := v.fetchPages(ctx, call.starts, call.detail, budget)
	call.end(pages)
	if err != nil {
		return nil, err
	}
	var first *tree.Page
	entries := 0
	for _, p := range pages {
		if entries += p.Len(); p.PageStart == wanted {
			first = p
		}
	}
	v.walk.brought(entries, time.Now())
	return first, nil
}

// fetchPages returns the page at the first start, among others.
func (v *View) fetchPages(ctx context.Context, starts []tree.PageStart, detail tree.Detail, budget int) ([]*tree.Page, error) {
	reply, err := v.host.site.Catalog().List(ctx, pb.NewListRequest(v.version, starts, detail, budget))
	if err != nil {
		return nil, err
	}
	pages, err := tree.Unpack(reply.Packs...)
	if err != nil {
		return nil, err
	}
	v.walk.count(reply.Packs, pages)
	complete := slices.ContainsFunc(pages, func(p *tree.Page) bool { return p.PageStart == starts[0] })
	if !complete || detail == tree.WithAttrs && slices.ContainsFunc(pages, func(p *tree.Page) bool { return p.Detail != detail }) {
		return nil, tree.ErrMalformed
	}
	return pages, nil
}
