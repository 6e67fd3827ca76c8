package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/control"
	"farsnap/internal/meta/evacuate"
	"farsnap/internal/meta/pinset"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// rest is how long a hold that couldn't be evacuated is left alone. It doubles
// with each failure, from a second to longestRest.
type rest struct {
	since  time.Time
	length time.Duration
}

const (
	longestRest = time.Minute
	// A try that would go the same way again has the stores read all that it kept. So it rests
	// for futileRest times as long as it took, up to longestFutileRest.
	futileRest, longestFutileRest = 4, time.Hour
	// A whole move that has succeeded rests for wholeRest times as long as it took.
	wholeRest, shortestWholeRest = 20, 15 * time.Second
	// Later holds wait for one that rests for less than this. Evacuating them
	// first would free little, and be for nothing if the failure passes.
	stubbornRest = 8 * time.Second
	// roundPatience is how long the next round waits for the slow moves of the last.
	roundPatience = 3 * time.Second
)

func (r rest) over() bool { return time.Since(r.since) >= r.length }

// evacuation is one term's evacuate.Leader. Replica.mu guards its maps.
type evacuation struct {
	*Replica
	ctx     context.Context
	began   map[string]time.Time       // by moving pin
	rests   map[uint64]rest            // by hold
	failed  map[uint64]map[string]bool // the pins that a hold's problem is about
	crowded map[uint64]bool            // the holds whose last failure was for lack of room
	// whole has the pins that the stores are keeping all of, or have, since head may be deleted.
	// Each move is repeated after a rest, as only that replaces what the stores have lost. Each pin
	// also rests by itself after a failure, since new ones keep coming to the head.
	whole map[string]rest
	head  uint64
	// hurried has each hold whose rest was cut short, with the expiry that did that.
	hurried map[hurry]bool
}

type hurry struct {
	hold, expiring uint64
	isHead         bool
}

// evacuate works in rounds. Each moves all pins that are due to one snapshot, so they
// share a hold however fast the head moves. A slow move goes on beside later rounds.
func (r *Replica) evacuate(ctx context.Context) {
	v := &evacuation{
		Replica: r, ctx: ctx, began: map[string]time.Time{}, rests: map[uint64]rest{}, failed: map[uint64]map[string]bool{},
		crowded: map[uint64]bool{}, whole: map[string]rest{},
	}
	e := &evacuate.Evacuator{Catalog: r.catalog, Control: r.control, Stores: r.stores, Leader: v}
	var rounds sync.WaitGroup
	defer func() {
		rounds.Wait()
		for hold := range v.failed {
			r.stuck.Note(evacuationTask(hold), "", nil)
		}
	}()
	for revision := int64(0); ctx.Err() == nil; {
		var pins []*pb.Pin
		var whole bool
		if !r.mu.AwaitFor(ctx, heartbeat, func() bool {
			if now := r.control.Site().GetRevision(); now != revision {
				revision = now
				clear(v.rests) // A new store may have room.
				maps.DeleteFunc(v.whole, func(id string, _ rest) bool { return v.failed[v.head][id] && v.began[id].IsZero() })
			}
			v.forgetSolvedLocked()
			v.followHeadLocked()
			v.hurryLocked()
			pins = v.oneCrowdedLocked(r.toEvacuateLocked(v.rests, v.began))
			if whole = len(pins) == 0; whole {
				pins = v.onExpiringHeadLocked()
			}
			for _, pin := range pins {
				if v.began[pin.Id] = time.Now(); whole {
					v.whole[pin.Id] = rest{}
				}
			}
			r.moving = append(r.moving, pins...)
			return len(pins) > 0
		}) {
			continue
		}
		// An evacuation that waits for the stores would hold up the wiping of a damaged catalog.
		move, cancel := r.until(ctx, func() bool { return len(r.history) == 0 })
		rounds.Go(func() {
			defer cancel()
			if whole {
				e.MoveWhole(move, pins)
			} else {
				e.Move(move, pins)
			}
		})
		monitor.Sleep(move, roundPatience)
	}
}

// followHeadLocked forgets the whole moves from an earlier head. That they didn't fit says nothing of a move to the next.
func (v *evacuation) followHeadLocked() {
	if v.state == nil || v.head == v.state.Head.Number {
		return
	}
	delete(v.rests, v.head)
	delete(v.crowded, v.head)
	maps.DeleteFunc(v.whole, func(id string, _ rest) bool { return v.began[id].IsZero() })
	v.head = v.state.Head.Number
}

// hurryLocked ends a rest, once, when the last snapshot that has some pins' other files begins to expire.
// If that is the head, it does so again once there is a later one. During a try, it ends the rest that follows.
func (v *evacuation) hurryLocked() {
	if !v.canEvacuateLocked() {
		return
	}
	hurried := map[hurry]bool{}
	for _, pins := range v.state.Pins.Groups() {
		if last := max(pins.Hold, pins.CopiedTo); pins.Hold < v.head && slices.Contains(v.lastSync.reply.Expiring, last) {
			key := hurry{pins.Hold, last, last == v.head}
			switch {
			case v.hurried[key]:
				hurried[key] = true
			case !slices.ContainsFunc(v.moving, func(pin *pb.Pin) bool { return pin.Hold == pins.Hold }):
				hurried[key] = true
				delete(v.rests, pins.Hold)
			}
		}
	}
	v.hurried = hurried
}

// onExpiringHeadLocked returns the pins that need a whole move.
func (v *evacuation) onExpiringHeadLocked() (pins []*pb.Pin) {
	if !v.canEvacuateLocked() || !slices.Contains(v.lastSync.reply.Expiring, v.head) {
		return nil
	}
	maps.DeleteFunc(v.whole, func(id string, _ rest) bool { return v.state.Pins.Get(id) == nil })
	for _, group := range v.state.Pins.Groups() {
		for pin := range group.Pins() {
			if pin.Hold == v.head && !control.IsInDoubt(pin) && v.whole[pin.Id].over() && v.began[pin.Id].IsZero() {
				pins = append(pins, pin)
			}
		}
	}
	return pins
}

// oneCrowdedLocked lets the holds that lacked room try again one at a time, the longest
// rested first. Side by side, those that fit only alone would all fail for ever.
func (v *evacuation) oneCrowdedLocked(due []*pb.Pin) []*pb.Pin {
	crowded := func(pin *pb.Pin) bool { return v.crowded[pin.Hold] }
	var chosen uint64
	if !slices.ContainsFunc(v.moving, crowded) {
		for _, pin := range due {
			if crowded(pin) && (chosen == 0 || v.rests[pin.Hold].since.Before(v.rests[chosen].since)) {
				chosen = pin.Hold
			}
		}
	}
	return slices.DeleteFunc(due, func(pin *pb.Pin) bool { return crowded(pin) && pin.Hold != chosen })
}

func evacuationTask(hold uint64) string { return fmt.Sprintf("evacuate snapshot %d", hold) }

// forgetSolvedLocked ends the problems whose pins have all left their holds.
func (v *evacuation) forgetSolvedLocked() {
	for hold, pins := range v.failed {
		if !v.anyOnLocked(hold, pins) {
			v.stuck.Note(evacuationTask(hold), "", nil)
			v.mu.NotifyLocked()
			delete(v.failed, hold)
			delete(v.rests, hold)
			delete(v.crowded, hold)
		}
	}
}

func (v *evacuation) anyOnLocked(hold uint64, ids map[string]bool) bool {
	for id := range ids {
		if v.state.Pins.Get(id).GetHold() == hold {
			return true
		}
	}
	return false
}

// noteLocked takes pins that have one hold.
func (v *evacuation) noteLocked(pins []*pb.Pin, remedy string, err error) {
	hold := pins[0].Hold
	if v.failed[hold] == nil {
		v.failed[hold] = map[string]bool{}
	}
	for _, pin := range pins {
		if v.failed[hold][pin.Id] = true; err == nil {
			delete(v.failed[hold], pin.Id)
		}
	}
	if err != nil {
		v.stuck.Note(evacuationTask(hold), "the source keeps its hold meanwhile; "+remedy, err)
	}
}

func (v *evacuation) Waiting(pins []*pb.Pin, why error) {
	v.mu.Update(func() {
		if began, moving := v.began[pins[0].Id]; moving && (time.Since(began) > roundPatience || why == nil) {
			v.noteLocked(pins, "start the stores that are down, or retire them", why)
		}
	})
}

func (v *evacuation) Ended(pins []*pb.Pin, err error) {
	ids := map[string]uint64{}
	for _, pin := range pins {
		ids[pin.Id] = pin.Hold
	}
	if store.LacksRoom(err) {
		_ = v.control.EndOverdue(v.ctx, pins) // If this fails, the next try comes here again.
	}
	if err == nil { // The next round must be planned on a state that shows this one.
		v.mu.AwaitFor(v.ctx, heartbeat, func() bool {
			return !slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return v.state.Pins.Get(pin.Id).GetHold() == pin.Hold })
		})
	}
	v.mu.Update(func() {
		for _, pin := range pins {
			took, length := time.Since(v.began[pin.Id]), time.Duration(0)
			if err == nil {
				length = max(shortestWholeRest, wholeRest*took)
				delete(v.failed[pin.Hold], pin.Id) // After a whole move it is still on that hold.
			} else if v.ctx.Err() == nil && !errors.Is(err, evacuate.ErrPinsEnded) && !errors.Is(err, evacuate.ErrOvertaken) {
				v.failLocked(pin, err)
				length = min(v.rests[pin.Hold].length, max(longestRest, futileRest*took))
			}
			if _, whole := v.whole[pin.Id]; whole && length > 0 && pin.Hold == v.head {
				v.whole[pin.Id] = rest{time.Now(), length}
			} else {
				delete(v.whole, pin.Id)
			}
			delete(v.began, pin.Id)
		}
		v.moving = slices.DeleteFunc(v.moving, func(pin *pb.Pin) bool { return ids[pin.Id] != 0 })
	})
}

func (v *evacuation) failLocked(pin *pb.Pin, err error) {
	last, began := v.rests[pin.Hold], v.began[pin.Id]
	length := last.length
	if !last.since.After(began) { // Otherwise another pin of this round has doubled it.
		length = min(max(2*length, time.Second), longestRest)
	}
	remedy := "it tries again by itself; if this lasts, end those pins"
	switch futile := min(futileRest*time.Since(began), longestFutileRest); {
	case store.LacksRoom(err):
		length, remedy = max(length, futile), "add store capacity, end those pins, or run `farsnap holds break` at the source"
	case errors.Is(err, store.ErrOneStore):
		length, remedy = max(length, futile), store.OneStoreRemedy
	case errors.Is(err, evacuate.ErrUnreadable):
		length, remedy = max(length, futile), "mend the source's disk, end those pins, or run `farsnap holds break` at the source"
	}
	v.rests[pin.Hold], v.crowded[pin.Hold] = rest{time.Now(), length}, store.LacksRoom(err)
	v.noteLocked([]*pb.Pin{pin}, remedy, err)
}

func (v *evacuation) Live(pinIDs []string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(pinIDs, func(id string) bool {
		pin := v.state.Pins.Get(id)
		_, whole := v.whole[id]
		return pin != nil && (!whole || pin.Hold == v.state.Head.Number) // With a later head, what has changed must come first.
	})
}

func (v *evacuation) Known() (word *pb.SyncReply, head uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.lastSync != nil {
		word = v.lastSync.reply
	}
	return word, v.state.Head.Number
}

func (v *evacuation) AskSource(ctx context.Context) (reply *pb.SyncReply, err error) {
	var wanted time.Time
	v.mu.Update(func() { wanted = time.Now(); v.syncWanted = wanted })
	if !v.mu.Await(ctx, func() bool {
		if v.lastSync != nil && !v.lastSync.asked.Before(wanted) {
			reply = v.lastSync.reply
		}
		return reply != nil
	}) {
		return nil, context.Cause(ctx)
	}
	return reply, nil
}

// namedLocked returns the holds that the source wants back, with later ones in place of those that keep failing.
func (r *Replica) namedLocked(failed map[uint64]rest) []uint64 {
	stubborn := func(hold uint64) bool { return !failed[hold].over() && failed[hold].length >= stubbornRest }
	used, leavable := map[uint64]bool{}, map[uint64]bool{}
	for _, pins := range r.state.Pins.Groups() {
		for _, hold := range []uint64{pins.Hold, pins.NextHold, pins.CopiedTo} {
			used[hold], leavable[hold] = true, leavable[hold] || !stubborn(pins.Hold)
		}
	}
	named := slices.DeleteFunc(slices.Clone(r.lastSync.reply.Evacuate), func(hold uint64) bool { return used[hold] && !leavable[hold] })
	named = named[:min(len(named), int(r.lastSync.reply.EvacuateCount))]
	// The source's choice counts only if it knew which of those have gone.
	if slices.ContainsFunc(named, func(hold uint64) bool { return !used[hold] }) {
		return nil
	}
	return named
}

// canEvacuateLocked is false if another source may answer, which would say that all is gone, or if there is nothing to move to.
func (r *Replica) canEvacuateLocked() bool {
	return r.lastSync != nil && r.lastSync.reply.Conflict == nil && r.history.Has(r.state.Head) && !slices.Contains(r.lastSync.reply.Broken, r.state.Head.Number)
}

// toEvacuateLocked returns the pins of the next round that aren't moving yet: those on the holds that
// the source wants back or no longer has, and those whose evacuation has begun.
func (r *Replica) toEvacuateLocked(failed map[uint64]rest, moving map[string]time.Time) (pins []*pb.Pin) {
	if !r.canEvacuateLocked() {
		return nil
	}
	named := r.namedLocked(failed)
	for _, group := range r.state.Pins.Groups() {
		if !r.dueLocked(group, named) || group.Hold >= r.state.Head.Number || !failed[group.Hold].over() {
			continue
		}
		for pin := range group.Pins() {
			if _, begun := moving[pin.Id]; !begun {
				pins = append(pins, pin)
			}
		}
	}
	return pins
}

// dueLocked treats an evacuated pin's hold as any other, unless it is broken: the pin then leaves it to keep its other files.
func (r *Replica) dueLocked(pins pinset.Group, named []uint64) bool {
	word := r.lastSync.reply
	spoilt := pins.Hold > pins.Snapshot.Number && slices.Contains(word.Broken, pins.Hold)
	return pins.NextHold != 0 || spoilt || slices.Contains(named, pins.Hold) || slices.Contains(word.Rescue, pins.Hold)
}

// stuckLocked returns one of the failed evacuations that are still wanted. The source may have got room since.
func (r *Replica) stuckLocked() *pb.Problem {
	problems := r.stuck.List()
	if len(problems) == 0 || r.lastSync == nil {
		return nil
	}
	wanted := map[uint64]bool{}
	for _, pins := range r.state.Pins.Groups() {
		if r.dueLocked(pins, r.lastSync.reply.Evacuate) || slices.Contains(r.lastSync.reply.Expiring, pins.Hold) {
			wanted[pins.Hold] = true
		}
	}
	for _, problem := range problems {
		for hold := range wanted {
			if strings.Contains(problem.What, evacuationTask(hold)+":") {
				return problem
			}
		}
	}
	return nil
}
