package replica

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// syncTimeout is well over the length of the source's long poll.
	syncTimeout = 15 * time.Second
	// leastCall is well over a round trip, so that a stream of new pins can't keep
	// every answer from arriving.
	leastCall = 500 * time.Millisecond
	// majorityLasts is how long a leader calls the source before it checks again that it reaches a majority.
	majorityLasts = 5 * time.Second
)

// syncResult is the source's answer, with what it was an answer to.
type syncResult struct {
	reply     *pb.SyncReply
	taker     string // see pb.SyncRequest
	asked     time.Time
	state     *control.State
	newest    tree.Snapshot
	snapshots tree.History // reply.Path
}

func (o *syncResult) path() tree.History {
	if o == nil {
		return nil
	}
	return o.snapshots
}

// offer returns none that the source can't send yet.
func (o *syncResult) offer() tree.Snapshot {
	if o == nil || !o.snapshots.Has(o.reply.Offer.Tree()) {
		return tree.Snapshot{}
	}
	return o.reply.Offer.Tree()
}

func (o *syncResult) lend() bool { return o != nil && o.reply.Lend }

func (r *Replica) lead(ctx context.Context) {
	r.mu.Update(func() { r.leading = true })
	defer r.mu.Update(func() { r.lastSync = nil })
	// The node stops speaking as the leader at once, though its disk may keep the other tasks from ending.
	resign := func(ctx context.Context) {
		<-ctx.Done()
		r.mu.Update(func() { r.leading = false })
	}
	together(ctx, resign, r.sync, r.nameJobs, r.publish, r.repair, r.lend, r.evacuate, r.watchStall)
}

// sync keeps one call to the source open, and replaces it whenever the
// destination has something new to say.
func (r *Replica) sync(ctx context.Context) {
	client := pb.NewSourceClient(r.source.calls())
	term, checked := rand.Uint64(), false
	var last *pb.SyncReply
	var offered uint64 // the newest snapshot that the source had given out when it first answered
	roll, err := r.control.Roll(ctx)
	for err != nil && monitor.Sleep(ctx, retryDelay) {
		roll, err = r.control.Roll(ctx)
	}
	agreed, reached := false, time.Now()
	for r.mu.Await(ctx, func() bool { return r.state != nil && !r.state.Replaced }) {
		// A leader whose disk hangs never learns that it was deposed, and its calls would keep every hold.
		if time.Since(reached) > majorityLasts {
			if _, err := r.control.Roll(ctx); err != nil {
				if !monitor.Sleep(ctx, retryDelay) {
					return
				}
				continue
			}
			reached = time.Now()
		}
		r.mu.Lock()
		state, history, asked := r.state, r.history, time.Now()
		if r.lastSync != nil && r.syncWanted.After(r.lastSync.asked) {
			last = nil // The source then answers at once.
		}
		sent := r.syncRequestLocked()
		if r.lastSync != nil && r.lastSync.taker != sent.Taker { // On this word, the new taker may release the last one's offer.
			r.lastSync, last = nil, nil
			r.mu.NotifyLocked()
		}
		r.mu.Unlock()
		request := proto.CloneOf(sent)
		request.Last, request.Term, request.Checked, request.Roll = last, term, checked, roll

		call, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			r.mu.AwaitFor(call, leastCall, func() bool { return !r.state.Head.Same(state.Head) })
			r.mu.Await(call, func() bool { return r.syncWanted.After(asked) || !proto.Equal(sent, r.syncRequestLocked()) })
		}()
		reply, err := r.ask(call, client, request)
		replaced := call.Err() != nil
		cancel()
		if err != nil {
			last = nil
			if !replaced {
				monitor.Sleep(ctx, retryDelay)
			}
			continue
		}
		if last, checked = reply, len(request.Site) > 0; len(reply.Roll) > 0 {
			roll = reply.Roll
		}
		r.source.connect()
		r.mu.Update(func() {
			r.lastSync = &syncResult{reply: reply, taker: request.Taker, asked: asked, state: state, newest: history.Newest(), snapshots: pb.History(reply.Path)}
		})
		if !agreed && len(request.Site) > 0 && reply.Conflict == nil && !reply.Lend {
			offered = cmp.Or(offered, max(reply.Offer.GetNumber(), reply.Acknowledged))
			agreed = state.Head.Number >= max(offered, reply.Given) && r.control.SourceAgrees(ctx) == nil
		}
	}
}

// ask tells control that the destination was restored before anything can act
// on the reply.
func (r *Replica) ask(ctx context.Context, client pb.SourceClient, request *pb.SyncRequest) (*pb.SyncReply, error) {
	call, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	reply, err := client.Sync(call, request)
	if err == nil && len(request.Site) == 0 {
		err = r.control.Identify(ctx, reply.Claimed)
	}
	if err == nil && (!request.Checked || reply.Acknowledged > request.Head.GetNumber()) {
		err = r.control.Hear(ctx, reply.Acknowledged, reply.NewestPin)
	}
	if err == nil && !request.Checked && reply.Given > request.Head.GetNumber() {
		err = r.control.HearGiven(ctx, reply.Given)
	}
	if err == nil && len(reply.Roll) > 0 && !slices.Equal(reply.Roll, request.Roll) {
		err = r.control.KeepRoll(ctx, reply.Roll)
	}
	return reply, err
}

func (r *Replica) syncRequestLocked() *pb.SyncRequest {
	request := r.syncRequest(r.state, r.history)
	request.Stuck = r.stuckLocked()
	if r.machines.Several {
		request.Taker = r.machines.Taker
	}
	return request
}

func (r *Replica) syncRequest(state *control.State, history tree.History) *pb.SyncRequest {
	newest := &pb.PinMark{Stores: uint32(state.Stores), Confirmed: state.Confirmed, Site: state.Site}
	if pin := state.Pins.Newest(); pin.GetRevision() > 0 {
		newest.Id, newest.Revision = pin.Id, pin.Revision
	}
	request := &pb.SyncRequest{
		Destination: r.cfg.Destination.Name, Head: pb.FromSnapshot(state.Head), Complete: state.Complete,
		Catalog: pb.FromHistory(history),
		Needs:   needsOf(state.Pins, history), NewestPin: newest, Site: state.Site, Seen: state.Seen, SeenUuid: state.SeenUUID,
		Unvouched: state.Unanswered, Unwitnessed: state.Unwitnessed, CatalogSet: state.CatalogSet, Epoch: state.Epoch,
	}
	if len(state.Site) == 0 { // It may be a second site of its name, and mustn't speak for the first.
		request.Head, request.Complete, request.Unvouched = nil, false, true
	}
	return request
}
