package pb

import "slices"

// Claim returns what the source is told of the pin.
func (p *Pin) Claim() *Claim {
	return &Claim{Job: p.Job(), User: p.Owner.GetUser(), Uid: p.Owner.GetUid(), Snapshot: p.Snapshot.GetNumber(), LostFiles: p.LostFiles}
}

// Holds returns the numbers of the snapshots that the source must keep for the pin.
func (p *Pin) Holds() (holds []uint64) {
	for _, hold := range slices.Compact([]uint64{p.Hold, p.NextHold, p.CopiedTo}) {
		if hold != 0 {
			holds = append(holds, hold)
		}
	}
	return holds
}
