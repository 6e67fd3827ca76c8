package evacuate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	if s.uncopied && err == nil {
		s.caughtUp = e.keepChanges(ctx, s)
		s.gapped.Store(true) // From now on the try can be overtaken.
	}
	return err
}

// keepChanges follows a first copy with a gap, whose labels go when its try is given up. What it has added to the earlier first copies
// is labelled under their number too, and so is never without a label. It reports whether that is done for all of the pins.
func (e *Evacuator) keepChanges(ctx context.Context, s *slice) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	behind, byNumber := s.behind(), map[int64][]*pb.Pin{}
	for _, pin := range behind {
		byNumber[pin.FirstCopies.GetLast()] = append(byNumber[pin.FirstCopies.GetLast()], pin)
	}
	delete(byNumber, 0)
	var kept atomic.Int64
	note := func(pins []*pb.Pin, err error) {
		if err == nil && e.Control.NoteChangesCopied(ctx, pins) == nil {
			kept.Add(int64(len(pins)))
		}
	}
	for number, pins := range byNumber {
		if slices.ContainsFunc(s.lots, func(l *lot) bool { return l.move.Number > number }) {
			e.shipChanges(ctx, pins, number, note)
		} else { // This try has such a number itself.
			note(pins, nil)
		}
	}
	return kept.Load() == int64(len(behind))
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
	return slices.DeleteFunc(slices.Clone(s.pins), func(pin *pb.Pin) bool { return s.caughtUp || pin.CopiedTo == 0 || pin.CopiedTo >= s.to })
}

// spareGappedCopy comes before a try is abandoned, and returns the pins to abandon. Where keepChanges has failed, this
// try's labels may be all that is left of some files, so they all stay. That ends the try, and another is begun to be abandoned.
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
	isNew := func(pin *pb.Pin) bool { return pin.CopiedTo == 0 }
	return s.gapped.Load() && !s.repeatsFirstCopy() && len(s.behind()) == 0 && !slices.ContainsFunc(s.pins, isNew)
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
// that lacked room, as it may for the new labels alone. The try that it goes with reports any trouble.
func (e *Evacuator) copyChanges(ctx context.Context, behind []*pb.Pin) {
	if len(behind) == 0 {
		return
	}
	moving, _ := e.Control.BeginMove(ctx, behind)
	e.shipChanges(ctx, moving, 0, func(pins []*pb.Pin, err error) {
		if err == nil {
			_ = e.Control.ExtendFirstCopies(ctx, pins)
		} else if store.LacksRoom(err) {
			_ = e.giveBack(ctx, e.Control.AbandonRescue, pins)
		}
	})
}

// shipChanges makes one copy of what the pins' first copies and their next holds both lack. It labels that with a number,
// or for 0 with that of their try, and tells ended of each slice.
func (e *Evacuator) shipChanges(ctx context.Context, moving []*pb.Pin, number int64, ended func([]*pb.Pin, error)) {
	all := slicesBy(moving, func(pin *pb.Pin) route {
		rest := routeOf(pin)
		rest.from = cmp.Or(pin.CopiedTo, pin.Hold)
		return rest
	})
	lots, done := e.divide(ctx, all)
	defer done()
	for _, l := range lots {
		l.move.Number = cmp.Or(number, l.move.Number)
	}
	e.prepare(ctx, all, lots)
	var copying sync.WaitGroup
	for _, s := range all {
		copying.Go(func() {
			err := s.shipOnce(ctx)
			s.leave()
			ended(s.pins, err)
		})
	}
	copying.Wait()
}
