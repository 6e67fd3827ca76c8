package listing

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// pageOverhead is more than compression and framing can add to a page.
	pageOverhead = 128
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
	outline
}

var builders = sync.Pool{New: func() any { return new(tree.PageBuilder) }}

// List implements pb.CatalogServer.
func (s *Service) List(_ context.Context, req *pb.ListRequest) (*pb.ListReply, error) {
	if len(req.GetStarts()) == 0 {
		return nil, errNoStart
	}
	w := walk{service: s, snapshot: req.GetSnapshot().Tree(), detail: detailOf(req), turns: s.walking, entriesLeft: budgetOf(req), bytesLeft: maxReplyBytes}
	if req.GetWalk() == 0 {
		w.turns = s.lookingUp
	}
	if w.versions, w.err = s.catalog.DirVersions(w.snapshot); w.err != nil {
		return nil, unavailable(w.err)
	}
	defer w.close()
	t := newTour(req, w.add)
	for i, start := range req.Starts {
		if at := start.Tree(); !t.visited[at] && w.mayStart(at.Dir) {
			t.visit(at)
		}
		if i == 0 && len(w.pages) == 0 && w.err == nil {
			return nil, errUnreadable
		}
	}
	// The pages after the first are a favour, so an error only cuts them short.
	if len(w.pages) == 0 {
		return nil, unavailable(w.err)
	}
	return &pb.ListReply{Packs: s.pack(w.pages), Group: w.pages[0].nextGroup()}, nil
}

// walk gathers the pages of one reply.
type walk struct {
	service  *Service
	snapshot tree.Version
	versions catalog.DirVersions
	detail   tree.Detail
	reader   *catalog.Reader // opened at the first page that isn't cached
	turns    chan struct{}   // see admit
	admitted bool

	pages                  []*page
	entriesLeft, bytesLeft int
	err                    error
}

func (w *walk) close() {
	if w.reader != nil {
		w.reader.Close()
	}
	if w.admitted {
		<-w.turns
	}
}

// admit has large calls load a few at a time, in order of arrival. Hundreds at once would
// all finish late, and pins and heartbeats would queue behind them for a core. A call whose
// turn doesn't come soon is cut short, so that its caller doesn't take the node for dead.
// Lookups have turns of their own, since a whole burst may be waiting for its front's.
//
// It comes before a load is begun or joined, so no load ever waits for admission.
func (w *walk) admit() {
	if w.admitted || w.entriesLeft <= smallBudget {
		return
	}
	select {
	case w.turns <- struct{}{}:
		w.admitted = true
	case <-time.After(maxAdmission):
		w.entriesLeft = smallBudget
	}
}

func (w *walk) done() bool { return w.entriesLeft <= 0 || w.bytesLeft <= 0 || w.err != nil }

// add returns nil if the page doesn't fit or can't be read.
func (w *walk) add(start tree.PageStart) *outline {
	if w.done() {
		return nil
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
	return &p.outline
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
		p.note(a)
		return true
	})
	if err != nil {
		return nil, 0, err
	}
	p.entries = b.Len()
	p.keep(b.Finish(p.next != ""))
	return p, cap(p.pack) + p.encoded.Size() + 8*cap(p.dirs) + len(key.After) + len(p.next), nil
}
