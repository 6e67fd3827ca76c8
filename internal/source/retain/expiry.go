package retain

import (
	"fmt"
	"slices"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
)

// A site that can't hold snapshots states how long it keeps them. Pins leave a snapshot after half of that
// time, so the other half allows for a slow link or an outage. One still needed after three quarters is a problem.
const evacuateAfter, warnAfter = 0.5, 0.75

// Pins on the head wait for an offer to be applied until this part is spent, since only changed files must then cross.
const awaitOfferUntil = 0.6

// keptFor is zero if held snapshots stay.
func (s Budget) keptFor() time.Duration {
	if s.Config.Directory == nil {
		return 0
	}
	return time.Duration(s.Config.Directory.KeptFor)
}

// hasSpent reports whether a snapshot has had that part of its time.
func (s Budget) hasSpent(h driver.Snapshot, part float64) bool {
	return s.keptFor() > 0 && !h.Made.IsZero() && s.Now.Sub(h.Made).Seconds() > part*s.keptFor().Seconds()
}

// MayBePruned reports whether a snapshot's deletion would be the site's routine, and no word to give up its pins.
func (s Budget) MayBePruned(h driver.Snapshot) bool { return s.hasSpent(h, evacuateAfter) }

// expires is hasSpent for the hold of that number.
func (s Budget) expires(hold uint64, part float64) bool {
	snapshot, _ := s.History.Numbered(hold)
	i := slices.IndexFunc(s.Held, driver.Is(snapshot.UUID))
	return i >= 0 && s.hasSpent(s.Held[i], part)
}

// Expiring returns the holds of a destination that expire.
func (s Budget) Expiring(d *pb.DestinationLedger) (holds []uint64) {
	for _, need := range d.GetNeeds() {
		part := evacuateAfter
		if d.Offer != nil && need.Hold == d.Acknowledged.GetNumber() {
			part = awaitOfferUntil
		}
		if s.expires(need.Hold, part) {
			holds = append(holds, need.Hold)
		}
	}
	return holds
}

// dueByAge returns how many of those holds, from the oldest on, must be evacuated before the site deletes them.
func (s Budget) dueByAge(holds []uint64) (count uint32) {
	for i, hold := range holds {
		if s.expires(hold, evacuateAfter) {
			count = uint32(i + 1)
		}
	}
	return count
}

// ExpiryProblems names the oldest snapshot that is still needed near the end of its time.
func (s Budget) ExpiryProblems() []*pb.Problem {
	if s.keptFor() == 0 {
		return nil
	}
	for i, h := range s.Holds() {
		if len(h.Pins) == 0 && !slices.Contains(h.Reasons, ReasonHead) || !s.hasSpent(s.Held[i], warnAfter) {
			continue
		}
		jobs, remedy := "new jobs", "keep that snapshot until `farsnap holds` no longer lists it; `farsnap status` at the destination says why it is still needed"
		if len(h.Pins) > 0 {
			jobs = "jobs " + joblist.Quote(h.Pins)
		}
		if slices.Contains(h.Reasons, ReasonNewest) {
			remedy = "take a newer snapshot, and keep this one until `farsnap holds` no longer lists it"
		}
		end := s.Held[i].Made.Add(s.keptFor()).UTC().Format("2006-01-02 15:04:05 MST")
		return []*pb.Problem{{What: fmt.Sprintf("the site may delete snapshot %d from %s on, and %s would then get errors", h.Number, end, jobs), Remedy: remedy}}
	}
	return nil
}
