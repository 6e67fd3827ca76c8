package view

import (
	"context"
	"slices"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/reader/prefetch"
)

// A route is a list as it is in this view, cut into legs. A hand of the loader takes a whole leg, and leaves
// its last block out as the mark. A job that is faster than the loader waits at a mark, which is the gate.
// Otherwise both would ask for the same names and unpack the same blocks.

const (
	// A leg ends at a block of up to markBytes, which the job reads in one request, once it has legBytes or legStops.
	markBytes, legBytes, legStops = 32 << 10, 1 << 20, 40
	// maxLegStops keeps one mark within reach of the last, for an agent that knows nothing of its predecessor's legs.
	maxLegStops = list.Reach - 4
	// The loader is ahead by firstLead legs, and by one more for each mark that the job has read, up to maxLegsAhead.
	// A job that leaves its list thus wastes little.
	firstLead, maxLegsAhead = 4, 32
	// maxSkipped is how many marks in a row a job may leave out, and still count as having read the blocks between.
	maxSkipped = 3
	// gateTime is the longest that a read waits at the gate.
	gateTime = 100 * time.Millisecond
	// turnGateTime is that while the loader waits for its turn. The job would otherwise go on without it, and so without a turn.
	turnGateTime = 2 * time.Second
)

// route is guarded by the lock of following, whose waiters it wakes.
type route struct {
	place   prefetch.Place
	legs    []*leg // from the job's on
	end     int64  // the position after those
	given   int    // of those, to the loader
	passed  int    // legs
	stalled bool   // the gate stays open until the loader has finished a leg
}

type leg struct {
	stops []stop
	done  chan struct{}
}

// stop is a step of a list, as it is in this view.
type stop struct {
	at     int64    // on the list
	looks  []string // paths
	path   string   // empty unless that names a file with such a block, which the view's user may read
	id     block.ID
	loaded int64 // the bytes that the kernel has or is getting, until the job has passed them
}

func (l *leg) end() int64 { return l.stops[len(l.stops)-1].at }

func fillsLeg(stops []stop) bool {
	bytes := 0
	for _, s := range stops[:min(len(stops), legStops)] {
		if s.path != "" {
			bytes += s.id.Len()
		}
	}
	return len(stops) >= legStops || bytes >= legBytes
}

// legsOf cuts stops into legs. The last is a mark too, so the view knows when its job has come to the end of a growing list.
func legsOf(stops []stop) (legs []*leg) {
	start := 0
	for i, s := range stops {
		cheap := s.path != "" && s.id.Stub.Size <= markBytes
		if part := stops[start : i+1]; cheap && fillsLeg(part) || len(part) == maxLegStops || i+1 == len(stops) {
			legs, start = append(legs, &leg{part, make(chan struct{})}), i+1
		}
	}
	return legs
}

// followLists sends the loader along each list that the view follows.
func (u *guiding) followLists() {
	v, f := u.view, u.follow
	var place prefetch.Place
	hasMore := func() bool {
		now, follows := f.Place()
		if !follows || now.End <= place.End && f.Standing(place, 0) != prefetch.Left {
			return false
		}
		place = now
		return true
	}
	for f.Await(v.ctx, hasMore) {
		u.followOne(place)
	}
}

// followOne returns when the view has left a place, or the loader has been given all that is known of its list.
func (u *guiding) followOne(place prefetch.Place) {
	v, f, r := u.view, u.follow, &u.route
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	f.Update(func() {
		if f.Standing(r.place, 0) == prefetch.Left || r.place.List != place.List {
			*r = route{}
		}
		place.Cursor = max(place.Cursor, r.end)
		r.place = place
	})
	if place.Cursor >= place.End {
		return
	}
	mapped := false
	v.background.Go(func() {
		u.mapRoute(ctx, place, func(stops []stop) bool { return u.extendRoute(ctx, legsOf(stops)) })
		f.Update(func() { mapped = true })
	})
	for {
		var next *leg
		f.Await(ctx, func() bool {
			if u.isDueLocked(r.given) {
				next = r.legs[r.given]
				r.given++
			}
			return next != nil || f.Standing(place, 0) == prefetch.Left || mapped && r.given == len(r.legs)
		})
		if next == nil || !u.spawn(func() { u.loadLeg(next) }) {
			return
		}
	}
}

// extendRoute waits until the route has room, and reports false if it has ended instead.
func (u *guiding) extendRoute(ctx context.Context, legs []*leg) bool {
	const maxLegs = 1024
	f, r := u.follow, &u.route
	return f.Await(ctx, func() bool {
		if len(r.legs) >= maxLegs || ctx.Err() != nil {
			return false
		}
		for _, l := range legs {
			r.legs, r.end = append(r.legs, l), l.end()+1
		}
		u.dropPassedLocked()
		f.NotifyLocked()
		return true
	})
}

// isDueLocked reports whether a leg of the route is near enough to the job, and its blocks have come or won't.
func (u *guiding) isDueLocked(i int) bool {
	r := &u.route
	if i >= min(len(r.legs), firstLead+r.passed, maxLegsAhead) {
		return false
	}
	stops, lacking := r.legs[i].stops, 0
	for _, s := range slices.Backward(stops) {
		standing := u.follow.Standing(r.place, s.at)
		if standing == prefetch.Coming && s.path != "" && !u.view.host.hasLocal(s.id) { // An earlier job may have brought it.
			lacking++
		}
		if standing == prefetch.Distant || standing == prefetch.Left || 8*lacking > len(stops) {
			return false
		}
	}
	return true
}

func (u *guiding) loadLeg(l *leg) {
	f := u.follow
	errands := make([]list.Errand, 0, 2*len(l.stops))
	errandOf := make([]int, len(l.stops)) // by stop
	f.Lock()
	for i := range l.stops {
		s := &l.stops[i]
		if f.Standing(u.route.place, s.at) >= prefetch.Passed || s.path != "" && f.Seen(s.id) {
			continue
		}
		for _, look := range s.looks {
			errands = append(errands, list.Errand{Path: look})
		}
		if s.path == "" {
			continue
		}
		e := list.Errand{Path: s.path, File: s.id.Stub}
		if s.at != l.end() {
			e.Part = wholeOf(s.id)
		}
		s.loaded, errandOf[i] = e.Part.Len(), len(errands)
		errands = append(errands, e)
	}
	f.Unlock()
	loaded := u.load(errands)
	f.Lock()
	defer f.Unlock()
	for i := range l.stops {
		if s := &l.stops[i]; s.loaded > 0 {
			s.loaded = errands[errandOf[i]].Pushed
		}
	}
	u.route.stalled = u.route.stalled && !loaded
	close(l.done)
}

// legAtLocked returns the index of the first leg that doesn't end before a position.
func (r *route) legAtLocked(at int64) int {
	i, _ := slices.BinarySearchFunc(r.legs, at, func(l *leg, at int64) int { return int(l.end() - at) })
	return i
}

// passing tells the policies of the loaded blocks that the job has passed on its way to a read.
func (u *guiding) passing(_ context.Context, e readEvent) readEvent {
	if u.start == nil {
		return e
	}
	f, r := u.follow, &u.route
	passed := make([]block.ID, 0, maxLegStops)
	var bytes int64
	f.Lock()
	at, listed := f.Position(r.place, block.ID{Stub: e.file.Stub, Index: e.part.Start / block.Size})
	if last := r.legAtLocked(at); listed && last <= maxSkipped {
		for _, l := range r.legs[:min(last+1, r.given)] {
			for i := range l.stops {
				if s := &l.stops[i]; s.loaded > 0 && s.at < at {
					if f.Pass(s.id) {
						passed, bytes = append(passed, s.id), bytes+s.loaded
					}
					s.loaded = 0
				}
			}
		}
	}
	f.Unlock()
	u.credit(bytes)
	for _, id := range passed {
		u.view.host.memory.Touch(id)
		f.opened(id.Stub.Ino)
	}
	return e
}

// moved lets the loader go on, once a read has moved the view's place.
func (u *guiding) moved(_ context.Context, e readEvent) readEvent {
	if u.start != nil && e.listed {
		u.follow.Lock()
		defer u.follow.Unlock()
		u.dropPassedLocked()
	}
	return e
}

func (u *guiding) dropPassedLocked() {
	f, r := u.follow, &u.route
	for len(r.legs) > 0 && f.Standing(r.place, r.legs[0].end()) == prefetch.Passed {
		r.legs[0] = nil
		r.legs, r.given, r.passed = r.legs[1:], max(r.given-1, 0), r.passed+1
		f.NotifyLocked()
	}
}

// gate holds a read that has its bytes, while the loader is about to finish the leg that the job comes to next.
func (u *guiding) gate(ctx context.Context, e *readEvent) {
	if u.start == nil || !e.first {
		return
	}
	next := u.awaitedLeg(e)
	if next == nil {
		return
	}
	select {
	case <-next.done:
		return // without a look at ctx, which would cost a mount another thread
	default:
	}
	limit := gateTime
	if u.view.Turn() > 0 {
		limit = turnGateTime
	}
	select {
	case <-next.done:
	case <-ctx.Done():
	case <-time.After(u.view.hintWait(limit)):
		u.follow.Update(func() { u.route.stalled = true })
	}
}

// awaitedLeg returns nil if the loader may be pushing what is being read: it then waits for this read, which has the pages locked.
func (u *guiding) awaitedLeg(e *readEvent) *leg {
	f, r := u.follow, &u.route
	id := block.ID{Stub: e.file.Stub, Index: e.part.Start / block.Size}
	f.Lock()
	defer f.Unlock()
	at, listed := f.Position(r.place, id)
	next := r.legAtLocked(at + 1)
	if !listed || r.stalled || next > 0 || len(r.legs) == 0 || e.part.End > wholeOf(id).End {
		return nil
	}
	l := r.legs[0]
	if r.given == 0 && !u.isDueLocked(0) || slices.ContainsFunc(l.stops, func(s stop) bool { return s.id == id && s.loaded > 0 }) {
		return nil
	}
	return l
}
