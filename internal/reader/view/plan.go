package view

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// planPause is the mean wait for a node to have room.
	planPause = 500 * time.Millisecond
	// leaveTimeout is how long a view tries to leave a plan, which would otherwise wait for its lease to lapse.
	leaveTimeout = time.Second
	// landingGap lets landed blocks gather between two calls.
	landingGap = 10 * time.Millisecond
	// takingGap lets them gather further, while more will land. A batch is a call to each store, however few blocks it has.
	takingGap = 200 * time.Millisecond
	// bestRatio is how well contents may compress, and so how many times its size may fit in the cache.
	bestRatio = 4
)

// asking is a view's lease on the site's plan for a region. The plan chooses the blocks, and brings them into the
// stores. The view pays for its part of that, and takes what has landed.
type asking struct {
	*filling
	fill  selection.Fill
	asker *pb.PlanAsker
	known *pb.PlanState

	takeable int64 // bytes, of which more would never fit in the cache
	spent    int64 // on the link
	held     bool  // as in pb.PlanState

	mu     monitor.Monitor
	landed []block.ID // and not yet taken
	ended  bool
}

// homeOf sends all calls about a directory to one catalog node.
func homeOf(dir tree.Ino) site.Affinity { return site.Affinity{Key: uint64(dir)} }

func (v *View) askerFor(dir tree.Ino) *pb.PlanAsker {
	return &pb.PlanAsker{Snapshot: pb.FromVersion(v.version), Dir: uint64(dir), Id: rand.Uint64(), User: v.options.User, Job: v.job}
}

// prepare has the site list a region that the job is about to earn.
func (f *filling) prepare(dir tree.Ino) {
	v := f.view
	asker := v.askerFor(dir)
	asker.Yields = f.starting.yields(dir)
	_, _ = v.host.site.Plans().Prepare(v.ctx, asker, homeOf(dir)) // Asking does as much.
}

// followPlan asks for a fill until it has landed, or the budget is spent. It reports whether that brought much.
func (f *filling) followPlan(fill selection.Fill) bool {
	v := f.view
	a := &asking{filling: f, fill: fill, asker: v.askerFor(fill.Dir), known: &pb.PlanState{Wanted: pb.MaxPlanGrant}}
	a.asker.Yields = fill.Yields
	if fill.HydrateOnly {
		a.run()
		return fill.Long && a.spent > 0
	}
	a.takeable = bestRatio * v.host.memory.Capacity()
	running, ended := context.WithCancel(v.ctx)
	v.background.Go(func() {
		defer ended()
		defer a.mu.Update(func() { a.ended = true })
		f.notePlanned(time.Now())
		defer f.notePlanned(time.Time{})
		a.run()
	})
	brought := a.take(running)
	<-running.Done()
	return brought
}

func (f *filling) notePlanned(at time.Time) {
	follow := f.guide.follow
	follow.Lock()
	defer follow.Unlock()
	follow.Planned(at)
}

// take brings into memory what lands. A front that is overtaken stops, since its list then brings what it needs.
func (a *asking) take(running context.Context) bool {
	follow := a.guide.follow
	led, leads := follow.isFront(), func() bool { return follow.Front() }
	b := a.newBatcher(site.Ask{HydratedOnly: true}, unpaid)
	for ids := a.nextLanded(); ids != nil; ids = a.nextLanded() {
		for next := range b.batches(a.lacking(a.fill, slices.Values(ids))) {
			overtaken := led && !follow.isFront() && !follow.Await(running, leads)
			if overtaken || !b.bringWhenRoom(next) {
				return b.finish()
			}
		}
	}
	return b.finish()
}

// nextLanded returns nil once nothing more will land.
func (a *asking) nextLanded() (ids []block.ID) {
	a.mu.AwaitFor(a.view.ctx, takingGap, func() bool { return len(a.landed) >= batchBlocks || a.ended })
	a.mu.Await(a.view.ctx, func() bool {
		ids, a.landed = a.landed, nil
		return ids != nil || a.ended
	})
	return ids
}

func (a *asking) run() {
	v := a.view
	defer v.leavePlan(a.asker)
	defer a.noteHeld(false)
	for joins := true; v.ctx.Err() == nil; {
		request := &pb.PlanRequest{Asker: a.asker, Known: a.known, Grant: a.takeGrant(), Takes: a.takeable > 0}
		if a.known.Settled && request.Grant == 0 {
			return
		}
		if joins {
			request.Wish = a.wish()
		}
		reply, err := v.host.site.Plans().Ask(v.ctx, request, homeOf(a.fill.Dir))
		if reply.GetState() != nil {
			a.hear(reply)
		}
		v.budget.Refund(prefetch.Link, request.Grant)
		switch joins = reply.GetState() == nil; status.Code(err) {
		case codes.OK:
			if len(reply.Landed) > 0 && len(reply.Bought) == 0 && !a.known.Settled {
				monitor.Sleep(v.ctx, landingGap)
			}
		case codes.Aborted: // The last asker left just as this one came.
		case codes.ResourceExhausted:
			monitor.Sleep(v.ctx, planPause/2+rand.N(planPause))
		default:
			return
		}
	}
}

// takeGrant takes from the budget what the next call may spend. Compression gives back most of what a batch
// took, so while some are under way it waits for the price of a whole one.
func (a *asking) takeGrant() int64 {
	budget, least := &a.view.budget, int64(block.Size)
	if a.known.Reserved > 0 {
		least = pb.PlanBatchBytes
	}
	grant := budget.Take(prefetch.Link, a.known.Wanted)
	if grant < least {
		budget.Refund(prefetch.Link, grant)
		return 0
	}
	return grant
}

func (a *asking) wish() *pb.PlanWish {
	rights, fill := a.view.rights, a.fill
	wish := &pb.PlanWish{Uid: rights.UID, Gids: rights.GIDs, Since: fill.Since, Long: fill.Long, Followers: fill.Followers, Loading: fill.Loading}
	wish.SetOpened(a.opened.all())
	return wish
}

// hear settles the view's account with a reply, and passes on its blocks.
func (a *asking) hear(reply *pb.PlanReply) {
	v, was, now := a.view, a.known, reply.State
	spent := now.Spent
	if now.Lease == was.Lease {
		spent -= was.Spent
	}
	v.budget.Refund(prefetch.Link, was.Reserved-now.Reserved-spent)
	v.stats.prefetchedWire.Add(spent)
	a.known, a.spent = now, a.spent+spent
	if now.Queued { // No other view's turn would come sooner.
		a.notePlanned(time.Now())
	}
	a.noteHeld(now.Held)
	if now.Cramped && !was.Cramped {
		a.starting.noteCramped(a.fill.Dir)
	}
	bought, _ := block.UnpackIDs(reply.Bought)
	a.forecast.add(bought)
	if landed, _ := block.UnpackIDs(reply.Landed); len(landed) > 0 {
		for _, id := range landed {
			a.takeable -= int64(id.Len())
		}
		a.notePlanned(time.Now())
		a.mu.Update(func() { a.landed = append(a.landed, landed...) })
	}
}

func (a *asking) noteHeld(held bool) {
	if held && !a.held {
		a.heldPlans.Add(1)
	} else if a.held && !held {
		a.heldPlans.Add(-1)
	}
	a.held = held
}

// leavePlan doesn't hold up the view's end.
func (v *View) leavePlan(asker *pb.PlanAsker) {
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(v.ctx), leaveTimeout)
		defer cancel()
		_, _ = v.host.site.Plans().Leave(ctx, asker, homeOf(tree.Ino(asker.Dir)))
	}()
}
