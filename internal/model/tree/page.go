package tree

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"syscall"
)

// PageEntries is the most entries in a page. A page also ends once its names, link
// targets, holes and xattrs pass PageBytes. So pages of either Detail end at the same names.
const (
	PageEntries = 1024
	PageBytes   = 512 << 10
)

// Detail says how much a listing tells of regular files. Other entries are always whole.
type Detail uint8

const (
	// WithAttrs is everything.
	WithAttrs Detail = iota
	// NamesOnly is the name, the inode number and the type.
	NamesOnly
)

// DecodePlainFile is a short cut for NamesOnly pages. If an Attr that was encoded against
// Usual has the usual mode and no field of variable length, it sets a to the inode number
// and the type. Otherwise it reports false.
func DecodePlainFile(src []byte, a *Attr) bool {
	const others = allFields &^ (hasGen | hasOwner | hasCtime | hasVersion | hasNlink | hasBlocks)
	r := reader{buf: src}
	if r.uvarint()&others != 0 {
		return false
	}
	*a = Attr{FileID: FileID{Ino: Ino(r.varint())}, Mode: syscall.S_IFREG}
	return !r.failed
}

// PageStart names the page of a directory that follows a name. The first page
// follows the empty name.
type PageStart struct {
	Dir   Ino
	After string
}

// EncodedPage is a run of one directory's entries, in name order. It has two columns,
// which compress better apart. Numbers are varints.
//
//	names: the length of After, After, and for each entry:
//	       the lengths of the prefix and suffix that it shares with the name before it,
//	       twice the length of the rest (plus 1 if the row is bare), and the rest
//	rows:  Dir, twice the count (plus 1 if entries follow the page), and for each entry:
//	       bare:  its inode number less that of the entry before it
//	       whole: AppendAttr against the page's first whole row, and that against Usual
//
// A bare row is a regular file's. A reader can decode a whole row without the others.
type EncodedPage struct{ names, rows []byte }

// Size returns the page's length before compression.
func (p EncodedPage) Size() int { return len(p.names) + len(p.rows) }

// PageBuilder encodes one page after another. Each begins with Reset.
type PageBuilder struct {
	dir         Ino
	detail      Detail
	names, rows []byte
	count, size int
	lastName    []byte
	lastIno     Ino
	base        Attr
	hasBase     bool
}

// Reset begins an empty page.
func (b *PageBuilder) Reset(start PageStart, detail Detail) {
	*b = PageBuilder{
		dir: start.Dir, detail: detail, base: Usual,
		names: appendString(b.names[:0], start.After), rows: b.rows[:0],
		lastName: append(b.lastName[:0], start.After...), lastIno: start.Dir,
	}
}

// Add appends an entry.
func (b *PageBuilder) Add(name []byte, a *Attr) {
	bare := b.detail == NamesOnly && a.IsRegular()
	prefix, suffix := sharedEnds(b.lastName, name)
	rest := name[prefix : len(name)-suffix]
	b.names = binary.AppendUvarint(binary.AppendUvarint(b.names, uint64(prefix)), uint64(suffix))
	b.names = append(binary.AppendUvarint(b.names, uint64(len(rest))<<1|bit(bare, 1)), rest...)
	if bare {
		b.rows = binary.AppendVarint(b.rows, int64(a.Ino-b.lastIno))
	} else {
		b.rows = AppendAttr(b.rows, a, &b.base)
		if !b.hasBase {
			b.base, b.hasBase = *a, true
		}
	}
	b.lastName, b.lastIno = append(b.lastName[:0], name...), a.Ino
	b.count++
	b.size += len(name) + len(a.Target) + len(a.Holes)
	for _, x := range a.Xattrs {
		b.size += len(x.Name) + len(x.Value)
	}
}

// sharedEnds returns the lengths of a prefix and a suffix that a and b have in common,
// and that overlap in neither.
func sharedEnds(a, b []byte) (prefix, suffix int) {
	most := min(len(a), len(b))
	for prefix < most && a[prefix] == b[prefix] {
		prefix++
	}
	for prefix+suffix < most && a[len(a)-1-suffix] == b[len(b)-1-suffix] {
		suffix++
	}
	return prefix, suffix
}

// Len returns the number of entries added.
func (b *PageBuilder) Len() int { return b.count }

// Full reports whether the page must end here.
func (b *PageBuilder) Full() bool { return b.count >= PageEntries || b.size >= PageBytes }

// Next returns where the following page starts.
func (b *PageBuilder) Next() PageStart { return PageStart{b.dir, string(b.lastName)} }

// Finish returns the page in new memory. more says whether entries follow it.
func (b *PageBuilder) Finish(more bool) EncodedPage {
	var stack [2 * binary.MaxVarintLen64]byte
	header := binary.AppendUvarint(binary.AppendUvarint(stack[:0], uint64(b.dir)), uint64(b.count)<<1|bit(more, 1))
	both := slices.Concat(b.names, header, b.rows)
	return EncodedPage{both[:len(b.names)], both[len(b.names):]}
}

// Page is a checked run of one directory's entries. It is immutable.
type Page struct {
	PageStart
	More   bool   // entries follow it
	Detail Detail // NamesOnly only if it has a bare row

	names string
	rows  []byte // the whole ones
	index []slot
	base  Attr
}

// slot locates an entry. Its name and row begin where those of the slot before it end.
type slot struct {
	ino             Ino
	nameEnd, rowEnd uint32
}

// pageParser reads pages off two columns.
type pageParser struct {
	names, rows     reader
	allNames, whole []byte // scratch
}

func (d *pageParser) next() (*Page, error) {
	names, rows := &d.names, &d.rows
	lastName := names.bytes()
	p := &Page{PageStart: PageStart{Ino(rows.uvarint()), string(lastName)}, base: Usual}
	header := rows.uvarint()
	if header>>1 > PageEntries || header == 1 {
		return nil, ErrMalformed
	}
	p.More, p.index = header&1 != 0, make([]slot, header>>1)
	all, whole, ino := d.allNames[:0], d.whole[:0], p.Dir
	var a Attr
	for i := range p.index {
		prefix, suffix, tag := names.uvarint(), names.uvarint(), names.uvarint()
		if most := uint64(len(lastName)); prefix > most || suffix > most-prefix || len(all) >= PageBytes {
			return nil, ErrMalformed
		}
		start := len(all)
		all = append(all, lastName[:prefix]...)
		all = append(all, names.take(tag>>1)...)
		all = append(all, lastName[len(lastName)-int(suffix):]...)
		if bytes.Compare(lastName, all[start:]) >= 0 {
			return nil, ErrMalformed
		}
		lastName = all[start:]

		if tag&1 != 0 {
			ino += Ino(rows.varint())
			p.Detail = NamesOnly
		} else {
			rest, err := DecodeAttr(rows.buf, &a, &p.base)
			if err != nil {
				return nil, err
			}
			if len(whole) == 0 {
				p.base = a
			}
			whole = append(whole, rows.buf[:len(rows.buf)-len(rest)]...)
			rows.buf, ino = rest, a.Ino
		}
		p.index[i] = slot{ino, uint32(len(all)), uint32(len(whole))}
	}
	if names.failed || rows.failed {
		return nil, ErrMalformed
	}
	p.names, p.rows = string(all), bytes.Clone(whole)
	d.allNames, d.whole = all, whole
	return p, nil
}

// Len returns the number of entries.
func (p *Page) Len() int { return len(p.index) }

// Size returns about how many bytes of memory the page keeps.
func (p *Page) Size() int { return len(p.After) + len(p.names) + len(p.rows) + 16*len(p.index) + 256 }

// Next returns where the following page starts, if p has More.
func (p *Page) Next() PageStart {
	return PageStart{p.Dir, string([]byte(p.Name(p.Len() - 1)))} // a copy, which doesn't keep p alive
}

func (p *Page) before(i int) slot {
	if i == 0 {
		return slot{}
	}
	return p.index[i-1]
}

// Name returns the name of entry i. It shares memory with the page's other names.
func (p *Page) Name(i int) string { return p.names[p.before(i).nameEnd:p.index[i].nameEnd] }

// Ino returns the inode number of entry i.
func (p *Page) Ino(i int) Ino { return p.index[i].ino }

// Bare reports whether the page has only the name, inode number and type of entry i.
func (p *Page) Bare(i int) bool { return p.before(i).rowEnd == p.index[i].rowEnd }

// Attr decodes the attributes of entry i into a.
func (p *Page) Attr(i int, a *Attr) {
	switch start, end := p.before(i).rowEnd, p.index[i].rowEnd; start {
	case end:
		*a = Attr{FileID: FileID{Ino: p.index[i].ino}, Mode: syscall.S_IFREG}
	case 0:
		*a = p.base
	default:
		_, _ = DecodeAttr(p.rows[start:end], a, &p.base) // The parser has decoded this row once.
	}
}

// Entry sets e to entry i.
func (p *Page) Entry(i int, e *Entry) {
	e.Link = Link{Parent: p.Dir, Name: p.Name(i)}
	p.Attr(i, &e.Attr)
}

// Find returns the index of name, or of the first entry after it.
func (p *Page) Find(name string) (i int, found bool) {
	i = sort.Search(p.Len(), func(i int) bool { return p.Name(i) >= name })
	return i, i < p.Len() && p.Name(i) == name
}
