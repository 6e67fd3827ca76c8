package view

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/prefetch"
	"farsnap/internal/rpc/pb"
)

const (
	// A view tells a data set's plan of its job's reads every coverInterval, and renews its lease every coverRenewal in any case.
	coverInterval, coverRenewal = 250 * time.Millisecond, 2 * time.Second
	// maxCounted bounds the data sets that a view without look-ahead has counted.
	maxCounted = 8
)

// DataSet is files that a job waits for one by one, and that nothing is fetching for it.
type DataSet struct {
	Path  string `json:"path"` // of their directory, from the top of the tree
	Files int64  `json:"files"`
	Bytes int64  `json:"bytes"`
	// Partial says that there are more, which are still being counted. The figures below are then unknown.
	Partial   bool  `json:"partial"`
	ColdBytes int64 `json:"cold_bytes"`
	// RoomBytes is how much of the stores the user's look-ahead could have.
	RoomBytes int64 `json:"room_bytes"`
}

// User returns that option. A DataSet tells of files that others may not be allowed to see.
func (v *View) User() uint32 { return v.options.User }

// covering has the site plan for the data sets that prefetch.Evidence finds. The site chooses their
// files and brings them into the stores, as fast as the view says that its job misses and opens them.
type covering struct {
	view     *View
	forecast *forecast
	filling  func(around []tree.Ino) bool // whether a fill of one of those is under way
	events   chan setEvent
	leased   atomic.Bool
	unserved atomic.Pointer[DataSet]

	mu       sync.Mutex
	evidence prefetch.Evidence
	leases   []*setLease // oldest first
	counted  []tree.Ino
}

// setEvent is a file's first read, or its wait for the source.
type setEvent struct {
	file, dir    tree.Ino
	missed, long bool
}

// setLease is the view's part in the plan for one directory. covering.mu guards its counts.
type setLease struct {
	prefetch.Sample
	end           context.CancelFunc
	misses, opens int64
	fetching      bool
}

func (c *covering) reading(_ context.Context, e readEvent) readEvent {
	if e.opensFile() && c.leased.Load() {
		c.queue(setEvent{dir: e.dir})
	}
	return e
}

// missed takes a read that had to ask a store.
func (c *covering) missed(file tree.Stub, m prefetch.Miss) {
	if m.Cold && m.Counts(file, true) {
		c.queue(setEvent{file.Ino, m.Dir, true, m.Long})
	}
}

// queue doesn't wait. An event that finds the queue full is dropped.
func (c *covering) queue(e setEvent) {
	select {
	case c.events <- e:
	default:
	}
}

// run takes the events, until the view closes.
func (c *covering) run() {
	for {
		select {
		case e := <-c.events:
			c.note(e, c.view.regionsAround(e.dir))
		case <-c.view.ctx.Done():
			return
		}
	}
}

func (c *covering) note(e setEvent, around []tree.Ino) {
	answered := e.missed && !e.long && c.filling(around)
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.leaseLocked(around)
	switch {
	case l == nil:
	case e.missed:
		l.misses++
		answered = answered || l.fetching
	default:
		l.opens++
	}
	if !e.missed || answered || slices.ContainsFunc(around, func(dir tree.Ino) bool { return slices.Contains(c.counted, dir) }) {
		return
	}
	for _, sample := range c.evidence.Add(e.file, around, time.Now(), c.view.looksAhead()) {
		c.beginLocked(sample)
	}
}

// leaseLocked returns that of the innermost directory that has one.
func (c *covering) leaseLocked(around []tree.Ino) *setLease {
	for _, dir := range around {
		if i := slices.IndexFunc(c.leases, func(l *setLease) bool { return l.Dir == dir }); i >= 0 {
			return c.leases[i]
		}
	}
	return nil
}

// beginLocked takes a lease, if need be in place of the oldest that has come to nothing so far.
func (c *covering) beginLocked(sample prefetch.Sample) {
	if c.leaseLocked([]tree.Ino{sample.Dir}) != nil || len(c.counted) >= maxCounted {
		return
	}
	if len(c.leases) == prefetch.MaxSets {
		idle := slices.IndexFunc(c.leases, func(l *setLease) bool { return !l.fetching })
		if idle < 0 {
			return
		}
		c.endLocked(c.leases[idle])
	}
	ctx, end := context.WithCancel(c.view.ctx)
	l := &setLease{Sample: sample, end: end, misses: int64(len(sample.Files))}
	c.leases = append(c.leases, l)
	c.leased.Store(true)
	c.view.background.Go(func() {
		counted := c.follow(ctx, l)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.endLocked(l); counted {
			c.counted = append(c.counted, l.Dir)
		}
	})
}

func (c *covering) endLocked(l *setLease) {
	l.end()
	c.leases = slices.DeleteFunc(c.leases, func(other *setLease) bool { return other == l })
	c.leased.Store(len(c.leases) > 0)
}

// follow keeps a lease until the plan is done, or the job has stopped reading there. It reports whether the set was only to be counted, and has been.
func (c *covering) follow(ctx context.Context, l *setLease) (counted bool) {
	v := c.view
	asker, wish := v.askerFor(l.Dir), &pb.CoverWish{Uid: v.rights.UID, Gids: v.rights.GIDs, OnlyCount: !v.looksAhead()}
	defer v.leavePlan(asker)
	for _, file := range l.Files {
		wish.Missed = append(wish.Missed, uint64(file))
	}
	sent, known := &pb.CoverRequest{}, &pb.CoverReply{}
	for read, renewed := time.Now(), time.Now(); time.Since(read) < prefetch.SetIdle && ctx.Err() == nil; monitor.Sleep(ctx, coverInterval) {
		c.mu.Lock()
		l.fetching = known.Stage == pb.CoverReply_FETCHING
		request := &pb.CoverRequest{Asker: asker, Misses: l.misses, Opens: l.opens}
		c.mu.Unlock()
		if request.Misses+request.Opens > sent.Misses+sent.Opens {
			read = time.Now()
		}
		if time.Since(renewed) < coverRenewal && (!read.After(renewed) || known.Stage == pb.CoverReply_UNFIT) {
			continue
		}
		if known.Stage == pb.CoverReply_UNKNOWN {
			request.Wish = wish
		}
		reply, err := v.host.site.Plans().Cover(ctx, request, homeOf(l.Dir))
		if err != nil {
			return false // Further misses ask again.
		}
		c.hear(known, reply, wish.OnlyCount)
		if sent, known, renewed = request, reply, time.Now(); reply.Stage == pb.CoverReply_DONE {
			return wish.OnlyCount
		}
	}
	return false
}

// hear brings the view's counters up to date. A lease that has lapsed starts again from zero.
func (c *covering) hear(was, now *pb.CoverReply, onlyCount bool) {
	c.view.stats.prefetchedWire.Add(max(now.PulledWireBytes-was.PulledWireBytes, 0))
	c.forecast.addOfSet(max(now.PulledBytes-was.PulledBytes, 0))
	if onlyCount && now.Files > 0 || now.Stage == pb.CoverReply_UNFIT {
		c.unserved.Store(&DataSet{string(now.Path), now.Files, now.Bytes, now.Stage == pb.CoverReply_COUNTING, now.ColdBytes, now.RoomBytes})
	} else if was.Stage == pb.CoverReply_UNFIT {
		c.unserved.Store(nil)
	}
}
