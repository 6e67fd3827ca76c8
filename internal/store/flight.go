package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/link"
)

var sourceWaits = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "farsnap_store_source_wait_seconds", Help: "Waits for a block from the source that a reader was blocked on.", Buckets: pb.WaitBuckets,
})

// flights are the blocks that are on their way to this store's disk. These always hold:
//
//   - A block has at most one flight, and so at most one fetch from the source.
//   - A flight is charged to one window from its start to its end. Joining one is free.
//   - Whoever sets decided ends the flight. Each waiter that hasn't left then gets one arrival.
//   - A frame from the source is synced before any waiter gets it, and before the flight leaves
//     byID. So a call that starts a flight and then looks at the disk again can't fetch twice.
//   - Nothing waits for the network, the disk or a caller while it holds mu.
//
// The second look at the disk is for this race:
//
//	call B:   misses the block on disk
//	flight A: syncs the frame, and leaves byID
//	call B:   finds no flight, and starts one
//	call B:   looks again, finds the frame, and ends its flight without a fetch
type flights struct {
	held    atomic.Int64  // bytes of frames that have arrived for calls
	refused chan struct{} // says that the source has refused a flight, or that a search is due for another reason

	mu      sync.Mutex
	byID    map[block.ID]*flight
	windows windows
	asked   int // flights that wait for the source's answer
	// answered is when the source last answered a fetch. If that ended a silence, resumed is set until the next search.
	answered time.Time
	resumed  bool
}

// flight belongs to all of its waiters, and is given up only when the last has gone.
type flight struct {
	id     block.ID
	first  *call // which started it, and whose job it is charged to
	window *window
	// decided is set by whichever comes first: a frame, a final error, or the
	// last waiter's leaving. Only that one ends the flight.
	decided atomic.Bool
	// undenied says that the source lacks the block, and that the last search couldn't ask every store.
	undenied atomic.Bool

	// The rest is guarded by flights.mu.
	class   pb.Class
	job     string
	since   time.Time // when it got its class
	other   uint32    // the hash of a second job that wants it
	also    []string  // the other jobs in whose queues it waits too
	waiters []*call   // some may have left
	waiting int
	needed  bool // on this disk, whichever other store has it

	awaited bool     // by a job, so it lingers nowhere
	hurry   []func() // sends its second copies
	asked   bool

	evicts   bool // even if that takes an eviction
	fetch    *link.Fetch
	referral *block.Referral // the source's answer to that, until it has led nowhere
	misses   int             // referrals that led nowhere
	pulls    []*pull
	refusal  error // the source's answer, while other stores are yet to give theirs
	search   searchTimer
	mapping  bool // its file's map may yet show it to be zeros
	mapped   bool // a search has set out to get that map

	absentFrom *roster // whose stores all lacked it in the last search, if they did
}

// undenied returns those of the blocks whose flights are.
func (fs *flights) undenied(ids []block.ID) (some []block.ID) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, id := range ids {
		if f := fs.byID[id]; f != nil && f.undenied.Load() {
			some = append(some, id)
		}
	}
	return some
}

// join moves the call's cold blocks into flights, as far as the windows allow.
func (s *Store) join(c *call) {
	var started, promoted []*flight
	now, merges, carried := time.Now(), 0, s.link.Carried()
	fs := &s.flights
	fs.mu.Lock()
	c.sortFoundLocked()
	for kind, cold := range c.cold {
		w := &fs.windows[c.class][kind]
		w.fit(carried)
		for ; len(cold) > 0; cold = cold[1:] {
			f := fs.byID[cold[0]]
			if f != nil {
				merges++
			} else if w.take(c, cold[0]) || fs.passedLocked(c, cold[0]) && w.squeeze(c, cold[0]) {
				f = &flight{id: cold[0], first: c, window: w, awaited: c.hurries(), class: c.class, job: c.job, since: now}
				fs.byID[f.id] = f
				started = append(started, f)
			} else {
				break
			}
			if f.addLocked(c, now) && f.fetch == nil {
				promoted = append(promoted, f)
			}
		}
		if c.cold[kind] = cold; len(cold) == 0 {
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
		has := s.reads(f.id)
		if has && f.decided.CompareAndSwap(false, true) {
			s.end(f, nil, false, nil)
		}
		return has
	})
	s.seek(append(started, promoted...), errand{c.class, c.job, c.awaited(), c.passedOver})
}

// passedLocked reports whether a stream's later blocks have flights while this one waits for room.
// They would take all of its turns at the source, as when a stand-in's window fills.
func (fs *flights) passedLocked(c *call, id block.ID) bool {
	if c.class != pb.Class_CLASS_AHEAD || !c.withFrames || !c.waited {
		return false
	}
	for range maxPassed {
		if id.Index++; fs.byID[id] != nil && fs.byID[id].job == c.job {
			return true
		}
	}
	return false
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
	f.needed, f.evicts = f.needed || c.own, f.evicts || c.own && !c.ifRoom
	if c.jobHash != f.first.jobHash && c.jobHash != 0 {
		f.other = c.jobHash
	}
	hurried := c.hurries() && !f.awaited
	if hurried {
		c.s.hurryLocked(f)
	}
	if c.class <= f.class {
		f.shareLocked(c)
		return hurried
	}
	f.class, f.job, f.also, f.since = c.class, c.job, nil, now
	if f.fetch != nil {
		f.fetch.Promote(f.class, f.job)
	}
	return true
}

// hurries reports whether a job waits for the call's blocks, or is about to.
func (c *call) hurries() bool { return c.awaited() || c.class.Awaited() }

// maxAlsoStreams bounds the places of a block that a crowd streams, where one of them soon has its turn.
const maxAlsoStreams = 8

// shareLocked spares a reader the queue of the user who happened to ask first, and a stream that of
// the job. That one may be far behind in the file, as when a stand-in gets their requests all at once.
func (f *flight) shareLocked(c *call) {
	most, alike := pb.MaxAlso, func(job string) bool { return holder{job: job}.user() == holder{job: c.job}.user() }
	if f.class == pb.Class_CLASS_AHEAD && c.class == f.class && c.withFrames {
		most, alike = maxAlsoStreams, func(job string) bool { return job == c.job }
	} else if c.class != pb.Class_CLASS_WAITED {
		return
	}
	if len(f.also) == most || alike(f.job) || slices.ContainsFunc(f.also, alike) {
		return
	}
	if f.also = append(f.also, c.job); f.fetch != nil {
		f.fetch.Share(c.job)
	}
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
	fs.setAskedLocked(f, false)
	f.window.give(f.first.holder(), f.id)
	if f.fetch != nil {
		f.fetch.Cancel()
	}
	for _, r := range f.pulls {
		if r.flights--; r.flights == 0 {
			r.cancel()
		}
	}
}

// end answers the waiters of a decided flight. Without a frame or an error, they
// find the block on the disk. It is lent the frame.
func (s *Store) end(f *flight, frame mem.Buffer, fromSource bool, err error) {
	fs := &s.flights
	fs.mu.Lock()
	fs.removeLocked(f)
	f.window.wakeNext()
	waiters, other, class, since := f.waiters, f.other, f.class, f.since
	f.waiters = nil
	fs.mu.Unlock()
	if fromSource && class == pb.Class_CLASS_WAITED {
		sourceWaits.Observe(time.Since(since).Seconds())
	}
	if other != 0 && err == nil {
		s.noteReader(f.id, other)
	}
	for i, c := range waiters {
		a := arrival{id: f.id, frame: frame, err: err}
		if fromSource && i == 0 && c == f.first {
			a.pulled = f.fetch.WireBytes()
		}
		c.deliver(a)
	}
}

// endFlights spares the link the blocks whose copies have just been synced here. After a store's
// pause, it and its stand-in are both fetching them, which would halve their streams' rate.
func (s *Store) endFlights(copies []block.Frame) {
	for _, frame := range copies {
		s.flights.mu.Lock()
		f := s.flights.byID[frame.ID()]
		s.flights.mu.Unlock()
		if f != nil && f.decided.CompareAndSwap(false, true) {
			s.end(f, nil, false, nil)
		}
	}
}

// landing reports whether a block's flight is about to end. Its frame may be on this disk, and not yet on a second.
func (fs *flights) landing(id block.ID) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	return f != nil && f.decided.Load()
}

func (fs *flights) setAskedLocked(f *flight, asked bool) {
	if asked && !f.asked {
		fs.asked++
	} else if f.asked && !asked {
		fs.asked--
	}
	f.asked = asked
}

func (fs *flights) count() int {
	_, all := fs.progress()
	return all
}

// progress returns how many flights wait for the source's answer, and how many there are.
func (fs *flights) progress() (asked, all int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.asked, len(fs.byID)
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
