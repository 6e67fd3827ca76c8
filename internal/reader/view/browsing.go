package view

import (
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

// A job that has listed minWalk entries without a quiet period is on a walk, and will want all below the walk's top.
// So calls then follow each other without waiting for a miss, for as long as what has
// come and is yet to be listed is under walkLead times what has been.
const (
	minWalk  = 2048
	walkLead = 16
	// earlyListBudget bounds a listing's call until then. A mount begins with attributes, and usually goes on without.
	earlyListBudget = 1024
)

const (
	// maxKnownDirs bounds the directories whose place in the tree a view remembers.
	maxKnownDirs = 32768
	// maxSearchDepth bounds how far up and down from a miss a call looks for other pages.
	maxSearchDepth = 64
	// recentMisses is how many earlier misses tell which subtree the job is in.
	recentMisses = 2
)

// A lookup costs a catalog node about as much as lookupWorth entries of a page, if it is asked by itself. Lookups may
// bring a cache's worth of entries, and then that many for each lookup. Beyond that they ask for single names, so that
// those all over a tree that is too large for the cache don't each bring a page.
const lookupWorth = 16

// walkState is what a view has learned from the job's browsing.
type walkState struct {
	farLookups atomic.Int64 // see earnsPage
	lookupDebt atomic.Int64 // in entries; see lookupWorth

	mu          sync.Mutex
	dirs        *lru.Cache[tree.Ino, *knownDir]
	popular     tree.Ino // the top of a walk that many others make too
	group       uint32   // this view's among those
	budget      int
	credit      int
	run         listedRun // what the job has listed without a quiet period
	backwards   bool      // see listPlan
	prefetching bool
	drained     bool // the last prefetch brought nothing
	last        pageMiss
	recent      [recentMisses][]ancestor // the paths of the last misses, the newest first
	stats       ListStats
}

type listedRun struct {
	entries int
	unused  int      // what calls have brought meanwhile, less those entries
	last    pageMiss // stands for the last listing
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
	listed  bool
	entered string // the subdirectory that the job has last begun to list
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
	// path leads from the miss up to the smallest subtree that has the recent misses too, or to top.
	path []ancestor
	// top is the highest directory from which the job has listed its way down to the miss.
	// With the group, it picks the machine to ask, so that one cache serves many who make that walk.
	// It is zero for lookups, which the workers spread over all machines. So it is for the policies' listings: a crowd
	// may be waiting for the fill that needs them, and a catalog node would queue them behind that crowd's own walks.
	top   tree.Ino
	group uint32
	// backwards takes a directory's last subdirectory first, as a walk with a stack does.
	backwards bool
	// relayed lets a store answer.
	relayed bool
}

func (w *walkState) plan(m pageMiss, mostBudget int) listPlan {
	w.mu.Lock()
	defer w.mu.Unlock()
	var path []ancestor
	top := -1 // in path
	for dir := m.dir; len(path) < maxSearchDepth; {
		d, known := w.dirs.Get(dir)
		if !known {
			break
		}
		if m.listing && top == len(path)-1 && (dir == m.dir || d.listed) {
			top++
		}
		path, dir = append(path, ancestor{dir, d.Link}), d.Parent
	}
	// Following one path down is no sign of wanting more.
	descending := !m.listing && slices.ContainsFunc(path, func(a ancestor) bool { return a.Parent == w.last.dir })
	walking := w.walkingLocked(m)
	switch quiet := m.at.Sub(w.last.at) / listQuiet; {
	case walking:
		w.budget = maxListBudget
	case m.detail != w.last.detail:
		w.budget = minListBudget
	case quiet > 0:
		w.budget = max(w.budget>>(2*min(quiet, 8)), minListBudget)
	case !descending:
		w.budget *= 4
	}
	w.budget = min(w.budget, mostBudget)

	climb := w.climbLocked(m, path)
	if mostBudget == maxListBudget { // A smaller cache would lose the far parts of a walk before their use.
		climb = max(climb, top)
	}
	copy(w.recent[1:], w.recent[:])
	w.last, w.recent[0] = m, path
	plan := listPlan{budget: min(w.budget, max(w.credit, minListBudget)), path: path[:climb]}
	if m.listing && !m.guess && !walking {
		plan.budget = min(plan.budget, earlyListBudget)
	}
	if top >= 0 && !m.guess {
		plan.top, plan.backwards = path[top].ino, w.backwards
	}
	if plan.top == w.popular {
		plan.group = w.group
	}
	return plan
}

// climbLocked returns how far up the path the first directory is that has the recent misses too. A job's listing
// disregards those on the way to it, or a walk's first calls would bring the neighbours of its top.
func (w *walkState) climbLocked(m pageMiss, path []ancestor) (climb int) {
	for _, other := range w.recent {
		shared := slices.IndexFunc(path, func(a ancestor) bool { return slices.Contains(other, a) })
		onTheWay := len(other) == 0 || shared >= 0 && path[shared] == other[0]
		switch {
		case m.listing && !m.guess && onTheWay:
		case shared < 0:
			return len(path)
		default:
			climb = max(climb, shared)
		}
	}
	return climb
}

func (w *walkState) walkingLocked(m pageMiss) bool {
	return m.listing && w.run.entries >= minWalk && m.at.Sub(w.run.last.at) < listQuiet
}

// brought charges a call's entries. The time that the call took doesn't count as quiet.
func (w *walkState) brought(m pageMiss, entries int, prefetched bool, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !m.listing {
		w.lookupDebt.Store(max(w.lookupDebt.Load(), 0) + int64(entries)) // It may lose a few lookups.
	}
	if w.walkingLocked(m) && !prefetched {
		w.run.last.at = at
	}
	w.credit, w.last.at, w.drained = max(w.credit-entries, 0), at, prefetched && entries == 0
	w.run.unused += entries
	w.prefetching = w.prefetching && !prefetched
}

// listed credits entries that the job has listed.
func (w *walkState) listed(m pageMiss, entries int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if d, known := w.dirs.Peek(m.dir); known && !d.listed && !m.guess {
		d.listed = true
		if parent, known := w.dirs.Peek(d.Parent); known {
			if parent.entered != "" {
				w.backwards = d.Name < parent.entered
			}
			parent.entered = d.Name
		}
	}
	if m.at.Sub(w.run.last.at) >= listQuiet {
		w.run = listedRun{}
	}
	w.run = listedRun{entries: w.run.entries + entries, unused: max(w.run.unused-entries, 0), last: m}
	w.credit = min(w.credit+2*entries, maxListCredit)
}

// beginPrefetch returns the occasion of one, if that is due. The caller must then make it.
func (w *walkState) beginPrefetch(room int, now time.Time) (m pageMiss, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	m = w.run.last
	m.at = now
	idle := !w.prefetching && !w.drained && w.last.listing
	short := w.run.unused < min(walkLead*w.run.entries, room-maxListBudget)
	spare := w.credit >= 2*maxListBudget // A miss must find its own budget left.
	due = idle && short && spare && w.walkingLocked(m)
	w.prefetching = w.prefetching || due
	return m, due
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
