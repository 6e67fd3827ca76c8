package listing

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	maxBudget = 32768
	// maxReplyBytes counts pages before compression.
	maxReplyBytes = 4 << 20
	// groupSize is about how many times a page can be sent for the cost of loading it.
	groupSize = 12
)

var errNoStart = status.Error(codes.InvalidArgument, "name a page to list")

func budgetOf(req *pb.ListRequest) int { return min(max(int(req.GetBudget()), 1), maxBudget) }

func detailOf(req *pb.ListRequest) tree.Detail {
	if req.GetNamesOnly() {
		return tree.NamesOnly
	}
	return tree.WithAttrs
}

// outline is what a server knows of a page without unpacking it.
type outline struct {
	dirs   []tree.Ino // those that can be listed
	next   string     // the name that the next page follows, if there is one
	askers atomic.Uint32
}

// note takes one of the page's entries.
func (o *outline) note(a *tree.Attr) {
	if a.IsDir() && !a.IsUnreadable() {
		o.dirs = append(o.dirs, a.Ino)
	}
}

// nextGroup counts a call that wanted this page first, and returns its group for pb.ListReply.
func (o *outline) nextGroup() uint32 { return (o.askers.Add(1) - 1) / groupSize }

// tour goes through pages in the order of a reply, and comes to each only once.
type tour struct {
	// add returns nil if it leaves the page out.
	add       func(tree.PageStart) *outline
	visited   map[tree.PageStart]bool // of the request's starts, which may lie below each other
	backwards bool
}

func newTour(req *pb.ListRequest, add func(tree.PageStart) *outline) tour {
	t := tour{add, make(map[tree.PageStart]bool, len(req.Starts)), req.GetBackwards()}
	for _, start := range req.Starts {
		t.visited[start.Tree()] = false
	}
	return t
}

// visit adds a page, the rest of its directory, and then the directories below those.
func (t tour) visit(start tree.PageStart) {
	pages := make([]*outline, 0, 4)
	for {
		if visited, requested := t.visited[start]; visited {
			break
		} else if requested {
			t.visited[start] = true
		}
		p := t.add(start)
		if p == nil {
			break
		}
		if pages, start.After = append(pages, p), p.next; p.next == "" {
			break
		}
	}
	for i := range pages {
		dirs := pages[t.nth(i, len(pages))].dirs
		for j := range dirs {
			t.visit(tree.PageStart{Dir: dirs[t.nth(j, len(dirs))]})
		}
	}
}

// nth returns the index that the tour takes at step i of n.
func (t tour) nth(i, n int) int {
	if t.backwards {
		return n - 1 - i
	}
	return i
}
