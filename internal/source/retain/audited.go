package retain

import (
	"cmp"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Evacuation copies the versions that a pin's next hold lacks by the catalog. If the driver has left out a change, that hold
// lacks one more. So with such a driver the pin's earlier hold stays until an audit has shown that a later one has the rest.

// AuditRate is the least pace of an audit, in files a second.
const AuditRate = 10_000

// Audited has the holds that have been compared with the file system. With each comes the first snapshot whose catalog has
// none of the faults that were found: its own number if there were none. It is nil for a driver that leaves nothing out.
type Audited map[uuid.UUID]uint64

// reliedOn returns the newest hold that is sure to have each of a pin's files that the stores lack.
// A version lives in an unbroken run of snapshots, so any from Shown to Hold lists them all.
func (s State) reliedOn(e Evacuation) (sure tree.Snapshot) {
	for _, held := range s.Listed {
		if held.Number < e.Shown.Number || held.Number > e.Hold.Number {
			continue
		}
		if mended, audited := s.Audited[held.UUID]; sure.Number == 0 || audited && mended <= e.Hold.Number {
			sure = held
		}
	}
	return sure
}

// unproven returns the evacuations that still rely on an earlier hold, with that as Shown.
func (s State) unproven() (all []Evacuation) {
	if s.Audited == nil {
		return nil
	}
	for _, e := range s.Evacuations() {
		if earlier := s.reliedOn(e); earlier.Number > 0 && earlier.Number < e.Hold.Number {
			all = append(all, Evacuation{earlier, e.Hold})
		}
	}
	return all
}

// ToAudit returns the holds whose audits earlier ones wait for. The oldest has waited for the first.
func (s State) ToAudit() (due []tree.Snapshot) {
	waiting := s.unproven()
	slices.SortFunc(waiting, func(a, b Evacuation) int { return cmp.Compare(a.Shown.Number, b.Shown.Number) })
	for _, e := range waiting {
		if _, audited := s.Audited[e.Hold.UUID]; !audited && s.Listed.Has(e.Hold) && !slices.ContainsFunc(due, e.Hold.Same) {
			due = append(due, e.Hold)
		}
	}
	return due
}

// wrongFirst adds to a choice of holds those that have failed their audits, since earlier ones can't go until their pins have moved again.
func (s State) wrongFirst(d *pb.DestinationLedger, holds []uint64, count uint32) ([]uint64, uint32) {
	for _, e := range s.unproven() {
		mended, audited := s.Audited[e.Hold.UUID]
		if i := slices.Index(holds, e.Hold.Number); audited && mended <= d.Acknowledged.GetNumber() && i >= int(count) {
			holds = slices.Insert(slices.Delete(holds, i, i+1), 0, e.Hold.Number)
			count++
		}
	}
	return holds, count
}

// auditTime is how long an evacuated hold may wait for that.
func (s State) auditTime() time.Duration {
	if s.Audited == nil {
		return 0
	}
	return time.Duration(s.History.Newest().Entries/AuditRate) * time.Second
}
