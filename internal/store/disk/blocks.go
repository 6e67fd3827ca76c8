package disk

import (
	"slices"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
)

// Use is what eviction knows of a block's readers.
type Use struct {
	Job    uint32 // a hash of the first job that asked; zero if none has
	Shared bool   // another job has asked since the block was last written
}

// Has reports whether the block is on the disk, without checking its frame.
func (d *Disk) Has(id block.ID) (Use, bool) {
	at, _, ok := d.locate(id)
	if ok && d.dangling.Load() > 0 && d.dropIfBaseless(id, at) {
		return Use{}, false
	}
	return at.use, ok
}

// Lacks reports whether the block is known not to be on the disk. Neither Has nor Lacks
// holds of one that may have a label, and lie in a file which can't be read just now.
func (d *Disk) Lacks(id block.ID) bool {
	indexing := d.indexing.Load()
	_, has := d.Has(id)
	return !has && !indexing && !d.indexing.Load() && (d.unread() == nil || !d.labelled(id))
}

// Get returns a checked frame. One that is damaged is dropped. One that only can't be read
// stays listed, until it can or a Put replaces it.
func (d *Disk) Get(id block.ID) (block.Frame, Use, bool) {
	frame, use, _ := d.get(into(nil), id)
	return frame, use, frame != nil
}

// Lend is Get, with the frame in a buffer that the caller frees. It returns nil if there is none.
func (d *Disk) Lend(id block.ID, way Way) (mem.Buffer, Use) {
	l := loan{way: way}
	frame, use, _ := d.get(l.read, id)
	return l.buffer(frame), use
}

// Check is Get for an audit, from the device itself. Without a frame, bad tells one that is damaged or unreadable from one that was evicted.
func (d *Disk) Check(id block.ID) (_ block.Frame, bad bool) {
	frame, _, bad := d.get(fromDevice(nil), id)
	return frame, bad
}

func (d *Disk) get(by reader, id block.ID) (_ block.Frame, _ Use, bad bool) {
	frame, at, bad := d.getStored(by, id)
	if _, isEcho := frame.Basis(); isEcho {
		frame, bad = d.resolve(by, frame, at)
	}
	return frame, at.use, bad
}

// getStored is get, but returns an echo as it is.
func (d *Disk) getStored(by reader, id block.ID) (_ block.Frame, _ location, bad bool) {
	for {
		at, seg, ok := d.locate(id)
		if !ok {
			return nil, location{}, bad
		}
		frame, err := d.readBy(by, seg, id, at)
		if err == nil {
			return frame, at, false
		}
		if !d.proves(err) {
			d.noteUnreadable(seg, id, err)
			return nil, location{}, true
		}
		// If the entry has changed, eviction got there first, and may have moved it.
		if d.dropAt(id, at) {
			d.noteDamage(seg.name(), err)
			bad = true
		}
	}
}

// Several is the job for Note if several have asked another store.
const Several = 0

// Note records that a job asked for a block.
func (d *Disk) Note(id block.ID, job uint32) (use Use) {
	d.edit(func(x *index) {
		at, ok := x.location(id)
		if !ok {
			return
		}
		if at.use.Job == 0 {
			at.use.Job = job
		}
		at.use.Shared = at.use.Shared || at.use.Job != job || job == Several
		x.set(blockKey(id), at.encode())
		use = at.use
	})
	return use
}

// Remove drops those of the blocks that aren't evacuated or an echo's basis, and returns them.
// Their space comes back when half of their segment is dead, or when it is evicted.
func (d *Disk) Remove(ids []block.ID) (removed []block.ID) {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	var going []resident
	for i, isLabelled := range d.whichLabelled(ids) {
		if at, _, ok := d.locate(ids[i]); ok && !isLabelled {
			going = append(going, resident{id: ids[i], at: at})
		}
	}
	return d.drop(d.withoutBases(going)...)
}

// isAt reports whether the index lists a block at that row.
func (d *Disk) isAt(seg *segment, r row) bool {
	at, _, ok := d.locate(r.id)
	return ok && at.samePlace(seg.locationOf(r, Use{}))
}

func (d *Disk) locate(id block.ID) (at location, seg *segment, ok bool) {
	_ = d.view(func(x *index) error {
		at, seg, ok = d.locateIn(x, id)
		return x.err()
	})
	return at, seg, ok
}

func (d *Disk) locateIn(x *index, id block.ID) (at location, seg *segment, ok bool) {
	for last := (location{}); ; last = at {
		if at, ok = x.location(id); !ok || at == last {
			return location{}, nil, false
		}
		// If the segment has just gone, the block may have been moved out of it.
		if seg = d.space.segment(at.salt); seg != nil {
			return at, seg, seg.holds(at)
		}
	}
}

// dropAt removes the block's entry if it still points there.
func (d *Disk) dropAt(id block.ID, at location) bool {
	return len(d.drop(resident{id: id, at: at})) > 0
}

// drop is dropAt for many, and returns those that went. Their echoes go too, and first, so that no crash leaves one listed alone.
func (d *Disk) drop(all ...resident) []block.ID {
	echoes := d.echoesGoingWith(all)
	dropped := d.unlist(slices.Concat(echoes, all))
	if len(echoes) > 0 && slices.Contains(d.whichLabelled(idsOf(echoes)), true) {
		d.doubts.Add(1)
	}
	return dropped
}

func (d *Disk) unlist(all []resident) (dropped []block.ID) {
	for some := range slices.Chunk(all, editRows) {
		var moves []relocation
		d.edit(func(x *index) {
			moves = nil
			for i, now := range x.locations(idsOf(some)) {
				if id := some[i].id; now.exists() && now.samePlace(some[i].at) && !slices.ContainsFunc(moves, func(m relocation) bool { return m.id == id }) {
					moves = append(moves, relocation{id: id, from: now})
				}
			}
			x.relocate(moves)
		})
		for _, m := range moves {
			d.space.addDead(m.from)
			d.opts.Displaced(m.id)
			dropped = append(dropped, m.id)
		}
	}
	return dropped
}

func idsOf(residents []resident) []block.ID {
	ids := make([]block.ID, len(residents))
	for i, r := range residents {
		ids[i] = r.id
	}
	return ids
}
