package store

import (
	"context"
	"errors"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/link"
)

// watchFlights puts to all stores the flights that the source has refused, and
// those that have stalled. A kept block, or one that a stand-in fetched before
// the link was cut, may be on any of them.
func (s *Store) watchFlights(ctx context.Context) {
	ticker := time.NewTicker(s.timing.tick)
	defer ticker.Stop()
	stall := stalledTicks * s.timing.tick
	for last := time.Now(); ; {
		var due []*flight
		select {
		case <-ctx.Done():
			return
		case <-s.flights.wake:
			due = s.flights.take(0, false)
		case now := <-ticker.C:
			// Each round is a call to every store, and in a burst all stores have flights
			// in the source's queue. So while the link delivers, rounds are few.
			if busy := s.link.DeliveredWithin(stall); !busy || now.Sub(last) >= stall {
				due, last = s.flights.take(stall, busy), now
			}
		}
		if len(due) > 0 {
			s.spawn(func() { s.askAll(due) })
		}
	}
}

// take returns the flights that have just been refused. Given a stall, it adds
// those that are due to be asked about again, which is ever more seldom. Behind a busy
// link, one round that found nothing is enough for a long while.
func (fs *flights) take(stall time.Duration, busy bool) (due []*flight) {
	now := time.Now()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	add := func(f *flight) {
		if !f.asking && !f.decided.Load() {
			f.asking, f.askedAt = true, now
			due = append(due, f)
		}
	}
	for _, f := range fs.refused {
		add(f)
	}
	fs.refused = nil
	if stall == 0 {
		return due
	}
	for _, f := range fs.byID {
		wait := stall
		queued := busy && f.askedAt.After(f.since)
		if (f.class != pb.Class_CLASS_WAITED || queued) && !f.unsure && f.refusal == nil {
			wait = 15 * stall
		}
		if now.Sub(f.askedAt) >= min(max(wait, now.Sub(f.since)/4), 4*wait) {
			add(f)
		}
	}
	return due
}

func (s *Store) askAll(flights []*flight) {
	r := s.roster.Load()
	silent := s.ask(flights, r.anywhere(), false)
	for _, f := range flights {
		s.flights.mu.Lock()
		f.asking, f.unsure = false, f.unsure && len(silent[f]) > 0
		refusal := f.refusal
		s.flights.mu.Unlock()
		// One lost store can't have the only copy of a kept block.
		conclusive := r.known() && (len(silent[f]) == 0 || len(silent[f]) == 1 && silent[f][0].lost(s.timing.keptLost))
		if refusal != nil && (conclusive || !errors.Is(refusal, link.ErrGone)) && f.decided.CompareAndSwap(false, true) {
			s.end(f, nil, false, refusal)
		}
	}
}
