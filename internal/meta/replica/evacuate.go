package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"farsnap/internal/meta/evacuate"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// rest is how long a hold that couldn't be evacuated is left alone. It doubles
// with each failure, from a second to longestRest.
type rest struct {
	since  time.Time
	length time.Duration
}

const (
	longestRest = time.Minute
	// Later holds wait for one that rests for less than this. Evacuating them
	// first would free little, and be for nothing if the failure passes.
	stubbornRest = 8 * time.Second
)

func (r rest) over() bool { return time.Since(r.since) >= r.length }

var errPinsEnded = errors.New("its pins have ended")

// evacuate works in rounds. Each moves all pins that are due to one snapshot, so
// evacuated pins share a hold however fast the head moves.
func (r *Replica) evacuate(ctx context.Context) {
	e := &evacuate.Evacuator{Catalog: r.catalog, Control: r.control, Keep: r.keepWhilePinned}
	const remedy = "the source keeps its hold meanwhile; add store capacity, end those pins, or run `farsnap holds break` at the source"
	task := func(hold uint64) string { return fmt.Sprintf("evacuate snapshot %d", hold) }
	failed := map[uint64]rest{}
	defer func() {
		for hold := range failed {
			r.stuck.Note(task(hold), "", nil)
		}
	}()
	for ctx.Err() == nil {
		var pins []*pb.Pin
		if !r.mu.AwaitFor(ctx, heartbeat, func() bool {
			for hold := range failed {
				if r.unusedLocked(hold) {
					r.stuck.Note(task(hold), "", nil)
					r.mu.NotifyLocked()
					delete(failed, hold)
				}
			}
			pins = r.toEvacuateLocked(failed)
			r.moving = pins
			return len(pins) > 0
		}) {
			continue
		}
		// An evacuation that waits for the stores would hold up the wiping of a damaged catalog.
		move, cancel := r.until(ctx, func() bool { return len(r.history) == 0 })
		failures := e.Move(move, pins)
		cancel()
		r.mu.Update(func() { r.moving = nil })
		for hold, err := range failures {
			if ctx.Err() == nil && !errors.Is(err, errPinsEnded) {
				failed[hold] = rest{time.Now(), min(max(2*failed[hold].length, time.Second), longestRest)}
				r.mu.Update(func() { r.stuck.Note(task(hold), remedy, err) })
			}
		}
		// The next round must be planned on a state that shows this one.
		r.mu.AwaitFor(ctx, heartbeat, func() bool {
			return !slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return failures[pin.Hold] == nil && !r.unusedLocked(pin.Hold) })
		})
	}
}

// keepWhilePinned lets `unpin` end a long evacuation.
func (r *Replica) keepWhilePinned(ctx context.Context, uid uint32, pinIDs []string, ids []block.ID) (lost int, err error) {
	r.mu.Lock()
	pins := r.state.Pins
	r.mu.Unlock()
	if !slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return slices.Contains(pinIDs, pin.Id) }) {
		return 0, errPinsEnded
	}
	return r.keep(ctx, uid, pinIDs, ids)
}

func (r *Replica) unusedLocked(hold uint64) bool {
	return !slices.ContainsFunc(r.state.Pins, func(pin *pb.Pin) bool { return pin.Hold == hold })
}

// toEvacuateLocked returns the pins of the next round: those on the holds that
// the source wants back or no longer has, and those whose evacuation has begun.
func (r *Replica) toEvacuateLocked(failed map[uint64]rest) (pins []*pb.Pin) {
	// Another source would answer that all is gone, and the hold would move for nothing.
	if r.lastSync == nil || r.lastSync.reply.Conflict != nil || !r.history.Has(r.state.Head) {
		return nil
	}
	named := slices.DeleteFunc(slices.Clone(r.lastSync.reply.Evacuate), func(hold uint64) bool {
		return !failed[hold].over() && failed[hold].length >= stubbornRest
	})
	named = named[:min(len(named), int(r.lastSync.reply.EvacuateCount))]
	// The source's choice counts only if it knew which of those have gone.
	if slices.ContainsFunc(named, r.unusedLocked) {
		named = nil
	}
	for _, pin := range r.state.Pins {
		due := pin.Hold > pin.Snapshot.GetNumber() || pin.NextHold != 0 ||
			slices.Contains(named, pin.Hold) || slices.Contains(r.lastSync.reply.Rescue, pin.Hold) && !pin.LostFiles
		if due && pin.Hold < r.state.Head.Number && failed[pin.Hold].over() {
			pins = append(pins, pin)
		}
	}
	return pins
}
