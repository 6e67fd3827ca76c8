package store

import (
	"context"
	"math"
	"slices"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// pinsTimeout is how long a store waits for the list of pins.
const pinsTimeout = 10 * time.Second

// claimsAtOnce keeps a request under a megabyte.
const claimsAtOnce = 16384

// pinSet is the pins that the catalog nodes have.
type pinSet struct {
	allStores bool // see pb.PinsReply
	byID      map[string]*pb.Pin
	inherited map[string]bool // the ids, live or not, whose blocks other pins rely on
	complete  bool            // that proves the others to have ended
}

// need is what the live pins need of a claim.
type need struct {
	unknown bool   // some may be missing from the list
	newest  uint64 // otherwise, the versions that had appeared by this snapshot; 0 is none
}

var unneeded, needed = need{}, need{newest: math.MaxUint64}

// need judges a claim that names its pins. It is unneeded once each has ended, has abandoned its move, or has outgrown its first copy.
func (set pinSet) need(claim disk.Claim) need {
	move, first, verdict := claim.Move(), claim.IsFirstCopy(), unneeded
	for _, id := range claim.Pins() {
		if pin := set.byID[id]; pin != nil && pin.ReliesOn(move, first) || set.inherited[id] && !freesHeirs(pin) {
			return needed
		} else if pin == nil && !set.complete {
			verdict.unknown = true
		}
	}
	return verdict
}

// needs asks the catalog nodes about each of the claims.
func (s *commons) needs(ctx context.Context, claims ...disk.Claim) map[disk.Claim]need {
	needs := map[disk.Claim]need{}
	var named, ranged []disk.Claim
	for _, claim := range claims {
		needs[claim] = need{unknown: true}
		if _, hasRange := claim.Range(); hasRange {
			ranged = append(ranged, claim)
		} else if len(claim.Pins()) > 0 {
			named = append(named, claim)
		}
	}
	if len(named) > 0 {
		live := s.livePins(ctx, named...)
		for _, claim := range named {
			needs[claim] = live.need(claim)
		}
	}
	for some := range slices.Chunk(ranged, claimsAtOnce) {
		reply, err := s.askRelied(ctx, some)
		if err != nil || len(reply.Newest) != len(some) || len(reply.Unknown) != len(some) {
			break
		}
		for i, claim := range some {
			needs[claim] = need{reply.Unknown[i], reply.Newest[i]}
		}
	}
	return needs
}

// pinsWithin returns, for the operator, the ids of a claim's live pins that have a version which appeared in that snapshot.
func (s *commons) pinsWithin(ctx context.Context, claim disk.Claim, appeared uint64) []string {
	r, hasRange := claim.Range()
	if !hasRange {
		return claim.Pins()
	}
	var ids []string
	for id, pin := range s.allPins(ctx).byID {
		snapshot := pin.Snapshot.GetNumber()
		hasSubtree := slices.ContainsFunc(pin.Subtrees().Paths(), func(path string) bool { return tree.HashSubtree(path) == r.Subtree })
		if pin.Owner.GetUid() == claim.UID() && hasSubtree && max(r.First, appeared) <= snapshot && snapshot <= r.Last {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *commons) askRelied(ctx context.Context, claims []disk.Claim) (*pb.ReliedReply, error) {
	request := &pb.ReliedRequest{}
	for _, claim := range claims {
		r, _ := claim.Range()
		request.Claims = append(request.Claims, &pb.RangeClaim{
			Uid: claim.UID(), Subtree: r.Subtree, First: r.First, Last: r.Last, Move: claim.Move(), FirstCopy: claim.IsFirstCopy(),
		})
	}
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	return s.site.Control().Relied(ctx, request)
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
