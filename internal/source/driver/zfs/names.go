package zfs

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// readNames finds the names that came and went, and emits the new files.
func (c *comparison) readNames(w *worker) error {
	err := c.each(w, &c.emptied, filesAtOnce, func(w *worker, dir tree.Ino) error {
		_, err := c.loseAll(w, dir)
		return err
	})
	if err == nil {
		err = c.markMovedGrafts(w)
	}
	if err == nil {
		err = c.wait(c.relistAll(w))
	}
	if err != nil {
		return err
	}
	if old, err := c.isOld(w, tree.Root); old || err != nil {
		return err
	}
	return c.addGraft(w, tree.Link{}, tree.Root)
}

func (c *comparison) edit(ino tree.Ino, change func(*edit)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.edits[ino] == nil {
		c.edits[ino] = &edit{}
	}
	change(c.edits[ino])
}

func (c *comparison) lose(ino tree.Ino, l tree.Link) {
	c.edit(ino, func(e *edit) { e.lost = append(e.lost, l) })
}

// loseAll takes a directory's names from the files that outlive it, and returns those.
func (c *comparison) loseAll(w *worker, dir tree.Ino) (inos []tree.Ino, err error) {
	err = w.older.List(dir, "", func(text []byte, a *tree.Attr) bool {
		if !c.gone.has(a.Ino) {
			c.lose(a.Ino, tree.Link{Parent: dir, Name: string(text)})
			inos = append(inos, a.Ino)
		}
		return true
	})
	return inos, err
}

// gain gives a name to an old file, and reports whether it is one.
func (c *comparison) gain(w *worker, ino tree.Ino, l tree.Link, in *place) (bool, error) {
	old, err := c.isOld(w, ino)
	if old || c.emptied.has(ino) { // The directory may only have seemed gone.
		c.edit(ino, func(e *edit) { e.gained, e.in = append(e.gained, l), in })
	}
	return old, err
}

// openDir is open in the newer snapshot.
type openDir struct {
	volume
	*place
	fd int
}

func (c *comparison) inDirectory(w *worker, at *place, use func(openDir) error) error {
	v, err := c.volumeOf(at.Ino)
	if err != nil {
		return err
	}
	fd, err := c.openDirectory(w, v, at, unix.O_RDONLY|unix.O_DIRECTORY)
	if errors.Is(err, unix.ESTALE) {
		err = fmt.Errorf("%w; %w", err, errUnreached)
	}
	if err != nil {
		return fmt.Errorf("open the directory that is object %d of %s: %w", v.object(at.Ino), v.name, err)
	}
	defer unix.Close(fd)
	return use(openDir{v, at, fd})
}

// eachChunk gives a directory's names, but for those under a graft.
func (c *comparison) eachChunk(w *worker, dir openDir, use func([]name) error) error {
	for {
		names, err := dir.readNames(dir.fd, w.buffer)
		if len(names) == 0 {
			return blame(dir.place, err)
		}
		c.driver.counts.add(namesListed, len(names))
		if err := use(slices.DeleteFunc(names, func(n name) bool { return c.grafts.names[dir.Ino][n.text] != 0 })); err != nil {
			return err
		}
	}
}

// relistAll lists the stale directories. One that has moved to below a half-written ACL can't
// be opened, nor can those in it, until the listing of its new parent has found its name.
func (c *comparison) relistAll(w *worker) error {
	return c.each(w, &c.stale, 1, func(w *worker, ino tree.Ino) error {
		return c.orLater(w, func(w *worker) error { return c.relist(w, ino) })
	})
}

// unreached is a task that couldn't open its directory, and so has done nothing.
type unreached struct {
	task func(*worker) error
	err  error
}

var errUnreached = errors.New("see `zpool status -v`")

// orLater runs a task that starts by opening a directory, and keeps it for another round if that fails.
func (c *comparison) orLater(w *worker, task func(*worker) error) error {
	err := c.spare(task(w))
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(err, errUnreached) {
		c.progress = true
		return err
	}
	c.unreached = append(c.unreached, unreached{task, err})
	return nil
}

// list is orLater on any worker.
func (c *comparison) list(w *worker, task func(*worker) error) error {
	return c.do(w, func(w *worker) error { return c.orLater(w, task) })
}

// retryUnreached goes on for as long as each round gets a task done, which may have found a name.
func (c *comparison) retryUnreached(w *worker) (err error) {
	for err == nil && len(c.unreached) > 0 {
		if !c.progress {
			return c.unreached[0].err
		}
		round := c.unreached
		c.unreached, c.progress = nil, false
		for _, u := range round {
			if err == nil {
				err = c.list(w, u.task)
			}
		}
		err = c.wait(err)
	}
	return err
}

// relist compares an old directory's names with the catalog's.
func (c *comparison) relist(w *worker, ino tree.Ino) error {
	if old, err := c.isOld(w, ino); !old || c.unlisted.has(ino) {
		return err
	}
	was, err := w.older.Stat(ino)
	if err != nil {
		return err
	}
	var names []name
	at, hidden := &place{FileID: was.FileID}, false
	err = c.inDirectory(w, at, func(dir openDir) (err error) {
		if hidden, err = c.grafts.hide(dir); hidden || err != nil {
			return err
		}
		return c.eachChunk(w, dir, func(chunk []name) error {
			names = append(names, chunk...)
			return c.ctx.Err()
		})
	})
	if hidden || err != nil {
		return err
	}
	for text, graft := range c.grafts.names[ino] {
		names = append(names, name{text, graft})
	}
	slices.SortFunc(names, func(a, b name) int { return strings.Compare(a.text, b.text) })
	fresh := names[:0]
	err = w.older.List(ino, "", func(text []byte, a *tree.Attr) bool {
		for len(names) > 0 && names[0].text < string(text) {
			fresh, names = append(fresh, names[0]), names[1:]
		}
		switch {
		case c.gone.has(a.Ino):
		case len(names) > 0 && names[0] == name{string(text), a.Ino}:
			names = names[1:]
		default:
			c.lose(a.Ino, tree.Link{Parent: ino, Name: string(text)})
		}
		return true
	})
	for chunk := range slices.Chunk(append(fresh, names...), filesAtOnce) {
		if err == nil {
			err = c.list(w, func(w *worker) error { return c.addNames(w, at, chunk) })
		}
	}
	return err
}

// addNames takes some new names of a directory, and all below those that are new directories.
func (c *comparison) addNames(w *worker, at *place, names []name) error {
	var below []*place
	var grafts []name
	err := c.inDirectory(w, at, func(dir openDir) error {
		for _, n := range names {
			if c.grafts.names[at.Ino][n.text] != 0 {
				grafts = append(grafts, n)
			} else if added, err := c.addName(w, dir, n); err != nil {
				return err
			} else if added.IsDir() {
				below = append(below, &place{added.FileID, n.text, at})
			}
		}
		return nil
	})
	for _, n := range grafts {
		if err == nil {
			err = c.addGraft(w, tree.Link{Parent: at.Ino, Name: n.text}, n.ino)
		}
	}
	for _, at := range below {
		if err == nil {
			err = c.list(w, func(w *worker) error { return c.addDirectory(w, at) })
		}
	}
	return err
}

// addDirectory takes all of a new directory.
func (c *comparison) addDirectory(w *worker, at *place) error {
	if c.unlisted.has(at.Ino) {
		return nil
	}
	// The last chunk waits for the directory to close, so that a deep chain keeps none open.
	var last []name
	err := c.inDirectory(w, at, func(dir openDir) error {
		return c.eachChunk(w, dir, func(chunk []name) (err error) {
			if full := last; len(full) > 0 {
				err = c.list(w, func(w *worker) error { return c.addNames(w, at, full) })
			}
			last = chunk
			return err
		})
	})
	for text, graft := range c.grafts.names[at.Ino] {
		last = append(last, name{text, graft})
	}
	if err != nil || len(last) == 0 {
		return err
	}
	return c.orLater(w, func(w *worker) error { return c.addNames(w, at, last) })
}

// addName returns the file's attributes if it is new.
func (c *comparison) addName(w *worker, dir openDir, n name) (tree.Attr, error) {
	l := tree.Link{Parent: dir.Ino, Name: n.text}
	if old, err := c.gain(w, n.ino, l, dir.place); old || err != nil {
		return tree.Attr{}, err
	}
	c.mu.Lock()
	f := c.partial[n.ino]
	c.mu.Unlock()
	if f == nil {
		c.driver.counts.add(filesRead, 1)
		a, err := dir.statAt(dir.fd, n.text, n.ino)
		if err != nil {
			return a, blame(dir.place, err)
		} else if a.IsDir() || a.Nlink == 1 {
			return a, c.add(w, a, l)
		}
		f = &driver.File{Attr: a}
	}
	c.mu.Lock()
	if c.partial[n.ino] == nil {
		c.partial[n.ino] = f
		c.added.add(n.ino)
	}
	f = c.partial[n.ino]
	f.Links = append(f.Links, l)
	whole := len(f.Links) == int(f.Attr.Nlink)
	if whole {
		delete(c.partial, n.ino)
	}
	c.mu.Unlock()
	if !whole {
		return tree.Attr{}, nil
	}
	return tree.Attr{}, w.batch.Add(*f)
}

// add emits a new file that has one name.
func (c *comparison) add(w *worker, a tree.Attr, l tree.Link) error {
	if c.older != nil {
		c.added.add(a.Ino)
	}
	return w.batch.Add(driver.File{Attr: c.marked(a), Links: []tree.Link{l}})
}

// dropHidden deletes the files that are still there, but have no name left that isn't under
// a mount point.
func (c *comparison) dropHidden(w *worker) error {
	var pending []tree.Ino
	for ino, e := range c.edits {
		if len(e.gained) == 0 {
			pending = append(pending, ino)
		}
	}
	for n := len(pending); n > 0; n = len(pending) {
		ino := pending[n-1]
		pending = pending[:n-1]
		if c.gone.has(ino) {
			continue
		}
		if links, err := c.linksOf(w, ino); err != nil {
			return err
		} else if len(links) > 0 {
			continue
		}
		c.gone.add(ino)
		below, err := c.loseAll(w, ino)
		if err != nil {
			return err
		}
		pending = append(pending, below...)
	}
	return nil
}
