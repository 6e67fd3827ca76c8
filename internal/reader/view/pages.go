package view

import (
	"context"
	"sync"
	"sync/atomic"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A call for one page also brings those that a walk would want next, up to a
// number of entries that doubles while the job uses them and halves when not.
const (
	minListBudget   = 256
	firstListBudget = 1024
	maxListBudget   = 16384
)

// maxKnownDirs bounds the directories whose place in the tree a view remembers.
const maxKnownDirs = 32768

// walkState is what a view has learned from the job's browsing.
type walkState struct {
	used atomic.Int64 // entries listed since the last call

	mu     sync.Mutex
	dirs   *lru.Cache[tree.Ino, tree.Link]
	budget int
	got    int64 // entries that the last call brought
}

func (w *walkState) init() {
	w.dirs, w.budget = lru.New[tree.Ino, tree.Link](maxKnownDirs), firstListBudget
}

func (w *walkState) saw(dir *tree.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dirs.Add(dir.Ino, dir.Link)
}

func (w *walkState) linkOf(dir tree.Ino) (tree.Link, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dirs.Get(dir)
}

func (w *walkState) nextBudget() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if 4*w.used.Swap(0) >= w.got {
		w.budget = min(2*w.budget, maxListBudget)
	} else {
		w.budget = max(w.budget/2, minListBudget)
	}
	return w.budget
}

func (w *walkState) brought(entries int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.got = entries
}

// page returns one page of a directory.
func (v *View) page(ctx context.Context, key pageKey) (page, error) {
	cache := v.host.pages
	p, cached := cache.get(key)
	if cached {
		return p, nil
	}
	err := v.wait(ctx, func(ctx context.Context) (err error) {
		for !cached && err == nil {
			if done := cache.flights.begin(key); done != nil {
				err = await(ctx, done)
				p, cached = cache.get(key)
				continue
			}
			defer cache.flights.end(key)
			p, err = v.list(ctx, key)
			break
		}
		return err
	})
	return p, err
}

// list fetches a page, and caches it with all that came along.
func (v *View) list(ctx context.Context, key pageKey) (page, error) {
	// What doesn't fit in the cache would be pushed out before its use.
	budget := min(v.walk.nextBudget(), int(v.host.pages.capacity/256))
	reply, err := v.host.site.Catalog().List(ctx, &pb.ListRequest{
		Snapshot: pb.FromVersion(key.version), Dir: uint64(key.dir), After: []byte(key.after),
		Then: v.unlistedSiblings(key.dir), Budget: int32(budget),
	})
	if err != nil {
		return page{}, err
	}
	var wanted page
	var entries int64
	for _, sent := range reply.Pages {
		p, err := parsePage(sent)
		if err != nil {
			return page{}, err
		}
		k := pageKey{dirKey{key.version, tree.Ino(sent.Dir)}, string(sent.After)}
		if v.host.pages.put(k, p); k == key {
			wanted = p
		}
		entries += int64(p.Len())
	}
	v.walk.brought(entries)
	if wanted.Page == nil {
		return page{}, tree.ErrMalformed
	}
	return wanted, nil
}

func parsePage(sent *pb.Page) (page, error) {
	parsed, err := tree.ParsePage(tree.Ino(sent.Dir), sent.Rows)
	if err != nil || sent.More && parsed.Len() == 0 {
		return page{}, tree.ErrMalformed
	}
	return page{parsed, sent.More}, nil
}

// unlistedSiblings returns the directories beside dir that aren't in the cache:
// first those that follow it, then those before.
func (v *View) unlistedSiblings(dir tree.Ino) (siblings []uint64) {
	link, known := v.walk.linkOf(dir)
	if !known {
		return nil
	}
	_, p, cached := v.host.pages.around(dirKey{v.version, link.Parent}, link.Name)
	if !cached {
		return nil
	}
	at, _ := p.Find(link.Name)
	var a tree.Attr
	for i := 1; i < p.Len(); i++ {
		if p.Attr((at+i)%p.Len(), &a); a.IsDir() {
			if _, cached := v.host.pages.get(pageKey{dirKey: dirKey{v.version, a.Ino}}); !cached {
				siblings = append(siblings, uint64(a.Ino))
			}
		}
	}
	return siblings
}
