package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"farsnap/internal/catalog/extsort"
	"farsnap/internal/model/tree"
)

const changedBufferBytes = 16 << 20

// What a change has done to a name's regular file. Both are sorted by inode, with the gains first:
//
//	inode (8) | gained                 the attributes now
//	inode (8) | lost | the name's key  the attributes before
const gained, lost, changeKindAt = 0, 1, 8

// ChangedFiles calls fn once for each regular file of older whose stub newer lacks, with one of its names.
// Its cost follows the changes between the two. They come in the order of their inodes, as suits a Finder.
func (c *Catalog) ChangedFiles(ctx context.Context, older, newer tree.Snapshot, fn func(tree.Entry) error) error {
	r, err := c.At(newer.Version())
	if err != nil {
		return err
	}
	defer r.Close()
	sorter, err := c.NewSorter(1, changedBufferBytes)
	if err != nil {
		return err
	}
	defer sorter.Close()
	if err := sorter.Add(func(b *extsort.Buffer) error { return c.putChanges(ctx, older, newer, b) }); err != nil {
		return err
	}
	if err := sorter.Finish(); err != nil {
		return err
	}
	var settled tree.Ino // the last inode that has been judged
	var gains []tree.Stub
	var e tree.Entry
	return sorter.Merge(nil, nil, func(key, value []byte) error {
		if err := decodeAttr(value, &e.Attr); err != nil {
			return c.check(err)
		}
		if key[changeKindAt] == gained {
			gains = append(slices.DeleteFunc(gains, func(s tree.Stub) bool { return s.Ino != e.Ino || s == e.Stub() }), e.Stub())
			return nil
		} else if e.Ino == settled || slices.Contains(gains, e.Stub()) {
			return nil
		}
		if settled = e.Ino; e.Nlink > 1 { // It may have a name that hasn't changed.
			if now, err := r.Stat(e.Ino); err != nil && !errors.Is(err, fs.ErrNotExist) || holds(&now.Attr, e.Stub()) {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		k, _ := ParseKey(key[changeKindAt+1:])
		e.Link = tree.Link{Parent: k.Parent, Name: string(k.Name)}
		return fn(e)
	})
}

// putChanges leaves out the names that have kept their stubs.
func (c *Catalog) putChanges(ctx context.Context, older, newer tree.Snapshot, b *extsort.Buffer) error {
	var key []byte
	return c.eachChange(ctx, older, newer, Range{}.within(NamesSpace), func(cur *cursor, ch change) error {
		before, err := cur.get(ch.key, older.Number)
		if err != nil {
			return err
		}
		was, wasRegular, err := regularStub(before)
		now, isRegular, malformed := regularStub(ch.value)
		if err = errors.Join(err, malformed); err != nil || wasRegular && isRegular && was == now {
			return c.check(err)
		}
		if isRegular && now.Version.Number <= older.Number { // Nothing else can be what older had.
			key = append(binary.BigEndian.AppendUint64(key[:0], uint64(now.Ino)), gained)
			b.Put(key, ch.value)
		}
		if wasRegular {
			key = append(binary.BigEndian.AppendUint64(key[:0], uint64(was.Ino)), lost)
			b.Put(append(key, ch.key...), before)
		}
		return nil
	})
}

// regularStub takes a name's record, which is empty if there is no such name.
func regularStub(value []byte) (_ tree.Stub, regular bool, err error) {
	var a tree.Attr
	if len(value) > 0 {
		err = decodeAttr(value, &a)
	}
	return a.Stub(), a.IsRegular(), err
}
