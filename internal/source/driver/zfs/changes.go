package zfs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// filesAtOnce is the size of a worker's task.
const filesAtOnce = 256

// comparison works out one hold's tree from the catalog's listing of an older one:
//
//  1. ZFS says which objects may have changed. Each that the catalog has is read again,
//     by handle, and is gone, changed or as it was (objects.go).
//  2. The changed directories are listed. That finds the names that came and went, and
//     the new files, which are emitted at once (names.go).
//  3. The files that were there before are emitted, now that all their names are known.
//
// A scan is the same with nothing older. Memory goes to a few bits for each changed file,
// to the names of those renamed or linked, and to one changed directory for each worker.
type comparison struct {
	workerGroup
	driver       *Driver
	older, newer *hold // older is nil in a scan
	grafts       grafts
	pairs        []pair
	recheck      inoRange // read again even if ZFS reports no change

	// Of the older tree's files:
	gone     inoSet
	survived inoSet // were read again, and are there
	changed  inoSet
	written  inoSet // have other contents
	stale    inoSet // directories whose names may differ
	emptied  inoSet // directories that are gone
	named    inoSet // directories that Linux has been shown the names of
	// Of the newer's:
	added    inoSet
	unlisted inoSet

	mu       sync.Mutex
	edits    map[tree.Ino]*edit
	partial  map[tree.Ino]*driver.File // new, with more names to come
	volumes  map[*member]volume
	arrivals map[tree.Ino]int // of directories that have moved, by their new parents
	// unreached has the tasks for the next round, and progress says that this one got some done.
	unreached []unreached
	progress  bool
	damage    error // the first that was spared
}

// inoRange is the inode numbers from first to last. No file has those of the zero value.
type inoRange struct{ first, last tree.Ino }

// edit is how a file's names have changed. One may be in both, if its directory's number was reused.
type edit struct {
	lost, gained []tree.Link
	in           *place // the directory of the last gained
}

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	return d.compare(ctx, nil, id, inoRange{}, emit)
}

// Changes implements driver.Driver. A dataset that can't be compared, as after its
// rollback, is listed in full, and the others aren't.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	return d.Recheck(ctx, older, newer, 0, 0, emit)
}

// Recheck implements driver.Rechecker.
func (d *Driver) Recheck(ctx context.Context, older, newer uuid.UUID, first, last tree.Ino, emit driver.Emit) error {
	h, err := d.resolve(older)
	if err != nil {
		return err
	}
	return d.compare(ctx, h, newer, inoRange{first, last}, emit)
}

func (d *Driver) compare(ctx context.Context, older *hold, id uuid.UUID, recheck inoRange, emit driver.Emit) (err error) {
	newer, err := d.resolve(id)
	if err != nil {
		return err
	}
	if !newer.whole() {
		return fmt.Errorf("%w: snapshot %s has lost some of its datasets", driver.ErrGone, id)
	}
	if older != nil && d.hasBetterBase(older, newer) {
		return fmt.Errorf("%w: snapshot %s has lost a dataset that an earlier one has", driver.ErrGone, older.id)
	}
	c := &comparison{
		driver: d, older: older, newer: newer, recheck: recheck,
		edits: map[tree.Ino]*edit{}, partial: map[tree.Ino]*driver.File{}, volumes: map[*member]volume{}, arrivals: map[tree.Ino]int{},
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	c.idle = make(chan *worker, workers)
	defer c.close()
	for i := range workers {
		w := &worker{batch: driver.NewBatch(c.ctx, driver.WithHoles(emit, c.openSparse)), buffer: make([]byte, 16<<10)}
		if older != nil {
			if w.older, err = d.catalog(older.id); err != nil {
				return err
			}
		}
		c.all = append(c.all, w)
		if i > 0 {
			c.idle <- w
		}
	}
	for _, step := range []func(*worker) error{
		c.findGrafts, c.checkObjects, c.findUnlisted, c.readNames, c.retryUnreached, c.failIfDamaged, c.checkXattrs, c.dropHidden, c.emitOld, c.emitRest,
	} {
		if err := c.wait(step(c.all[0])); errors.Is(err, unix.EBADE) {
			return fmt.Errorf("%w: a block fails its checksum; see `zpool status -v`, and restore or exclude that dataset", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// hasBetterBase reports whether a rollback has taken from older a dataset that an earlier
// hold still has. Comparing with that one spares listing the dataset in full.
func (d *Driver) hasBetterBase(older, newer *hold) bool {
	return !older.whole() && slices.ContainsFunc(newer.members, func(m *member) bool {
		return older.member(m.number) == nil && slices.ContainsFunc(d.current(), func(h *hold) bool { return h.txg < older.txg && h.member(m.number) != nil })
	})
}

func (c *comparison) close() {
	c.fail(nil)
	for _, w := range c.all {
		if w.older != nil {
			w.older.Close()
		}
	}
	for _, v := range c.volumes {
		c.driver.mounts.put(v.mount)
	}
}

// mount keeps a member mounted until the comparison ends.
func (c *comparison) mount(m *member) (v volume, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if v = c.volumes[m]; v.mount != nil {
		return v, nil
	}
	v.member = m
	if v.mount, err = c.driver.mounts.get(m.snapshot); err == nil {
		c.volumes[m] = v
	}
	return v, err
}

func (c *comparison) volumeOf(ino tree.Ino) (volume, error) {
	return c.mount(c.newer.member(numberOf(ino)))
}

var errDense = errors.New("not sparse")

// openSparse passes over the files that compression alone could have made so small, since
// finding that a file has no holes reads all of its indirect blocks.
func (c *comparison) openSparse(f *driver.File) (driver.Reader, error) {
	const usualRatio = 8
	if f.Attr.Blocks*512 > f.Attr.Size/usualRatio {
		return nil, errDense
	}
	v, err := c.volumeOf(f.Attr.Ino)
	if err != nil {
		return nil, err
	}
	fd, err := v.open(f.Attr.FileID, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return driver.NewReader(os.NewFile(uintptr(fd), v.name), f.Attr.Size, f.Attr.Ctime)
}

// each runs a task for each of a set's files.
func (c *comparison) each(w *worker, set *inoSet, atOnce int, task func(*worker, tree.Ino) error) error {
	for chunk := range chunks(set.all(), atOnce) {
		if err := c.forAll(w, chunk, task); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) forAll(w *worker, inos []tree.Ino, task func(*worker, tree.Ino) error) error {
	return c.do(w, func(w *worker) error {
		for _, ino := range inos {
			if err := task(w, ino); err != nil {
				return err
			}
		}
		return nil
	})
}

// firstOld returns the older tree's first few inode numbers in a range.
func firstOld(w *worker, first, last tree.Ino, most int) (inos []tree.Ino, err error) {
	err = w.older.Inos(first, last, func(ino tree.Ino) bool {
		inos = append(inos, ino)
		return len(inos) < most
	})
	return inos, err
}

// isOld reports whether the older tree has the file that the newer has under that number.
func (c *comparison) isOld(w *worker, ino tree.Ino) (bool, error) {
	if c.older == nil || c.gone.has(ino) {
		return false, nil
	}
	inos, err := firstOld(w, ino, ino, 1)
	return len(inos) > 0, err
}

// linksOf returns the names that an old file has in the newer tree. No edit may be under way.
func (c *comparison) linksOf(w *worker, ino tree.Ino) ([]tree.Link, error) {
	links, err := w.older.Links(ino)
	if e := c.edits[ino]; e != nil {
		lost := map[tree.Link]bool{}
		for _, l := range e.lost {
			lost[l] = true
		}
		links = append(slices.DeleteFunc(links, func(l tree.Link) bool { return lost[l] }), e.gained...)
	}
	return links, err
}

func (c *comparison) emitOld(w *worker) error {
	for ino := range c.edits {
		c.changed.add(ino)
	}
	return c.each(w, &c.changed, filesAtOnce, func(w *worker, ino tree.Ino) error {
		if c.gone.has(ino) {
			return nil
		}
		v, err := c.volumeOf(ino)
		if err != nil {
			return err
		}
		was, err := w.older.Stat(ino)
		if err != nil {
			return err
		}
		c.driver.counts.add(filesRead, 1)
		is, found, err := c.statOld(w, v, &was)
		if err == nil && !found && was.IsDir() {
			if held, failed := c.reach(w, v, &place{FileID: was.FileID}); failed == nil {
				is, found, err = v.stat(was.FileID)
				unix.Close(held)
			}
		}
		if err == nil && !found {
			err = fmt.Errorf("object %d of %s can't be read; see `zpool status -v`", v.object(ino), v.name)
		}
		links, failed := c.linksOf(w, ino)
		if err := errors.Join(err, failed); err != nil {
			return err
		}
		return w.batch.Add(driver.File{Attr: c.marked(is), Links: links, SameContents: is.IsRegular() && is.Size == was.Size && !c.written.has(ino)})
	})
}

// emitRest has the deletions, and the files with names that are hidden under a mount point.
func (c *comparison) emitRest(w *worker) error {
	for ino := range c.gone.all() {
		if !c.added.has(ino) {
			if err := w.batch.Add(driver.Deleted(ino)); err != nil {
				return err
			}
		}
	}
	for _, f := range c.partial {
		if err := w.batch.Add(*f); err != nil {
			return err
		}
	}
	for _, w := range c.all {
		if err := w.batch.Flush(); err != nil {
			return err
		}
	}
	return nil
}
