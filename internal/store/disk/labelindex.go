package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
)

// labelled reports whether the block has a label. In doubt it has.
func (d *Disk) labelled(id block.ID) bool { return d.whichLabelled([]block.ID{id})[0] }

func (d *Disk) whichLabelled(ids []block.ID) []bool {
	on := make([]labelling, len(ids))
	err := d.view(func(x *index) error {
		if d.claims.bytes.Load() > 0 {
			on = x.claimsOn(ids, nil)
		}
		return nil
	})
	evacuated := make([]bool, len(ids))
	for i := range evacuated {
		evacuated[i] = on[i].others || err != nil || d.claims.unread.Load() != nil
	}
	return evacuated
}

// withLabel returns those of the blocks that the claim has labelled.
func (d *Disk) withLabel(claim Claim, ids []block.ID) (some []block.ID) {
	var on []labelling
	_ = d.view(func(x *index) error { on = x.claimsOn(ids, claim.hash()); return nil })
	for i, id := range ids {
		if on[i].this {
			some = append(some, id)
		}
	}
	return some
}

func (d *Disk) indexLabel(x *index, l *label) {
	name, data := l.encode()
	d.relabel(x, l, name, l.rows, true, func(b *pebble.Batch) { _ = b.Set(labelKey(name), data, nil) })
	d.claims.add(l, name, len(data))
}

// relabel adds or removes the keys of some of a label's rows and of all its bases, in one batch with the new totals.
func (d *Disk) relabel(x *index, l *label, name string, rows []labelRow, add bool, also func(*pebble.Batch)) {
	user := userKey(l.claim.hash())
	total, own := x.number([]byte{labelledBytesKey}), x.number(user)
	change := func(b *pebble.Batch, rows []labelRow, hash []byte) {
		for i, on := range x.claimsOn(idsOfRows(rows), hash) {
			cost, counted := on.cost(rows[i])
			switch {
			case on.this == add:
				continue
			case add:
				_ = b.Set(claimKey(rows[i].id, hash), counted, nil)
			default:
				cost = -cost
				_ = b.Delete(claimKey(rows[i].id, hash), nil)
			}
			if !on.others {
				total += cost
			}
			if !on.sameUser {
				own += cost
			}
		}
	}
	x.write(func(b *pebble.Batch) {
		change(b, rows, l.claim.hash())
		if l.bases != nil {
			change(b, l.distinctBases(), l.basisHash(name))
		}
		_ = b.Set([]byte{labelledBytesKey}, binary.AppendVarint(nil, total), nil)
		if own > 0 {
			_ = b.Set(user, binary.AppendVarint(nil, own), nil)
		} else {
			_ = b.Delete(user, nil)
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
	// An earlier release's totals had a label's row in each frame's cost, so they are made again.
	recount := false
	x.get([]byte{oldLabelledBytesKey}, func([]byte) { recount = true })
	if recount {
		x.write(func(b *pebble.Batch) {
			for _, prefix := range []byte{claimPrefix, userBytesPrefix, labelledBytesKey} {
				_ = b.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil)
			}
		})
	}
	d.claims.bytes.Store(x.number([]byte{labelledBytesKey}))

	_ = x.scan([]byte{labelPrefix}, []byte{labelPrefix + 1}, func(key, data []byte) bool {
		name := string(key[1:])
		l, err := decodeLabel(name, data)
		if err != nil {
			x.fail(err)
			return false
		}
		if d.claims.add(l, name, len(data)); recount {
			d.indexLabel(x, l)
		}
		if _, err := d.readLabel(name); err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				d.noteDamage(name, err)
			}
			_ = d.writeFile(name, slices.Clone(data))
		}
		return true
	})
	if recount {
		x.delete([]byte{oldLabelledBytesKey})
	}
	d.indexLabelFiles(x)
	for claim := range d.Claims() {
		for _, name := range d.claims.names(claim) {
			if !x.hasLabel(name) && x.err() == nil { // Its file is damaged or unread.
				d.claims.remove(claim, name)
			}
		}
	}
}

// indexLabelFiles adds those that the index lacks.
func (d *Disk) indexLabelFiles(x *index) {
	names, unread := persist(func() ([]string, error) { return d.opts.FS.List(d.dir) })
	for _, name := range names {
		if !strings.HasSuffix(name, labelSuffix) || x.hasLabel(name) || x.err() != nil {
			continue
		}
		if l, err := d.readLabel(name); err == nil {
			d.indexLabel(x, l)
		} else if d.proves(err) {
			// The store with the other copy labels these blocks again. Once the disk is open, it may be doing so now.
			if d.noteDamage(name, err); d.ctx == nil {
				_ = d.opts.FS.Remove(d.path(name))
			}
		} else {
			unread = err
		}
	}
	if unread != nil {
		d.claims.unread.Store(&unread)
	} else {
		d.claims.unread.Store(nil)
	}
}

func (d *Disk) readLabel(name string) (*label, error) {
	data, err := persist(func() ([]byte, error) { return d.readFile(name, maxLabelSize) })
	if err != nil {
		return nil, err
	}
	return decodeLabel(name, data)
}
