package btrfs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// dropped samples the extents that older has where newer hasn't.
func (d *Driver) dropped(ctx context.Context, older, newer uuid.UUID) (sample, error) {
	a, err := d.find(older)
	if err != nil {
		return nil, err
	}
	defer a.top.Close()
	b, err := d.find(newer)
	if err != nil {
		return nil, err
	}
	defer b.top.Close()
	var mu sync.Mutex
	var all sample
	visit := func(files []driver.File) error {
		slices.SortFunc(files, func(x, y driver.File) int { return cmp.Compare(x.Attr.Ino, y.Attr.Ino) })
		f := finder{pair: newPair(a, b, endOf(lastInode)), ahead: newCursor(a.top, 0, endOf(lastInode), 0), holder: a.id, leafSize: int(d.filesystem.leafSize)}
		defer f.close()
		defer f.ahead.close()
		for i := range files {
			if err := f.file(&files[i], len(files[i].Links) == 0 || a.origin != b.origin); err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		all.merge(f.found)
		return errors.Join(f.err(), f.ahead.err)
	}
	if a.origin == b.origin {
		err = compare(comparison{ctx: ctx, older: a, newer: b, emit: visit})
	} else {
		err = compare(comparison{ctx: ctx, older: &snapshot{}, newer: a, emit: visit})
	}
	all.trim()
	return slices.Clone(all), err
}

// finder goes through changed files in order of inode number.
type finder struct {
	pair
	ahead    *cursor // in the older snapshot, just past the last leaf counted
	holder   uint64
	leafSize int
	found    sample
}

// file samples what the older snapshot has of a changed file.
func (f *finder) file(file *driver.File, gone bool) error {
	object := uint64(file.Attr.Ino)
	if file.Attr.Ino == tree.Root {
		object = topInode
	}
	for k := (key{object: object}); f.older.seek(k) && f.older.key.object == object; {
		k = f.older.key.after()
		switch {
		case f.older.key.kind == kindExtent:
			if err := f.extent(); err != nil {
				return err
			}
		case gone:
			f.leaf()
		case f.older.key.kind == kindInode:
			f.leaf()
			k = (key{object, kindExtent, 0})
			if file.SameContents {
				return nil
			}
		}
	}
	return nil
}

func (f *finder) extent() error {
	data := f.older.data
	if f.newer.at(f.older.key) && f.newer.key == f.older.key && bytes.Equal(f.newer.data, data) {
		return nil
	}
	f.leaf()
	switch e, regular := regularExtent(data); {
	case isInline(data): // its data is in the leaf
	case !regular:
		return errMalformed
	case e.address() != 0:
		f.found.add(extent{address: e.address(), size: e.diskSize(), holder: f.holder})
	}
	return nil
}

// leaf counts the leaf of the older snapshot's item, which was rewritten. A search
// doesn't show where leaves end, so one is taken to reach three quarters of its
// size further, unless an item of another age comes first.
func (f *finder) leaf() {
	const itemHeader = 25
	k, written := f.older.key, f.older.written
	if !f.ahead.seek(k) || k.less(f.ahead.key) {
		return
	}
	id := xxh3.Hash(le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, k.object), k.offset<<8|uint64(k.kind)), f.holder))
	f.found.add(extent{address: id, size: int64(f.leafSize), holder: f.holder, leaf: true, written: written})
	for left := f.leafSize * 3 / 4; left > 0 && f.ahead.written == written; {
		left -= itemHeader + len(f.ahead.data)
		if !f.ahead.seek(f.ahead.key.after()) {
			return
		}
	}
}
