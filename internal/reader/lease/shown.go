package lease

import (
	"slices"

	"farsnap/internal/rpc/pb"
)

const maxShown = 256

// shownPins are the last named pins that this worker has had, oldest first. A restore of both sites may lose a pin
// while its job is between two steps, and the name must then give an error, and no second tree. A list is never changed.
type shownPins []*pb.Pin

// lacks is false of a pin whose name nobody would ask for again.
func (s shownPins) lacks(pin *pb.Pin) bool {
	return pin.Name != "" && !pin.Shell && !slices.ContainsFunc(s, func(p *pb.Pin) bool { return p.Id == pin.Id && p.Resumed >= pin.Resumed })
}

// with makes room at the cost of the user who has the most, so that one can't push out another's.
func (s shownPins) with(pin *pb.Pin) shownPins {
	s = append(s.without(pin), &pb.Pin{
		Id: pin.Id, Name: pin.Name, Owner: &pb.Owner{Uid: pin.Owner.GetUid()}, Revision: pin.Revision, Site: pin.Site, Resumed: pin.Resumed,
		Snapshot: &pb.Snapshot{Number: pin.Snapshot.GetNumber(), Uuid: pin.Snapshot.GetUuid()},
	})
	if len(s) <= maxShown {
		return s
	}
	var most uint32
	counts := map[uint32]int{}
	for _, p := range s {
		if counts[p.Owner.GetUid()]++; counts[p.Owner.GetUid()] > counts[most] {
			most = p.Owner.GetUid()
		}
	}
	return s.without(s[slices.IndexFunc(s, func(p *pb.Pin) bool { return p.Owner.GetUid() == most })])
}

// without drops whichever pin has that one's name.
func (s shownPins) without(pin *pb.Pin) shownPins {
	return slices.DeleteFunc(slices.Clone(s), func(p *pb.Pin) bool { return p.Name == pin.Name && p.Owner.GetUid() == pin.Owner.GetUid() })
}

// named returns all users' pins that a name, or a full name, may mean.
func (s shownPins) named(full string) shownPins {
	_, name := pb.SplitName(full, 0)
	return slices.DeleteFunc(slices.Clone(s), func(p *pb.Pin) bool { return p.Name != name })
}
