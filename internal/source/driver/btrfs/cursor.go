package btrfs

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"sync"
)

// key orders the items of a btrfs tree.
type key struct {
	object uint64
	kind   uint32
	offset uint64
}

func (k key) less(o key) bool {
	if k.object != o.object {
		return k.object < o.object
	}
	if k.kind != o.kind {
		return k.kind < o.kind
	}
	return k.offset < o.offset
}

// after returns the least key greater than k.
func (k key) after() key {
	switch {
	case k.offset < math.MaxUint64:
		return key{k.object, k.kind, k.offset + 1}
	case k.kind < math.MaxUint8:
		return key{k.object, k.kind + 1, 0}
	}
	return key{object: k.object + 1}
}

// endOf returns the greatest key of an object.
func endOf(object uint64) key { return key{object, math.MaxUint8, math.MaxUint64} }

const (
	headerBytes = 32       // of each item in a reply
	maxItem     = 64 << 10 // the largest tree block
	minAsk      = 16
	maxAsk      = 2048
	usualItem   = 96
)

// search is struct btrfs_ioctl_search_args_v2 with its buffer. The bounds are
// two whole keys, not a range for each of a key's parts.
type search struct {
	tree                   uint64
	minObject, maxObject   uint64
	minOffset, maxOffset   uint64
	minTransid, maxTransid uint64
	minKind, maxKind       uint32
	count                  uint32
	_                      [36]byte
	size                   uint64
	reply                  [maxItem + maxAsk*usualItem]byte
}

var searches = sync.Pool{New: func() any { return new(search) }}

// cursor moves forward through a tree's items. A failure looks like the end of
// the tree, so check err before concluding that an item is absent.
type cursor struct {
	key     key
	data    []byte // valid until the cursor moves
	written uint64 // the transaction in which the item's leaf was
	err     error

	file   *os.File
	search *search
	rest   []byte
	left   uint32 // items in rest
	valid  bool
	ended  bool
}

// newCursor reads a tree up to the key last. Tree 0 is the file's own
// subvolume, and a nil file has no items. Tree blocks written before the
// transaction since are skipped.
func newCursor(file *os.File, tree uint64, last key, since uint64) *cursor {
	s := searches.Get().(*search)
	s.tree, s.count = tree, 0
	s.maxObject, s.maxKind, s.maxOffset = last.object, last.kind, last.offset
	s.minTransid, s.maxTransid = since, math.MaxUint64
	return &cursor{file: file, search: s, ended: file == nil}
}

func (c *cursor) close() { searches.Put(c.search) }

// seek moves to the first item at or after k, unless it is there or beyond, and
// reports whether there is one.
func (c *cursor) seek(k key) bool {
	used := c.search.count - c.left
	for !c.ended && (!c.valid || c.key.less(k)) {
		if c.left == 0 {
			c.fetch(k, used)
			continue
		}
		order := binary.NativeEndian
		c.key = key{order.Uint64(c.rest[8:]), order.Uint32(c.rest[24:]), order.Uint64(c.rest[16:])}
		c.written = order.Uint64(c.rest)
		end := headerBytes + order.Uint32(c.rest[28:])
		c.data, c.rest = c.rest[headerBytes:end], c.rest[end:]
		c.left--
		c.valid = true
	}
	return !c.ended
}

// at moves as seek does, and reports whether it found an item of k's object and
// kind.
func (c *cursor) at(k key) bool {
	return c.seek(k) && c.key.object == k.object && c.key.kind == k.kind
}

// each calls visit on every item of one object and kind.
func (c *cursor) each(object uint64, kind uint32, visit func() error) error {
	for k := (key{object, kind, 0}); k.kind == kind && c.at(k); k = c.key.after() {
		if err := visit(); err != nil {
			return err
		}
	}
	return c.err
}

// fetch asks for twice as many items as were of use from the last reply, so that
// a scan reads in bulk and scattered look-ups don't.
func (c *cursor) fetch(from key, used uint32) {
	s := c.search
	s.minObject, s.minKind, s.minOffset = from.object, from.kind, from.offset
	s.count = min(max(2*used, minAsk), maxAsk)
	s.size = maxItem + uint64(s.count)*usualItem
	if err := ioctl(c.file, iocTreeSearch, s); err != nil {
		c.err, s.count = fmt.Errorf("search the btrfs tree of %s: %w", c.file.Name(), err), 0
	}
	c.rest, c.left, c.ended = s.reply[:], s.count, s.count == 0
}
