package disk

import (
	"context"
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
)

// DropTwins frees the share that blocks take twice, since other disks stood in for one that has come back.
// A block goes only if a disk before this one in its order has its label and has just read it, so two can't rely on each other.
func (s *Set) DropTwins(ctx context.Context) {
	for _, b := range s.bays {
		if len(s.bays) > 1 { // A label that had stalled may still be under way.
			_, _ = ask(b, forWrites, func(d *Disk) (any, error) { d.labelMu.Lock(); defer d.labelMu.Unlock(); return nil, nil })
		}
	}
	for _, b := range s.bays {
		d := b.disk(forWrites)
		if d == nil || len(s.bays) == 1 {
			continue
		}
		dropped := false
		for claim := range d.Claims() {
			for _, name := range d.claims.names(claim) {
				dropped = ctx.Err() == nil && s.dropTwinsOf(b, name) || dropped
			}
		}
		if dropped {
			d.doubts.Add(1) // The labels' order has changed.
		}
	}
}

// dropTwinsOf reports whether it may have changed that label. What fails waits for the next time.
func (s *Set) dropTwinsOf(b *bay, name string) bool {
	l, _ := b.readLabel(name)
	if l == nil {
		return false
	}
	var twins []block.ID
	for _, other := range s.bays {
		ids := slices.DeleteFunc(other.those(l.ids()), func(id block.ID) bool {
			g := place.GroupOf(id)
			return g.Score(other.seed) <= g.Score(b.seed)
		})
		if len(ids) > 0 && other.state.Load().writeFailure() == nil {
			sound, _ := ask(other, forWrites, func(d *Disk) ([]block.ID, error) {
				return slices.DeleteFunc(d.withLabel(l.claim, ids), func(id block.ID) bool { _, _, ok := d.Get(id); return !ok }), nil
			})
			twins = append(without(twins, sound), sound...)
		}
	}
	if len(twins) == 0 {
		return false
	}
	_, _ = ask(b, forWrites, func(d *Disk) ([]block.ID, error) {
		if err := d.unlabel(l, twins); err != nil {
			return nil, err
		}
		return d.Remove(twins), nil
	})
	return true
}
