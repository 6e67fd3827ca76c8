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
	"farsnap/internal/source/retain"
)

func (s *daemon) budgetLocked() retain.Budget {
	heard := map[string]bool{}
	for name, c := range s.contacts {
		heard[name] = time.Since(c.heard) <= 2*pollLimit
	}
	return retain.Budget{State: s.retentionLocked(), Config: s.cfg, Meter: s.space, Heard: heard, Now: time.Now()}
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
			monitor.Sleep(ctx, retain.MeasureInterval)
		}
		s.mu.AwaitFor(ctx, retain.MeasureInterval, func() bool { return slices.ContainsFunc(s.retentionLocked().Holds(), retain.Unwanted) })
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
	releases, began := s.space.Releases, time.Now()
	s.mu.Unlock()
	space, err := s.driver.Space(ctx)
	if err != nil {
		return err
	}
	least, most := s.link.EvacuationRate()
	var before, after map[uuid.UUID]int64
	var wanted float64
	s.mu.Update(func() {
		s.space.LeastRate, s.space.MostRate = least, most
		s.space.Stale, before = releases != s.space.Releases, s.space.MostFree
		s.space.Note(space, s.held, began)
		after, wanted = s.space.MostFree, s.budgetLocked().RateToProbe()
		s.space.Probing(wanted > 0)
		s.exportLocked()
	})
	s.link.Probe(wanted)
	if space.Held < 0 && !maps.Equal(before, after) {
		retain.SaveMostFree(s.cfg.Dir, after)
	}
	return nil
}

// defendFloor breaks the oldest hold that is in sight on a file system whose free space is below the operator's floor.
func (s *daemon) defendFloor(ctx context.Context) error {
	if s.backup.GiveWay(ctx, &s.space) {
		return nil
	}
	broken, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		if !s.space.MustBreak(int64(s.cfg.FreeFloor)) {
			return nil, nil
		}
		breakable, err := retain.ChooseBreak(holds, &pb.BreakRequest{All: true})
		s.retentionLocked().NameStranded(breakable)
		for _, h := range breakable {
			if s.space.Measures(s.held[slices.IndexFunc(s.held, driver.Is(uuid.MustParse(h.Uuid)))]) {
				s.space.Breaking()
				return []*pb.Hold{h}, nil
			}
		}
		return nil, err
	})
	for _, h := range broken {
		slog.Warn("free space is below source.free_floor; broke a hold", "snapshot", h.Number, "uuid", h.Uuid, "jobs", joblist.Quote(h.Pins))
	}
	return err
}
