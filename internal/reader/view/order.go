package view

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// MaxOrders is how many orders one account has in a view. Another ends the one that has been idle for longest.
	MaxOrders = 64
	// maxOrderCalls bounds an order's calls, which stay out for as long as the link is down.
	maxOrderCalls = 512
	// orderIdle is how long an order that the job doesn't read keeps its part of the memory.
	orderIdle = 10 * time.Second
	// One part in orderShare of a host's memory is for the orders' windows.
	orderShare = 2
	// lookupBatch is the least room for which an order goes on looking up its list.
	lookupBatch = 512
)

// List is the paths that a job will read, by lines that count from 0. It is read a stretch at a time, so it may be of any length.
type List interface {
	// Files yields the regular files that the lines name, from one on, as far as whoever gave the list may read them.
	// It gives an empty file for each that it leaves out, so that those too are looked up at the job's pace.
	// It ends early if ctx does, or the list can't be read.
	Files(ctx context.Context, from int64) iter.Seq2[tree.Stub, tree.Holes]
	// Paths yields each line with its number, from one on, and looks nothing up.
	Paths(from int64) iter.Seq2[int64, string]
	// Close is called once the order has ended.
	Close()
}

// Order is a list that a view fetches along, at the pace of the job's reads.
type Order struct {
	all     *ordering
	list    List
	account string
	ctx     context.Context
	end     context.CancelCauseFunc
	// changed wakes fetch, wanted the lookups, and lost follow.
	changed, wanted, lost chan struct{}

	// The rest is guarded by all.mu.
	plan     *prefetch.Order
	used     time.Time
	calls    int
	complete bool // the plan has the list's last file
	search   search
}

// ordering is a view's orders. They have no names: a read belongs to the order in which it is due soonest,
// so that each rank paces its own, and one that the job has left falls idle.
type ordering struct {
	view *View
	any  atomic.Bool

	mu     sync.Mutex
	orders []*Order // the newest first
	strays []stray  // the latest last
}

// Why an order ends before its view does.
var errOrderDone, errOrderDropped = errors.New("it has been read"), errors.New("it has made way for another")

// Order has the view fetch a list's files ahead of the job, and charge that to an account. It closes the list in the end.
func (v *View) Order(list List, account string) *Order {
	a := &v.policies.orders
	o := &Order{
		all: a, list: list, account: account, plan: prefetch.NewOrder(), used: time.Now(),
		changed: make(chan struct{}, 1), wanted: make(chan struct{}, 1), lost: make(chan struct{}, 1),
	}
	o.ctx, o.end = context.WithCancelCause(v.ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	own := slices.DeleteFunc(slices.Clone(a.orders), func(other *Order) bool { return other.account != account })
	if len(own) >= MaxOrders {
		slices.MinFunc(own, func(x, y *Order) int { return x.used.Compare(y.used) }).endLocked(errOrderDropped)
	}
	a.orders = slices.Insert(a.orders, 0, o)
	if !a.any.Swap(true) {
		v.host.ordering.Add(1)
	}
	go o.fetch()
	go o.follow()
	return o
}

// Used returns when the job last opened a file of the order, or else gave it.
func (o *Order) Used() time.Time {
	o.all.mu.Lock()
	defer o.all.mu.Unlock()
	return o.used
}

// Drop ends the order.
func (o *Order) Drop() {
	o.all.mu.Lock()
	defer o.all.mu.Unlock()
	o.endLocked(errOrderDropped)
}

func (o *Order) endLocked(why error) {
	a := o.all
	o.end(why)
	a.orders = slices.DeleteFunc(a.orders, func(other *Order) bool { return other == o })
	if len(a.orders) == 0 && a.any.Swap(false) {
		a.view.host.ordering.Add(-1)
	}
}

// reading notes a read, and marks it if it belongs to an order.
func (a *ordering) reading(e readEvent) readEvent {
	if !a.any.Load() {
		return e
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	o, opens := a.ownerLocked(e.file.Ino)
	if o == nil {
		return e
	}
	o.plan.Read(e.file.Ino, e.part.Len(), e.at)
	if e.file.Ordered, e.first = true, opens; opens {
		o.used, o.search.strays = e.at, 0
		monitor.Signal(o.changed)
	}
	return e
}

func (a *ordering) ownerLocked(file tree.Ino) (owner *Order, opens bool) {
	var least int64
	for _, o := range a.orders {
		distance, pending := o.plan.Distance(file)
		switch {
		case pending && (!opens || distance < least):
			owner, opens, least = o, true, distance
		case owner == nil && o.plan.Opened(file):
			owner = o
		}
	}
	return owner, opens
}

// isCold reports whether a file belongs to an order whose calls are crossing the link.
func (a *ordering) isCold(file tree.Ino) bool {
	if !a.any.Load() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	o, _ := a.ownerLocked(file)
	return o != nil && o.plan.Cold(time.Now())
}

// follow looks the list up, and begins anew wherever the job turns out to have gone.
func (o *Order) follow() {
	defer o.list.Close()
	defer o.Drop()
	for from, found := int64(0), true; found; {
		ctx, stop := context.WithCancel(o.ctx)
		var lookups sync.WaitGroup
		lookups.Go(func() { o.lookUp(ctx, from) })
		from, found = o.awaitJump(from)
		stop()
		lookups.Wait()
		o.all.mu.Lock()
		o.plan.Restart()
		o.complete = false
		o.all.mu.Unlock()
	}
}

// lookUp gives the plan the list's files, as it has room for them.
func (o *Order) lookUp(ctx context.Context, from int64) {
	mu := &o.all.mu
	defer monitor.Signal(o.changed)
	for file, holes := range o.list.Files(ctx, from) {
		mu.Lock()
		o.plan.Add(file, holes)
		full := !o.plan.Wants(1)
		mu.Unlock()
		if monitor.Signal(o.changed); full && await(ctx, o.wanted) != nil {
			return
		}
	}
	mu.Lock()
	defer mu.Unlock()
	o.complete = ctx.Err() == nil
}

// fetch starts each call that the plan has due.
func (o *Order) fetch() {
	for await(o.ctx, o.changed) == nil {
		for urgency, ids := o.next(); len(ids) > 0; urgency, ids = o.next() {
			if urgency == prefetch.Near {
				ids = o.all.view.host.claim(ids)
			} else {
				ids = slices.DeleteFunc(ids, o.all.view.host.hasLocal)
			}
			go o.call(urgency, ids)
		}
	}
}

func (o *Order) next() (urgency prefetch.Urgency, ids []block.ID) {
	a, now := o.all, time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if o.calls < maxOrderCalls {
		urgency, ids = o.plan.Next(now, a.roomLocked(now), a.view.roundTrip.get())
	}
	if len(ids) > 0 {
		o.calls++
	}
	if o.plan.Wants(lookupBatch) {
		monitor.Signal(o.wanted)
	}
	if o.complete && !o.plan.Pending() && o.calls == 0 {
		o.endLocked(errOrderDone)
	}
	return urgency, ids
}

// roomLocked returns an order's part of the memory. Views share it equally, and so do those of a view's orders that are in use.
func (a *ordering) roomLocked(now time.Time) int64 {
	var used int64
	for _, o := range a.orders {
		if now.Sub(o.used) < orderIdle {
			used++
		}
	}
	h := a.view.host
	return h.memory.Capacity() / orderShare / max(h.ordering.Load(), 1) / max(used, 1)
}

// call drops its errors: a reader will meet them.
func (o *Order) call(urgency prefetch.Urgency, ids []block.ID) {
	v, ask, began := o.all.view, site.Ask{Class: pb.Class_CLASS_AHEAD, Job: o.account}, time.Now()
	var outcome site.Outcome
	if len(ids) > 0 && urgency == prefetch.Near {
		outcome, _ = v.bring(o.ctx, want{Ask: ask, tally: &v.stats.order, claimed: true}, ids)
	} else {
		outcome, _ = v.host.site.Hydrate(o.ctx, ask, ids)
	}
	v.roundTrip.note(outcome, time.Since(began))
	v.stats.prefetchedWire.Add(outcome.PulledWireBytes)
	o.all.mu.Lock()
	defer o.all.mu.Unlock()
	if o.calls--; outcome.ColdBytes > 0 {
		o.plan.FoundCold(time.Now())
	}
	monitor.Signal(o.changed)
}
