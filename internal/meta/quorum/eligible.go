package quorum

import (
	"cmp"
	"errors"
	"slices"

	"farsnap/internal/rpc/pb"
)

// expected returns the nodes that a founding must hear from: the roster's, and
// those that only the config lists, which have no name. A restored disk may have
// a roster from before they were added.
func (s *survey) expected(roster *pb.Roster) []*pb.Seat {
	seats := slices.Clone(roster.GetSeats())
	for _, address := range s.listed {
		known := func(seat *pb.Seat) bool {
			a := s.answers[address]
			return seat.Address == address || a != nil && seat.Name == a.Seat.GetName()
		}
		if !slices.ContainsFunc(seats, known) && !slices.ContainsFunc(roster.GetRetired(), known) {
			seats = append(seats, &pb.Seat{Address: address})
		}
	}
	return seats
}

// lists reports whether destination.catalogs has the node that gave an answer.
func (s *survey) lists(a *pb.Standing) bool {
	return slices.ContainsFunc(s.listed, func(address string) bool { return s.answers[address].GetSeat().GetName() == a.Seat.GetName() })
}

// eligible returns the nodes on whose logs a cluster may be founded, the newest first.
func (s *survey) eligible() []*pb.Standing {
	return slices.DeleteFunc(s.heard(), func(a *pb.Standing) bool {
		if a.Epoch == 0 {
			return !s.lists(a)
		}
		return withheld(a) || seated(a.Roster.GetRetired(), a.Seat.GetName()) != nil
	})
}

// founding returns the roster with which this node may found a cluster now, or
// nil. Everything ever confirmed is in the newest log, as long as one of the disks
// that confirmed it is intact; but only hearing from all shows which log that is.
func (s *survey) founding() *pb.Roster {
	heard := s.heard()
	if slices.ContainsFunc(heard, func(a *pb.Standing) bool { return a != s.self && a.Phase != pb.Standing_PHASE_STOPPED }) {
		return nil
	}
	eligible := s.eligible()
	if len(eligible) == 0 {
		return nil
	}
	best, old := eligible[0], eligible[0].Roster
	// A node's own disk may be too old to show that it was retired.
	eligible = slices.DeleteFunc(eligible, func(a *pb.Standing) bool { return a.Resigned || seated(old.GetRetired(), a.Seat.GetName()) != nil })
	if len(eligible) == 0 || slices.MinFunc(eligible, func(a, b *pb.Standing) int { return cmp.Compare(a.FailedFoundings, b.FailedFoundings) }) != s.self {
		return nil
	}
	roster := &pb.Roster{Retired: slices.Clone(old.GetRetired()), Shorthanded: old.GetShorthanded(), Refounded: old != nil}
	seat(roster, s.self.Seat)
	intact := 0
	for _, expected := range s.expected(old) {
		switch a := s.at(expected); {
		case a != nil:
			if a.Resigned && !s.lists(a) { // Both its config and this node's have taken it out.
				retire(roster, a.Seat)
			} else {
				seat(roster, a.Seat)
			}
			if a.Epoch != 0 {
				intact++
			}
		case s.givenUp(expected.Name):
			retire(roster, expected)
		default:
			return nil
		}
	}
	if old != nil && (intact < majority(len(old.Seats)) || withheld(heard[0])) {
		roster.Shorthanded = best.Epoch
	}
	return roster
}

// doomed says why a running member's cluster can never serve again, if that is
// so. Silence proves nothing; but a voter that has stopped is gone for good.
func (s *survey) doomed(epoch int64, voters map[string]uint64, roster *pb.Roster) error {
	for _, a := range s.heard() {
		if a.Epoch != epoch && a.Leading && a.Phase == pb.Standing_PHASE_SERVING {
			return errors.New("the others have founded another cluster")
		}
	}
	left := 0
	for name, id := range voters {
		a := s.at(cmp.Or(seated(roster.Seats, name), &pb.Seat{Name: name}))
		if a.GetMemberId() == id || a == nil && !s.givenUp(name) {
			left++
		}
	}
	if left < majority(len(voters)) {
		return errors.New("a majority of the voters have stopped")
	}
	return nil
}

// unjoinable reports whether so many nodes have failed to join a founder that the rest
// are no majority. While one is silent nobody else could found, so the founder stays.
func (s *survey) unjoinable(epoch int64, voters map[string]uint64, roster *pb.Roster) bool {
	hopeful, failed := 0, 0
	for _, seat := range s.expected(roster) {
		switch a := s.at(seat); {
		case a == nil && !s.givenUp(seat.Name):
			return false
		case a == nil || a.Resigned:
		case a.FailedEpoch == epoch && voters[seat.Name] == 0:
			failed++
		default:
			hopeful++
		}
	}
	return failed > 0 && hopeful < majority(len(roster.Seats))
}

func majority(of int) int { return of/2 + 1 }
