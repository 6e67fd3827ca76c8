package retain

import (
	"fmt"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// crowdedQuotas returns the quotas under which the holds that stay take over half of the room that
// the live files leave, which is the default budget of the whole file system too.
func crowdedQuotas(staying driver.Space) []driver.Quota {
	return slices.DeleteFunc(slices.Clone(staying.Quotas), func(q driver.Quota) bool { return q.Held <= q.Free })
}

// dueForQuotas says how many of some pinned snapshots, oldest first, must be evacuated for
// the quotas' sake. It stops at the last that would free anything there.
func (s Budget) dueForQuotas(holds []uint64, staying driver.Space) (count uint32) {
	if s.Config.HoldBudget > 0 {
		return 0
	}
	for _, q := range crowdedQuotas(staying) {
		excess := (q.Held - q.Free) / 2
		for i := 0; i < len(holds) && excess > 0; i++ {
			snapshot, _ := s.History.Numbered(holds[i])
			if freed := q.Snapshots[snapshot.UUID].Last; freed > 0 {
				count, excess = max(count, uint32(i+1)), excess-freed
			}
		}
	}
	return count
}

// quotaProblems leaves out a quota that only the newest snapshots fill, since nothing can be done about those.
func (s Budget) quotaProblems() []*pb.Problem {
	if len(s.Meter.Last.Quotas) == 0 {
		return nil
	}
	crowded := crowdedQuotas(s.Meter.Last.Only(s.allBut(Unwanted)))
	if len(crowded) == 0 {
		return nil
	}
	holds := slices.DeleteFunc(s.Holds(), func(h *pb.Hold) bool { return !s.lasts(h) })
	crowded = slices.DeleteFunc(crowded, func(q driver.Quota) bool {
		return !slices.ContainsFunc(holds, func(h *pb.Hold) bool { return q.Snapshots[uuid.MustParse(h.Uuid)].Referenced > 0 })
	})
	if len(crowded) == 0 {
		return nil
	}
	const what = "holds are filling a quota at the source"
	q := crowded[0]
	problem := &pb.Problem{
		What:   printable.Line(fmt.Sprintf("%s: they take %s of the %s of %s, and %s is free", what, config.Size(q.Held), config.Size(q.Total), q.Name, config.Size(q.Free))),
		Public: what,
		Remedy: "the destination evacuates its oldest pins while the link is up; to have the space sooner, raise the quota, end pins or run `farsnap holds break`",
	}
	if len(crowded) > 1 {
		problem.What += fmt.Sprintf("; %d other quotas are like it", len(crowded)-1)
	}
	if s.Config.HoldBudget > 0 {
		problem.Remedy = "raise the quota, end pins, lower or remove source.hold_budget, or run `farsnap holds break`"
	}
	return []*pb.Problem{problem}
}
