package site

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
)

// Ask says on whose behalf blocks are wanted, and how urgently.
type Ask struct {
	Class pb.Class
	Job   string
	// HydratedOnly fetches nothing, and reports what is lacking as Missing.
	HydratedOnly bool
}

// Outcome sums up the stores' replies; pb.BlockReply explains the fields.
type Outcome struct {
	Missing, Gone, Failed                   []block.ID
	ColdBytes, PulledBytes, PulledWireBytes int64
}

// Read gets blocks from their owners, or from whoever relieves or stands in for them.
// It calls deliver, from several goroutines, with each frame that has passed its
// checksum and was asked for. deliver must copy a frame to keep it. Without an
// error, every block has been delivered or is listed in the outcome.
func (s *Site) Read(ctx context.Context, ask Ask, ids []block.ID, deliver func(block.Frame)) (Outcome, error) {
	e := errand{site: s, ask: ask, deliver: deliver}
	e.spread(ctx, ids)
	return e.outcome, e.err
}

// Hydrate has the stores fetch blocks, and waits until they are on disk.
func (s *Site) Hydrate(ctx context.Context, ask Ask, ids []block.ID) (Outcome, error) {
	e := errand{site: s, ask: ask}
	e.run(ctx, ids)
	return e.outcome, e.err
}

// errand is one Read or Hydrate.
type errand struct {
	site    *Site
	ask     Ask
	deliver func(block.Frame) // nil in a Hydrate
	// spreading says that it has begun to choose between each block's two holders.
	spreading bool

	mu      sync.Mutex
	outcome Outcome
	err     error
}

func (e *errand) run(ctx context.Context, ids []block.ID) {
	if len(ids) > 0 {
		// What one store fails to send doesn't wait for the others.
		e.route(ctx, ids, func(left []block.ID) { e.persist(ctx, left) })
	}
}

// persist routes blocks until none is left.
func (e *errand) persist(ctx context.Context, ids []block.ID) {
	for len(ids) > 0 {
		var mu sync.Mutex
		var next []block.ID
		e.route(ctx, ids, func(left []block.ID) {
			mu.Lock()
			defer mu.Unlock()
			next = append(next, left...)
		})
		ids = next
	}
}

// route sends each block to the first store in its order that isn't suspect. It calls
// again, from several goroutines, with what each store leaves undone.
func (e *errand) route(ctx context.Context, ids []block.ID, again func(left []block.ID)) {
	l, err := e.site.await(ctx, func(l *layout) bool { return len(l.stores) > 0 })
	if err == nil && (ctx.Err() != nil || e.site.ctx.Err() != nil) {
		err = errors.Join(context.Cause(ctx), e.site.ctx.Err())
	}
	if err != nil {
		e.fail(err)
		return
	}
	each(split(ids, l.stores, l.ring, (*peer).trusted), func(p *peer, ids []block.ID) {
		if p == nil {
			monitor.Sleep(ctx, retryPause)
			again(ids)
		} else {
			again(e.visit(ctx, l, p, ids))
		}
	})
}

// visit asks one store, and returns the blocks to ask for again.
func (e *errand) visit(ctx context.Context, l *layout, p *peer, ids []block.ID) (left []block.ID) {
	for len(ids) > 0 {
		owed := newDebt(ids[:min(len(ids), pb.MaxCallBlocks)])
		ids = ids[len(owed.ids):]
		switch err := e.collect(ctx, l, p, owed); status.Code(err) {
		case codes.OK:
		case codes.PermissionDenied, codes.InvalidArgument, codes.Unimplemented:
			e.fail(err)
			return nil
		default:
			if ctx.Err() == nil {
				e.site.distrust(p)
			}
			return append(owed.left(), ids...)
		}
	}
	return nil
}

// collect gets blocks from their owner, and reads round it if it is slow or turns
// out to be.
func (e *errand) collect(ctx context.Context, l *layout, owner *peer, owed *debt) error {
	direct := call{errand: e, to: owner, among: l.stores, withFrames: e.deliver != nil, hydratedOnly: e.ask.HydratedOnly}
	if !direct.withFrames || l.site.Copies < 2 {
		return direct.run(ctx, owed, owed.ids)
	} else if owner.slow() {
		if err := e.detour(ctx, l, owner, owed, false); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	direct.late = func() {
		hedge.Go(func() {
			if e.detour(ctx, l, owner, owed, true) == nil && len(owed.left()) == 0 {
				cancel()
			}
		})
	}
	err := direct.run(ctx, owed, owed.left())
	cancel()
	if hedge.Wait(); err != nil && len(owed.left()) == 0 {
		return nil
	}
	return err
}

// detour reads what it can from the second copies. For one that isn't made yet, the
// owner hydrates the block and the second holder then passes it on: the owner sends it
// once for all readers, and is still the only one to use the link. An error is the
// owner's. A second holder that is slow too is used only in a race with the owner.
func (e *errand) detour(ctx context.Context, l *layout, owner *peer, owed *debt, racing bool) error {
	shares := split(owed.left(), l.stores, l.ring, func(p *peer) bool { return p != owner && p.trusted() })
	maps.DeleteFunc(shares, func(p *peer, _ []block.ID) bool { return p == nil || p.slow() && !racing })
	read := func(hydratedOnly bool) {
		each(shares, func(p *peer, ids []block.ID) {
			if racing || !p.slow() {
				second := call{errand: e, to: p, among: l.stores, withFrames: true, hydratedOnly: hydratedOnly}
				second.try(ctx, owed, owed.among(ids), !racing)
			}
		})
	}
	read(true)
	lacking := owed.among(slices.Concat(slices.Collect(maps.Values(shares))...))
	if !racing {
		// What the owner has mustn't wait long behind what it lacks, which may never come.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, patience/2)
		defer cancel()
	}
	hydrate := call{errand: e, to: owner, hydratedOnly: e.ask.HydratedOnly}
	if err := hydrate.run(ctx, owed, lacking); err != nil && ctx.Err() == nil {
		return err
	}
	read(false)
	return nil
}

// split gives each block to the first usable peer in its order, or else to nil.
func split(ids []block.ID, peers []*peer, ring place.Ring, usable func(*peer) bool) map[*peer][]block.ID {
	shares := map[*peer][]block.ID{}
	for _, id := range ids {
		var p *peer
		if i := ring.Best(id, func(i int) bool { return usable(peers[i]) }); i >= 0 {
			p = peers[i]
		}
		shares[p] = append(shares[p], id)
	}
	return shares
}

// each runs do for all shares at once, and waits for them.
func each(shares map[*peer][]block.ID, do func(*peer, []block.ID)) {
	var calls sync.WaitGroup
	for p, ids := range shares {
		if len(shares) == 1 {
			do(p, ids)
		} else {
			calls.Go(func() { do(p, ids) })
		}
	}
	calls.Wait()
}

func (e *errand) fail(err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.err = err
}
