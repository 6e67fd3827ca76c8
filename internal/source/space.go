package source

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	measureInterval = 2 * time.Second
	// trendWindow is how far back the rate of filling looks, and minTrend the least
	// that it needs to see.
	trendWindow = time.Hour
	minTrend    = time.Minute
)

type spaceState struct {
	last      driver.Space
	accounted time.Time // when the file system last said what the holds cost
	// stale says that last comes from before a release. No hold is broken on such
	// figures.
	stale    bool
	releases int
	// While free space is below the floor: since when the source has been waiting for
	// earlier releases to show, and the most that the later ones can free.
	lowSince time.Time
	coming   int64
	trend    []freeSample // one for each measureInterval of the trendWindow at most
}

type freeSample struct {
	at   time.Time
	free int64
}

// retentionLoop releases what is no longer wanted as soon as that is so, and
// measures space between times.
func (s *daemon) retentionLoop(ctx context.Context) {
	for ctx.Err() == nil {
		err := s.tidy(ctx)
		if err == nil {
			err = s.defendFloor(ctx)
		}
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
	if err := s.releaseUnwanted(ctx); err != nil {
		return err
	}
	return s.measure(ctx)
}

func (s *daemon) measure(ctx context.Context) error {
	s.mu.Lock()
	releases := s.space.releases
	s.mu.Unlock()
	space, err := s.driver.Space(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	s.mu.Update(func() {
		s.space.last, s.space.stale = space, releases != s.space.releases
		if space.Held >= 0 {
			s.space.accounted = now
		}
		s.space.trend = slices.DeleteFunc(s.space.trend, func(old freeSample) bool { return now.Sub(old.at) > trendWindow })
		if n := len(s.space.trend); n == 0 || now.Sub(s.space.trend[n-1].at) >= measureInterval {
			s.space.trend = append(s.space.trend, freeSample{now, space.Free})
		}
		s.exportLocked()
	})
	return nil
}

// secondsUntilFull extends the trend to no free space, or returns -1.
func secondsUntilFull(trend []freeSample) int64 {
	if len(trend) == 0 {
		return -1
	}
	first, last := trend[0], trend[len(trend)-1]
	span := last.at.Sub(first.at)
	if span < minTrend || last.free >= first.free {
		return -1
	}
	const century = 100 * 365 * 24 * 3600
	return int64(min(float64(last.free)/float64(first.free-last.free)*span.Seconds(), century))
}

func (s *daemon) overBudgetLocked() bool {
	return s.cfg.HoldBudget > 0 && s.space.last.Held > int64(s.cfg.HoldBudget)
}

// toEvacuateLocked names a destination's pinned snapshots below its head, and says
// how many of them must go. A busy source always has a release under way, so this
// doesn't wait for new figures: it takes the least that the holds can still cost.
func (s *daemon) toEvacuateLocked(d *pb.DestinationLedger) (holds []uint64, count uint32) {
	if !s.overBudgetLocked() {
		return nil, 0
	}
	staying := map[uuid.UUID]bool{}
	for i, h := range s.holdsLocked() {
		staying[s.held[i].UUID] = !unwanted(h)
	}
	space := s.space.last.Only(staying)
	excess := space.Held - int64(s.cfg.HoldBudget)
	for _, need := range d.Needs {
		snapshot, _ := s.history.Numbered(need.Hold)
		own := slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool { return pin.Snapshot == need.Hold })
		if own && staying[snapshot.UUID] && need.Hold < d.Acknowledged.GetNumber() {
			if holds = append(holds, need.Hold); excess > 0 {
				count++
			}
		}
		excess -= space.Snapshots[snapshot.UUID].Last
	}
	return holds, count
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
	case space.Freeing.IsZero():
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
	broken, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		if !s.space.mustBreak(int64(s.cfg.FreeFloor)) {
			return nil, nil
		}
		s.space.lowSince = time.Time{} // The next wait takes in this release.
		return chooseBreak(holds, &pb.BreakRequest{})
	})
	for _, h := range broken {
		slog.Warn("free space is below source.free_floor; broke a hold", "snapshot", h.Number, "uuid", h.Uuid, "jobs", jobsOf(h.Pins))
	}
	return err
}
