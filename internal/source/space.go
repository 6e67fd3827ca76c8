package source

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
)

const (
	measureInterval = 2 * time.Second
	// longestFreeing ends the wait for a release whose space something else keeps in use.
	longestFreeing = 10 * time.Minute
)

type spaceState struct {
	last      driver.Space
	accounted time.Time // when the file system last said what the holds cost
	accounts  bool      // it has said so since the start
	// stale says that last comes from before a release. No hold is broken on such
	// figures.
	stale    bool
	releases int
	// While free space is below the floor: since when the source has been waiting for
	// earlier releases to show, and the most that the later ones can free.
	lowSince time.Time
	coming   int64
	// When a hold was last broken for the floor, and what was free then.
	broke freeSample

	trend               []freeSample // one for each measureInterval of the trendWindow at most
	secondsLeft         int64        // until the file system is full, or -1
	leastRate, mostRate float64      // see link.Server.EvacuationRate
	probeBegan          time.Time    // zero unless the budget depends on a rate that the link has yet to show
	// mostFree is the most free space that has been seen while each snapshot was held. It is
	// replaced, never changed.
	mostFree map[uuid.UUID]int64
	// released has the releases that last.Free doesn't show yet, and pending is the most
	// that they can free.
	released []release
	pending  int64
}

type release struct {
	at    time.Time
	bytes int64
}

func (s *daemon) loadSpace() error {
	mostFree, err := loadMostFree(s.cfg.Dir)
	s.space = spaceState{last: driver.Space{Held: -1}, stale: true, accounted: s.started, secondsLeft: -1, mostFree: mostFree}
	return err
}

// retentionLoop releases what is no longer wanted as soon as that is so, and
// measures space between times.
func (s *daemon) retentionLoop(ctx context.Context) {
	for ctx.Err() == nil {
		// A hold that won't go mustn't keep the floor from being defended.
		err := cmp.Or(s.reholdIfDue(ctx), s.tidy(ctx), s.defendFloor(ctx), s.releaseStrays(ctx))
		if ctx.Err() == nil {
			s.failures.Note("look after the holds", "mend that; the source keeps trying", err)
		}
		if err != nil {
			monitor.Sleep(ctx, measureInterval)
		}
		s.mu.AwaitFor(ctx, measureInterval, func() bool { return slices.ContainsFunc(s.holdsLocked(), unwanted) })
	}
}

func (s *daemon) tidy(ctx context.Context) error {
	if err := s.listHeld(ctx); err != nil {
		return err
	}
	return cmp.Or(s.releaseUnwanted(ctx), s.measure(ctx))
}

func (s *daemon) measure(ctx context.Context) error {
	s.mu.Lock()
	releases, began := s.space.releases, time.Now()
	s.mu.Unlock()
	space, err := s.driver.Space(ctx)
	if err != nil {
		return err
	}
	least, most := s.link.EvacuationRate()
	var before, after map[uuid.UUID]int64
	var wanted float64
	s.mu.Update(func() {
		s.space.leastRate, s.space.mostRate = least, most
		s.space.stale, before = releases != s.space.releases, s.space.mostFree
		s.space.note(space, s.held, began)
		after, wanted = s.space.mostFree, s.rateToProbeLocked()
		s.exportLocked()
	})
	s.link.Probe(wanted)
	if space.Held < 0 && !maps.Equal(before, after) {
		saveMostFree(s.cfg.Dir, after)
	}
	return nil
}

// note takes in a measurement that began at that time.
func (st *spaceState) note(space driver.Space, held []driver.Snapshot, began time.Time) {
	now := time.Now()
	st.last = space
	if space.Held >= 0 {
		st.accounted, st.accounts = now, true
	}
	st.trend = slices.DeleteFunc(st.trend, func(old freeSample) bool { return now.Sub(old.at) > trendWindow })
	if n := len(st.trend); n == 0 || now.Sub(st.trend[n-1].at) >= measureInterval {
		st.trend = append(st.trend, freeSample{now, space.Free})
	}
	st.secondsLeft = secondsUntilFull(st.trend)

	mostFree := make(map[uuid.UUID]int64, len(held))
	for _, h := range held {
		// Where a file system isn't mounted, the figure is that of another.
		if mostFree[h.UUID] = st.mostFree[h.UUID]; h.Doubt == nil {
			mostFree[h.UUID] = max(st.mostFree[h.UUID], space.Free)
		}
	}
	st.mostFree, st.pending = mostFree, 0
	st.released = slices.DeleteFunc(st.released, func(r release) bool { return r.at.Before(cmp.Or(space.Freeing, began)) })
	for _, r := range st.released {
		st.pending += r.bytes
	}
}

// mustBreak reports whether free space is below the floor, and will stay so when
// the file system has freed all that was released. It waits only for the releases
// from before it began to, since a busy source always has later ones under way.
func (st *spaceState) mustBreak(floor int64) bool {
	space := st.last
	switch {
	case space.Free >= floor:
		st.lowSince = time.Time{}
		return false
	case space.Held == 0 || st.stale:
		return false
	case !st.accounts && time.Since(st.broke.at) < freeingTime && space.Free <= st.broke.free:
		return false // The space comes back only when the site's tool has pruned.
	case space.Freeing.IsZero() || time.Since(space.Freeing) > longestFreeing:
		return true
	case space.Freeing.Before(st.lowSince):
		return false
	case !st.lowSince.IsZero() && space.Free+st.coming < floor:
		return true
	}
	st.lowSince, st.coming = time.Now(), 0
	return false
}

// defendFloor breaks the oldest hold if free space is below the operator's floor.
func (s *daemon) defendFloor(ctx context.Context) error {
	if s.giveWay(ctx) {
		return nil
	}
	broken, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		if !s.space.mustBreak(int64(s.cfg.FreeFloor)) {
			return nil, nil
		}
		s.space.lowSince = time.Time{} // The next wait takes in this release.
		s.space.broke = freeSample{time.Now(), s.space.last.Free}
		return chooseBreak(holds, &pb.BreakRequest{})
	})
	for _, h := range broken {
		slog.Warn("free space is below source.free_floor; broke a hold", "snapshot", h.Number, "uuid", h.Uuid, "jobs", joblist.Quote(h.Pins))
	}
	return err
}
