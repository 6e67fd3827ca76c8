package transfer

import (
	"bytes"
	"encoding/binary"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

// A segment's records are taken apart into columns, since like values compress
// best together. All but colName and colRare hold varints.
const (
	colKind   = iota
	colKeyIno // files keyspace only
	colParent
	colShared // how much of the previous name this one starts with
	colName   // the rest of it, and a NUL
	colRare   // of kindRare: the length of the value, and the value

	// The attributes of kindAttr, in the order of fieldsOf.
	colFields
	columnCount = colFields + fieldCount
)

const (
	kindFileGone = iota
	kindFile
	kindNameGone
	kindAttr
	kindRare // attributes with a link target, xattrs, holes or a device number
)

// The first deltaFields of an entry's fields are coded against the entry before. The
// next is a version's tag, which is coded against the last with a like number: a
// diff across many snapshots would otherwise spell out a tag for most entries.
const (
	fieldCount  = 14
	deltaFields = 7
	numberField = deltaFields - 1
	tagField    = deltaFields
)

type fields [fieldCount]uint64

func denseBlocks(size int64) int64 { return (size + 4095) >> 12 << 3 }

func zigzag(v uint64) uint64   { return v<<1 ^ uint64(int64(v)>>63) }
func unzigzag(v uint64) uint64 { return v>>1 ^ -(v & 1) }

func fieldsOf(a *tree.Attr) fields {
	return fields{
		uint64(a.Ino), a.Gen, uint64(a.Mode), uint64(a.UID), uint64(a.GID), uint64(a.Mtime.Sec), a.Version.Number, a.Version.Tag,
		uint64(a.Nlink), uint64(a.Size), zigzag(uint64(a.Blocks - denseBlocks(a.Size))), uint64(a.Mtime.Nsec),
		zigzag(uint64(a.Ctime.Sec - a.Mtime.Sec)), uint64(a.Ctime.Nsec ^ a.Mtime.Nsec),
	}
}

func (f *fields) attr(a *tree.Attr) {
	a.Ino, a.Gen, a.Mode, a.UID, a.GID = tree.Ino(f[0]), f[1], uint32(f[2]), uint32(f[3]), uint32(f[4])
	a.Mtime, a.Version = tree.Time{Sec: int64(f[5]), Nsec: uint32(f[11])}, tree.Version{Number: f[6], Tag: f[7]}
	a.Nlink, a.Size = uint32(f[8]), int64(f[9])
	a.Blocks = denseBlocks(a.Size) + int64(unzigzag(f[10]))
	a.Ctime = tree.Time{Sec: a.Mtime.Sec + int64(unzigzag(f[12])), Nsec: a.Mtime.Nsec ^ uint32(f[13])}
}

// columns holds records, with the last one that was added or taken.
type columns struct {
	data   [columnCount][]byte
	taken  [columnCount]int // counted, since cutting a slice costs a write barrier
	key    catalog.Key
	fields fields
	tags   [256]uint64 // by the low byte of the number
	attr   tree.Attr
	failed bool // a column ran short
}

// put is binary.AppendUvarint in the form that the compiler does in place.
func (c *columns) put(column int, v uint64) {
	data := &c.data[column]
	for ; v >= 0x80; v >>= 7 {
		*data = append(*data, byte(v)|0x80)
	}
	*data = append(*data, byte(v))
}

// rest returns what has yet to be taken from a column.
func (c *columns) rest(column int) []byte { return c.data[column][c.taken[column]:] }

func (c *columns) take(column int) uint64 {
	data := c.rest(column)
	if len(data) > 0 && data[0] < 0x80 {
		c.taken[column]++
		return uint64(data[0])
	}
	v, n := binary.Uvarint(data)
	if n <= 0 {
		c.failed = true
		return 0
	}
	c.taken[column] += n
	return v
}

// add appends a record of a catalog.
func (c *columns) add(key, value []byte) {
	k, _ := catalog.ParseKey(key)
	c.put(colParent, zigzag(uint64(k.Parent-c.key.Parent)))
	shared := 0
	for shared < min(len(k.Name), len(c.key.Name)) && k.Name[shared] == c.key.Name[shared] {
		shared++
	}
	c.put(colShared, uint64(shared))
	c.data[colName] = append(append(c.data[colName], k.Name[shared:]...), 0)
	c.key.Parent, c.key.Name = k.Parent, append(c.key.Name[:shared], k.Name[shared:]...)

	switch {
	case k.Space == catalog.FilesSpace:
		c.put(colKind, kindFileGone+uint64(min(len(value), 1)))
		c.put(colKeyIno, uint64(k.Ino-c.key.Ino))
		c.key.Ino = k.Ino
	case len(value) == 0:
		c.put(colKind, kindNameGone)
	default:
		c.addAttr(value)
	}
}

func (c *columns) addAttr(value []byte) {
	a := &c.attr
	if _, err := tree.DecodeAttr(value, a, &tree.Usual); err != nil || a.Target != "" || len(a.Xattrs) > 0 || a.Holes != "" || a.Rdev != 0 {
		c.put(colKind, kindRare)
		c.put(colRare, uint64(len(value)))
		c.data[colRare] = append(c.data[colRare], value...)
		return
	}
	c.put(colKind, kindAttr)
	f := fieldsOf(a)
	for i, v := range f {
		if i < deltaFields {
			v = zigzag(v - c.fields[i])
		} else if i == tagField {
			last := &c.tags[byte(f[numberField])]
			v, *last = v^*last, v
		}
		c.put(colFields+i, v)
	}
	c.fields = f
}

// each takes the records back out, using up the columns. It returns their number.
func (c *columns) each(fn func(key, value []byte) error) (count int, err error) {
	var key, scratch []byte
	for size := 0; len(c.rest(colKind)) > 0; count++ {
		c.key.Parent += tree.Ino(unzigzag(c.take(colParent)))
		shared, end := c.take(colShared), bytes.IndexByte(c.rest(colName), 0)
		if shared > uint64(len(c.key.Name)) || end < 0 || size >= segmentBytes {
			return count, catalog.ErrRecord
		}
		c.key.Name = append(c.key.Name[:shared], c.rest(colName)[:end]...)
		c.taken[colName] += end + 1

		var value []byte
		c.key.Space = catalog.NamesSpace
		switch kind := c.take(colKind); kind {
		case kindFile, kindFileGone:
			c.key.Space = catalog.FilesSpace
			c.key.Ino += tree.Ino(c.take(colKeyIno))
			if kind == kindFile {
				value = catalog.Present
			}
		case kindNameGone:
		case kindAttr:
			scratch = c.takeAttr(scratch[:0])
			value = scratch
		case kindRare:
			value = c.takeRare()
		default:
			c.failed = true
		}
		if c.failed {
			return count, catalog.ErrRecord
		}
		key = c.key.Append(key[:0])
		size += len(key) + len(value)
		if err := fn(key, value); err != nil {
			return count, err
		}
	}
	return count, nil
}

func (c *columns) takeAttr(dst []byte) []byte {
	for i := range c.fields {
		if v := c.take(colFields + i); i < deltaFields {
			c.fields[i] += unzigzag(v)
		} else {
			c.fields[i] = v
		}
	}
	last := &c.tags[byte(c.fields[numberField])]
	*last ^= c.fields[tagField]
	c.fields[tagField] = *last
	c.fields.attr(&c.attr)
	c.failed = c.failed || c.attr.Size < 0
	return tree.AppendAttr(dst, &c.attr, &tree.Usual)
}

func (c *columns) takeRare() []byte {
	length := c.take(colRare)
	if length > uint64(len(c.rest(colRare))) {
		c.failed = true
		return nil
	}
	value := c.rest(colRare)[:length]
	c.taken[colRare] += len(value)
	var a tree.Attr
	rest, err := tree.DecodeAttr(value, &a, &tree.Usual)
	c.failed = c.failed || err != nil || len(rest) > 0
	return value
}
