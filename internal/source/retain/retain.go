// Package retain decides which snapshots the source holds, and which pins must leave theirs.
//
// The decisions are pure functions: of the holds and the destinations' needs in a State, and also of the
// config, the measured space and the time in a Budget. State.Holds alone says why a snapshot is held.
// One that has a reason goes only by `farsnap holds break` or source.free_floor.
package retain

import (
	"slices"
	"strconv"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

// Why a snapshot is held.
const (
	ReasonNewest      = "newest"
	ReasonOffer       = "offer"
	ReasonHead        = "head"
	ReasonPinned      = "pinned"
	ReasonUnconfirmed = "unconfirmed"
	ReasonBackup      = "backup"
	ReasonVerify      = "verify"
)

// maxSuspects bounds the holds that wait for an audit, since each round may add some.
const maxSuspects = 3

// State is all that decides which holds stay. No method changes it.
type State struct {
	Held    []driver.Snapshot // oldest first
	History tree.History      // the catalog's snapshots
	Listed  tree.History      // those of them that are held
	Ledger  *pb.SourceLedger
	Costs   map[uuid.UUID]driver.SnapshotSpace

	Doubted map[uuid.UUID]bool // held until every destination gives its word
	// Restored are the destinations whose evacuated pins keep their own snapshots too. One that may have lost pins may
	// be restored again, from before the evacuation, which would then have lost their files.
	Restored map[string]bool
	Folding  uuid.UUID   // taken, and not yet in the catalog
	Auditing uuid.UUID   // being listed by an audit
	Suspects []uuid.UUID // waiting for one, in their order
	Audited  Audited

	Unsure       bool // the driver may have forgotten holds, which a recovery would find
	UnknownHolds bool // some holds in doubt are unknown to the catalog
	Afresh       bool // this run has begun an empty catalog

	// If AwaitsBackup, an evacuated pin's earlier hold stays until Backup, the catalog's copy, has its next.
	Backup       tree.History
	AwaitsBackup bool
}

// Holds describes each held snapshot, in the order of s.Held. One without
// a reason is due for release.
func (s State) Holds() []*pb.Hold {
	holds := make([]*pb.Hold, len(s.Held))
	byID := map[uuid.UUID]*pb.Hold{}
	for i, h := range s.Held {
		holds[i] = &pb.Hold{Uuid: h.UUID.String(), TakenUnix: h.Taken.Unix(), Bytes: -1, ExclusiveBytes: -1}
		if space, measured := s.Costs[h.UUID]; measured {
			holds[i].Bytes, holds[i].ExclusiveBytes = space.Referenced, space.Exclusive
		}
		byID[h.UUID] = holds[i]
	}
	for _, snapshot := range s.Listed {
		byID[snapshot.UUID].Number = snapshot.Number
	}
	claim := func(id uuid.UUID, reason, destination string, pins ...*pb.Claim) {
		h := byID[id]
		if h == nil {
			return
		}
		h.Pins = append(h.Pins, pins...)
		if !slices.Contains(h.Reasons, reason) {
			h.Reasons = append(h.Reasons, reason)
		}
		if destination != "" && !slices.Contains(h.Destinations, destination) {
			h.Destinations = append(h.Destinations, destination)
		}
	}
	claim(s.History.Newest().UUID, ReasonNewest, "")
	claim(s.Folding, ReasonNewest, "")
	claim(s.Auditing, ReasonVerify, "")
	for _, id := range s.Suspects[:min(len(s.Suspects), maxSuspects)] {
		claim(id, ReasonVerify, "")
	}
	for _, e := range s.unproven() {
		claim(e.Shown.UUID, ReasonVerify, "")
	}
	for _, name := range ledger.Destinations(s.Ledger) {
		d := s.Ledger.Destinations[name]
		claim(d.Offer.Tree().UUID, ReasonOffer, name)
		claim(d.Acknowledged.Tree().UUID, ReasonHead, name)
		for _, need := range d.Needs {
			claim(s.HoldOf(need), ReasonPinned, name, need.Pins...)
			if s.Restored[name] {
				for _, e := range s.evacuationsTo(tree.Snapshot{Number: need.Hold}, need) {
					claim(e.Shown.UUID, ReasonUnconfirmed, name)
				}
			}
		}
		_, toRescue := s.Unheld(d)
		for _, need := range toRescue {
			claim(standIn(s.Listed, need).UUID, ReasonPinned, name, need.Pins...)
		}
	}
	for _, snapshot := range s.keptForBackup() {
		claim(snapshot.UUID, ReasonBackup, "")
	}
	for id := range s.Doubted {
		claim(id, ReasonUnconfirmed, "")
	}
	return holds
}

// HoldOf goes by a need's number only if the destination knows no better, since a
// source that has lost its catalog may have given that number again.
func (s State) HoldOf(need *pb.Need) uuid.UUID {
	if id, err := uuid.FromBytes(need.Uuid); err == nil && id != uuid.Nil {
		return id
	}
	snapshot, _ := s.History.Numbered(need.Hold)
	return snapshot.UUID
}

// Unwanted reports whether a hold is due for release.
func Unwanted(h *pb.Hold) bool { return len(h.Reasons) == 0 }

// Knows reports whether the catalog has a snapshot.
func (s State) Knows(id uuid.UUID) bool {
	return slices.ContainsFunc(s.History, func(known tree.Snapshot) bool { return known.UUID == id })
}

// Needed returns those of the catalog's snapshots that must be held.
func (s State) Needed() tree.History {
	needed := []tree.Snapshot{s.History.Newest()}
	for _, name := range ledger.Destinations(s.Ledger) {
		d := s.Ledger.Destinations[name]
		needed = append(needed, d.Acknowledged.Tree(), d.Offer.Tree())
		for _, need := range d.Needs {
			snapshot, _ := s.History.Numbered(need.Hold)
			needed = append(needed, snapshot)
		}
	}
	return tree.History(slices.DeleteFunc(needed, func(n tree.Snapshot) bool { return !s.History.Has(n) })).With()
}

// ChooseBreak spares the newest snapshot, without which the next would take a
// full scan and make every file look changed.
func ChooseBreak(holds []*pb.Hold, req *pb.BreakRequest) ([]*pb.Hold, error) {
	spared := map[*pb.Hold]bool{}
	for i, h := range holds {
		// Until a lost catalog is recovered, it can't say which the next snapshot will be
		// compared with: the head or, if the ledger is lost too, most likely the last.
		spared[h] = slices.Contains(h.Reasons, ReasonNewest) || h.Number == 0 && (i == len(holds)-1 || slices.Contains(h.Reasons, ReasonHead))
	}
	isNewest := func(h *pb.Hold) bool { return spared[h] }
	names := func(h *pb.Hold, name string) bool {
		return name == h.Uuid || h.Number > 0 && name == strconv.FormatUint(h.Number, 10)
	}
	for _, name := range req.Snapshots {
		switch i := slices.IndexFunc(holds, func(h *pb.Hold) bool { return names(h, name) }); {
		case i < 0:
			return nil, status.Errorf(codes.NotFound, "snapshot %q isn't held; `farsnap holds` lists those that are", name)
		case isNewest(holds[i]):
			return nil, status.Errorf(codes.FailedPrecondition, "snapshot %s is the newest, which the next is compared with; run `farsnap snapshot` first", name)
		}
	}
	chosen := slices.DeleteFunc(holds, func(h *pb.Hold) bool {
		return isNewest(h) || len(req.Snapshots) > 0 && !slices.ContainsFunc(req.Snapshots, func(name string) bool { return names(h, name) })
	})
	if len(req.Snapshots) == 0 && !req.All {
		chosen = chosen[:min(1, len(chosen))]
	}
	return chosen, nil
}
