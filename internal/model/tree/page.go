package tree

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// PageEntries is the most entries in a page. A page also ends once it passes
// PageBytes, which only long xattrs and link targets bring about.
const (
	PageEntries = 1024
	PageBytes   = 512 << 10
)

// PageBuilder encodes a run of one directory's entries, in name order. Each
// row is coded against the first, so that a reader can search a page and decode
// one row without unpacking the rest. The zero value is an empty page.
type PageBuilder struct {
	rows  []byte
	first Attr
	count int
}

// Add appends an entry.
func (b *PageBuilder) Add(name []byte, a *Attr) {
	base := &b.first
	if b.count == 0 {
		b.first, base = *a, &Usual
	}
	var stack [128]byte
	attr := AppendAttr(stack[:0], a, base)
	b.rows = append(binary.AppendUvarint(b.rows, uint64(len(name))), name...)
	b.rows = append(binary.AppendUvarint(b.rows, uint64(len(attr))), attr...)
	b.count++
}

// Len returns the number of entries added.
func (b *PageBuilder) Len() int { return b.count }

// Full reports whether the page must end here.
func (b *PageBuilder) Full() bool { return b.count >= PageEntries || len(b.rows) >= PageBytes }

// Finish returns the encoded rows in new memory, and empties b.
func (b *PageBuilder) Finish() []byte {
	rows := bytes.Clone(b.rows)
	b.rows, b.count = b.rows[:0], 0
	return rows
}

// Page is a checked run of one directory's entries. It is immutable.
type Page struct {
	dir    Ino
	rows   []byte
	starts []uint32
	first  Attr
}

// ParsePage checks rows that a PageBuilder wrote for dir, and keeps them.
func ParsePage(dir Ino, rows []byte) (*Page, error) {
	p := &Page{dir: dir, rows: rows}
	var starts [PageEntries]uint32
	var previous []byte
	var scratch Attr
	n := 0
	for r := (reader{buf: rows}); len(r.buf) > 0; n++ {
		if n == PageEntries {
			return nil, ErrMalformed
		}
		starts[n] = uint32(len(rows) - len(r.buf))
		name, attr := r.bytes(), r.bytes()
		into, base := &scratch, &p.first
		if n == 0 {
			into, base = &p.first, &Usual
		}
		if rest, err := DecodeAttr(attr, into, base); err != nil || len(rest) > 0 || bytes.Compare(previous, name) >= 0 {
			return nil, ErrMalformed
		}
		previous = name
	}
	p.starts = append(p.starts, starts[:n]...)
	return p, nil
}

// Len returns the number of entries.
func (p *Page) Len() int { return len(p.starts) }

// Size returns about how many bytes of memory the page keeps.
func (p *Page) Size() int { return len(p.rows) + 4*len(p.starts) + 192 }

// Name returns the name of entry i. The caller must not change it.
func (p *Page) Name(i int) []byte {
	r := reader{buf: p.rows[p.starts[i]:]}
	return r.bytes()
}

// Attr decodes the attributes of entry i into a.
func (p *Page) Attr(i int, a *Attr) {
	if i == 0 {
		*a = p.first
		return
	}
	r := reader{buf: p.rows[p.starts[i]:]}
	r.bytes()
	_, _ = DecodeAttr(r.bytes(), a, &p.first) // ParsePage has decoded this row once.
}

// Entry returns entry i.
func (p *Page) Entry(i int) Entry {
	e := Entry{Link: Link{Parent: p.dir, Name: string(p.Name(i))}}
	p.Attr(i, &e.Attr)
	return e
}

// Find returns the index of name, or of the first entry after it.
func (p *Page) Find(name string) (i int, found bool) {
	i = sort.Search(p.Len(), func(i int) bool { return string(p.Name(i)) >= name })
	return i, i < p.Len() && string(p.Name(i)) == name
}
