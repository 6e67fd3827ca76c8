package retain

import (
	"farsnap/internal/model/tree"
	"farsnap/internal/source/ledger"
)

// Evacuation is the snapshot that some pins show, and the later one that they hold or are moving to.
type Evacuation struct {
	Shown, Hold tree.Snapshot
}

// Evacuations returns those of all destinations' pins.
func (s State) Evacuations() (all []Evacuation) {
	for _, name := range ledger.Destinations(s.Ledger) {
		for _, need := range s.Ledger.Destinations[name].Needs {
			hold, known := s.History.Numbered(need.Hold)
			seen := map[uint64]bool{need.Hold: true}
			for _, pin := range need.Pins {
				if shown, listed := s.History.Numbered(pin.Snapshot); known && listed && !seen[pin.Snapshot] {
					all, seen[pin.Snapshot] = append(all, Evacuation{shown, hold}), true
				}
			}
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
