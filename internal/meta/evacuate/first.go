package evacuate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

const catchUpLimit = time.Minute

// copyOnce labels all of a slice's files afresh, which also replaces the first copies that a store has lost.
func (e *Evacuator) copyOnce(ctx context.Context, s *slice) error {
	_, err := s.ship(ctx, firstCopy)
	if s.uncopied = err != nil; err != nil && !errors.Is(err, ErrUnreadable) {
		return err
	}
	pins := slices.Clone(s.pins)
	if word, _ := e.Leader.Known(); endangers(word, s.to) { // A copy of all their files is worth more than this one.
		pins = slices.DeleteFunc(pins, (*pb.Pin).HasCopiedAll)
	}
	exposed := slices.ContainsFunc(pins, func(pin *pb.Pin) bool { return !pin.KeptWhole })
	if s.uncopied { // An earlier first copy stays, since it may have those blocks on a store that is down.
		pins = slices.DeleteFunc(pins, func(pin *pb.Pin) bool { return pin.FirstCopies != nil || pin.FirstCopied })
	}
	err = e.Control.NoteFirstCopies(ctx, pins)
	s.exposed.Store(exposed && err == nil)
	s.gapped.Store(s.uncopied && err == nil)
	return err
}

// leadsToExpiringHead reports whether the site may delete the slice's next hold before any snapshot shows which of its files will change.
func (e *Evacuator) leadsToExpiringHead(s *slice) bool {
	word, head := e.Leader.Known()
	return s.to != 0 && s.to == head && slices.Contains(word.GetExpiring(), head)
}

// copyAll is MoveWhole for pins that can't get to the expiring head, since they have only first copies.
// It makes one copy of all of their files, in a try of its own.
func (e *Evacuator) copyAll(parent context.Context, failed *slice) error {
	moving, err := e.Control.BeginMove(parent, slices.DeleteFunc(slices.Clone(failed.pins), func(pin *pb.Pin) bool { return pin.KeptWhole }))
	if len(moving) == 0 {
		return err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	go func() {
		for ids := failed.pinIDs(); monitor.Sleep(ctx, pollEvery); {
			if _, head := e.Leader.Known(); !e.Leader.Live(ids) {
				cancel(ErrPinsEnded)
			} else if head > failed.to { // What has changed must come first.
				cancel(ErrOvertaken)
			}
		}
	}()
	s := &slice{route: failed.route, pins: moving}
	s.to = 0
	lots, done := e.divideWhole(ctx, []*slice{s})
	defer done()
	e.prepare(ctx, []*slice{s}, lots)
	_, err = s.ship(ctx, firstCopy)
	s.leave()
	switch {
	case err == nil || errors.Is(err, ErrUnreadable):
		return e.Control.NoteAllCopied(parent, moving, err == nil)
	case store.LacksRoom(err):
		return cmp.Or(e.giveBack(parent, e.Control.AbandonRescue, moving), err)
	}
	return cmp.Or(e.Control.EndMove(parent, moving, false, false), context.Cause(ctx), err)
}

// shipOnce counts a first copy as whole if it has all that can be read.
func (s *slice) shipOnce(ctx context.Context) error {
	if _, err := s.ship(ctx, firstCopy); !errors.Is(err, ErrUnreadable) {
		return err
	}
	return nil
}

// behind returns the pins whose first copies lack what has changed up to the next hold.
func (s *slice) behind() []*pb.Pin {
	return slices.DeleteFunc(slices.Clone(s.pins), func(pin *pb.Pin) bool { return pin.CopiedTo == 0 || pin.CopiedTo >= s.to })
}

// spareGappedCopy comes before a try is abandoned, and returns the pins to abandon. A first copy with a gap replaces no earlier
// one, but may be all that is left of some files, so it is added to that. This ends the try, and another is begun to be abandoned.
func (e *Evacuator) spareGappedCopy(ctx context.Context, s *slice) ([]*pb.Pin, error) {
	behind := s.behind()
	if len(behind) == 0 {
		return s.pins, nil
	}
	if err := e.Control.ExtendFirstCopies(ctx, behind); err != nil {
		return nil, err
	}
	again, err := e.Control.BeginMove(ctx, behind)
	return slices.Concat(again, slices.DeleteFunc(slices.Clone(s.pins), func(pin *pb.Pin) bool { return slices.Contains(behind, pin) })), err
}

// repeatsFirstCopy reports whether this try has the number of one whose first copies stay.
func (s *slice) repeatsFirstCopy() bool {
	return !slices.ContainsFunc(s.pins, func(pin *pb.Pin) bool { return pin.Move > pin.FirstCopies.GetLast() })
}

// addsNothing reports whether this try has only labelled again, with a gap, what earlier first copies have.
func (s *slice) addsNothing() bool {
	return s.gapped.Load() && !s.repeatsFirstCopy() && !slices.ContainsFunc(s.pins, func(pin *pb.Pin) bool { return pin.CopiedTo < s.to })
}

// splitBehind returns the endangered pins whose next try gets a new number, and whose first copies lack what has changed of late.
func (e *Evacuator) splitBehind(pins []*pb.Pin) (behind, others []*pb.Pin) {
	word, head := e.Leader.Known()
	for _, pin := range pins {
		lags := pin.CopiedTo != 0 && pin.CopiedTo < head
		if lags && pin.Move == 0 && endangers(word, pin.Hold) {
			behind = append(behind, pin)
		} else {
			others = append(others, pin)
		}
	}
	return behind, others
}

// catchUp saves those changes before a try labels all again, so that they keep a label when that is given up.
// If they take long, that try goes on with them.
func (e *Evacuator) catchUp(ctx context.Context, behind []*pb.Pin) {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	e.copyChanges(ctx, behind)
}

// copyChanges adds to the pins' first copies, in a try of its own, only the files that have changed since. It also follows a copyOnce
// that met unreadable blocks or lacked room, as it may for the new labels alone. The try that it goes with reports any trouble.
func (e *Evacuator) copyChanges(ctx context.Context, behind []*pb.Pin) {
	if len(behind) == 0 {
		return
	}
	moving, _ := e.Control.BeginMove(ctx, behind)
	byID := map[string]*pb.Pin{}
	var shifted []*pb.Pin
	for _, pin := range moving {
		byID[pin.Id], pin = pin, proto.CloneOf(pin)
		pin.Hold, shifted = cmp.Or(pin.CopiedTo, pin.Hold), append(shifted, pin)
	}
	all := slicesOf(shifted)
	lots, done := e.divide(ctx, all)
	defer done()
	e.prepare(ctx, all, lots)
	var copying sync.WaitGroup
	for _, s := range all {
		copying.Go(func() {
			err := s.shipOnce(ctx)
			s.leave()
			var pins []*pb.Pin
			for _, id := range s.pinIDs() {
				pins = append(pins, byID[id])
			}
			if err == nil {
				_ = e.Control.ExtendFirstCopies(ctx, pins)
			} else if store.LacksRoom(err) {
				_ = e.giveBack(ctx, e.Control.AbandonRescue, pins)
			}
		})
	}
	copying.Wait()
}
