package retain

import (
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/ledger"
)

// Evacuation is the snapshot that some pins show, and the later one that they hold or are moving to.
type Evacuation struct {
	Shown, Hold tree.Snapshot
}

// Evacuations returns those of all destinations' pins, and the Rescues.
func (s State) Evacuations() (all []Evacuation) {
	for _, name := range ledger.Destinations(s.Ledger) {
		for _, need := range s.Ledger.Destinations[name].Needs {
			if hold, known := s.History.Numbered(need.Hold); known {
				all = append(all, s.evacuationsTo(hold, need)...)
			}
		}
	}
	return append(all, s.Rescues()...)
}

// Evacuated returns the pins that hold a later snapshot than they show, by the number of the one that they show.
func (s State) Evacuated() map[uint64][]*pb.Claim {
	pins := map[uint64][]*pb.Claim{}
	for _, name := range ledger.Destinations(s.Ledger) {
		for _, need := range s.Ledger.Destinations[name].Needs {
			for _, pin := range need.Pins {
				if pin.Snapshot < need.Hold {
					pins[pin.Snapshot] = append(pins[pin.Snapshot], pin)
				}
			}
		}
	}
	return pins
}

// Rescues has the pins whose holds are gone as if they had moved to the stand-ins, which is all that is held for them.
func (s State) Rescues() (all []Evacuation) {
	for _, name := range ledger.Destinations(s.Ledger) {
		_, toRescue := s.Unheld(s.Ledger.Destinations[name])
		for _, need := range toRescue {
			if hold := standIn(s.Listed, need); hold.Number > 0 {
				all = append(all, s.evacuationsTo(hold, need)...)
			}
		}
	}
	return all
}

func (s State) evacuationsTo(hold tree.Snapshot, need *pb.Need) (all []Evacuation) {
	seen := map[uint64]bool{hold.Number: true}
	for _, pin := range need.Pins {
		if shown, listed := s.History.Numbered(pin.Snapshot); listed && !seen[pin.Snapshot] {
			all, seen[pin.Snapshot] = append(all, Evacuation{shown, hold}), true
		}
	}
	return all
}

// keptForBackup returns the snapshots that must stay until the backup has caught up.
func (s State) keptForBackup() (kept []tree.Snapshot) {
	if !s.AwaitsBackup {
		return nil
	}
	for _, e := range s.Evacuations() {
		keep, saved := e.Shown, s.Backup
		for _, held := range s.Listed {
			if saved.Has(e.Shown) && saved.Has(held) && held.Number > keep.Number && held.Number <= e.Hold.Number {
				keep = held
			}
		}
		if !keep.Same(e.Hold) {
			kept = append(kept, keep)
		}
	}
	return kept
}
