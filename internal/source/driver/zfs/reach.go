package zfs

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// place is a directory of the newer snapshot. A new one has the way to it.
type place struct {
	tree.FileID
	name   string
	parent *place
}

// reach opens a directory with O_PATH, by names from the nearest one above whose handle works.
// To open a directory by handle, Linux looks up each name above it that it hasn't cached, and
// answers ESTALE if an ACL stops that. While this descriptor is open, all are cached. Nothing is
// read through it, so a name that is out of date does no harm.
//
// ZFS_IOC_OBJ_TO_PATH would give the path, but writes outside its buffer if that is long.
func (c *comparison) reach(w *worker, v volume, p *place) (fd int, err error) {
	var names []string
	// Old and new names together can form a cycle.
	for seen := map[tree.Ino]bool{}; ; p = p.parent {
		fd, err = v.open(p.FileID, unix.O_PATH)
		if !errors.Is(err, unix.ESTALE) || seen[p.Ino] || v.object(p.Ino) == v.root {
			break
		}
		if p.parent == nil {
			if p, err = c.lastKnown(w, p.Ino); err != nil {
				return -1, err
			}
		}
		seen[p.Ino], names = true, append(names, p.name)
	}
	for ; err == nil && len(names) > 0; names = names[:len(names)-1] {
		dir := fd
		fd, err = openAt(dir, names[len(names)-1], unix.O_PATH)
		unix.Close(dir)
	}
	return fd, err
}

// lastKnown returns where an old directory has been found, or else where it was.
func (c *comparison) lastKnown(w *worker, ino tree.Ino) (*place, error) {
	if c.older == nil {
		return nil, unix.ESTALE
	}
	was, err := w.older.Stat(ino)
	if err != nil {
		return nil, err
	}
	parent, err := w.older.Stat(was.Parent)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.edits[ino]; e != nil && e.in != nil {
		return &place{was.FileID, e.gained[len(e.gained)-1].Name, e.in}, nil
	}
	return &place{was.FileID, was.Name, &place{FileID: parent.FileID}}, err
}

// openDirectory is volume.open for a directory that should be there.
func (c *comparison) openDirectory(w *worker, v volume, p *place, flags int) (int, error) {
	fd, err := v.open(p.FileID, flags)
	if errors.Is(err, unix.ESTALE) {
		if held, err := c.reach(w, v, p); err == nil {
			defer unix.Close(held)
			return v.open(p.FileID, flags)
		}
	}
	return fd, err
}

// statOld reads an old file in the newer snapshot. To open a directory by handle, Linux searches each
// directory above for the name that leads to it, unless it has that cached. A search costs as much as
// a listing, so the catalog's names are looked up first.
func (c *comparison) statOld(w *worker, v volume, was *tree.Entry) (tree.Attr, bool, error) {
	var way []tree.Entry // from was upwards
	dir := *was
	for dir.IsDir() && v.object(dir.Ino) != v.root && !c.named.has(dir.Ino) {
		parent, err := w.older.Stat(dir.Parent)
		if err != nil {
			return tree.Attr{}, false, err
		}
		way, dir = append(way, dir), parent
	}
	if len(way) == 0 {
		return v.stat(was.FileID)
	}
	fd, err := v.open(dir.FileID, unix.O_PATH)
	for _, e := range slices.Backward(way) {
		above, reached := fd, err == nil
		if reached {
			fd, err = openAt(above, e.Name, unix.O_PATH)
		}
		// One that has moved costs a search, and spares those below it theirs.
		if err != nil && e.Ino != was.Ino {
			fd, err = v.open(e.FileID, unix.O_PATH)
		}
		if c.named.add(e.Ino); reached {
			unix.Close(above)
		}
	}
	var found handle
	if err == nil {
		defer unix.Close(fd)
		found, _ = handleOf(fd)
	}
	if found.object != v.object(was.Ino) {
		if err := c.noteMove(w, v, was.FileID); err != nil {
			return tree.Attr{}, false, err
		}
	}
	return v.stat(was.FileID)
}

// noteMove follows a directory to its new parent. Once a few have gone to the same one, it looks up all
// the new names there, which spares the others their searches.
func (c *comparison) noteMove(w *worker, v volume, id tree.FileID) error {
	const few = 4
	fd, err := v.open(id, unix.O_PATH)
	if err != nil {
		return nil //nolint:nilerr // It has gone, or stat will say what is wrong.
	}
	defer unix.Close(fd)
	parent, err := openAt(fd, "..", unix.O_RDONLY)
	if err != nil {
		return nil //nolint:nilerr // That costs only time.
	}
	defer unix.Close(parent)
	h, _ := handleOf(parent)
	ino, _ := v.ino(h.object)
	c.mu.Lock()
	c.arrivals[ino]++
	due := c.arrivals[ino] == few
	c.mu.Unlock()
	for due {
		names, err := v.readNames(parent, w.buffer)
		if len(names) == 0 {
			return cmp.Or(err, c.ctx.Err())
		}
		c.driver.counts.add(namesListed, len(names))
		for _, n := range names {
			if e, err := w.older.Lookup(ino, n.text); err != nil || e.Ino != n.ino {
				if fd, err := openAt(parent, n.text, unix.O_PATH); err == nil {
					unix.Close(fd)
				}
			}
		}
	}
	return nil
}
