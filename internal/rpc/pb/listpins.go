package pb

import (
	"context"
	"slices"

	"google.golang.org/grpc"
)

// PinsAtOnce is how many pins fit in one message, with room to spare, however long their names and subtrees.
const PinsAtOnce = 5_000

// PinsCall is ControlClient.Pins.
type PinsCall func(context.Context, *PinsRequest, ...grpc.CallOption) (*PinsReply, error)

// ListPins returns every pin that is live from the start of the call to its end, and perhaps others.
func ListPins(ctx context.Context, call PinsCall) (all *PinsReply, err error) {
	for after := ""; ; after = all.Pins[len(all.Pins)-1].Id {
		some, err := call(ctx, &PinsRequest{After: after, Limit: PinsAtOnce})
		if err != nil {
			return nil, err
		}
		last := len(some.Pins) != PinsAtOnce || some.Pins[0].Id <= after
		if all = all.then(some); last {
			return all, nil
		}
	}
}

// FindPins is ListPins for the pins that have those ids.
func FindPins(ctx context.Context, call PinsCall, ids []string) (all *PinsReply, err error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for all == nil || len(ids) > 0 {
		asked := ids[:min(len(ids), PinsAtOnce)]
		some, err := call(ctx, &PinsRequest{OnlyIds: true, Ids: asked})
		if err != nil {
			return nil, err
		}
		all, ids = all.then(some), ids[len(asked):]
	}
	return all, nil
}

// then joins the replies so far with the next. The whole is in doubt if any part is.
func (r *PinsReply) then(next *PinsReply) *PinsReply {
	if r != nil {
		next.Pins, next.Unvouched = append(r.Pins, next.Pins...), r.Unvouched || next.Unvouched
		next.Inherited = append(r.Inherited, next.Inherited...)
		next.Complete = r.Complete && next.Complete && r.Head.GetNumber() != 0 // Wiped nodes look new until they have a head.
	}
	return next
}
