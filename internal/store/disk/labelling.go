package disk

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
)

// ErrAskedAgain reports that a pin may have come to rely on a claim since it was judged.
var ErrAskedAgain = errors.New("those blocks have just been labelled again")

// Terms say how strict Label is.
type Terms struct {
	// PastUserShare is for another copy of what is evacuated already.
	PastUserShare bool
	// Trusting reads no frame that has this claim's label already, unless some frame has just been unreadable.
	Trusting bool
	// HandOver says that another store is retiring. The room that a copy of what is evacuated already
	// was last refused is then saved for it, or a run of smaller labels could take all that is freed.
	HandOver bool
}

// Label durably marks blocks as evacuated for a claim, after checking their frames.
// It returns those that it doesn't have, or can't read.
func (d *Disk) Label(claim Claim, ids []block.ID, terms Terms) (missing []block.ID, err error) {
	// In order, each look into the index begins where the last has ended.
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), compareIDs))
	// The frames are read before the lock is taken, since eviction needs it.
	sound, missing, err := d.checkFrames(claim, ids, terms.Trusting && d.unreadable.Load() == nil)
	if err != nil {
		return nil, err
	}
	var echoes map[block.ID]block.Frame
	if slices.ContainsFunc(sound, mayEcho) {
		d.echoMu.Lock()
		defer d.echoMu.Unlock()
		var gone []block.ID // If one came back in time for its label, it would stay whole.
		echoes, gone = d.findEchoes(sound)
		sound, missing = without(sound, gone), append(missing, gone...)
	}
	if len(sound) == 0 {
		return missing, nil
	}
	evicted, err := d.label(claim, sound, echoes, terms)
	return append(missing, evicted...), err
}

// checkFrames reads the blocks. If it is trusting, it leaves out those that are here under the claim.
func (d *Disk) checkFrames(claim Claim, ids []block.ID, trusting bool) (sound, missing []block.ID, err error) {
	on := make([]labelling, len(ids))
	var places []location
	if err := d.view(func(x *index) error {
		if places = x.locations(ids); trusting {
			on = x.claimsOn(ids, claim.hash())
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	var buf []byte
	for i, id := range ids {
		if on[i].this && d.space.segment(places[i].salt).holds(places[i]) {
			continue
		}
		var ok bool
		if buf, ok = d.readsAt(buf, id, places[i]); ok {
			sound = append(sound, id)
		} else {
			missing = append(missing, id)
		}
	}
	return sound, missing, nil
}

// readsAt is GetInto for a block that has just been looked up. It returns the buffer.
func (d *Disk) readsAt(buf []byte, id block.ID, at location) (_ []byte, ok bool) {
	if !at.exists() {
		return buf, false
	} else if seg := d.space.segment(at.salt); seg.holds(at) && at.length != block.EchoSize {
		if frame, err := d.read(buf, seg, id, at); err == nil {
			return frame, true
		}
	}
	buf, _, _ = d.get(into(buf), id)
	return buf, buf != nil
}

func (d *Disk) label(claim Claim, ids []block.ID, echoes map[block.ID]block.Frame, terms Terms) (missing []block.ID, err error) {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	defer d.claims.noteAsked(claim)
	var labellings []labelling
	var places []location
	err = d.view(func(x *index) error {
		labellings, places = x.claimsOn(ids, claim.hash()), x.locations(ids)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l, counted := &label{claim: claim}, map[block.ID]bool{}
	for i, id := range ids {
		if labellings[i].others {
			counted[id] = true
		}
		if at := places[i]; !d.space.segment(at.salt).holds(at) {
			missing = append(missing, id)
		} else if !labellings[i].this {
			l.rows = append(l.rows, labelRow{id, at.length})
		}
	}
	whole, echoed, baseless := d.sortRowsLocked(l, echoes)
	if err := d.addLabelLocked(whole, counted, terms); err != nil {
		return nil, err
	}
	bases := idsOfRows(echoed.bases)
	for i, labelled := range d.whichLabelled(bases) {
		counted[bases[i]] = labelled
	}
	if err := d.addLabelLocked(echoed, counted, terms); err != nil {
		return nil, err
	}
	d.writeEchoesLocked(echoed, echoes)
	return append(missing, baseless...), nil
}

// addLabelLocked refuses a label that would pass the shares. It is told which blocks count against those already.
func (d *Disk) addLabelLocked(l *label, counted map[block.ID]bool, terms Terms) error {
	if len(l.rows) == 0 {
		return nil
	}
	name, data := l.encode()
	added := labelFactor * int64(len(data))
	for _, r := range slices.Concat(l.rows, l.distinctBases()) {
		if !counted[r.id] {
			added += evacuatedCost(r.length)
		}
	}
	free, forUser, err := d.shares(l.claim, terms)
	if err != nil {
		return err
	}
	if !terms.HandOver || terms.PastUserShare {
		d.saved = 0
	}
	switch {
	case added > free-d.saved:
		if terms.HandOver && terms.PastUserShare && added <= d.evacuatedLimit() {
			d.saved = added
		}
		return ErrDiskShare
	case added > forUser:
		return ErrUserShare
	}
	if len(data) > maxLabelSize {
		return errors.New("too many pins and blocks for one label")
	}
	if err := d.writeFile(name, data); err != nil {
		return err
	}
	d.edit(func(x *index) { d.indexLabel(x, l) })
	return nil
}

// unlabel replaces a label with one that lacks some of its blocks, or with none.
func (d *Disk) unlabel(l *label, surplus []block.ID) error {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	return d.unlabelLocked(l, surplus)
}

// release is unlabel, unless the claim has been asked for again since it was judged.
func (d *Disk) release(l *label, unneeded []block.ID, judged Moment) error {
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	if d.claims.lastAsked(l.claim) > judged {
		return ErrAskedAgain
	}
	return d.unlabelLocked(l, unneeded)
}

func (d *Disk) unlabelLocked(l *label, surplus []block.ID) error {
	name, _ := l.encode()
	if !d.claims.has(name) {
		return nil
	}
	going, staying := l.split(surplus)
	if len(staying.rows) > 0 {
		if err := d.writeFile(staying.encode()); err != nil {
			return err
		}
		d.edit(func(x *index) { d.indexLabel(x, staying) })
	}
	if err := d.opts.FS.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.edit(func(x *index) {
		d.relabel(x, l, name, going.rows, false, func(b *pebble.Batch) { _ = b.Delete(labelKey(name), nil) })
	})
	d.claims.remove(l.claim, name)
	return nil
}
