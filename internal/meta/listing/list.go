package listing

import (
	"context"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	maxBudget     = 32768
	maxReplyBytes = 4 << 20
	// pageOverhead is more than a page's other fields and framing take in a reply.
	pageOverhead = 32
)

// page is a cached pb.Page, with what a walk needs to know of it.
type page struct {
	message *pb.Page
	entries int
	dirs    []tree.Ino
	last    string // the name that the next page follows
}

// List implements pb.CatalogServer.
func (s *Service) List(_ context.Context, req *pb.ListRequest) (*pb.ListReply, error) {
	w := walk{
		service: s, snapshot: req.GetSnapshot().Tree(), seen: map[tree.Ino]bool{},
		entriesLeft: min(int(req.GetBudget()), maxBudget), bytesLeft: maxReplyBytes,
	}
	if err := s.require(w.snapshot); err != nil {
		return nil, err
	}
	defer func() {
		if w.reader != nil {
			w.reader.Close()
		}
	}()
	w.seen[tree.Ino(req.GetDir())] = true
	w.visit(tree.Ino(req.GetDir()), string(req.GetAfter()))
	for _, dir := range req.GetThen() {
		w.enter(tree.Ino(dir))
	}
	for i := 0; i < len(w.unfinished) && !w.done(); i++ {
		w.visit(tree.Ino(w.unfinished[i].message.Dir), w.unfinished[i].last)
	}
	// The pages after the first are a favour, so an error only cuts them short.
	if len(w.pages) == 0 {
		return nil, unavailable(w.err)
	}
	return &pb.ListReply{Pages: w.pages}, nil
}

// walk gathers the pages of one reply.
type walk struct {
	service  *Service
	snapshot tree.Version
	reader   *catalog.Reader // opened at the first page that isn't cached
	rows     tree.PageBuilder

	pages                  []*pb.Page
	unfinished             []*page // those that entries follow
	seen                   map[tree.Ino]bool
	entriesLeft, bytesLeft int
	err                    error
}

func (w *walk) done() bool { return w.entriesLeft <= 0 || w.bytesLeft <= 0 || w.err != nil }

// enter visits a directory's first page, if the reply has room.
func (w *walk) enter(dir tree.Ino) {
	if !w.done() && !w.seen[dir] {
		w.seen[dir] = true
		w.visit(dir, "")
	}
}

// visit adds a page, and then the directories below it.
func (w *walk) visit(dir tree.Ino, after string) {
	var p *page
	if p, w.err = w.service.pages.get(place{w.snapshot, dir, after}, w.load); w.err != nil {
		return
	}
	if w.bytesLeft -= len(p.message.Rows) + len(after) + pageOverhead; w.bytesLeft <= 0 && len(w.pages) > 0 {
		return
	}
	w.pages, w.entriesLeft = append(w.pages, p.message), w.entriesLeft-p.entries
	if p.message.More {
		w.unfinished = append(w.unfinished, p)
	}
	for _, below := range p.dirs {
		w.enter(below)
	}
}

func (w *walk) load(at place) (p *page, size int, err error) {
	if w.reader == nil {
		if w.reader, err = w.service.catalog.At(w.snapshot); err != nil {
			return nil, 0, err
		}
	}
	p = &page{message: &pb.Page{Dir: uint64(at.dir), After: []byte(at.after)}}
	rows := &w.rows
	err = w.reader.List(at.dir, at.after, func(name []byte, a *tree.Attr) bool {
		if p.message.More = rows.Full(); p.message.More {
			return false
		}
		if rows.Add(name, a); rows.Full() {
			p.last = string(name)
		}
		if a.IsDir() {
			p.dirs = append(p.dirs, a.Ino)
		}
		return true
	})
	p.entries = rows.Len()
	p.message.Rows = rows.Finish()
	return p, cap(p.message.Rows) + 8*cap(p.dirs) + len(at.after) + len(p.last), err
}
