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

// Find leaves the catalog before it calls use, which may hang. An open reader would keep the catalog from closing.
func (x index) Find(snapshot tree.Snapshot, stub tree.Stub, use func(tree.Link, driver.Ref) error) error {
	var link tree.Link
	var ref driver.Ref
	err := x.read(snapshot, func(r *catalog.Reader) error {
		entry, err := r.Stat(stub.Ino)
		if errors.Is(err, fs.ErrNotExist) || err == nil && (!entry.IsRegular() || entry.Stub() != stub) {
			return ErrOtherVersion
		} else if err == nil {
			link, ref = entry.Link, driver.Ref{ID: entry.FileID, Ctime: entry.Ctime, Blocks: entry.Blocks, Audience: x.audiences.Of(r, &entry)}
		}
		return err
	})
	if err != nil {
		return err
	}
	ref.Path = func() (path string, err error) {
		err = x.read(snapshot, func(r *catalog.Reader) error {
			path, err = r.Path(stub.Ino)
			return err
		})
		return path, err
	}
	return use(link, ref)
}

func (x index) read(snapshot tree.Snapshot, use func(*catalog.Reader) error) error {
	r, err := x.catalog.At(snapshot.Version())
	if errors.Is(err, catalog.ErrNoSnapshot) {
		return driver.ErrGone
	} else if err != nil {
		return err
	}
	defer r.Close()
	return use(r)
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
