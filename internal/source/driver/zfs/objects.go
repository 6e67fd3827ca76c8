package zfs

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
)

// objectsPerSend bounds the list of objects that one pass over a stream looks for.
const objectsPerSend = 1 << 20

// pair is a dataset in both holds, with the objects that may differ.
type pair struct {
	older, newer *member
	ranges       []objectRange
}

// checkObjects goes through the datasets of the older tree, as the catalog has them.
func (c *comparison) checkObjects(w *worker) error {
	for next := tree.Root; c.older != nil; {
		inos, err := firstOld(w, next, inoOf(1<<numberBits-1, lastObject), 1)
		if err != nil || len(inos) == 0 {
			return err
		}
		number := numberOf(inos[0])
		if err := c.checkDataset(w, number); err != nil {
			return err
		}
		next = inoOf(number+1, 0)
	}
	return nil
}

func (c *comparison) checkDataset(w *worker, number uint64) error {
	p, comparable, err := c.pairUp(c.older.member(number), c.newer.member(number))
	if err != nil {
		return err
	} else if !comparable {
		return c.eachOld(w, inoOf(number, 0), inoOf(number, lastObject), c.bury)
	}
	// What was made up is made up afresh.
	if err := c.eachOld(w, inoOf(number, firstMadeUp), inoOf(number, lastObject), c.bury); err != nil {
		return err
	}
	toRead, also := wholeBlocks(p.ranges), inoRange{inoOf(number, topObject), inoOf(number, firstMadeUp-1)}
	if p.older.features != "" && p.newer.features != "" && p.older.features != p.newer.features {
		toRead = nil // All files are read.
	} else {
		also = inoRange{max(also.first, c.recheck.first), min(also.last, c.recheck.last)}
	}
	if also.first > also.last && !slices.ContainsFunc(p.ranges, func(r objectRange) bool { return r.inUse }) {
		return nil // A deletion would have changed a directory.
	}
	c.pairs = append(c.pairs, p)
	v, err := c.mount(p.newer)
	if err != nil {
		return err
	}
	var inDoubt inoSet
	check := func(w *worker, ino tree.Ino) error { return c.checkFile(w, v, ino, &inDoubt) }
	for _, r := range toRead {
		if r.first <= v.root && v.root <= r.last {
			err = check(w, inoOf(number, topObject))
		}
		if first, last := max(r.first, topObject+1), min(r.last, firstMadeUp-1); err == nil && first <= last {
			err = c.eachOld(w, inoOf(number, first), inoOf(number, last), check)
		}
		if err != nil {
			break
		}
	}
	if err == nil && also.first <= also.last {
		err = c.eachOld(w, also.first, also.last, check)
	}
	if err := c.wait(err); err != nil {
		return err
	}
	for inos := range chunks(inDoubt.all(), objectsPerSend) {
		if err := c.findWritten(w, p, v, inos); err != nil {
			return err
		}
	}
	return nil
}

// wholeBlocks widens ranges to their blocks of objects. ZFS calls the further slots of a large dnode
// neither used nor free, and older files may have had those numbers.
func wholeBlocks(ranges []objectRange) (blocks []objectRange) {
	const lastInBlock = 31
	for _, r := range ranges {
		if n := len(blocks); n > 0 && r.first&^lastInBlock <= blocks[n-1].last {
			blocks[n-1].last = max(blocks[n-1].last, r.last|lastInBlock)
		} else {
			blocks = append(blocks, objectRange{first: r.first &^ lastInBlock, last: r.last | lastInBlock})
		}
	}
	return blocks
}

func (c *comparison) pairUp(older, newer *member) (p pair, comparable bool, err error) {
	p = pair{older: older, newer: newer}
	if older == nil || newer == nil || older.role != readable || newer.role != readable {
		return p, false, nil
	} else if older.guid == newer.guid {
		return p, true, nil
	}
	// ZFS's comparison can't go on past a damaged block of objects. A listing can.
	damaged, err := durable.Reread(c.ctx, func() error {
		return c.driver.pool.withNames(c.ctx, func(names []string) (err error) {
			p.ranges, err = c.driver.pool.diff(c.ctx, names[0], names[1])
			return err
		}, older.snapshot, newer.snapshot)
	})
	if damaged || errors.Is(err, unix.EXDEV) {
		return p, false, nil
	} else if err != nil {
		return p, false, fmt.Errorf("compare %s with %s: %w", older.name, newer.name, err)
	}
	return p, true, nil
}

// eachOld runs a task for each of the older tree's files in a range.
func (c *comparison) eachOld(w *worker, first, last tree.Ino, task func(*worker, tree.Ino) error) error {
	for {
		inos, err := firstOld(w, first, last, filesAtOnce)
		if err != nil || len(inos) == 0 {
			return err
		}
		if err := c.forAll(w, inos, task); err != nil || len(inos) < filesAtOnce {
			return err
		}
		first = inos[len(inos)-1] + 1
	}
}

// bury records that a file is gone. Its directories are listed again, so one that only
// seemed gone, through a read error, is found there and read by name.
func (c *comparison) bury(w *worker, ino tree.Ino) error {
	links, err := w.older.Links(ino)
	if err != nil {
		return err
	}
	for _, l := range links {
		c.stale.add(l.Parent)
	}
	was, err := w.older.Lookup(links[0].Parent, links[0].Name)
	c.gone.add(ino)
	if was.IsDir() {
		c.emptied.add(ino)
	}
	return err
}

// checkFile reads a file again. Its times prove nothing: a write that races the snapshot,
// or comes through a mapping, can change blocks and no time.
func (c *comparison) checkFile(w *worker, v volume, ino tree.Ino, inDoubt *inoSet) error {
	was, err := w.older.Stat(ino)
	if err != nil {
		return err
	}
	c.driver.counts.add(filesRead, 1)
	is, found, err := c.statOld(w, v, &was)
	if err != nil {
		return err
	} else if !found {
		return c.bury(w, ino)
	}
	c.survived.add(ino)
	was.Version, was.Holes = (tree.Version{}), ""
	if !reflect.DeepEqual(is, was.Attr) {
		c.changed.add(ino)
	}
	switch {
	case is.IsDir() && (is.Size != was.Size || is.Mtime != was.Mtime):
		c.stale.add(ino)
	case is.IsDir(), is.IsRegular() && is.Size == was.Size && is.Size > 0:
		inDoubt.add(ino)
	}
	return nil
}

// findWritten settles which of the files in doubt have a changed block.
func (c *comparison) findWritten(w *worker, p pair, v volume, inos []tree.Ino) error {
	objects := make([]uint64, len(inos))
	for i, ino := range inos {
		objects[i] = v.object(ino)
	}
	slices.Sort(objects)
	// A block that can't be read is in the stream because it is new.
	damaged := func(object uint64) {
		ino, _ := v.ino(object)
		c.changed.add(ino)
		c.written.add(ino)
		if was, err := w.older.Stat(ino); err != nil || was.IsDir() {
			c.stale.add(ino)
		}
	}
	if p.older.guid == p.newer.guid {
		return nil
	}
	return c.driver.send(c.ctx, search{older: p.older, newer: p.newer, wanted: objects, damaged: damaged, visit: func(r record) (bool, error) {
		if !r.writes() && r.kind() != recordFree {
			return false, nil
		}
		ino, _ := v.ino(r.object()) // It came from one.
		was, err := w.older.Stat(ino)
		written := r.writes()
		if err == nil && !written && was.IsRegular() {
			written, err = c.hadData(p.older, &was.Attr, r)
		}
		switch {
		case written && was.IsDir():
			c.stale.add(ino)
		case written:
			c.changed.add(ino)
			c.written.add(ino)
		}
		return written, err
	}})
}

// hadData reports whether a hole is new. The stream has one past the end of every file,
// and may repeat old ones.
func (c *comparison) hadData(older *member, was *tree.Attr, hole record) (bool, error) {
	offset, length := hole.freed()
	if offset >= uint64(was.Size) {
		return false, nil
	}
	v, err := c.mount(older)
	if err != nil {
		return false, err
	}
	fd, err := v.open(was.FileID, unix.O_RDONLY)
	if err != nil {
		return true, nil //nolint:nilerr // In doubt, it has changed.
	}
	defer unix.Close(fd)
	at, err := unix.Seek(fd, int64(offset), unix.SEEK_DATA)
	return !errors.Is(err, unix.ENXIO) && (err != nil || uint64(at)-offset < length), nil
}

// checkXattrs finds the files whose xattrs changed though their own objects didn't. Unless
// a dataset has xattr=sa, and for large values, each xattr is a hidden file in a hidden
// directory, and its owner's ctime is set in a later transaction, which a snapshot can precede.
func (c *comparison) checkXattrs(w *worker) error {
	for _, p := range c.pairs {
		v, err := c.mount(p.newer)
		if err != nil {
			return err
		}
		nameless := func(yield func(uint64) bool) {
			for _, r := range p.ranges {
				for object := max(r.first, topObject+1); r.inUse && object <= r.last; object++ {
					if ino, _ := v.ino(object); !c.survived.has(ino) && !c.added.has(ino) && !yield(object) {
						return
					}
				}
			}
		}
		for objects := range chunks(nameless, objectsPerSend) {
			if err := c.findOwners(w, p, v, objects); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) findOwners(w *worker, p pair, v volume, objects []uint64) error {
	parents, written := map[uint64]uint64{}, []uint64(nil)
	damaged := func(object uint64) { written = append(written, object) }
	err := c.driver.send(c.ctx, search{older: p.older, newer: p.newer, wanted: objects, damaged: damaged, decrypt: true, visit: func(r record) (bool, error) {
		if r.kind() == recordObject {
			parents[r.object()] = r.xattrParent()
			return parents[r.object()] == 0, nil
		}
		offset, _ := r.freed()
		changed := r.writes() || r.kind() == recordFree && offset == 0
		if changed {
			written = append(written, r.object())
		}
		return changed, nil
	}})
	if err != nil {
		return err
	}
	for _, object := range written {
		// A value's parent is the hidden directory, and that one's is the owner.
		for range 2 {
			if _, known := parents[object]; !known {
				err = c.driver.send(c.ctx, search{newer: p.newer, wanted: []uint64{object}, decrypt: true, visit: func(r record) (bool, error) {
					parents[object] = r.xattrParent()
					return true, nil
				}})
			}
			if object = parents[object]; isNoObject(err) || err == nil && object == 0 {
				break // It is being deleted.
			} else if err != nil {
				return err
			}
			ino, _ := v.ino(object)
			old, err := c.isOld(w, ino)
			if err != nil {
				return err
			} else if old {
				c.changed.add(ino)
			}
			if old || c.added.has(ino) {
				break
			}
		}
		err = nil
	}
	return nil
}
