package view

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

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

// listed notes that the job has listed entries of a directory.
func (v *View) listed(ctx context.Context, dir tree.Ino, entries int, detail tree.Detail) {
	v.walk.listed(pageMiss{dir: dir, detail: detail, listing: true, guess: ctx.Value(guessed{}) != nil, at: time.Now()}, entries)
	v.listAhead()
}

// listAhead starts a prefetch if one is due, and the next when that ends.
func (v *View) listAhead() {
	if m, due := v.walk.beginPrefetch(int(v.host.pages.room()), time.Now()); due {
		go func() {
			_, _ = v.list(v.ctx, v.host.pages.newCall(v.version, m.detail), m) // After an error, the job's own miss asks again.
			v.listAhead()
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
	call.widen(m.dir, plan)
	if len(call.starts) > 0 {
		pages, err = v.fetchPages(ctx, call.starts, call.detail, plan)
	}
	entries := 0
	for _, p := range pages {
		entries += p.Len()
	}
	v.walk.brought(m, entries, prefetch, time.Now())
	call.end(pages)
	return pages, err
}

// fetchPages returns the page at the first start, among others.
func (v *View) fetchPages(ctx context.Context, starts []tree.PageStart, detail tree.Detail, plan listPlan) ([]*tree.Page, error) {
	request := pb.NewListRequest(v.version, starts, detail, plan.budget)
	request.Walk, request.Backwards = uint64(plan.top), plan.backwards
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
