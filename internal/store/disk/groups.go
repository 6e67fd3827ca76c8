package disk

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
)

// Digest sums up a set of blocks, so that two stores can compare theirs without listing them.
type Digest struct {
	Count uint32
	Sum   uint64 // of their Hash
}

// Hash returns what a block adds to a Digest.
func Hash(id block.ID) uint64 { return xxh3.Hash(id.Append(make([]byte, 0, block.IDSize))) }

// digests has each group's Digest, as the index has it.
type digests [place.Groups]struct {
	sum     atomic.Uint64
	count   atomic.Uint32
	changes atomic.Uint32 // rises after any of its blocks has come, moved or gone
}

func (all *digests) of(g place.Group) Digest { return Digest{all[g].count.Load(), all[g].sum.Load()} }

// reach is how many blocks the index lists in a segment, and how far into it any has reached.
type reach struct{ blocks, end uint32 }

func groupKey(prefix byte, g place.Group) []byte {
	return binary.BigEndian.AppendUint16(append(make([]byte, 0, 3+block.IDSize), prefix), uint16(g))
}

// relocation changes where a block is listed. The zero location is nowhere.
type relocation struct {
	id       block.ID
	from, to location
}

// relocate is the only way in which blocks come, move and go. It is one batch, so the groups and
// extents agree with the blocks after any crash. The caller holds editMu, and each from is current.
func (x *index) relocate(moves []relocation) {
	groups := map[place.Group]Digest{}
	x.write(func(b *pebble.Batch) {
		salts, moved := map[uint64]bool{}, make(map[block.ID]location, len(moves))
		for _, m := range moves {
			if earlier, twice := moved[m.id]; twice {
				m.from = earlier
			}
			moved[m.id] = m.to
			g := place.GroupOf(m.id)
			digest, seen := groups[g]
			if !seen {
				digest = x.digests.of(g)
			}
			if m.from.exists() {
				e := x.extents[m.from.salt]
				x.extents[m.from.salt], salts[m.from.salt] = reach{e.blocks - 1, e.end}, true
			}
			if m.to.exists() {
				e := x.extents[m.to.salt]
				x.extents[m.to.salt], salts[m.to.salt] = reach{e.blocks + 1, max(e.end, m.to.offset+m.to.length)}, true
				_ = b.Set(blockKey(m.id), m.to.encode(), nil)
			}
			if m.to.exists() && !m.from.exists() {
				digest = Digest{digest.Count + 1, digest.Sum + Hash(m.id)}
				_ = b.Set(m.id.Append(groupKey(memberPrefix, g)), nil, nil)
			} else if m.from.exists() && !m.to.exists() {
				digest = Digest{digest.Count - 1, digest.Sum - Hash(m.id)}
				_, _ = b.Delete(blockKey(m.id), nil), b.Delete(m.id.Append(groupKey(memberPrefix, g)), nil)
			}
			groups[g] = digest
		}
		for g, digest := range groups {
			setCounted(b, groupKey(digestPrefix, g), digest.Count, digest.Sum)
		}
		for salt := range salts {
			e := x.extents[salt]
			if setCounted(b, binary.BigEndian.AppendUint64([]byte{extentPrefix}, salt), e.blocks, uint64(e.end)); e.blocks == 0 {
				delete(x.extents, salt)
			}
		}
	})
	for g, digest := range groups {
		x.setDigest(g, digest)
	}
}

func (x *index) setDigest(g place.Group, digest Digest) {
	x.digests[g].sum.Store(digest.Sum)
	x.digests[g].count.Store(digest.Count)
	x.digests[g].changes.Add(1)
}

const countedSize = 12

func setCounted(b *pebble.Batch, key []byte, count uint32, value uint64) {
	if count == 0 {
		_ = b.Delete(key, nil)
	} else {
		_ = b.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, countedSize), count), value), nil)
	}
}

func (x *index) scanCounted(prefix byte, keySize int, fn func(key []byte, count uint32, value uint64)) {
	_ = x.scan([]byte{prefix}, []byte{prefix + 1}, func(key, v []byte) bool {
		if len(key) != 1+keySize || len(v) != countedSize {
			x.fail(block.ErrDamaged)
			return false
		}
		fn(key[1:], binary.BigEndian.Uint32(v), binary.BigEndian.Uint64(v[4:]))
		return true
	})
}

// sighting is where the index listed a block at some moment. Looking may wait for the disk, so it is
// done before the edit, which urgent writes wait for.
type sighting struct {
	in      *index
	id      block.ID
	at      location
	changes uint32
}

func (x *index) sight(id block.ID) sighting {
	group := &x.digests[place.GroupOf(id)]
	s := sighting{in: x, id: id, changes: group.changes.Load()}
	if group.count.Load() > 0 { // If it rises meanwhile, so does changes.
		s.at, _ = x.location(id)
	}
	return s
}

// current returns where the block is now. The caller holds editMu.
func (x *index) current(s sighting) location {
	if s.in != x || s.changes != x.digests[place.GroupOf(s.id)].changes.Load() {
		s.at, _ = x.location(s.id)
	}
	return s.at
}

// loadGroups reads the digests and extents. For an index of format 3, or one with other groups, it makes them.
func (x *index) loadGroups() {
	made, checked := false, false
	x.get([]byte{groupedKey}, func(v []byte) { made, checked = true, string(v) == place.Grouping })
	if !checked {
		defer x.set([]byte{groupedKey}, []byte(place.Grouping))
	}
	if x.misgrouped = made && !checked && x.hasOtherGroups(); x.misgrouped {
		x.delete([]byte{groupedKey})
	} else if made {
		x.scanCounted(digestPrefix, 2, func(key []byte, count uint32, sum uint64) {
			x.setDigest(place.Group(binary.BigEndian.Uint16(key)), Digest{count, sum})
		})
		x.scanCounted(extentPrefix, 8, func(key []byte, blocks uint32, end uint64) {
			x.extents[binary.BigEndian.Uint64(key)] = reach{blocks, uint32(end)}
		})
		return
	}
	next := x.listings()
	page := next()
	if len(page) > 0 { // An earlier start may have been cut short.
		x.write(func(b *pebble.Batch) { _ = b.DeleteRange([]byte{digestPrefix}, []byte{memberPrefix + 1}, nil) })
	}
	for ; len(page) > 0; page = next() {
		x.relocate(page)
	}
}

func (x *index) hasOtherGroups() (found bool) {
	_ = x.scan([]byte{memberPrefix}, []byte{memberPrefix + 1}, func(key, _ []byte) bool {
		id, err := block.ParseID(key[min(len(key), 3):])
		found = err == nil && place.GroupOf(id) != place.Group(binary.BigEndian.Uint16(key[1:]))
		return !found
	})
	return found
}

// listings returns a function that gives all blocks, a page at a time, as relocations from nowhere.
func (x *index) listings() func() []relocation {
	from := []byte{blockPrefix}
	return func() (page []relocation) {
		_ = x.scan(from, []byte{blockPrefix + 1}, func(key, v []byte) bool {
			id, err := block.ParseID(key[1:])
			if at, ok := decodeLocation(v); ok && err == nil {
				page = append(page, relocation{id: id, to: at})
			}
			return len(page) < pageSize
		})
		if len(page) > 0 {
			from = append(blockKey(page[len(page)-1].id), 0)
		}
		return page
	}
}

// hasDangling reports whether the index lists blocks in segments that are gone or cut short, as
// after a crash that followed an eviction. Reads aren't misled by those, but the digests count them.
func (d *Disk) hasDangling(x *index) bool {
	for salt, e := range x.extents {
		if !d.space.segment(salt).holds(location{offset: e.end}) {
			return true
		}
	}
	return false
}

// dropDangling unlists those blocks, and the echoes that have no basis.
func (d *Disk) dropDangling() {
	causes := d.dangling.Load()
	d.eachListing(func(id block.ID, at location) {
		if !d.space.segment(at.salt).holds(at) {
			d.dropAt(id, at)
		} else {
			d.dropIfBaseless(id, at)
		}
	})
	d.dangling.Add(-causes)
}

// eachListing reads through the whole index, unless that is replaced or closed first.
func (d *Disk) eachListing(fn func(block.ID, location)) {
	first := d.generation()
	next := first.listings()
	for more := true; more && d.ctx.Err() == nil; {
		var page []relocation
		_ = d.view(func(x *index) error {
			if page = nil; x == first {
				page = next()
			}
			return nil
		})
		for _, listed := range page {
			fn(listed.id, listed.to)
		}
		more = len(page) > 0
	}
}
