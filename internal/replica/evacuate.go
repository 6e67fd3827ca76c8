package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"farsnap/internal/evacuate"
	"farsnap/internal/wire/pb"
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

// evacuate moves holds to the head, one at a time: those that the source names,
// and those of pins that have been evacuated before.
func (r *Replica) evacuate(ctx context.Context) {
	e := &evacuate.Evacuator{Catalog: r.catalog, Control: r.control, Keep: r.keep}
	const remedy = "the source keeps its hold meanwhile; add store capacity, end those pins, or run `farsnap holds break` at the source"
	task := func(hold uint64) string { return fmt.Sprintf("evacuate snapshot %d", hold) }
	failed := map[uint64]rest{}
	defer func() {
		for hold := range failed {
			r.failures.Note(task(hold), "", nil)
		}
	}()
	for ctx.Err() == nil {
		var pins []*pb.Pin
		if !r.mu.AwaitFor(ctx, heartbeat, func() bool {
			for hold := range failed {
				if r.unusedLocked(hold) {
					r.failures.Note(task(hold), "", nil)
					delete(failed, hold)
				}
			}
			pins = r.toEvacuateLocked(func(hold uint64) bool { return !failed[hold].over() && failed[hold].length >= stubbornRest })
			if pins == nil || !failed[pins[0].Hold].over() {
				return false
			}
			r.evacuatingAt = r.state.Head.Number
			return true
		}) {
			continue
		}
		hold := pins[0].Hold
		// An evacuation that waits for the stores would hold up the wiping of a damaged catalog.
		move, cancel := r.until(ctx, func() bool { return len(r.history) == 0 })
		err := e.Move(move, hold, pins)
		cancel()
		r.mu.Update(func() { r.evacuatingAt = 0 })
		if err != nil && ctx.Err() == nil {
			failed[hold] = rest{time.Now(), min(max(2*failed[hold].length, time.Second), longestRest)}
			r.failures.Note(task(hold), remedy, err)
			continue
		}
		r.mu.AwaitFor(ctx, heartbeat, func() bool {
			return !slices.ContainsFunc(r.state.Pins, func(pin *pb.Pin) bool { return pin.Id == pins[0].Id && pin.Hold == hold })
		})
	}
}

func (r *Replica) unusedLocked(hold uint64) bool {
	return !slices.ContainsFunc(r.state.Pins, func(pin *pb.Pin) bool { return pin.Hold == hold })
}

// toEvacuateLocked returns the pins to move off the oldest hold that is due.
func (r *Replica) toEvacuateLocked(passOver func(hold uint64) bool) (pins []*pb.Pin) {
	// Another source would answer that all is gone, and the hold would move for nothing.
	if r.orders == nil || r.orders.reply.Conflict != nil || !r.history.Has(r.state.Head) {
		return nil
	}
	// The source's list counts only if it knew of every hold that has gone since.
	named := r.orders.reply.Evacuate
	if slices.ContainsFunc(named, r.unusedLocked) {
		named = nil
	}
	for _, pin := range r.state.Pins {
		due := pin.Hold > pin.Snapshot.GetNumber() || slices.Contains(named, pin.Hold)
		switch {
		case !due || pin.Hold >= r.state.Head.Number || passOver(pin.Hold):
		case pins == nil || pin.Hold < pins[0].Hold:
			pins = []*pb.Pin{pin}
		case pin.Hold == pins[0].Hold:
			pins = append(pins, pin)
		}
	}
	return pins
}
