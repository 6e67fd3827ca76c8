package listing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	maxBudget = 32768
	// maxReplyBytes counts pages before compression.
	maxReplyBytes = 4 << 20
	// pageOverhead is more than compression and framing can add to a page.
	pageOverhead = 128
	// groupSize is about how many times a page can be sent for the cost of loading it.
	groupSize = 12
	// A call that has more than smallBudget left waits up to maxAdmission for its turn to load.
	smallBudget  = 1024
	maxAdmission = time.Second
)

// pageKey has the version of the directory, not the snapshot: one page serves all
// snapshots in which its directory is the same.
type pageKey struct {
	tree.PageStart
	version tree.Version
	detail  tree.Detail
}

// page is a cached page, with what a walk needs to know of it.
type page struct {
	id      uint64           // no other page has it
	pack    []byte           // of a large page
	encoded tree.EncodedPage // of a small one
	size    int              // before compression
	entries int
	dirs    []tree.Ino
	next    string // the name that the next page follows, if there is one
	askers  askers
}

// askers counts the calls that wanted a page first.
type askers struct{ count atomic.Uint32 }

// nextGroup returns pb.ListReply's group for one more.
func (a *askers) nextGroup() uint32 { return (a.count.Add(1) - 1) / groupSize }

var builders = sync.Pool{New: func() any { return new(tree.PageBuilder) }}

// List implements pb.CatalogServer.
func (s *Service) List(_ context.Context, req *pb.ListRequest) (*pb.ListReply, error) {
	if len(req.GetStarts()) == 0 {
		return nil, status.Error(codes.InvalidArgument, "name a page to list")
	}
	w := walk{
		service: s, snapshot: req.GetSnapshot().Tree(), visited: make(map[tree.PageStart]bool, len(req.Starts)),
		entriesLeft: min(max(int(req.GetBudget()), 1), maxBudget), bytesLeft: maxReplyBytes,
	}
	if req.GetNamesOnly() {
		w.detail = tree.NamesOnly
	}
	if w.versions, w.err = s.catalog.DirVersions(w.snapshot); w.err != nil {
		return nil, unavailable(w.err)
	}
	defer w.close()
	for _, start := range req.Starts {
		w.visited[start.Tree()] = false
	}
	for i, start := range req.Starts {
		if at := start.Tree(); !w.visited[at] && w.mayStart(at.Dir) {
			w.visit(at)
		}
		if i == 0 && len(w.pages) == 0 && w.err == nil {
			return nil, errUnreadable
		}
	}
	// The pages after the first are a favour, so an error only cuts them short.
	if len(w.pages) == 0 {
		return nil, unavailable(w.err)
	}
	return &pb.ListReply{Packs: s.pack(w.pages), Group: w.pages[0].askers.nextGroup()}, nil
}

// walk gathers the pages of one reply.
type walk struct {
	service  *Service
	snapshot tree.Version
	versions catalog.DirVersions
	detail   tree.Detail
	reader   *catalog.Reader // opened at the first page that isn't cached
	admitted bool

	pages                  []*page
	visited                map[tree.PageStart]bool // of the request's starts, which may lie below each other
	entriesLeft, bytesLeft int
	err                    error
}

func (w *walk) close() {
	if w.reader != nil {
		w.reader.Close()
	}
	if w.admitted {
		<-w.service.loading
	}
}

// admit has large calls load a few at a time, in order of arrival. Hundreds at once would
// all finish late, and pins and heartbeats would queue behind them for a core. A call whose
// turn doesn't come soon is cut short, so that its caller doesn't take the node for dead.
//
// It comes before a load is begun or joined, so no load ever waits for admission.
func (w *walk) admit() {
	if w.admitted || w.entriesLeft <= smallBudget {
		return
	}
	select {
	case w.service.loading <- struct{}{}:
		w.admitted = true
	case <-time.After(maxAdmission):
		w.entriesLeft = smallBudget
	}
}

func (w *walk) done() bool { return w.entriesLeft <= 0 || w.bytesLeft <= 0 || w.err != nil }

// visit adds a page, the rest of its directory, and then the directories below those,
// while the reply has room.
func (w *walk) visit(start tree.PageStart) {
	first := len(w.pages)
	for p := w.add(start); p != nil && p.next != ""; {
		p = w.add(tree.PageStart{Dir: start.Dir, After: p.next})
	}
	for _, p := range w.pages[first:] {
		for _, dir := range p.dirs {
			w.visit(tree.PageStart{Dir: dir})
		}
	}
}

// add returns nil if the page is in the reply already, doesn't fit or can't be read.
func (w *walk) add(start tree.PageStart) *page {
	if w.done() {
		return nil
	}
	if visited, requested := w.visited[start]; visited {
		return nil
	} else if requested {
		w.visited[start] = true
	}
	key := pageKey{start, w.versions.Of(start.Dir), w.detail}
	p, cached := w.service.pages.cached(key)
	if !cached {
		w.admit()
		if p, w.err = w.service.pages.get(key, w.load); w.err != nil {
			return nil
		}
	}
	if w.bytesLeft -= p.size + pageOverhead; w.bytesLeft <= 0 && len(w.pages) > 0 {
		return nil
	}
	w.pages, w.entriesLeft = append(w.pages, p), w.entriesLeft-p.entries
	return p
}

func (w *walk) open() (err error) {
	if w.reader == nil {
		w.reader, err = w.service.catalog.At(w.snapshot)
	}
	return err
}

// mayStart is false for a directory that the source couldn't read. Only its own entry tells, which its
// version doesn't cover. A walk needn't ask about those below, since pages leave them out of their dirs.
func (w *walk) mayStart(dir tree.Ino) bool {
	if w.done() {
		return false
	}
	var unreadable bool
	unreadable, w.err = w.service.unreadable.get(subtree{w.snapshot, dir}, func(at subtree) (bool, int, error) {
		if err := w.open(); err != nil {
			return false, 0, err
		}
		return isUnreadable(w.reader, at)
	})
	return !unreadable
}

func (w *walk) load(key pageKey) (p *page, size int, err error) {
	loads.Inc()
	if err := w.open(); err != nil {
		return nil, 0, err
	}
	b := builders.Get().(*tree.PageBuilder)
	defer builders.Put(b)
	b.Reset(key.PageStart, key.detail)
	p = &page{id: w.service.pageIDs.Add(1)}
	err = w.reader.ListDetail(key.Dir, key.After, key.detail, func(name []byte, a *tree.Attr) bool {
		if b.Full() {
			p.next = b.Next().After
			return false
		}
		b.Add(name, a)
		if a.IsDir() && !a.IsUnreadable() {
			p.dirs = append(p.dirs, a.Ino)
		}
		return true
	})
	if err != nil {
		return nil, 0, err
	}
	p.entries = b.Len()
	p.keep(b.Finish(p.next != ""))
	return p, cap(p.pack) + p.encoded.Size() + 8*cap(p.dirs) + len(key.After) + len(p.next), nil
}
