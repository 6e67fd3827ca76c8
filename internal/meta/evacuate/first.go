package evacuate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/rpc/pb"
)

// copyOnce labels all of a slice's files afresh, which also replaces the first copies that a store has lost.
func (e *Evacuator) copyOnce(ctx context.Context, s *slice) error {
	_, err := s.ship(ctx, firstCopy)
	if s.uncopied = err != nil; err == nil {
		return e.Control.NoteFirstCopies(ctx, s.pins)
	} else if !errors.Is(err, ErrUnreadable) {
		return err
	}
	// An earlier first copy stays, since it may have those blocks on a store that is down.
	return e.Control.NoteFirstCopies(ctx, slices.DeleteFunc(slices.Clone(s.pins), func(pin *pb.Pin) bool { return pin.FirstCopies != nil || pin.FirstCopied }))
}

// shipOnce counts a first copy as whole if it has all that can be read.
func (s *slice) shipOnce(ctx context.Context) error {
	if _, err := s.ship(ctx, firstCopy); !errors.Is(err, ErrUnreadable) {
		return err
	}
	return nil
}

// copyChanges follows a copyOnce that met unreadable blocks or lacked room, as it may for the new labels alone. It adds to
// the pins' earlier first copies, in a try of its own, only the files that have changed since.
func (e *Evacuator) copyChanges(ctx context.Context, failed *slice) error {
	behind := slices.DeleteFunc(slices.Clone(failed.pins), func(pin *pb.Pin) bool { return pin.CopiedTo == 0 || pin.CopiedTo >= failed.to })
	if len(behind) == 0 {
		return nil
	}
	moving, err := e.Control.BeginMove(ctx, behind)
	var shifted []*pb.Pin
	for _, pin := range moving {
		pin = proto.CloneOf(pin)
		pin.Hold, shifted = cmp.Or(pin.CopiedTo, pin.Hold), append(shifted, pin)
	}
	all := slicesOf(shifted)
	e.prepareAll(ctx, all, e.divide(ctx, all))
	for _, s := range all {
		err = cmp.Or(err, s.shipOnce(ctx))
		for _, p := range s.parts {
			p.leave()
		}
	}
	if err != nil {
		return cmp.Or(e.giveBack(ctx, e.Control.AbandonRescue, moving), err)
	}
	return e.Control.ExtendFirstCopies(ctx, moving)
}
