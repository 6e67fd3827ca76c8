package site

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// Ask says on whose behalf blocks are wanted, and how urgently.
type Ask struct {
	Class pb.Class
	Job   string
	// HydratedOnly fetches nothing, and reports what is lacking as Missing.
	HydratedOnly bool
	// Arriving, with HydratedOnly, waits for the blocks that are being fetched already.
	Arriving bool
	// Signed, if set, is lent each frame of a Read after deliver, with a store's proof of it.
	Signed func(frame block.Frame, proof []byte)
	// Part, unless zero, lets a store send just that of each block, in a partial frame.
	Part block.Part
}

// Outcome sums up the stores' replies; pb.BlockReply explains the fields.
type Outcome struct {
	Missing, Gone, Failed                   []block.ID
	ColdBytes, PulledBytes, PulledWireBytes int64
	Marked                                  bool
	// Unasked says that other workers had all of the blocks.
	Unasked bool
}

// Read gets blocks from the stores. It calls deliver, from several goroutines, once with each
// frame that has passed its checksum and was asked for. deliver must copy a frame to keep it.
// Without an error, every block has been delivered or is listed in the outcome.
func (s *Site) Read(ctx context.Context, ask Ask, ids []block.ID, deliver func(block.Frame)) (Outcome, error) {
	return (&request{site: s, ask: ask, deliver: deliver}).run(ctx, ids)
}

// Hydrate has the stores fetch blocks, and waits until they are on disk.
func (s *Site) Hydrate(ctx context.Context, ask Ask, ids []block.ID) (Outcome, error) {
	return (&request{site: s, ask: ask}).run(ctx, ids)
}

// request is one Read or Hydrate.
type request struct {
	site    *Site
	ask     Ask
	deliver func(block.Frame) // nil in a Hydrate

	mu      sync.Mutex
	outcome Outcome
	err     error
}

// batch is the blocks of a request that go to one store first. Several calls may race for
// them. Each block is settled once, by the first answer, and the last ends all the calls.
type batch struct {
	*request
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup

	pendingMu sync.Mutex
	pending   map[block.ID]bool
}

// The route to a block:
//
//  1. Ask its owner, which is the first store in its order that is up. If the holder of the
//     second copy is less loaded, ask that first.
//  2. If the one asked is late, hedge: ask the other holder too.
//  3. If the owner fails, is down or is stuck, the next store in the order is the owner. The second
//     holder's word that it is down is enough, so that not every reader has to wait to find out.
//  4. Retiring stores come last.
//
// Only an owner is asked to fetch; a second holder sends what it has. A store that is wrongly
// taken for the owner forwards the request, so a cold block still crosses the link once.

func (r *request) run(ctx context.Context, ids []block.ID) (Outcome, error) {
	if len(ids) == 0 {
		return Outcome{}, nil
	}
	l, err := r.site.withStores(ctx)
	if err != nil {
		return Outcome{}, err
	}
	each(split(ids, r.firstChoice(l)), func(first target, ids []block.ID) {
		for ids := range slices.Chunk(ids, pb.MaxCallBlocks) {
			b := r.newBatch(ctx, ids)
			if first.second {
				toOwners := b.once(func() { b.askOwners(ids, nil) })
				b.askSecond(first.Peer, ids, toOwners, toOwners)
				toOwners()
			} else {
				b.askOwner(first.Peer, ids, nil)
			}
			b.wait()
		}
	})
	return r.outcome, r.err
}

// askOwners passes over the stores of the calls that have been tried for these blocks.
func (b *batch) askOwners(ids []block.ID, tried []*call) {
	if l, err := b.site.withStores(b.ctx); err == nil {
		each(split(b.unsettled(ids), l.owner(tried)), func(p *Peer, ids []block.ID) { b.askOwner(p, ids, tried) })
	}
}

func (b *batch) askOwner(p *Peer, ids []block.ID, tried []*call) {
	if p == nil { // No store is left.
		b.startOver(retryPause, ids, tried)
		return
	}
	c := &call{batch: b, to: p, ids: ids}
	tried = append(slices.Clip(tried), c)
	c.failOver = b.once(func() { b.askOwners(ids, tried) })
	if l := b.site.layout.Load(); b.hasCopies(l) {
		c.hedge = b.once(func() {
			second := func(id block.ID) *Peer { return l.second(id, p, untried(tried)) }
			each(split(b.unsettled(ids), second), func(p *Peer, ids []block.ID) { b.askSecond(p, ids, nil, c.failOver) })
		})
	}
	switch err := c.run(); status.Code(err) {
	case codes.PermissionDenied, codes.InvalidArgument: // One of another release is passed over, like one that is down.
		b.fail(err)
	case codes.ResourceExhausted: // Another store would only forward the call.
		b.startOver(crowdedPause/2+rand.N(crowdedPause), ids, tried)
	default:
		c.failOver() // for whatever it has left unsettled
	}
}

// startOver passes over only the stores whose calls may yet be answered.
func (b *batch) startOver(pause time.Duration, ids []block.ID, tried []*call) {
	monitor.Sleep(b.ctx, pause)
	b.calls.Go(func() { b.askOwners(ids, slices.DeleteFunc(slices.Clone(tried), (*call).hasEnded)) })
}

func (b *batch) askSecond(p *Peer, ids []block.ID, hedge, failOver func()) {
	if p != nil {
		c := &call{batch: b, to: p, ids: ids, second: true, hedge: hedge, failOver: failOver}
		_ = c.run() // The owner has the last word.
		b.tellOwners(c.delivered)
	}
}

// tellOwners has them note the job's use of blocks that others sent, since they evict by the
// jobs that they see. It doesn't wait: their answers queue like frames.
func (b *batch) tellOwners(ids []block.ID) {
	for p, ids := range split(ids, b.site.layout.Load().owner(nil)) {
		if p == nil {
			continue
		}
		go func() {
			ctx, done := p.WhileUp(b.site.ctx)
			defer done()
			note := &request{site: b.site, ask: Ask{Job: b.ask.Job, HydratedOnly: true}}
			c := &call{batch: note.newBatch(ctx, ids), to: p, ids: ids}
			c.failOver = c.cancel
			_ = c.run()
		}()
	}
}

// owner returns the choice of a block's first store that is up and hasn't been tried, or of nil.
func (l *layout) owner(tried []*call) func(block.ID) *Peer {
	return func(id block.ID) *Peer { return l.best(id, untried(tried)) }
}

func untried(tried []*call) func(*Peer) bool {
	return func(p *Peer) bool { return !slices.ContainsFunc(tried, func(c *call) bool { return c.to == p }) }
}

// second returns the usable store that should have a block's other copy, or nil. The owner mustn't be usable.
func (l *layout) second(id block.ID, owner *Peer, usable func(*Peer) bool) *Peer {
	if first := slices.Index(l.stores, owner); first >= 0 {
		if i := l.ring.Second(id, first, func(i int) bool { return l.stores[i].up() && usable(l.stores[i]) }); i >= 0 {
			return l.stores[i]
		}
	}
	return l.best(id, usable) // The owner is retiring, or only retiring stores are left.
}

func (l *layout) best(id block.ID, usable func(*Peer) bool) *Peer {
	if i := l.ring.Best(id, func(i int) bool { return l.stores[i].up() && usable(l.stores[i]) }); i >= 0 {
		return l.stores[i]
	}
	if i := slices.IndexFunc(l.retiring, func(p *Peer) bool { return p.up() && usable(p) }); i >= 0 {
		return l.retiring[i]
	}
	return nil
}

func (s *Site) withStores(ctx context.Context) (*layout, error) {
	if ctx.Err() != nil || s.ctx.Err() != nil {
		return nil, errors.Join(context.Cause(ctx), s.ctx.Err())
	}
	return s.await(ctx, func(l *layout) bool { return len(l.stores)+len(l.retiring) > 0 })
}

func (r *request) newBatch(ctx context.Context, ids []block.ID) *batch {
	b := &batch{request: r, pending: make(map[block.ID]bool, len(ids))}
	b.ctx, b.cancel = context.WithCancel(ctx)
	for _, id := range ids {
		b.pending[id] = true
	}
	return b
}

// once returns a function that starts the next step, unless it has already or the batch is done.
func (b *batch) once(step func()) func() {
	return sync.OnceFunc(func() {
		if !b.endIfSettled() {
			b.calls.Go(step)
		}
	})
}

// settle reports whether this is the first answer for the block.
func (b *batch) settle(id block.ID) bool {
	b.pendingMu.Lock()
	defer b.pendingMu.Unlock()
	first := b.pending[id]
	delete(b.pending, id)
	return first
}

func (b *batch) unsettled(ids []block.ID) []block.ID {
	b.pendingMu.Lock()
	defer b.pendingMu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return !b.pending[id] })
}

func (b *batch) endIfSettled() bool {
	b.pendingMu.Lock()
	settled := len(b.pending) == 0
	b.pendingMu.Unlock()
	if settled {
		b.cancel()
	}
	return settled
}

// wait returns when no call is left. Blocks stay unsettled only if the batch was cut short.
func (b *batch) wait() {
	b.calls.Wait()
	if !b.endIfSettled() {
		b.fail(errors.Join(context.Cause(b.ctx), b.site.ctx.Err()))
	}
}

func (b *batch) fail(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cancel()
	if b.err == nil {
		b.err = err
	}
}

func split[K comparable](ids []block.ID, choose func(block.ID) K) map[K][]block.ID {
	shares := map[K][]block.ID{}
	for _, id := range ids {
		k := choose(id)
		shares[k] = append(shares[k], id)
	}
	return shares
}

// each runs do for all shares at once, and waits for them.
func each[K comparable](shares map[K][]block.ID, do func(K, []block.ID)) {
	var calls sync.WaitGroup
	for k, ids := range shares {
		if len(shares) == 1 {
			do(k, ids)
		} else {
			calls.Go(func() { do(k, ids) })
		}
	}
	calls.Wait()
}
