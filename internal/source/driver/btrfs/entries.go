package btrfs

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	// bigDirectory is the size above which a directory is compared only where it
	// was written. A directory's size is twice the bytes of its names.
	bigDirectory = 64 << 10
	// window is the unit, in entry indexes, of such a comparison. It is more than
	// a usual leaf holds.
	window = 512
	// maxRemovals bounds a task's list of removed names.
	maxRemovals = 4096
)

// span is a half-open range of a directory's entry indexes.
type span struct{ start, end uint64 }

var everyEntry = span{0, math.MaxUint64}

// removal is a name that only the older snapshot has.
type removal struct {
	child uint64
	link  tree.Link
}

// entries compares a span of a directory, and returns by how much the
// differences changed its size.
func (t *task) entries(p pair, dir uint64, s span) (growth int64, err error) {
	for k := (key{dir, kindEntry, s.start}); ; {
		inOlder := p.older.at(k) && p.older.key.offset < s.end
		inNewer := p.newer.at(k) && p.newer.key.offset < s.end
		if err := p.err(); err != nil || !inOlder && !inNewer {
			return growth, err
		}
		if inOlder && inNewer {
			inOlder, inNewer = !p.newer.key.less(p.older.key), !p.older.key.less(p.newer.key)
		}
		k = p.newer.key.after()
		if inOlder {
			k = p.older.key.after()
		}
		if inOlder && inNewer && bytes.Equal(p.older.data, p.newer.data) {
			continue
		}
		if inOlder {
			growth -= 2 * int64(len(p.older.data)-entryBytes)
			err = t.remove(p.older)
		}
		if inNewer && err == nil {
			growth += 2 * int64(len(p.newer.data)-entryBytes)
			err = t.add(p.newer)
		}
		if err != nil {
			return 0, err
		}
	}
}

// bigEntries compares a directory around its rewritten leaves, where every new
// entry is. A leaf that was emptied leaves no trace, but then the sizes don't add
// up, and the rest is compared too.
func (t *task) bigEntries(dir uint64, growth int64) error {
	var near, rest []span
	written := t.written(endOf(dir))
	for k := (key{dir, kindEntry, 0}); written.at(k); {
		start := written.key.offset / window * window
		k.offset = start + window
		s := span{max(start, window) - window, start + 2*window}
		if n := len(near); n > 0 && near[n-1].end >= s.start {
			near[n-1].end = s.end
		} else {
			near = append(near, s)
		}
	}
	written.close()
	if written.err != nil {
		return written.err
	}
	gap := everyEntry
	for _, s := range near {
		rest, gap.start = append(rest, span{gap.start, s.start}), s.end
	}
	found, err := t.spans(dir, near)
	if err == nil && found != growth {
		_, err = t.spans(dir, append(rest, gap))
	}
	return err
}

func (t *task) spans(dir uint64, spans []span) (growth int64, err error) {
	p := newPair(t.older, t.newer, endOf(dir))
	defer p.close()
	for _, s := range spans {
		n, err := t.entries(p, dir, s)
		if err != nil {
			return 0, err
		}
		growth += n
	}
	return growth, nil
}

// add takes a new entry. A file with an inode is found by that instead.
func (t *task) add(c *cursor) error {
	e, _, err := decodeEntry(c.data)
	if err != nil || !e.subvolume {
		return err
	}
	return t.batch.Add(placeholder(c.key, c.data, e.name))
}

// remove takes a removed entry. A full list goes to a task of its own, on
// another goroutine if one is free.
func (t *task) remove(c *cursor) error {
	e, _, err := decodeEntry(c.data)
	if err != nil {
		return err
	}
	if e.subvolume {
		return t.batch.Add(driver.Deleted(placeholder(c.key, c.data, e.name).Attr.Ino))
	}
	t.removed = append(t.removed, removal{e.child, tree.Link{Parent: inoOf(c.key.object), Name: string(e.name)}})
	if len(t.removed) < maxRemovals {
		return nil
	}
	removed := t.removed
	t.removed = nil
	work := func() error { return t.run(func(t *task) error { return t.bury(removed) }) }
	if t.group.TryGo(work) {
		return nil
	}
	return work()
}

// bury emits the files of removed names whose inode numbers are out of use, and
// removes the entries of those that were directories.
func (t *task) bury(removed []removal) error {
	slices.SortFunc(removed, func(a, b removal) int { return cmp.Compare(a.child, b.child) })
	p := newPair(t.older, t.newer, endOf(lastInode))
	defer p.close()
	for len(removed) > 0 {
		n := 1
		for n < len(removed) && removed[n].child == removed[0].child {
			n++
		}
		if err := t.buryOne(p, removed[:n]); err != nil {
			return err
		}
		removed = removed[n:]
	}
	return t.ctx.Err()
}

// buryOne takes some of one file's names. Every name of a deleted file comes by
// once, so the file is emitted for its first.
func (t *task) buryOne(p pair, removed []removal) error {
	object := removed[0].child
	if is, err := inodeAt(p.newer, object); err != nil || is.exists() {
		return err
	}
	was, err := inodeAt(p.older, object)
	if err != nil {
		return err
	}
	names, err := links(p.older, object)
	if err != nil || !slices.ContainsFunc(removed, func(r removal) bool { return r.link == names[0] }) {
		return err
	}
	if was.is(unix.S_IFDIR) {
		_, err = t.entries(p, object, everyEntry)
	}
	return errors.Join(err, t.batch.Add(driver.Deleted(inoOf(object))))
}
