package source

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/rpc/pb"
)

const (
	// The rate of filling is taken over trendWindow, and over a quarter of that, and so on
	// down to minTrend. Each is believed for trendReach times its own length.
	trendWindow = time.Hour
	minTrend    = time.Minute
	trendReach  = 24

	// maxEvacuationRate is the most, in bytes a second, that the default budget expects of
	// evacuation, however fast the link is.
	maxEvacuationRate = 50e6
	// The budget waits for a probe of the link for this part of the time that is left.
	probeFraction, shortestProbe = 50, 2 * measureInterval
	// freeingTime allows for a file system that frees a released snapshot in the background.
	freeingTime = 2 * time.Minute
)

type freeSample struct {
	at   time.Time
	free int64
}

// secondsUntilFull extends a steady fall of free space to none, or returns -1.
func secondsUntilFull(trend []freeSample) int64 { return extendFall(trend, minTrend) }

func extendFall(trend []freeSample, shortest time.Duration) int64 {
	if len(trend) == 0 {
		return -1
	}
	const century = 100 * 365 * 24 * 3600
	last, soonest := trend[len(trend)-1], int64(-1)
	span := last.at.Sub(trend[0].at)
	for window := span; window >= shortest; window /= 4 {
		rate := steadyFall(trend, window)
		if rate <= 0 {
			continue
		}
		left := min(float64(last.free)/rate, century)
		believed := left <= trendReach*window.Seconds() || window > trendWindow-minTrend
		if believed && (soonest < 0 || int64(left) < soonest) {
			soonest = int64(left)
		}
	}
	return soonest
}

// steadyFall returns the bytes a second by which free space fell in at least three
// quarters of the last window. One large write lies in two of them at most.
func steadyFall(trend []freeSample, window time.Duration) float64 {
	end := trend[len(trend)-1].at
	freeAt := func(quartersAgo int) int64 {
		at := end.Add(-window / 4 * time.Duration(quartersAgo))
		i, _ := slices.BinarySearchFunc(trend, at, func(s freeSample, at time.Time) int { return s.at.Compare(at) })
		return trend[i].free
	}
	var falls [4]int64
	for i := range falls {
		falls[i] = freeAt(i+1) - freeAt(i)
	}
	slices.Sort(falls[:])
	// Space that was freed in the fourth counts too.
	return min(float64(falls[1]), float64(freeAt(4)-freeAt(0))/4) / (window / 4).Seconds()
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

// budgetLocked returns what the holds cost, and what they may.
func (s *daemon) budgetLocked() (held, budget int64) {
	held, room := s.heldAndRoomLocked()
	if s.cfg.HoldBudget > 0 {
		return held, int64(s.cfg.HoldBudget)
	}
	return held, defaultBudget(room, s.space.secondsLeft, s.lead(), s.space.evacuationRate())
}

func (s *daemon) heldAndRoomLocked() (held, room int64) {
	st := &s.space
	// A fixed budget sits out a short gap in the file system's figures.
	if held = st.last.Held; held < 0 && (s.cfg.HoldBudget == 0 || !st.accounts || time.Since(st.accounted) > silenceLimit) {
		held = st.grownSinceOldestHold()
	}
	return held, max(st.last.Free+st.pending-int64(s.cfg.FreeFloor), 0) + max(held, 0)
}

// lead is how long a hold takes to go, apart from crossing the link.
func (s *daemon) lead() time.Duration { return 2*time.Duration(s.cfg.Interval) + freeingTime }

// evacuationRate hopes for the best of a link that has never been full while there is a day to
// find out, or a probe has just begun. After that it counts only on what the link has been seen to carry.
func (st *spaceState) evacuationRate() float64 {
	left := time.Duration(st.secondsLeft) * time.Second
	if left > warnAhead || time.Since(st.probeBegan) < max(left/probeFraction, shortestProbe) {
		return min(st.mostRate, maxEvacuationRate)
	}
	return min(st.leastRate, maxEvacuationRate)
}

// rateToProbeLocked follows each measurement. It returns the rate that would put off an evacuation,
// if the link may have it and hasn't shown it, and otherwise zero.
func (s *daemon) rateToProbeLocked() float64 {
	st := &s.space
	held, room := s.heldAndRoomLocked()
	left := st.secondsLeft
	if left < 0 { // A probe takes seconds, so it begins on less evidence.
		left = extendFall(st.trend, minTrend/4)
	}
	fits := func(rate float64) bool {
		return held <= defaultBudget(room, left, s.lead(), min(rate, maxEvacuationRate))
	}
	if s.cfg.HoldBudget > 0 || left > int64(warnAhead.Seconds()) || fits(st.leastRate) || !fits(st.mostRate) {
		st.probeBegan = time.Time{}
		return 0
	}
	if st.probeBegan.IsZero() {
		st.probeBegan = time.Now()
	}
	return float64(held) / (float64(left) - s.lead().Seconds())
}

// grownSinceOldestHold stands in for the holds' cost where the file system doesn't say
// it. If new data is the cause instead, an evacuation finds little to pull.
func (st *spaceState) grownSinceOldestHold() (grown int64) {
	if st.last.Total == 0 {
		return 0 // Nothing has been measured since the start.
	}
	for _, free := range st.mostFree {
		grown = max(grown, free-st.last.Free)
	}
	return grown
}

// toEvacuateLocked names a destination's pinned snapshots below its head, and says
// how many of them must go. A busy source always has a release under way, so this
// doesn't wait for new figures: it takes the least that the holds can still cost.
func (s *daemon) toEvacuateLocked(d *pb.DestinationLedger) (holds []uint64, count uint32) {
	held, budget := s.budgetLocked()
	over := held > budget
	if !over && len(s.space.last.Quotas) == 0 && s.keptFor() == 0 {
		return nil, 0
	}
	staying := map[uuid.UUID]bool{}
	for i, h := range s.holdsLocked() {
		staying[s.held[i].UUID] = !unwanted(h)
	}
	space := s.space.last.Only(staying)
	excess := space.Held - budget
	for _, need := range d.GetNeeds() {
		snapshot, _ := s.history.Numbered(need.Hold)
		if s.space.last.Held < 0 {
			excess = s.space.mostFree[snapshot.UUID] - space.Free - budget
		}
		own := slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool { return pin.Snapshot == need.Hold })
		if own && staying[snapshot.UUID] && need.Hold < d.Acknowledged.GetNumber() {
			holds = append(holds, need.Hold)
			if over && excess > 0 {
				count++
			}
		}
		excess -= space.Snapshots[snapshot.UUID].Last
	}
	if count = max(count, s.dueForQuotasLocked(holds), s.dueByAgeLocked(holds)); !over && count == 0 {
		return nil, 0
	}
	return holds, count
}
