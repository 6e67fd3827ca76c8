package store

import (
	"context"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// pinsTimeout is how long a store waits for the list of pins.
const pinsTimeout = 10 * time.Second

// pinSet is the pins that the catalog nodes have.
type pinSet struct {
	allStores bool // see pb.PinsReply
	byID      map[string]*pb.Pin
	inherited map[string]bool // the ids, live or not, whose blocks other pins rely on
	complete  bool            // that proves the others to have ended
}

type need int

const (
	unneeded need = iota // each of a claim's pins has ended, has abandoned its move, or has outgrown its first copy
	unknown
	needed
)

func (set pinSet) need(claim disk.Claim) need {
	move, first, verdict := claim.Move(), claim.IsFirstCopy(), unneeded
	relies := func(pin *pb.Pin) bool { return first && pin.NeedsFirstCopy(move) || !first && !pin.HasAbandoned(move) }
	for _, id := range claim.Pins() {
		if pin := set.byID[id]; pin != nil && relies(pin) || set.inherited[id] && !freesHeirs(pin) {
			return needed
		} else if pin == nil && !set.complete {
			verdict = unknown
		}
	}
	return verdict
}

// freesHeirs reports whether the heirs of a pin, which is nil if it has ended, can do without the moves that it has abandoned.
// They can if those followed its last arrival, or if it is on its own snapshot, which the source had whole when it gave them up.
func freesHeirs(model *pb.Pin) bool {
	return model != nil && (model.Abandoned.GetAfter() != 0 || model.Hold == model.Snapshot.GetNumber())
}

// livePins asks only for the pins of those claims.
func (s *commons) livePins(ctx context.Context, claims ...disk.Claim) pinSet {
	var ids []string
	for _, claim := range claims {
		ids = append(ids, claim.Pins()...)
	}
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	reply, _ := pb.FindPins(ctx, s.site.Control().Pins, ids)
	return pinSetOf(reply)
}

func (s *commons) allPins(ctx context.Context) pinSet {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	reply, _ := pb.ListPins(ctx, s.site.Control().Pins)
	return pinSetOf(reply)
}

func pinSetOf(reply *pb.PinsReply) pinSet {
	// Wiped catalog nodes look like a new site without pins, until the source gives them a head.
	live := pinSet{byID: map[string]*pb.Pin{}, complete: reply.GetComplete() && reply.Head.GetNumber() != 0, allStores: reply.GetAllStores()}
	live.inherited = map[string]bool{}
	for _, id := range reply.GetInherited() {
		live.inherited[id] = true
	}
	for _, pin := range reply.GetPins() {
		live.byID[pin.Id] = pin
	}
	return live
}
