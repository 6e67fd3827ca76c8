package retain

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/base/trend"
	"farsnap/internal/rpc/pb"
)

const (
	// maxEvacuationRate is the most, in bytes a second, that the default budget expects of
	// evacuation, however fast the link is.
	maxEvacuationRate = 50e6
	// The budget waits for a probe of the link for this part of the time that is left.
	probeFraction, shortestProbe = 50, 2 * MeasureInterval
	// freeingTime allows for a file system that frees a released snapshot in the background.
	freeingTime = 2 * time.Minute
	// accountingGap is how long a fixed budget waits for the file system's figures.
	accountingGap = time.Minute
)

// Budget is all that decides which pins are evacuated. No method changes it.
type Budget struct {
	State
	Config *config.Source
	Meter  Meter
	Heard  map[string]bool // the destinations that have just called
	Now    time.Time
}

// defaultBudget is what holds may take of room, the space that the live tree leaves.
// That is half, which is in time for any link that can keep up with the overwriting. It
// is less when the rest will be gone before so much can cross, but at least a tenth:
// smaller holds aren't what is filling the file system.
func defaultBudget(room, secondsLeft int64, lead time.Duration, bytesPerSecond float64) int64 {
	if secondsLeft < 0 {
		return room / 2
	}
	inTime := (float64(secondsLeft) - lead.Seconds()) * bytesPerSecond
	return max(int64(min(inTime, float64(room/2))), room/10)
}

// cost returns what the holds cost, and what they may.
func (s Budget) cost() (held, budget int64) {
	held, room := s.heldAndRoom()
	if s.Config.HoldBudget > 0 {
		return held, int64(s.Config.HoldBudget)
	} else if s.Meter.Last.Doubt != nil {
		return held, held
	}
	return held, defaultBudget(room, s.Meter.SecondsLeft, s.lead(), s.evacuationRate())
}

func (s Budget) heldAndRoom() (held, room int64) {
	st := &s.Meter
	// A fixed budget sits out a short gap in the file system's figures.
	if held = st.Last.Held; held < 0 && (s.Config.HoldBudget == 0 || !st.Accounts || s.Now.Sub(st.accounted) > accountingGap) {
		held = st.grownSinceOldestHold()
	}
	return held, max(st.Last.Free+st.pending-int64(s.Config.FreeFloor), 0) + max(held, 0)
}

// lead is how long a hold takes to go, apart from crossing the link.
func (s Budget) lead() time.Duration {
	return 2*time.Duration(s.Config.Interval) + freeingTime + s.auditTime()
}

// evacuationRate hopes for the best of a link that has never been full while there is a day to
// find out, or a probe has just begun. After that it counts only on what the link has been seen to carry.
func (s Budget) evacuationRate() float64 {
	st := &s.Meter
	left := time.Duration(st.SecondsLeft) * time.Second
	if left > warnAhead || s.Now.Sub(st.probeBegan) < max(left/probeFraction, shortestProbe) {
		return min(st.MostRate, maxEvacuationRate)
	}
	return min(st.LeastRate, maxEvacuationRate)
}

// RateToProbe returns the rate that would put off an evacuation,
// if the link may have it and hasn't shown it, and otherwise zero.
func (s Budget) RateToProbe() float64 {
	st := &s.Meter
	held, room := s.heldAndRoom()
	left := st.SecondsLeft
	if left < 0 { // A probe takes seconds, so it begins on less evidence.
		left = trend.ExtendFall(st.trend, trend.Shortest/4)
	}
	fits := func(rate float64) bool {
		return held <= defaultBudget(room, left, s.lead(), min(rate, maxEvacuationRate))
	}
	if s.Config.HoldBudget > 0 || left > int64(warnAhead.Seconds()) || fits(st.LeastRate) || !fits(st.MostRate) {
		return 0
	}
	return float64(held) / (float64(left) - s.lead().Seconds())
}

// grownSinceOldestHold stands in for the holds' cost where the file system doesn't say
// it. If new data is the cause instead, an evacuation finds little to pull.
func (st *Meter) grownSinceOldestHold() (grown int64) {
	if st.Last.Total == 0 {
		return 0 // Nothing has been measured since the start.
	}
	for id, free := range st.MostFree {
		if !st.Last.Apart[id] {
			grown = max(grown, free-st.Last.Free)
		}
	}
	return grown
}

// ToEvacuate names the holds of a destination's pins below its head, in the order in which they should go, and says
// how many must. A busy source always has a release under way, so this
// doesn't wait for new figures: it takes the least that the holds can still cost.
func (s Budget) ToEvacuate(d *pb.DestinationLedger) (holds []uint64, count uint32) {
	held, budget := s.cost()
	over := held > budget
	if !over && len(s.Meter.Last.Quotas) == 0 && s.keptFor() == 0 {
		return nil, 0
	}
	staying := s.allBut(s.isEvacuated)
	space := s.Meter.Last.Only(staying)
	excess := space.Held - budget
	for _, need := range d.GetNeeds() {
		snapshot, _ := s.History.Numbered(need.Hold)
		if s.Meter.Last.Held < 0 {
			excess = s.Meter.MostFree[snapshot.UUID] - space.Free - budget
		}
		if staying[snapshot.UUID] && need.Hold < d.Acknowledged.GetNumber() {
			holds = append(holds, need.Hold)
			if over && excess > 0 {
				count++
			}
		}
		excess -= space.Snapshots[snapshot.UUID].Last
	}
	oldest := max(s.dueForQuotas(holds, space), s.dueByAge(holds))
	if count = max(count, oldest); !over && count == 0 {
		return nil, 0
	} else if oldest == 0 && s.Meter.Last.Held >= 0 {
		if run := s.richestRun(holds, space, space.Held-budget, int(count)/2); run != nil {
			others := slices.DeleteFunc(holds, func(hold uint64) bool { return slices.Contains(run, hold) })
			holds, count = slices.Concat(run, others), uint32(len(run))
		}
	}
	return s.wrongFirst(d, holds, count)
}

// isEvacuated reports whether a hold is unwanted, or only a precaution that no further evacuation would end.
func (s State) isEvacuated(h *pb.Hold) bool {
	return !slices.ContainsFunc(h.Reasons, func(reason string) bool {
		return reason != ReasonBackup && reason != ReasonVerify && (reason != ReasonUnconfirmed || s.Doubted[uuid.MustParse(h.Uuid)])
	})
}

// allBut returns the holds that aren't leaving.
func (s State) allBut(leaving func(*pb.Hold) bool) map[uuid.UUID]bool {
	staying := map[uuid.UUID]bool{}
	for i, h := range s.Holds() {
		staying[s.Held[i].UUID] = !leaving(h)
	}
	return staying
}
