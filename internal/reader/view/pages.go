package view

import (
	"context"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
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
	// A job that lists with at least this budget doesn't wait for a miss: the next call
	// starts when only half a budget of what has come is left.
	prefetchFromBudget = 4096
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
	farLookups atomic.Int64 // see earnsPage

	mu          sync.Mutex
	dirs        *lru.Cache[tree.Ino, *knownDir]
	popular     tree.Ino // the top of a walk that many others make too
	group       uint32   // this view's among those
	budget      int
	credit      int
	unused      int // entries that the last calls brought, less those listed since
	prefetching bool
	last        pageMiss
	recent      [recentMisses][]ancestor // the paths of the last misses, the newest first
	stats       ListStats
}

// ListStats counts a view's calls for pages, and what they brought.
type ListStats struct{ Calls, Entries, Bytes int64 }

// ListStats returns the counts so far.
func (v *View) ListStats() ListStats {
	v.walk.mu.Lock()
	defer v.walk.mu.Unlock()
	return v.walk.stats
}

// pageMiss is the occasion of a call: the job wants a page of dir, or soon one near it.
type pageMiss struct {
	dir     tree.Ino
	detail  tree.Detail
	listing bool // and not looking up a name
	guess   bool // a policy wants it, and not the job
	at      time.Time
}

type knownDir struct {
	tree.Link
	listed bool
}

// ancestor is a directory on the way up to the root.
type ancestor struct {
	ino tree.Ino
	tree.Link
}

func (w *walkState) init() {
	w.dirs, w.budget, w.credit = lru.New[tree.Ino, *knownDir](maxKnownDirs), minListBudget, maxListCredit
}

func (w *walkState) saw(dir *tree.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.dirs.Get(dir.Ino); !known {
		w.dirs.Add(dir.Ino, &knownDir{Link: tree.Link{Parent: dir.Parent, Name: strings.Clone(dir.Name)}})
	}
}

func (w *walkState) linkOf(dir tree.Ino) (tree.Link, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if d, known := w.dirs.Get(dir); known {
		return d.Link, true
	}
	return tree.Link{}, false
}

// listPlan shapes the call for a miss.
type listPlan struct {
	budget int
	// path leads from the miss up to the smallest subtree that has the recent misses too.
	path []ancestor
	// top is the highest directory from which the job has listed its way down to the miss.
	// With the group, it picks the machine to ask, so that one cache serves many who make that walk.
	// It is zero for lookups, which the workers spread over all machines. So it is for the policies' listings: a crowd
	// may be waiting for the fill that needs them, and a catalog node would queue them behind that crowd's own walks.
	top   tree.Ino
	group uint32
	// relayed lets a store answer.
	relayed bool
}

func (w *walkState) plan(m pageMiss, mostBudget int) listPlan {
	w.mu.Lock()
	defer w.mu.Unlock()
	var path []ancestor
	var top tree.Ino
	for dir := m.dir; len(path) < maxSearchDepth; {
		d, known := w.dirs.Get(dir)
		if !known {
			break
		}
		if m.listing && !m.guess && (dir == m.dir || d.listed && top == path[len(path)-1].ino) {
			top = dir
		}
		path, dir = append(path, ancestor{dir, d.Link}), d.Parent
	}
	// Following one path down is no sign of wanting more.
	descending := !m.listing && slices.ContainsFunc(path, func(a ancestor) bool { return a.Parent == w.last.dir })
	switch quiet := m.at.Sub(w.last.at) / listQuiet; {
	case m.detail != w.last.detail:
		w.budget = minListBudget
	case quiet > 0:
		w.budget = max(w.budget>>(2*min(quiet, 8)), minListBudget)
	case !descending:
		w.budget *= 4
	}
	w.budget = min(w.budget, mostBudget)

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
	plan := listPlan{budget: min(w.budget, max(w.credit, minListBudget)), path: path[:climb], top: top}
	if top == w.popular {
		plan.group = w.group
	}
	return plan
}

// brought charges a call's entries. The time that the call took doesn't count as quiet.
func (w *walkState) brought(entries int, prefetched bool, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.credit, w.last.at = max(w.credit-entries, 0), at
	if prefetched {
		// One that found little isn't tried again at once.
		w.unused, w.prefetching = max(w.unused, 0)+max(entries, w.budget*3/4), false
	} else {
		w.unused = entries
	}
}

// listed credits entries that the job has listed. It reports whether the caller must
// start a prefetch.
func (w *walkState) listed(dir tree.Ino, entries int, detail tree.Detail) (prefetch bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if d, known := w.dirs.Peek(dir); known {
		d.listed = true
	}
	w.credit, w.unused = min(w.credit+2*entries, maxListCredit), w.unused-entries
	budget := min(w.budget, w.credit)
	prefetch = !w.prefetching && w.last.listing && w.last.detail == detail && budget >= prefetchFromBudget && w.unused < budget/2
	w.prefetching = w.prefetching || prefetch
	return prefetch
}

func (w *walkState) received(plan listPlan, reply *pb.ListReply, pages []*tree.Page) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if plan.top != 0 && plan.group == 0 {
		w.popular, w.group = plan.top, reply.Group
	}
	w.stats.Calls++
	for _, pack := range reply.Packs {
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
	err := v.wait(ctx, lease.ForListing, func(ctx context.Context) error {
		for {
			cached, other, call := v.host.pages.begin(pageKey{v.version, start}, detail)
			switch {
			case cached != nil:
				p = cached
				return nil
			case call != nil:
				pages, err := v.list(ctx, call, pageMiss{dir: start.Dir, listing: listing, guess: ctx.Value(guessed{}) != nil})
				if err == nil {
					p = pages[slices.IndexFunc(pages, func(p *tree.Page) bool { return p.PageStart == start })]
				}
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

// listed notes that the job has listed entries of a directory, and may start a prefetch.
func (v *View) listed(ctx context.Context, dir tree.Ino, entries int, detail tree.Detail) {
	if v.walk.listed(dir, entries, detail) {
		m := pageMiss{dir: dir, listing: true, guess: ctx.Value(guessed{}) != nil}
		// After an error, the job's own miss asks again.
		go func() {
			_, _ = v.list(v.ctx, v.host.pages.newCall(v.version, detail), m)
		}()
	}
}

// list widens a call, makes it, and caches all that it brings. A call that asks for
// nothing yet is a prefetch.
func (v *View) list(ctx context.Context, call *listCall, m pageMiss) (pages []*tree.Page, err error) {
	prefetch := len(call.starts) == 0
	m.detail, m.at = call.detail, time.Now()
	// What doesn't fit in the cache would be pushed out before its use.
	plan := v.walk.plan(m, min(int(v.host.pages.room())+1, maxListBudget))
	// A store may still have the old stubs of a snapshot that was listed again.
	plan.relayed = plan.budget > minListBudget && !v.relisted.any.Load()
	call.widen(m.dir, plan.path, plan.budget/8)
	if len(call.starts) > 0 {
		pages, err = v.fetchPages(ctx, call.starts, call.detail, plan)
	}
	entries := 0
	for _, p := range pages {
		entries += p.Len()
	}
	v.walk.brought(entries, prefetch, time.Now())
	call.end(pages)
	return pages, err
}

// fetchPages returns the page at the first start, among others.
func (v *View) fetchPages(ctx context.Context, starts []tree.PageStart, detail tree.Detail, plan listPlan) ([]*tree.Page, error) {
	request := pb.NewListRequest(v.version, starts, detail, plan.budget)
	request.Walk = uint64(plan.top)
	route := site.Affinity{Key: request.Walk ^ bits.Reverse64(uint64(plan.group)), Relayed: plan.relayed}
	reply, err := v.host.site.Catalog().List(ctx, request, route)
	if err != nil {
		return nil, err
	}
	pages, err := tree.Unpack(reply.Packs...)
	if err != nil {
		return nil, err
	}
	v.walk.received(plan, reply, pages)
	complete := slices.ContainsFunc(pages, func(p *tree.Page) bool { return p.PageStart == starts[0] })
	if !complete || detail == tree.WithAttrs && slices.ContainsFunc(pages, func(p *tree.Page) bool { return p.Detail != detail }) {
		return nil, tree.ErrMalformed
	}
	return pages, nil
}
