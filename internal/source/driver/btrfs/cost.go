package btrfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// errMoved reports that an extent is no longer where a snapshot had it.
var errMoved = errors.New("a balance or a release overtook the measurement")

// ignoreOutdated drops the errors that measuring again will mend.
func ignoreOutdated(err error) error {
	if errors.Is(err, errMoved) || errors.Is(err, driver.ErrGone) {
		return nil
	}
	return err
}

// candidates samples the extents that may be kept by holds alone. Any other is in
// the newest snapshot too.
func (d *Driver) candidates(ctx context.Context, holds []hold) ([]extent, error) {
	var present []uuid.UUID
	for _, h := range holds {
		if s, err := d.find(h.UUID); err == nil {
			s.top.Close()
			present = append(present, h.UUID)
		}
	}
	known := d.meter.dropped
	d.meter.dropped = map[[2]uuid.UUID]sample{}
	var all sample
	var failure error
	for i := 1; i < len(present); i++ {
		step := [2]uuid.UUID{present[i-1], present[i]}
		extents, ok := known[step]
		if !ok {
			var err error
			if extents, err = d.dropped(ctx, step[0], step[1]); err != nil {
				if !d.released(step[0]) && !d.released(step[1]) {
					failure = err
				}
				continue
			}
		}
		d.meter.dropped[step] = extents
		all.merge(extents)
	}
	return all.weighted(), failure
}

// released reports whether a hold has gone. A measurement goes on without it, or
// a busy source would never finish one.
func (d *Driver) released(id uuid.UUID) bool {
	s, err := d.find(id)
	if err == nil {
		s.top.Close()
	}
	return errors.Is(err, driver.ErrGone)
}

// charge adds up the extents that nothing but holds refers to.
func (d *Driver) charge(ctx context.Context, holds []hold, extents []extent) (held int64, costs map[uuid.UUID]driver.SnapshotSpace, err error) {
	costs = map[uuid.UUID]driver.SnapshotSpace{}
	r := resolver{Driver: d, list: holds, held: map[uint64]uuid.UUID{}, alive: map[uint64]bool{}}
	for _, h := range holds {
		costs[h.UUID], r.held[h.id] = driver.SnapshotSpace{}, h.UUID
	}
	for _, e := range extents {
		holders, err := r.holders(e)
		if errors.Is(err, errMoved) {
			maps.DeleteFunc(d.meter.dropped, func(step [2]uuid.UUID, _ sample) bool { return step[0] == r.held[e.holder] })
			if d.released(r.held[e.holder]) {
				continue
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, nil, err
		}
		if len(holders) > 0 {
			held += e.size
		}
		for _, id := range holders {
			cost := costs[id]
			cost.Referenced += e.size
			if len(holders) == 1 {
				cost.Exclusive += e.size
			}
			if id == r.held[e.holder] {
				cost.Last += e.size
			}
			costs[id] = cost
		}
	}
	return held, costs, nil
}

// resolver asks btrfs who refers to extents.
type resolver struct {
	*Driver
	list  []hold
	held  map[uint64]uuid.UUID // by subvolume id
	alive map[uint64]bool      // of other subvolumes
	reply references
}

// holders returns the holds that have an extent, or none if anything else has.
func (r *resolver) holders(e extent) (holders []uuid.UUID, err error) {
	if e.leaf {
		// Its back references are out of reach, but each snapshot since it was written has it.
		for _, h := range r.list[:slices.IndexFunc(r.list, func(h hold) bool { return h.id == e.holder })+1] {
			if h.transid >= e.written {
				holders = append(holders, h.UUID)
			}
		}
		return holders, nil
	}
	ids, all, err := subvolumesWith(r.dir(), e.address, &r.reply)
	if errors.Is(err, unix.ENOENT) || err == nil && all && !slices.Contains(ids, e.holder) {
		return nil, errMoved
	} else if err != nil {
		return nil, fmt.Errorf("look up who uses an extent of %s: %w", r.config.Subvolume, err)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if holder, ok := r.held[id]; ok {
			holders = append(holders, holder)
		} else if alive, err := r.isAlive(id); alive || err != nil {
			return nil, err
		}
	}
	return holders, nil
}

// isAlive is false of a deleted subvolume, which loses its place in a directory
// at once but keeps its references until btrfs has cleaned up.
func (r *resolver) isAlive(id uint64) (bool, error) {
	const topLevel = 5
	if alive, ok := r.alive[id]; ok {
		return alive, nil
	}
	c := newCursor(r.dir(), rootTree, endOf(id), 0)
	defer c.close()
	r.alive[id] = id == topLevel || c.at(key{id, kindRootBackref, 0})
	return r.alive[id], c.err
}
