package listing

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

const (
	// relayLifetime outlasts a burst. It is short because a snapshot that is listed again, after
	// both sites have lost their catalogs, has other stubs under the same version.
	relayLifetime = time.Minute
	// maxRounds bounds the fetches that a call waits for once it has the page that it needs.
	maxRounds = 2
	// indexBytes is about what a relay spends on a page, beside its pack and directories.
	indexBytes = 200
)

// Relay implements pb.RelayServer on a store. It keeps the packs that catalog nodes send, as they are,
// with an index of their pages. A reply is the packs that have the pages which a catalog node would
// send. So workers needn't ask alike to share them, and nothing is compressed again.
type Relay struct {
	pb.UnimplementedRelayServer
	catalog pb.CatalogClient
	limit   int64

	mu       sync.Mutex
	pages    map[relayKey]*relayedPage
	fetching map[relayKey]chan struct{} // closed when the fetch that names the page ends
	packs    []*relayedPack             // the oldest first
	size     int64
}

// listed is a snapshot in some detail.
type listed struct {
	snapshot tree.Version
	detail   tree.Detail
}

type relayKey struct {
	listed
	tree.PageStart
}

type relayedPack struct {
	listed
	bytes   []byte // nil if its one page stands for a directory that the source couldn't read
	pages   []relayedPage
	entries int
	plain   int   // about its size before compression
	size    int64 // in memory
	fetched time.Time
}

type relayedPage struct {
	tree.PageStart
	outline
	pack *relayedPack
}

// NewRelay returns a relay that keeps up to cacheBytes.
func NewRelay(catalog pb.CatalogClient, cacheBytes int64) *Relay {
	return &Relay{catalog: catalog, limit: cacheBytes, pages: map[relayKey]*relayedPage{}, fetching: map[relayKey]chan struct{}{}}
}

// Register adds the service to a server.
func (r *Relay) Register(server *wire.Server) {
	server.Register(&pb.Relay_ServiceDesc, r, wire.Access{"List": {pki.Worker, pki.Store, pki.Catalog}})
}

// List implements pb.RelayServer.
func (r *Relay) List(ctx context.Context, req *pb.ListRequest) (*pb.ListReply, error) {
	if len(req.GetStarts()) == 0 {
		return nil, errNoStart
	}
	var f fetch
	for round := 0; ; round++ {
		r.mu.Lock()
		r.trimLocked()
		r.endLocked(f)
		g := r.gatherLocked(req)
		r.trimLocked() // not before, or a small cache would lose a page before its first use
		ready := g.first != nil && (g.first.pack.bytes == nil || g.mostlyFull() || round >= maxRounds || f.err != nil)
		var other <-chan struct{}
		if !ready && f.err == nil {
			f, other = r.beginLocked(g)
		}
		r.mu.Unlock()

		switch {
		case ready:
			return g.reply()
		case f.err != nil:
			return nil, f.err
		case other == nil:
			f.packs, f.err = r.fetch(ctx, &f, req, max(g.entriesLeft, 1))
			continue
		}
		select {
		case <-other: // If it has failed, this call fetches for itself.
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// gathering is one pass over the pages that a request wants.
type gathering struct {
	listed
	first                          *relayedPage // nil if it is missing
	packs                          [][]byte
	missing                        []tree.PageStart
	budget, entriesLeft, bytesLeft int
}

func (r *Relay) gatherLocked(req *pb.ListRequest) *gathering {
	g := &gathering{listed: listed{req.GetSnapshot().Tree(), detailOf(req)}, budget: budgetOf(req), entriesLeft: budgetOf(req), bytesLeft: maxReplyBytes}
	g.first = r.pages[relayKey{g.listed, req.Starts[0].Tree()}]
	taken := map[*relayedPack]bool{}
	t := newTour(req, func(start tree.PageStart) *outline {
		if g.entriesLeft <= 0 || g.bytesLeft <= 0 {
			return nil
		}
		p := r.pages[relayKey{g.listed, start}]
		if p == nil {
			g.missing = append(g.missing, start)
			return nil
		}
		if pack := p.pack; !taken[pack] && pack.bytes != nil {
			if g.bytesLeft -= pack.plain; g.bytesLeft <= 0 && len(g.packs) > 0 {
				return nil
			}
			taken[pack], g.packs, g.entriesLeft = true, append(g.packs, pack.bytes), g.entriesLeft-pack.entries
		}
		return &p.outline
	})
	for _, start := range req.Starts {
		t.visit(start.Tree())
	}
	return g
}

// mostlyFull reports whether a fetch could add little to the reply.
func (g *gathering) mostlyFull() bool {
	return len(g.missing) == 0 || g.entriesLeft < g.budget/2 || g.bytesLeft < maxReplyBytes/2
}

func (g *gathering) reply() (*pb.ListReply, error) {
	if g.first.pack.bytes == nil {
		return nil, errUnreadable
	}
	return &pb.ListReply{Packs: g.packs, Group: g.first.nextGroup()}, nil
}

// fetch is one call to a catalog node.
type fetch struct {
	listed
	starts []tree.PageStart
	done   chan struct{}
	packs  []*relayedPack
	err    error
}

// beginLocked returns the end of a fetch that is under way for the first missing page. If there
// is none, it returns a fetch of all that nobody else is fetching, which the caller must end.
func (r *Relay) beginLocked(g *gathering) (f fetch, other <-chan struct{}) {
	if other = r.fetching[relayKey{g.listed, g.missing[0]}]; other != nil {
		return fetch{}, other
	}
	f = fetch{listed: g.listed, done: make(chan struct{})}
	for _, start := range g.missing {
		if key := (relayKey{g.listed, start}); r.fetching[key] == nil {
			f.starts, r.fetching[key] = append(f.starts, start), f.done
		}
	}
	return f, nil
}

func (r *Relay) endLocked(f fetch) {
	if f.done == nil {
		return
	}
	for _, pack := range f.packs {
		pack.listed, pack.fetched = f.listed, time.Now()
		r.packs, r.size = append(r.packs, pack), r.size+pack.size
		for i := range pack.pages {
			p := &pack.pages[i]
			p.pack, r.pages[relayKey{f.listed, p.PageStart}] = pack, p
		}
	}
	for _, start := range f.starts {
		delete(r.fetching, relayKey{f.listed, start})
	}
	close(f.done)
}

// fetch returns packs that have the first of f's pages, or an error.
func (r *Relay) fetch(ctx context.Context, f *fetch, asked *pb.ListRequest, budget int) (packs []*relayedPack, err error) {
	req := pb.NewListRequest(f.snapshot, f.starts, f.detail, budget)
	req.Walk, req.Backwards = asked.Walk, asked.Backwards
	reply, err := r.catalog.List(ctx, req, site.Affinity{Key: req.Walk})
	if status.Code(err) == codes.DataLoss {
		return []*relayedPack{{pages: []relayedPage{{PageStart: f.starts[0]}}, size: 2 * indexBytes}}, nil
	} else if err != nil {
		return nil, err
	}
	err = tree.ErrMalformed
	for _, bytes := range reply.Packs {
		pages, malformed := tree.Unpack(bytes)
		if malformed != nil {
			return nil, malformed
		} else if slices.ContainsFunc(pages, func(p *tree.Page) bool { return p.PageStart == f.starts[0] }) {
			err = nil
		}
		packs = append(packs, index(bytes, pages))
	}
	return packs, err
}

func index(bytes []byte, pages []*tree.Page) *relayedPack {
	pack := &relayedPack{bytes: bytes, pages: make([]relayedPage, len(pages)), size: int64(cap(bytes) + indexBytes)}
	var a tree.Attr
	for i, page := range pages {
		p := &pack.pages[i]
		if p.PageStart = page.PageStart; page.More {
			p.next = page.Next().After
		}
		for row := range page.Len() {
			if !page.Bare(row) {
				page.Attr(row, &a)
				p.note(&a)
			}
		}
		pack.entries, pack.plain = pack.entries+page.Len(), pack.plain+page.Size()
		pack.size += int64(indexBytes + 8*cap(p.dirs) + len(p.After) + len(p.next))
	}
	return pack
}

func (r *Relay) trimLocked() {
	for len(r.packs) > 0 && (r.size > r.limit || time.Since(r.packs[0].fetched) > relayLifetime) {
		pack := r.packs[0]
		r.packs[0], r.packs, r.size = nil, r.packs[1:], r.size-pack.size
		for i := range pack.pages {
			if key := (relayKey{pack.listed, pack.pages[i].PageStart}); r.pages[key] == &pack.pages[i] {
				delete(r.pages, key)
			}
		}
	}
}
