package retain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// The source warns when it will be full within warnAhead, or has less than
	// 1/warnFraction of its space free.
	warnAhead    = 24 * time.Hour
	warnFraction = 20
)

// SpaceProblems warns of a file system that is filling, and includes the Excesses.
func (s Budget) SpaceProblems() (problems []*pb.Problem) {
	add := func(remedy, format string, args ...any) {
		problems = append(problems, &pb.Problem{What: fmt.Sprintf(format, args...), Remedy: remedy})
	}
	space := s.Meter.Last
	if errors.Is(space.Doubt, driver.ErrUnmeasured) && (s.Config.FreeFloor > 0 || s.Config.HoldBudget > 0 && space.Held < 0) {
		what := "source.free_floor has no effect"
		if s.Config.FreeFloor == 0 {
			what = "source.hold_budget has no effect"
		}
		return []*pb.Problem{{
			What: printable.Line(fmt.Sprintf("%s: %v", what, space.Doubt)), Public: what,
			Remedy: "remove that setting, and watch the pool that has the snapshots; when it runs short, end pins or run `farsnap holds break`",
		}}
	}
	freeSome := "farsnap's holds aren't the cause; delete files or the site's own snapshots, or add space"
	if s.holdsMatter() {
		freeSome = "see `farsnap holds`; end old pins, lower source.hold_budget, or run `farsnap holds break`"
	}
	if left := s.Meter.SecondsLeft; left >= 0 && left < int64(warnAhead.Seconds()) {
		add(freeSome, "the source's file system will be full in about %s: %s is free",
			max(time.Duration(left)*time.Second, time.Minute).Round(time.Minute), config.Size(space.Free))
	} else if space.Free < space.Total/warnFraction {
		add(freeSome, "the source's file system is nearly full: %s of %s is free", config.Size(space.Free), config.Size(space.Total))
	}
	return append(problems, s.Excesses()...)
}

// Excesses describes the budget and the quotas that the holds exceed.
func (s Budget) Excesses() (problems []*pb.Problem) {
	const evacuating = "the destination evacuates its oldest pins while the link is up, and until then the holds stay; " +
		"to have the space sooner, end pins or run `farsnap holds break`"
	add := func(format string, args ...any) {
		problems = append(problems, &pb.Problem{What: fmt.Sprintf(format, args...), Remedy: evacuating})
	}
	space := s.Meter.Last
	switch held, budget := s.cost(); {
	case held <= budget:
	case s.Config.HoldBudget > 0 && space.Held >= 0:
		add("holds take %s, over the budget of %s", config.Size(held), s.Config.HoldBudget)
	case s.holdsMatter():
		add("holds are filling the source's file system: they take up to %s, and %s is free", config.Size(held), config.Size(space.Free))
	}
	return append(problems, s.quotaProblems()...)
}

// holdsMatter reports whether there are holds that could be given up, and that
// may cost a good part of the space that the live tree leaves.
func (s Budget) holdsMatter() bool {
	space := s.Meter.Last
	return (space.Held < 0 || space.Held > space.Free/10) && slices.ContainsFunc(s.Holds(), s.lasts)
}

// lasts is false for the newest hold, and for a head that the destination is about to leave.
func (s Budget) lasts(h *pb.Hold) bool {
	silent := slices.ContainsFunc(h.Destinations, func(name string) bool { return !s.Heard[name] })
	return !slices.Contains(h.Reasons, ReasonNewest) && (silent || len(h.Pins) > 0 || slices.Contains(h.Reasons, ReasonUnconfirmed))
}
