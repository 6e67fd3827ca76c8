package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/link"
)

// flights are the blocks that are on their way to this store's disk.
type flights struct {
	held atomic.Int64  // bytes of frames that have arrived for calls
	wake chan struct{} // says that refused isn't empty

	mu      sync.Mutex
	byID    map[block.ID]*flight
	windows windows
	refused []*flight // by the source, since watchFlights last looked
}

// flight belongs to all of its waiters, and is given up only when the last has gone.
type flight struct {
	id     block.ID
	first  *call // which started it, and whose job it is charged to
	window *window
	// decided is set by whichever comes first: a frame, a final error, or the
	// last waiter's leaving. Only that one ends the flight.
	decided atomic.Bool

	// The rest is guarded by flights.mu.
	class   pb.Class
	job     string
	since   time.Time // when it got its class
	other   uint32    // the hash of a second job that wants it
	waiters []*call   // some may have left
	waiting int
	needed  bool // on this disk, whichever other store has it

	fetch     *link.Fetch
	referrals []*referral
	refusal   error // the source's answer, while other stores are yet to give theirs
	unsure    bool  // a likely holder hasn't answered
	asking    bool
	askedAt   time.Time
}

// join moves the call's cold blocks into flights, as far as the windows allow.
func (s *Store) join(c *call) {
	var started, promoted []*flight
	now, merges := time.Now(), 0
	fs := &s.flights
	fs.mu.Lock()
	for size, cold := range c.cold {
		w := &fs.windows[c.class][size]
		for ; len(cold) > 0; cold = cold[1:] {
			f := fs.byID[cold[0]]
			if f != nil {
				merges++
			} else if w.take(c, cold[0]) {
				f = &flight{id: cold[0], first: c, window: w, class: c.class, job: c.job, since: now, askedAt: now}
				fs.byID[f.id] = f
				started = append(started, f)
			} else {
				break
			}
			if f.addLocked(c, now) && f.fetch == nil {
				promoted = append(promoted, f)
			}
		}
		if c.cold[size] = cold; len(cold) == 0 {
			w.forget(c)
		}
		w.wakeNext()
	}
	fs.mu.Unlock()
	if c.jobHash != 0 {
		s.counts.add(merged, merges)
	}

	// A flight that ended after the call looked has left its frame on the disk.
	started = slices.DeleteFunc(started, func(f *flight) bool {
		_, has := s.disk.Has(f.id)
		if has && f.decided.CompareAndSwap(false, true) {
			s.end(f, nil, false, nil)
		}
		return has
	})
	s.seek(append(started, promoted...), c.class, c.job)
}

// addLocked adds a waiter, and reports whether that made the flight more urgent.
func (f *flight) addLocked(c *call, now time.Time) (promoted bool) {
	if len(f.waiters) > 2*f.waiting+8 {
		f.waiters = slices.DeleteFunc(f.waiters, (*call).hasLeft)
	}
	f.waiters = append(f.waiters, c)
	f.waiting++
	c.joined = append(c.joined, f)
	c.pending++
	f.needed = f.needed || c.own
	if c.jobHash != f.first.jobHash && c.jobHash != 0 {
		f.other = c.jobHash
	}
	if c.class <= f.class {
		return false
	}
	f.class, f.job, f.since = c.class, c.job, now
	if f.fetch != nil {
		f.fetch.Promote(f.class, f.job)
	}
	return true
}

func (s *Store) leave(c *call) {
	fs := &s.flights
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range c.joined {
		if f.waiting--; f.waiting == 0 && f.decided.CompareAndSwap(false, true) {
			fs.removeLocked(f)
		}
	}
	for i := range fs.windows[c.class] {
		w := &fs.windows[c.class][i]
		w.forget(c)
		w.wakeNext()
	}
}

func (fs *flights) removeLocked(f *flight) {
	delete(fs.byID, f.id)
	f.window.give(f.first.holder(), f.id)
	if f.fetch != nil {
		f.fetch.Cancel()
	}
	for _, r := range f.referrals {
		if r.flights--; r.flights == 0 {
			r.cancel()
		}
	}
}

// end answers the waiters of a decided flight. Without a frame or an error, they
// find the block on the disk.
func (s *Store) end(f *flight, frame block.Frame, fromSource bool, err error) {
	fs := &s.flights
	fs.mu.Lock()
	fs.removeLocked(f)
	f.window.wakeNext()
	waiters, other := f.waiters, f.other
	f.waiters = nil
	fs.mu.Unlock()
	if other != 0 && err == nil {
		s.disk.Note(f.id, other)
	}
	for i, c := range waiters {
		a := arrival{id: f.id, frame: frame, err: err}
		if fromSource && i == 0 && c == f.first {
			a.pulled = f.fetch.WireBytes()
		}
		c.deliver(a)
	}
}

// waits returns how many flights there are, and the age of the oldest that a
// reader is blocked on.
func (fs *flights) waits() (count int, oldest time.Duration) {
	now := time.Now()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byID {
		if f.class == pb.Class_CLASS_WAITED {
			oldest = max(oldest, now.Sub(f.since))
		}
	}
	return len(fs.byID), oldest
}
