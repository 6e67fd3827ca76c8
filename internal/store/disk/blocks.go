package disk

import "farsnap/internal/model/block"

// Use is what eviction knows of a block's readers.
type Use struct {
	Job    uint32 // a hash of the first job that asked; zero if none has
	Shared bool   // another job has asked since the block was last written
}

// Has reports whether the block is on the disk, without checking its frame.
func (d *Disk) Has(id block.ID) (Use, bool) {
	at, _, ok := d.locate(id)
	return at.use, ok
}

// Lacks reports whether the block is known not to be on the disk. Neither Has nor Lacks
// holds of one that may be kept in a file which can't be read just now.
func (d *Disk) Lacks(id block.ID) bool {
	_, has := d.Has(id)
	return !has && (d.unread() == nil || !d.kept(id))
}

// Get returns a checked frame. One that is damaged is dropped. One that only can't be read
// stays listed, until it can or a Put replaces it.
func (d *Disk) Get(id block.ID) (block.Frame, Use, bool) { return d.GetInto(nil, id) }

// GetInto is Get, with the frame in buf if that has room.
func (d *Disk) GetInto(buf []byte, id block.ID) (block.Frame, Use, bool) {
	frame, use, _ := d.get(buf, id)
	return frame, use, frame != nil
}

// Check is Get for an audit. Without a frame, bad tells one that is damaged or unreadable from one that was evicted.
func (d *Disk) Check(id block.ID) (_ block.Frame, bad bool) {
	frame, _, bad := d.get(nil, id)
	return frame, bad
}

func (d *Disk) get(buf []byte, id block.ID) (_ block.Frame, _ Use, bad bool) {
	for {
		at, seg, ok := d.locate(id)
		if !ok {
			return nil, Use{}, bad
		}
		frame, err := d.read(buf, seg, id, at)
		if err == nil {
			return frame, at.use, false
		}
		if !d.proves(err) {
			d.noteUnreadable(seg, id, err)
			return nil, Use{}, true
		}
		// If the entry has changed, eviction got there first, and may have moved it.
		if d.dropAt(id, at) {
			d.noteDamage(seg.name(), err)
			bad = true
		}
	}
}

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
		at.use.Shared = at.use.Shared || at.use.Job != job
		x.set(blockKey(id), at.encode())
		use = at.use
	})
	return use
}

// Remove drops those of the blocks that aren't kept, and returns them. Their
// space comes back when half of their segment is dead, or when it is evicted.
func (d *Disk) Remove(ids []block.ID) (removed []block.ID) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	for _, id := range ids {
		if at, _, ok := d.locate(id); ok && !d.kept(id) && d.dropAt(id, at) {
			removed = append(removed, id)
		}
	}
	return removed
}

// Walk gives fn the IDs of all blocks in order, a page at a time, until it
// fails. Blocks that come or go meanwhile may be left out.
func (d *Disk) Walk(fn func([]block.ID) error) error { return d.walk(blockPrefix, fn) }

// WalkKept is Walk for the labelled blocks, present or not.
func (d *Disk) WalkKept(fn func([]block.ID) error) error { return d.walk(claimPrefix, fn) }

func (d *Disk) walk(prefix byte, fn func([]block.ID) error) error {
	const pageSize = 4096
	for from := []byte{prefix}; ; {
		var page []block.ID
		err := d.view(func(x *index) error {
			return x.scan(from, []byte{prefix + 1}, func(key, _ []byte) bool {
				if id, err := block.ParseID(key[1:]); err == nil && (len(page) == 0 || id != page[len(page)-1]) {
					page = append(page, id)
				}
				return len(page) < pageSize
			})
		})
		if err != nil || len(page) == 0 {
			return err
		}
		last := page[len(page)-1]
		last.Index++
		from = last.Append([]byte{prefix})
		if err := fn(page); err != nil {
			return err
		}
	}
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
func (d *Disk) dropAt(id block.ID, at location) (dropped bool) {
	d.edit(func(x *index) {
		if now, ok := x.location(id); ok && now.samePlace(at) {
			x.delete(blockKey(id))
			d.space.addDead(at)
			dropped = true
		}
	})
	if dropped {
		d.opts.Displaced(id)
	}
	return dropped
}
