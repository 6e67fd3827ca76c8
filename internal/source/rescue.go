package source

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// A destination may need a snapshot that is no longer held, for two reasons. Either the
// hold was broken, and its jobs lose files. Or it was released after an evacuation, which a
// restored destination has forgotten: the stores then have what changed up to some later
// hold, and the pin must be evacuated again before that one goes. This is a rescue.
//
// The source asks for one unless it saw the hold break under that pin, and hasn't seen the pin on a later hold since.
// A pin that has lost some files is rescued too, since it would lose the others as they change.

// noteBrokenLocked is given holds that are going, and records those that a destination needs.
func (s *daemon) noteBrokenLocked(going []uuid.UUID) {
	needed := map[uuid.UUID]bool{s.history.Newest().UUID: true}
	for _, name := range s.destinationsLocked() {
		d := s.ledger.Destinations[name]
		needed[d.Acknowledged.Tree().UUID], needed[d.Offer.Tree().UUID] = true, true
		for _, need := range d.Needs {
			needed[s.holdOfLocked(need)] = true
		}
	}
	going = slices.DeleteFunc(going, func(id uuid.UUID) bool { return !needed[id] || id == uuid.Nil })
	if len(going) == 0 {
		return
	}
	s.ledger = proto.CloneOf(s.ledger)
	s.ledger.Broken = slices.DeleteFunc(s.ledger.Broken, func(id []byte) bool { return len(id) != len(uuid.Nil) || !needed[uuid.UUID(id)] })
	s.ledger.Spared = slices.DeleteFunc(s.ledger.Spared, func(old *pb.Need) bool {
		return !s.brokenLocked(s.holdOfLocked(old)) || slices.Contains(going, s.holdOfLocked(old))
	})
	for _, id := range going {
		s.ledger.Broken = append(s.ledger.Broken, id[:])
	}
	s.noteSparedLocked()
	_ = s.saveLocked(s.ledger) // Breaking doesn't wait for the disk, and the status shows the failure.
}

// noteSparedLocked lists with each broken hold the pins that have left it, be it by a move that was
// under way at the break. It leaves saving to the caller.
func (s *daemon) noteSparedLocked() {
	for _, broken := range s.ledger.Broken {
		id, _ := uuid.FromBytes(broken)
		spared := s.sparedLocked(id)
		if pins := slices.DeleteFunc(s.evacuatedFromLocked(id), func(pin *pb.Claim) bool { return spared[nameOf(pin)] }); len(pins) > 0 {
			s.ledger = proto.CloneOf(s.ledger)
			s.ledger.Spared = append(s.ledger.Spared, &pb.Need{Uuid: broken, Pins: pins})
		}
	}
}

func (s *daemon) sparedLocked(id uuid.UUID) map[pinName]bool {
	spared := map[pinName]bool{}
	for _, left := range s.ledger.GetSpared() {
		if bytes.Equal(left.Uuid, id[:]) {
			for _, pin := range left.Pins {
				spared[nameOf(pin)] = true
			}
		}
	}
	return spared
}

// evacuatedFromLocked returns the pins that have left a snapshot for a later hold.
func (s *daemon) evacuatedFromLocked(id uuid.UUID) (pins []*pb.Claim) {
	i := slices.IndexFunc(s.history, func(known tree.Snapshot) bool { return known.UUID == id })
	if i < 0 {
		return nil
	}
	number := s.history[i].Number
	for _, name := range s.destinationsLocked() {
		behind := map[pinName]bool{} // A pin that is moving has two holds.
		for _, need := range s.ledger.Destinations[name].Needs {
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

// rescuableLocked reports whether a need that isn't held may have a pin whose files the stores have.
func (s *daemon) rescuableLocked(need *pb.Need) bool {
	id := s.holdOfLocked(need)
	broken, spared := s.brokenLocked(id), s.sparedLocked(id)
	// A pin that is only counted, then or now, may be any of its snapshot's. A needless rescue loses nothing.
	some := map[uint64]bool{}
	for name := range spared {
		some[name.snapshot] = true
	}
	return slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool {
		return !broken || spared[nameOf(pin)] || spared[pinName{snapshot: pin.Snapshot}] || pin.Unnamed > 0 && some[pin.Snapshot]
	})
}

func (s *daemon) brokenLocked(id uuid.UUID) bool {
	return slices.ContainsFunc(s.ledger.GetBroken(), func(broken []byte) bool { return bytes.Equal(broken, id[:]) })
}

// noteTakeOverLocked counts the other source's holds as broken. A rescue could fetch none of their files.
func (s *daemon) noteTakeOverLocked(d *pb.DestinationLedger) {
	ids := []uuid.UUID{d.Acknowledged.Tree().UUID}
	for _, need := range d.Needs {
		ids = append(ids, s.holdOfLocked(need))
	}
	s.noteBrokenLocked(slices.DeleteFunc(ids, func(id uuid.UUID) bool {
		return slices.ContainsFunc(s.held, func(h driver.Snapshot) bool { return h.UUID == id && !forgotten(h) })
	}))
}

// withRescuesLocked adds the snapshots that those stand in for, or the next hold would take their place.
func (s *daemon) withRescuesLocked(going map[uuid.UUID]bool) []uuid.UUID {
	ids := slices.Collect(maps.Keys(going))
	for _, name := range s.destinationsLocked() {
		_, toRescue := s.unheldLocked(s.ledger.Destinations[name])
		for _, need := range toRescue {
			if going[standIn(s.files.Holds().Snapshots, need).UUID] {
				ids = append(ids, s.holdOfLocked(need))
			}
		}
	}
	return ids
}

// unheldLocked returns a destination's needs whose snapshots are no longer held.
func (s *daemon) unheldLocked(d *pb.DestinationLedger) (broken, toRescue []*pb.Need) {
	for _, need := range d.GetNeeds() {
		switch {
		case slices.ContainsFunc(s.held, driver.Is(s.holdOfLocked(need))) || s.unsureLocked():
		case s.foreignLocked(need) || !s.rescuableLocked(need):
			if !s.unknownHolds {
				broken = append(broken, need)
			}
		case !s.unknownHolds || s.knowsAllSinceLocked(need):
			toRescue = append(toRescue, need)
		}
	}
	return broken, toRescue
}

// knowsAllSinceLocked reports whether the catalog has a need's snapshot and every hold that may be later, and so its stand-in.
func (s *daemon) knowsAllSinceLocked(need *pb.Need) bool {
	needed, listed := s.history.Numbered(need.Hold)
	return listed && !slices.ContainsFunc(s.held, func(h driver.Snapshot) bool { return !h.Taken.Before(needed.Taken) && !s.knowsLocked(h.UUID) })
}

// mayNeedRescueLocked reports whether a hold in doubt may have to stand in, which none does while a later one is unknown.
func (s *daemon) mayNeedRescueLocked() bool {
	return slices.ContainsFunc(s.destinationsLocked(), func(name string) bool {
		return slices.ContainsFunc(s.ledger.Destinations[name].Needs, func(need *pb.Need) bool {
			return !slices.ContainsFunc(s.held, driver.Is(s.holdOfLocked(need))) && s.rescuableLocked(need)
		})
	})
}

// foreignLocked reports whether a need is for another snapshot than the catalog has under its number.
func (s *daemon) foreignLocked(need *pb.Need) bool {
	snapshot, known := s.history.Numbered(need.Hold)
	return known && snapshot.UUID != s.holdOfLocked(need)
}

// standIn returns the held snapshot that must stay during a rescue. A version lives in
// an unbroken run of snapshots, so the next one has all of the pin's that any later one has.
func standIn(held tree.History, need *pb.Need) tree.Snapshot {
	if i := slices.IndexFunc(held, func(s tree.Snapshot) bool { return s.Number > need.Hold }); i >= 0 {
		return held[i]
	}
	return tree.Snapshot{}
}

// verdictsLocked sorts a destination's head and holds into those that were just seen and
// those that are gone. One in doubt is in neither list.
func (s *daemon) verdictsLocked(d *pb.DestinationLedger) (intact, broken []uint64) {
	known, numbers := s.files.Holds(), []uint64{d.GetAcknowledged().GetNumber()}
	lost := map[uint64]bool{} // with the catalog
	for _, need := range d.GetNeeds() {
		numbers = append(numbers, need.Hold)
		_, listed := s.history.Numbered(need.Hold)
		own := slices.ContainsFunc(need.Pins, func(pin *pb.Claim) bool { return pin.Snapshot == need.Hold })
		held := slices.ContainsFunc(s.held, driver.Is(s.holdOfLocked(need))) // If so, it can be listed again.
		lost[need.Hold] = own && !listed && !held && need.Hold < s.history.Newest().Number && s.loop.afresh > 0
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		snapshot, found := known.Snapshots.Numbered(number)
		whole := func(h driver.Snapshot) bool { return h.UUID == snapshot.UUID && h.Doubt == nil && !h.Partial }
		listed, _ := s.history.Numbered(number)
		if found && slices.ContainsFunc(s.held, whole) && time.Since(known.Seen) < patience {
			intact = append(intact, number)
		} else if !found && (s.brokenLocked(listed.UUID) || lost[number]) {
			broken = append(broken, number)
		}
	}
	return intact, broken
}
