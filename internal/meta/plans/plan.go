package plans

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// blockCost is a block's place in an order, and askedCost its place in plan.asked.
	blockCost, askedCost = 88, 40
	// maxTold is the most blocks that one reply says have landed.
	maxTold = 1 << 14
)

// plan is one subtree of one snapshot on its way into the stores.
type plan struct {
	service *Service
	subtree
	ctx    context.Context
	cancel context.CancelFunc

	monitor.Monitor // guards the rest, with its orders and askers
	ended           error
	claim           *claim   // of the user who came first
	listing         *listing // nil until it has been read
	orders          map[taste]*order
	askers          map[uint64]*asker
	severalUsers    bool // have asked, though some may have gone
	fetching
}

// order is the blocks that some askers want, the most useful first.
type order struct {
	taste
	claim  *claim
	askers int
	made   bool
	err    error // why it wasn't
	blocks []block.ID
	// The stores have been asked for the blocks before asked. The position of each of those is in awaited, or else in landed.
	asked   int
	awaited map[blockKey]int32
	landed  []int32 // as they came
	out     int     // batches under way
	queued  int     // those of them that wait for their turn
	cramped bool    // as in pb.PlanState
}

type asker struct {
	id, lease uint64
	user      uint32
	job       string
	claim     *claim
	lapse     *time.Timer
	order     *order // nil while it joins
	// These are as in pb.PlanState.
	spent, reserved int64
}

func newPlan(s *Service, at subtree, user uint32) *plan {
	p := &plan{service: s, subtree: at, claim: s.room.claim(user), orders: map[taste]*order{}, askers: map[uint64]*asker{}}
	p.asked, p.opened = map[blockKey]bool{}, map[tree.Ino]bool{}
	p.ctx, p.cancel = context.WithCancel(s.ctx)
	time.AfterFunc(leaseTime, func() { p.Update(p.endIfUnwantedLocked) }) // It may only have been prepared.
	return p
}

func (p *plan) list() {
	err := p.service.compute(p.ctx, p.claim.user, func() error {
		l, err := p.read()
		if err != nil {
			return status.Error(codes.Unavailable, err.Error()) // Another node may have the snapshot, or a better disk.
		}
		p.Update(func() {
			if p.ended == nil {
				p.listing = l
				p.claim.grow(l.bytes)
			}
		})
		return nil
	})
	if err != nil {
		p.Update(func() { p.endLocked(err) })
	}
}

func (p *plan) read() (*listing, error) {
	t, err := p.service.open(p.snapshot)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	return readListing(p.ctx, t, p.dir)
}

func (p *plan) endIfUnwantedLocked() {
	if len(p.askers) == 0 {
		p.endLocked(errEnded)
	}
}

// endLocked also cancels the batches under way, which the stores give up unless others wait for their blocks.
func (p *plan) endLocked(why error) {
	if p.ended != nil {
		return
	}
	p.ended = why
	p.cancel()
	for _, a := range p.askers {
		p.dismissLocked(a)
	}
	p.listing, p.asked, p.opened = nil, nil, nil // Its timer keeps the plan itself for a while.
	p.claim.release()
	p.service.forget(p)
}

// dismissLocked ends an asker's lease, unless that has ended.
func (p *plan) dismissLocked(a *asker) {
	if a == nil || p.askers[a.id] != a {
		return
	}
	delete(p.askers, a.id)
	a.lapse.Stop()
	a.claim.release()
	if o := a.order; o != nil {
		o.askers--
		if o.askers == 0 {
			delete(p.orders, o.taste)
			o.claim.release()
		}
	}
	p.endIfUnwantedLocked()
}

// join returns once the asker has an order. It gives no sign of life meanwhile, so that the caller leaves a node whose disk hangs.
func (p *plan) join(ctx context.Context, m *pb.PlanAsker, wished *pb.PlanWish) (err error) {
	a, isNew, err := p.admit(m)
	if err != nil {
		return err
	}
	if isNew {
		go p.place(a, wished) // It outlasts a call that is repeated.
	}
	settled := p.Await(ctx, func() bool {
		switch o := a.order; {
		case p.ended != nil:
			err = p.ended
		case p.askers[a.id] != a:
			err = errEnded
		case o == nil || !o.made:
			return false
		case o.err != nil:
			err = o.err
			p.dismissLocked(a)
		}
		return true
	})
	if !settled {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}

func (p *plan) admit(m *pb.PlanAsker) (a *asker, isNew bool, err error) {
	p.Lock()
	defer p.Unlock()
	if a = p.askers[m.GetId()]; a != nil {
		a.renewLocked()
		return a, false, nil
	} else if p.ended != nil {
		return nil, false, p.ended
	} else if !p.service.room.admits(m.GetUser()) {
		return nil, false, errNoRoom
	}
	a = &asker{id: m.GetId(), lease: rand.Uint64() | 1, user: m.GetUser(), job: m.GetJob(), claim: p.service.room.claim(m.GetUser())}
	a.lapse = time.AfterFunc(leaseTime, func() { p.Update(func() { p.dismissLocked(a) }) })
	p.askers[a.id] = a
	p.severalUsers = p.severalUsers || a.user != p.claim.user
	return a, true, nil
}

func (a *asker) renewLocked() { a.lapse.Reset(leaseTime) }

// place gives an asker the order for its wish, and makes that if nobody has it.
func (p *plan) place(a *asker, wished *pb.PlanWish) {
	var l *listing
	if !p.Await(p.ctx, func() bool { l = p.listing; return l != nil }) {
		return
	}
	w := l.wishOf(p.dir, wished)
	o := p.enrol(a, w)
	if o == nil {
		return
	}
	finish := func(blocks []block.ID, err error) {
		p.Update(func() {
			o.made, o.blocks, o.err = true, blocks, err
			if o.askers > 0 {
				o.claim.grow(int64(len(blocks)) * blockCost)
			}
		})
	}
	if err := p.service.compute(p.ctx, a.user, func() error { finish(w.blocks(), nil); return nil }); err != nil {
		finish(nil, err)
	}
}

// enrol returns the asker's order if that is new, and so has yet to be made.
func (p *plan) enrol(a *asker, w wish) (unmade *order) {
	p.Lock()
	defer p.Unlock()
	if p.askers[a.id] != a {
		return nil
	}
	for file := range w.opened {
		p.opened[file] = true
	}
	if p.orders[w.taste] == nil {
		unmade = &order{taste: w.taste, claim: p.service.room.claim(a.user), awaited: map[blockKey]int32{}}
		p.orders[w.taste] = unmade
	}
	a.order = p.orders[w.taste]
	a.order.askers++
	p.NotifyLocked()
	return unmade
}

// answer buys what a request has granted, and tells the asker how its order stands.
func (p *plan) answer(ctx context.Context, r *pb.PlanRequest) *pb.PlanReply {
	reply := &pb.PlanReply{}
	waiting, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	p.Await(waiting, func() bool {
		a := p.askers[r.Asker.GetId()]
		if a == nil || a.order == nil || !a.order.made {
			reply.State = nil
			return true
		}
		a.renewLocked()
		known := r.Known
		if known.GetLease() != a.lease {
			known = &pb.PlanState{}
		}
		unheard := max(a.spent+a.reserved-known.Spent-known.Reserved, 0) // A reply may have been lost.
		reply.Bought = block.PackIDs(p.buyLocked(a, r.Grant-unheard))
		reply.State, reply.Landed = p.tellLocked(a, int(known.Told), r.Takes)
		isNews := reply.State.Lease != known.Lease || reply.State.Landings != known.Landings || reply.State.Settled
		return isNews || len(reply.Bought)+len(reply.Landed) > 0
	})
	return reply
}

func (p *plan) tellLocked(a *asker, told int, takes bool) (state *pb.PlanState, landed []byte) {
	o := a.order
	from, to := min(max(told, 0), len(o.landed)), len(o.landed)
	if takes {
		to = min(to, from+maxTold)
		for _, at := range slices.Sorted(slices.Values(o.landed[from:to])) {
			landed = o.blocks[at].Append(landed)
		}
	}
	return &pb.PlanState{
		Lease: a.lease, Landings: p.landings, Told: int64(to), Spent: a.spent, Reserved: a.reserved,
		Wanted: o.wanted(), Settled: to == o.asked && a.reserved == 0, Queued: o.queued > 0, Held: o.queued > 0 && o.queued == o.out, Cramped: o.cramped,
	}, landed
}
