package site

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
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
	// Awaited says that a job waits for a Read whose class is one of prefetch.
	Awaited bool
	// Buffered, if set, is called in place of a Read's deliver. It is lent a buffer that has just the frame, and so can keep that without a copy.
	Buffered func(mem.Buffer)
	// Signed, if set, is lent each frame of a Read after deliver, with a store's proof of it.
	Signed func(frame block.Frame, proof []byte)
	// Digests has that proof be the block.Digest of the frame's contents.
	Digests bool
	// Landed, if set, is told of blocks that a Hydrate of look-ahead has brought, while it waits for the others.
	Landed func([]block.ID)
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

// awaited reports whether a job waits for the request, or is about to.
func (r *request) awaited() bool { return r.deliver != nil && (r.ask.Awaited || r.ask.Class.Awaited()) }

// onCredit leaves out the stores' waits for each other's fetches. Those could form a ring, and their windows bound them.
func (r *request) onCredit() bool { return !r.awaited() && !r.ask.Arriving }

// batch is the blocks of a request that go to one store first. Two calls may race for
// them. Each block is settled once, by the first answer, and the last ends all the calls.
type batch struct {
	*request
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup
	began  time.Time

	pendingMu sync.Mutex
	pending   map[block.ID]bool
}

// The route to a block:
//
//  1. Ask its owner, which is the first store in its order that is up. If the holder of the
//     second copy is less loaded, ask that first.
//  2. If a job waits and the one asked is late, hedge: ask the other holder too.
//  3. If the owner fails, is down or is stuck, the call ends, and moves to the next store in the order.
//     So does one whose second holder says that it stands in. call.onTick has the terms.
//  4. Retiring stores come last.
//
// Only an owner is asked to fetch; a second holder sends what it has. A store that is wrongly
// taken for the owner forwards the request, so a cold block still crosses the link once.
// A block never has more than two calls out.

// way is how some blocks have come to a call.
type way struct {
	attempt attempt
	tried   []*Peer // as owners, since the last start
	moves   int     // away from those that hadn't answered
	alone   bool    // the other holder has been asked already
}

func (w way) untried(p *Peer) bool { return !slices.Contains(w.tried, p) }

// patience is how long a call stays at the least. Two stores of a block may be in one lost rack, but
// more are a slow site, which would never answer a call that kept moving.
func (w way) patience() time.Duration {
	if w.moves < 2 {
		return 0
	}
	return silenceTimeout << min(w.moves-1, 4)
}

func (r *request) run(ctx context.Context, ids []block.ID) (Outcome, error) {
	if len(ids) == 0 {
		return Outcome{}, nil
	}
	l, err := r.site.withStores(ctx)
	if err != nil {
		return Outcome{}, err
	}
	each(split(ids, r.firstChoice(l)), func(choice target, ids []block.ID) {
		for ids := range slices.Chunk(ids, pb.MaxCallBlocks) {
			b := r.newBatch(ctx, ids)
			if choice.second {
				b.relieve(choice.Peer, ids)
			} else {
				b.askOwner(choice.Peer, ids, way{attempt: first})
			}
			b.wait()
		}
	})
	return r.outcome, r.err
}

// relieve asks the second holder first, and the owners for what that lacks or is late with.
func (b *batch) relieve(p *Peer, ids []block.ID) {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	var late atomic.Bool
	toOwners := func() { b.askOwners(ids, way{attempt: hedged, alone: true}) }
	hedge := func() {
		late.Store(true)
		b.calls.Go(toOwners)
	}
	b.askSecond(ctx, &call{to: p, ids: ids, way: way{attempt: first}, hedge: hedge, move: cancel, standsIn: func() {}})
	if !late.Load() && !b.endIfSettled() {
		b.site.repeats.take(silentBurst / 2) // The owners must be asked in any case, but debt stops the next relief.
		toOwners()
	}
}

func (b *batch) askOwners(ids []block.ID, w way) {
	if l, err := b.site.withStores(b.ctx); err == nil {
		shares := split(b.unsettled(ids), l.owner(w))
		b.site.repeats.spread(w.attempt, len(shares))
		each(shares, func(p *Peer, ids []block.ID) { b.askOwner(p, ids, w) })
	}
}

func (b *batch) askOwner(p *Peer, ids []block.ID, w way) {
	if p == nil { // No store is left.
		b.startOver(b.pauseAfter(w), ids, w)
		return
	}
	ctx, cancel := context.WithCancel(b.ctx)
	c := &call{batch: b, to: p, ids: ids, way: w, move: cancel}
	w.tried = append(slices.Clip(w.tried), p)
	if l, w := b.site.layout.Load(), w; b.hasCopies(l) && !w.alone {
		c.hedge = func() { b.calls.Go(func() { b.hedge(ctx, l, c, w) }) }
	}
	err := c.run(ctx)
	if w.attempt = refused; ctx.Err() != nil {
		w.attempt = moved
		w.moves++
	}
	cancel()
	switch status.Code(err) {
	case codes.PermissionDenied, codes.InvalidArgument: // One of another release is passed over, like one that is down.
		b.fail(err)
	case codes.ResourceExhausted: // Another store would only forward the call.
		b.startOver(crowdedPause/2+rand.N(crowdedPause), ids, w)
	default:
		if !b.endIfSettled() {
			b.askOwners(ids, w)
		}
	}
}

// pauseAfter returns the wait after a round of all stores. Without a budget for the next, that is the longest.
func (b *batch) pauseAfter(w way) time.Duration {
	if len(w.tried) > 0 && !b.site.repeats.take(lateBurst) {
		return maxRetryPause + rand.N(maxRetryPause)
	}
	return b.site.pauseSince(b.began)
}

func (b *batch) startOver(pause time.Duration, ids []block.ID, w way) {
	monitor.Sleep(b.ctx, pause)
	b.calls.Go(func() { b.askOwners(ids, way{attempt: again, moves: w.moves}) })
}

// hedge asks the other holders for what an owner's call is late with. They end with that call.
func (b *batch) hedge(ctx context.Context, l *layout, late *call, w way) {
	w.attempt = hedged
	second := func(id block.ID) *Peer { return l.second(id, late.to, w.untried) }
	shares := split(b.unsettled(late.ids), second)
	b.site.repeats.spread(hedged, len(shares))
	each(shares, func(p *Peer, ids []block.ID) {
		if p != nil {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			b.askSecond(ctx, &call{to: p, ids: ids, way: w, move: cancel, standsIn: late.move})
		}
	})
}

func (b *batch) askSecond(ctx context.Context, c *call) {
	c.batch, c.second = b, true
	_ = c.run(ctx) // The owner has the last word.
	b.tellOwners(c.delivered)
}

// tellOwners has them note the job's use of blocks that others sent, since they evict by the
// jobs that they see. It doesn't wait: their answers queue like frames.
func (b *batch) tellOwners(ids []block.ID) {
	for p, ids := range split(ids, b.site.layout.Load().owner(way{})) {
		if p == nil {
			continue
		}
		go func() {
			ctx, done := p.WhileUp(b.site.ctx)
			defer done()
			note := &request{site: b.site, ask: Ask{Job: b.ask.Job, HydratedOnly: true}}
			n := note.newBatch(ctx, ids)
			_ = (&call{batch: n, to: p, ids: ids, way: way{attempt: first}, move: n.cancel}).run(n.ctx)
		}()
	}
}

// owner returns the choice of a block's first store that is up and hasn't been tried, or of nil.
func (l *layout) owner(w way) func(block.ID) *Peer {
	return func(id block.ID) *Peer { return l.best(id, w.untried) }
}

// ownerIsDown reports whether any of the blocks belongs to a store that is down.
func (l *layout) ownerIsDown(ids []block.ID) bool {
	if !slices.ContainsFunc(l.stores, func(p *Peer) bool { return !p.up() }) {
		return false
	}
	return slices.ContainsFunc(ids, func(id block.ID) bool { return !l.stores[l.ring.Best(id, func(int) bool { return true })].up() })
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
	b := &batch{request: r, began: time.Now(), pending: make(map[block.ID]bool, len(ids))}
	b.ctx, b.cancel = context.WithCancel(ctx)
	for _, id := range ids {
		b.pending[id] = true
	}
	return b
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
