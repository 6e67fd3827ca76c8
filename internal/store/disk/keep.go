package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
)

const (
	// keptPercent is the share of the capacity that labelled frames may fill.
	keptPercent = 40
	// userPercent is how much one user may take of the part of that which other users
	// have left. So there is always room for the next.
	userPercent = 75
)

var (
	// ErrKeptShare reports that more kept frames would pass their share.
	ErrKeptShare = errors.New("kept data would pass its share of the capacity")
	// ErrUserShare reports that they would fit, but leave too little for other users.
	ErrUserShare = errors.New("one user's kept data would pass their share")
)

// claims lists the label files.
type claims struct {
	bytes     atomic.Int64 // of labelled frames
	fileBytes atomic.Int64

	mu    sync.Mutex
	files map[Claim][]string
}

func (c *claims) add(claim Claim, name string, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.files[claim], name) {
		c.files[claim] = append(c.files[claim], name)
		c.fileBytes.Add(int64(size))
	}
}

func (c *claims) remove(claim Claim, name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[claim] = slices.DeleteFunc(c.files[claim], func(o string) bool { return o == name }); len(c.files[claim]) == 0 {
		delete(c.files, claim)
	}
}

func (c *claims) names(claim Claim) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.files[claim])
}

func (d *Disk) keptLimit() int64 { return d.opts.Capacity / 100 * keptPercent }

// kept reports whether the block has a label. In doubt it has.
func (d *Disk) kept(id block.ID) (kept bool) {
	err := d.view(func(x *index) error {
		if d.claims.bytes.Load() > 0 {
			kept = x.claimsOn(id, nil).others
		}
		return nil
	})
	return kept || err != nil
}

// Label durably marks blocks as kept for a claim, after checking their frames.
// It returns those that it doesn't have.
func (d *Disk) Label(claim Claim, ids []block.ID) (missing []block.ID, err error) {
	return d.label(claim, ids, 100)
}

// LabelWithinShare is Label that also holds the claim's user to their share.
func (d *Disk) LabelWithinShare(claim Claim, ids []block.ID) (missing []block.ID, err error) {
	return d.label(claim, ids, userPercent)
}

func (d *Disk) label(claim Claim, ids []block.ID, percent int64) (missing []block.ID, err error) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	l, hash, added, seen := &label{claim: claim}, claim.hash(), int64(0), map[block.ID]bool{}
	for _, id := range ids {
		if seen[id] {
			continue
		}
		seen[id] = true
		var on labelling
		if err := d.view(func(x *index) error { on = x.claimsOn(id, hash); return nil }); err != nil {
			return nil, err
		}
		if _, ok := d.Has(id); ok && on.this {
			continue
		}
		frame, _, ok := d.Get(id)
		if !ok {
			missing = append(missing, id)
			continue
		}
		l.ids, l.lengths = append(l.ids, id), append(l.lengths, uint32(len(frame)))
		if !on.this && !on.others {
			added += keptCost(uint32(len(frame)))
		}
	}
	if len(l.ids) == 0 {
		return missing, nil
	}
	var own int64
	if err := d.view(func(x *index) error { own = x.number(userKey(hash)); return nil }); err != nil {
		return nil, err
	}
	switch free := d.keptLimit() - d.claims.bytes.Load(); {
	case added == 0:
	case added > free:
		return nil, ErrKeptShare
	case (own+added)*100 > (own+free)*percent:
		return nil, ErrUserShare
	}
	name, data := l.encode()
	if len(data) > maxLabelSize {
		return nil, errors.New("too many pins and blocks for one label")
	}
	if err := d.writeFile(name, data); err != nil {
		return nil, err
	}
	d.edit(func(x *index) { d.indexLabel(x, l) })
	return missing, nil
}

// keptCost is the room that a kept frame takes, with its rows in the table, the
// label and the index.
func keptCost(frameLength uint32) int64 { return int64(frameLength) + 256 }

// Claims returns how many labels each claim has.
func (d *Disk) Claims() map[Claim]int {
	d.claims.mu.Lock()
	defer d.claims.mu.Unlock()
	counts := map[Claim]int{}
	for claim, names := range d.claims.files {
		counts[claim] = len(names)
	}
	return counts
}

// Labelled gives fn the blocks of a claim, present or not, until it fails. It skips
// that many labels, which stay in the order of their making until Stats.Doubts rises.
func (d *Disk) Labelled(claim Claim, skip int, fn func([]block.ID) error) error {
	names := d.claims.names(claim)
	for _, name := range names[min(skip, len(names)):] {
		var l *label
		err := d.view(func(x *index) error { l = x.label(name); return nil })
		if err == nil && l != nil {
			err = fn(l.ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Release ends a claim, and drops the blocks that no other claim has.
func (d *Disk) Release(claim Claim) error {
	for _, name := range d.claims.names(claim) {
		ids, err := d.unlabel(claim, name)
		if err != nil {
			return err
		}
		d.Remove(ids)
	}
	return nil
}

func (d *Disk) unlabel(claim Claim, name string) (ids []block.ID, err error) {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	if err := d.opts.FS.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d.edit(func(x *index) {
		l := x.label(name)
		if l == nil {
			return
		}
		_, data := l.encode()
		d.claims.fileBytes.Add(-int64(len(data)))
		d.relabel(x, l, false, func(b *pebble.Batch) { _ = b.Delete(labelKey(name), nil) })
		ids = l.ids
	})
	d.claims.remove(claim, name)
	return ids, nil
}

func (d *Disk) indexLabel(x *index, l *label) {
	name, data := l.encode()
	d.relabel(x, l, true, func(b *pebble.Batch) { _ = b.Set(labelKey(name), data, nil) })
	d.claims.add(l.claim, name, len(data))
}

// relabel adds or removes a label's keys, in one batch with the new totals.
func (d *Disk) relabel(x *index, l *label, add bool, also func(*pebble.Batch)) {
	hash := l.claim.hash()
	total, own := x.number([]byte{keptBytesKey}), x.number(userKey(hash))
	x.write(func(b *pebble.Batch) {
		for i, id := range l.ids {
			on, cost := x.claimsOn(id, hash), keptCost(l.lengths[i])
			switch {
			case on.this == add:
				continue
			case add:
				_ = b.Set(claimKey(id, hash), nil, nil)
			default:
				cost = -cost
				_ = b.Delete(claimKey(id, hash), nil)
			}
			if !on.others {
				total += cost
			}
			if !on.sameUser {
				own += cost
			}
		}
		_ = b.Set([]byte{keptBytesKey}, binary.AppendVarint(nil, total), nil)
		if own > 0 {
			_ = b.Set(userKey(hash), binary.AppendVarint(nil, own), nil)
		} else {
			_ = b.Delete(userKey(hash), nil)
		}
		also(b)
	})
	if x.err() == nil {
		d.claims.bytes.Store(total)
	}
}

// loadLabels makes the label files and their copies in the index agree. Either
// restores the other.
func (d *Disk) loadLabels(x *index) {
	d.claims.mu.Lock()
	d.claims.files = map[Claim][]string{}
	d.claims.fileBytes.Store(0)
	d.claims.mu.Unlock()
	total := x.number([]byte{keptBytesKey})
	d.claims.bytes.Store(total)

	indexed := map[string]bool{}
	_ = x.scan([]byte{labelPrefix}, []byte{labelPrefix + 1}, func(key, data []byte) bool {
		name := string(key[1:])
		l, err := decodeLabel(name, data)
		if err != nil {
			x.fail(err)
			return false
		}
		indexed[name] = true
		d.claims.add(l.claim, name, len(data))
		if _, err := d.readLabel(name); err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				d.noteDamage(name, err)
			}
			_ = d.writeFile(name, slices.Clone(data))
		}
		return true
	})
	names, _ := persist(func() ([]string, error) { return d.opts.FS.List(d.dir) })
	for _, name := range names {
		if !strings.HasSuffix(name, labelSuffix) || indexed[name] || x.err() != nil {
			continue
		}
		if l, err := d.readLabel(name); err == nil {
			d.indexLabel(x, l)
		} else {
			// The store with the other copy labels these blocks again.
			d.noteDamage(name, err)
		}
	}
}

func (d *Disk) readLabel(name string) (*label, error) {
	data, err := persist(func() ([]byte, error) { return d.readFile(name, maxLabelSize) })
	if err != nil {
		return nil, err
	}
	return decodeLabel(name, data)
}
