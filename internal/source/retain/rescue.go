package retain

import (
	"bytes"
	"maps"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

// A destination may need a snapshot that is no longer held, for two reasons. Either the
// hold was broken, and its jobs lose files. Or it was released after an evacuation, which a
// restored destination has forgotten: the stores then have what changed up to some later
// hold, and the pin must be evacuated again before that one goes. This is a rescue.
//
// The source asks for one unless it saw the hold break under that pin, and hasn't seen the pin on a later hold since.
// A pin that has lost some files, or whose hold the site has pruned, is rescued too, since it would lose the others as they change.

// Break is given holds that are going, and those of them that the site has pruned. It returns a ledger that records
// those which a destination needs, or else the same one.
func (s State) Break(going []uuid.UUID, pruned ...uuid.UUID) *pb.SourceLedger {
	needed := map[uuid.UUID]bool{s.History.Newest().UUID: true}
	for _, name := range ledger.Destinations(s.Ledger) {
		d := s.Ledger.Destinations[name]
		needed[d.Acknowledged.Tree().UUID], needed[d.Offer.Tree().UUID] = true, true
		for _, need := range d.Needs {
			needed[s.HoldOf(need)] = true
		}
	}
	going = slices.DeleteFunc(going, func(id uuid.UUID) bool { return !needed[id] || id == uuid.Nil })
	if len(going) == 0 {
		return s.Ledger
	}
	s.Ledger = proto.CloneOf(s.Ledger)
	s.Ledger.Broken = slices.DeleteFunc(s.Ledger.Broken, func(id []byte) bool { return len(id) != len(uuid.Nil) || !needed[uuid.UUID(id)] })
	s.Ledger.Spared = slices.DeleteFunc(s.Ledger.Spared, func(old *pb.Need) bool {
		return !s.IsBroken(s.HoldOf(old)) || slices.Contains(going, s.HoldOf(old))
	})
	s.Ledger.Pruned = slices.DeleteFunc(s.Ledger.Pruned, func(id []byte) bool {
		return len(id) != len(uuid.Nil) || !needed[uuid.UUID(id)] || slices.Contains(going, uuid.UUID(id))
	})
	for _, id := range going {
		if s.Ledger.Broken = append(s.Ledger.Broken, id[:]); slices.Contains(pruned, id) {
			s.Ledger.Pruned = append(s.Ledger.Pruned, id[:])
		}
	}
	return s.Spare()
}

// Spare returns a ledger that lists with each broken hold the pins that have left it, be it by a
// move that was under way at the break.
func (s State) Spare() *pb.SourceLedger {
	for _, broken := range s.Ledger.Broken {
		id, _ := uuid.FromBytes(broken)
		spared := s.spared(id)
		if pins := slices.DeleteFunc(s.evacuatedFrom(id), func(pin *pb.Claim) bool { return spared[nameOf(pin)] }); len(pins) > 0 {
			s.Ledger = proto.CloneOf(s.Ledger)
			s.Ledger.Spared = append(s.Ledger.Spared, &pb.Need{Uuid: broken, Pins: pins})
		}
	}
	return s.Ledger
}

func (s State) spared(id uuid.UUID) map[pinName]bool {
	spared := map[pinName]bool{}
	for _, left := range s.Ledger.GetSpared() {
		if bytes.Equal(left.Uuid, id[:]) {
			for _, pin := range left.Pins {
				spared[nameOf(pin)] = true
			}
		}
	}
	return spared
}

// evacuatedFrom returns the pins that have left a snapshot for a later hold.
func (s State) evacuatedFrom(id uuid.UUID) (pins []*pb.Claim) {
	i := slices.IndexFunc(s.History, func(known tree.Snapshot) bool { return known.UUID == id })
	if i < 0 {
		return nil
	}
	number := s.History[i].Number
	for _, name := range ledger.Destinations(s.Ledger) {
		behind := map[pinName]bool{} // A pin that is moving has two holds.
		for _, need := range s.Ledger.Destinations[name].Needs {
			for _, pin := range need.Pins {
				if need.Hold <= number {
					behind[nameOf(pin)] = pin.Unnamed == 0
				} else if pin.Snapshot <= number && !behind[nameOf(pin)] {
					pins = append(pins, pin)
				}
			}
		}
	}
	return pins
}

type pinName struct {
	job      string
	uid      uint32
	snapshot uint64
}

func nameOf(pin *pb.Claim) pinName { return pinName{pin.Job, pin.Uid, pin.Snapshot} }

// Rescuable reports whether the pins of a need that isn't held are to be evacuated all the same.
func (s State) Rescuable(need *pb.Need) bool {
	return s.IsPruned(need) || s.mayBeEvacuated(need)
}

// IsPruned reports whether the site has deleted a hold in its routine, before any of the pins had left it.
func (s State) IsPruned(need *pb.Need) bool {
	return hasID(s.Ledger.GetPruned(), s.HoldOf(need)) && !s.mayBeEvacuated(need)
}

// mayBeEvacuated reports whether a need that isn't held may have a pin whose files the stores have.
func (s State) mayBeEvacuated(need *pb.Need) bool {
	id := s.HoldOf(need)
	broken, spared := s.IsBroken(id), s.spared(id)
	// A pin that is only counted, then or now, may be any of its snapshot's. A needless rescue loses nothing.
	some := map[uint64]bool{}
	for name := range spared {
		some[name.snapshot] = true
	}
	return slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool {
		return !broken || spared[nameOf(pin)] || spared[pinName{snapshot: pin.Snapshot}] || pin.Unnamed > 0 && some[pin.Snapshot]
	})
}

// IsBroken reports whether a hold went while a destination needed it.
func (s State) IsBroken(id uuid.UUID) bool { return hasID(s.Ledger.GetBroken(), id) }

func hasID(ids [][]byte, id uuid.UUID) bool {
	return slices.ContainsFunc(ids, func(other []byte) bool { return bytes.Equal(other, id[:]) })
}

// WithRescues adds the snapshots that those stand in for, or the next hold would take their place.
func (s State) WithRescues(going map[uuid.UUID]bool) []uuid.UUID {
	ids := slices.Collect(maps.Keys(going))
	for _, name := range ledger.Destinations(s.Ledger) {
		_, toRescue := s.Unheld(s.Ledger.Destinations[name])
		for _, need := range toRescue {
			if going[standIn(s.Listed, need).UUID] {
				ids = append(ids, s.HoldOf(need))
			}
		}
	}
	return ids
}

// Unheld returns a destination's needs whose snapshots are no longer held.
func (s State) Unheld(d *pb.DestinationLedger) (broken, toRescue []*pb.Need) {
	for _, need := range d.GetNeeds() {
		switch {
		case slices.ContainsFunc(s.Held, driver.Is(s.HoldOf(need))) || s.Unsure:
		case s.foreign(need) || !s.Rescuable(need):
			if !s.UnknownHolds {
				broken = append(broken, need)
			}
		case !s.UnknownHolds || s.knowsAllSince(need):
			toRescue = append(toRescue, need)
		}
	}
	return broken, toRescue
}

// NameStranded adds to some holds the pins which have lost their own, and so read their unchanged files from those.
func (s State) NameStranded(holds []*pb.Hold) {
	for _, name := range ledger.Destinations(s.Ledger) {
		broken, _ := s.Unheld(s.Ledger.Destinations[name])
		for _, need := range slices.DeleteFunc(broken, s.foreign) {
			next := standIn(s.Listed, need).UUID.String()
			if i := slices.IndexFunc(holds, func(h *pb.Hold) bool { return h.Uuid == next }); i >= 0 {
				holds[i].Pins = append(holds[i].Pins, need.Pins...)
			}
		}
	}
}

// knowsAllSince reports whether the catalog has a need's snapshot and every hold that may be later, and so its stand-in.
func (s State) knowsAllSince(need *pb.Need) bool {
	needed, listed := s.History.Numbered(need.Hold)
	return listed && !slices.ContainsFunc(s.Held, func(h driver.Snapshot) bool { return !h.Taken.Before(needed.Taken) && !s.Knows(h.UUID) })
}

// MayNeedRescue reports whether a hold in doubt may have to stand in, which none does while a later one is unknown.
func (s State) MayNeedRescue() bool {
	return slices.ContainsFunc(ledger.Destinations(s.Ledger), func(name string) bool {
		return slices.ContainsFunc(s.Ledger.Destinations[name].Needs, func(need *pb.Need) bool {
			return !slices.ContainsFunc(s.Held, driver.Is(s.HoldOf(need))) && s.Rescuable(need)
		})
	})
}

// foreign reports whether a need is for another snapshot than the catalog has under its number.
func (s State) foreign(need *pb.Need) bool {
	snapshot, known := s.History.Numbered(need.Hold)
	return known && snapshot.UUID != s.HoldOf(need)
}

// standIn returns the held snapshot that must stay during a rescue. A version lives in
// an unbroken run of snapshots, so the next one has all of the pin's that any later one has.
func standIn(held tree.History, need *pb.Need) tree.Snapshot {
	if i := slices.IndexFunc(held, func(s tree.Snapshot) bool { return s.Number > need.Hold }); i >= 0 {
		return held[i]
	}
	return tree.Snapshot{}
}

// PartlyGone returns the holds that Verdicts leaves out for good.
func (s State) PartlyGone() (numbers []uint64) {
	for _, snapshot := range s.Listed {
		if slices.ContainsFunc(s.Held, func(h driver.Snapshot) bool { return h.UUID == snapshot.UUID && h.Doubt == nil && h.Partial }) {
			numbers = append(numbers, snapshot.Number)
		}
	}
	return numbers
}

// Verdicts sorts a destination's head and holds into those that were just seen and
// those that are gone. One in doubt is in neither list.
func (s State) Verdicts(d *pb.DestinationLedger, justSeen bool) (intact, broken []uint64) {
	numbers := []uint64{d.GetAcknowledged().GetNumber()}
	lost := map[uint64]bool{} // with the catalog
	for _, need := range d.GetNeeds() {
		numbers = append(numbers, need.Hold)
		_, listed := s.History.Numbered(need.Hold)
		own := slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool { return pin.Snapshot == need.Hold })
		held := slices.ContainsFunc(s.Held, driver.Is(s.HoldOf(need))) // If so, it can be listed again.
		lost[need.Hold] = own && !listed && !held && need.Hold < s.History.Newest().Number && s.Afresh
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		snapshot, found := s.Listed.Numbered(number)
		whole := func(h driver.Snapshot) bool { return h.UUID == snapshot.UUID && h.Doubt == nil && !h.Partial }
		listed, _ := s.History.Numbered(number)
		if found && slices.ContainsFunc(s.Held, whole) && justSeen {
			intact = append(intact, number)
		} else if !found && (s.IsBroken(listed.UUID) || lost[number]) {
			broken = append(broken, number)
		}
	}
	return intact, broken
}
