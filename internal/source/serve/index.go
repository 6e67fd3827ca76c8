package serve

import (
	"errors"
	"io/fs"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

// index is a catalog as an Index.
type index struct {
	catalog   *catalog.Catalog
	wake      func()
	audiences *sent.Audiences
}

// IndexOf calls wake whenever it finds the catalog damaged.
func IndexOf(c *catalog.Catalog, wake func()) Index {
	return index{c, wake, &sent.Audiences{}}
}

func (x index) Find(snapshot tree.Snapshot, stub tree.Stub, use func(tree.Link, driver.Ref) error) error {
	r, err := x.catalog.At(snapshot.Version())
	if errors.Is(err, catalog.ErrNoSnapshot) {
		return driver.ErrGone
	} else if err != nil {
		return err
	}
	defer r.Close()
	entry, err := r.Stat(stub.Ino)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!entry.IsRegular() || entry.Stub() != stub) {
		return ErrOtherVersion
	} else if err != nil {
		return err
	}
	return use(entry.Link, driver.Ref{
		ID: entry.FileID, Mtime: entry.Mtime, Ctime: entry.Ctime, Size: entry.Size, Blocks: entry.Blocks, Audience: x.audiences.Of(r, &entry),
		Path: func() (string, error) { return r.Path(stub.Ino) },
	})
}

func (x index) Path(snapshot tree.Snapshot, link tree.Link) string {
	return x.catalog.Paths(snapshot, []tree.Link{link})[0]
}

func (x index) Damaged() bool {
	damaged := x.catalog.Damage() != nil
	if damaged {
		x.wake()
	}
	return damaged
}
