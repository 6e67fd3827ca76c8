package catalog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"sync"

	"farsnap/internal/model/tree"
)

// ChangesSize estimates the disk space of the changes that follow a snapshot.
func (c *Catalog) ChangesSize(since tree.Snapshot) (int64, error) {
	db, err := c.acquire()
	if err != nil {
		return 0, err
	}
	defer c.release()
	keys := span{since.Number + 1, math.MaxUint64 - 1}.changes()
	size, err := db.EstimateDiskUsage(keys.Lo, keys.Hi)
	return int64(size), err
}

// Rebase turns a driver's changes since an older snapshot into changes since a
// later base, as Fold wants them. It holds in memory the inode numbers that changed
// between those two.
func (c *Catalog) Rebase(ctx context.Context, older, base tree.Snapshot, produce func(tree.Emit) error, emit tree.Emit) error {
	between := map[tree.Ino]bool{} // less those that the driver has reported
	var a tree.Attr
	err := c.eachChange(ctx, older, base, Range{}, func(_ *cursor, ch change) (err error) {
		if k, _ := ParseKey(ch.key); k.Space == FilesSpace {
			between[k.Ino] = true
		} else if len(ch.value) > 0 {
			err = c.check(decodeAttr(ch.value, &a))
			between[a.Ino] = true
		}
		return err
	})
	if err != nil {
		return err
	}
	was, err := c.At(older.Version())
	if err != nil {
		return err
	}
	defer was.Close()
	is, err := c.At(base.Version())
	if err != nil {
		return err
	}
	defer is.Close()

	var mu sync.Mutex // for the map and the readers
	err = produce(func(files []tree.File) error {
		mu.Lock()
		defer mu.Unlock()
		rebased := append([]tree.File(nil), files...)
		for i, f := range files {
			if !between[f.Attr.Ino] {
				continue
			}
			delete(between, f.Attr.Ino)
			old, err := restore(was, is, f.Attr.Ino)
			if err != nil {
				return err
			}
			rebased[i].SameContents = f.SameContents && old.SameContents
		}
		return emit(rebased)
	})
	if err != nil {
		return err
	}
	// The rest are back as they were, like a file that came and went.
	for ino := range between {
		f, err := restore(was, is, ino)
		if err == nil {
			err = emit([]tree.File{f})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restore returns the change that makes an inode what it was.
func restore(was, is *Reader, ino tree.Ino) (tree.File, error) {
	links, err := was.Links(ino)
	if len(links) == 0 || err != nil {
		return tree.File{Attr: tree.Attr{FileID: tree.FileID{Ino: ino}}}, err
	}
	before, err := was.Lookup(links[0].Parent, links[0].Name)
	now, missing := is.Stat(ino)
	if !errors.Is(missing, fs.ErrNotExist) {
		err = cmp.Or(err, missing)
	}
	same := before.IsRegular() && holds(&now.Attr, before.Stub())
	before.Version = tree.Version{}
	return tree.File{Attr: before.Attr, Links: links, SameContents: same}, err
}
