package source

import (
	"maps"
	"slices"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A destination may need a snapshot that is no longer held, for two reasons. Either the
// hold was broken, and its jobs lose files. Or it was released after an evacuation, which a
// restored destination has forgotten: the stores then have what changed up to some later
// hold, and the pin must be evacuated again before that one goes. This is a rescue.
//
// The source asks for one unless it saw the hold break, or an earlier one found files lost.

// noteBrokenLocked is given the snapshots that were held before a change to s.held.
func (s *daemon) noteBrokenLocked(before tree.History) {
	needed, held := map[uint64]bool{}, s.heldSetLocked()
	for _, d := range s.ledger.GetDestinations() {
		needed[d.Acknowledged.GetNumber()], needed[d.Offer.GetNumber()] = true, true
		for _, need := range d.Needs {
			needed[need.Hold] = true
		}
	}
	broken := map[uint64]bool{}
	maps.Copy(broken, s.broken)
	for _, snapshot := range before {
		broken[snapshot.Number] = !held[snapshot.UUID]
	}
	maps.DeleteFunc(broken, func(number uint64, gone bool) bool { return !gone || !needed[number] })
	s.broken = broken
}

// unheldLocked returns a destination's needs whose snapshots are no longer held.
func (s *daemon) unheldLocked(d *pb.DestinationLedger) (broken, toRescue []*pb.Need) {
	known := s.readable.Load()
	for _, need := range d.GetNeeds() {
		switch _, found := known.snapshots.Numbered(need.Hold); {
		case found || known.unknownHolds || known.unsure:
		case s.broken[need.Hold] || !slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool { return !pin.LostFiles }):
			broken = append(broken, need)
		default:
			toRescue = append(toRescue, need)
		}
	}
	return broken, toRescue
}

// standIn returns the held snapshot that must stay during a rescue. A version lives in
// an unbroken run of snapshots, so the next one has all of the pin's that any later one has.
func standIn(held tree.History, need *pb.Need) tree.Snapshot {
	if i := slices.IndexFunc(held, func(s tree.Snapshot) bool { return s.Number > need.Hold }); i >= 0 {
		return held[i]
	}
	return tree.Snapshot{}
}
