package btrfs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
	"farsnap/internal/source/driver"
)

const (
	// taskInodes is the range of inode numbers that one task covers.
	taskInodes = 8192
	// Finding where a task starts reads a tree block, which may be on disk. So up to
	// maxScouts do that at once, each in a range of scoutInodes.
	scoutInodes = 128 * taskInodes
	maxScouts   = 16
)

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	s, err := d.find(id)
	if err != nil {
		return err
	}
	defer s.top.Close()
	if err := s.check(); err != nil {
		return err
	}
	err = d.list(ctx, &snapshot{}, s, nil, emit)
	return cmp.Or(s.check(), err)
}

// Changes implements driver.Driver, in time proportional to the change.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	a, err := d.find(older)
	if err != nil {
		return err
	}
	defer a.top.Close()
	b, err := d.find(newer)
	if err != nil {
		return err
	}
	defer b.top.Close()
	edited, err := suspects(a, b)
	if err := cmp.Or(err, b.check()); err != nil {
		return err
	}
	// Transaction numbers tell what changed only along one subvolume's history.
	if a.origin != b.origin {
		return fmt.Errorf("%w: %s was rolled back or replaced", driver.ErrNoDiff, d.config.Subvolume)
	}
	if a.transid > b.transid {
		return fmt.Errorf("%w: %s is newer than %s", driver.ErrNoDiff, a.name, b.name)
	}
	err = d.list(ctx, a, b, edited, emit)
	again, baseErr := suspects(a, b)
	if baseErr == nil && !slices.Equal(again, edited) {
		baseErr = fmt.Errorf("snapshot %s was rewritten while it was compared", a.name)
	}
	return cmp.Or(baseErr, b.check(), err)
}

// comparison finds what differs between two snapshots. For a scan, older is the
// zero snapshot, which has no items.
//
// Whatever changes a file's attributes, names, entries or extents also rewrites
// its inode item, stamped with the transaction. So the changed files are among
// the newer's inode items from the older's transaction on. That transaction
// itself counts, because a snapshot made into the subvolume adds its entry after
// the tree was copied. Deleted files are found from their directories.
type comparison struct {
	ctx          context.Context
	older, newer *snapshot
	edited       []uint64 // see suspects
	emit         driver.Emit
	group        *errgroup.Group
	writes       *writeWait // may be nil
}

// list is a comparison for the catalog. It returns once no write can land in the newer.
func (d *Driver) list(ctx context.Context, older, newer *snapshot, edited []uint64, emit driver.Emit) error {
	writes, err := d.writers.begin(newer.dir, newer.origin)
	if err != nil {
		return err
	}
	sums, err := d.newSummer(older, newer)
	if err != nil {
		return err
	}
	if err := compare(comparison{ctx: ctx, older: older, newer: newer, edited: edited, emit: newer.withHoles(sums.watch(emit)), writes: writes}); err != nil {
		return err
	}
	if err := writes.end(); err != nil {
		return err
	}
	return sums.finish(ctx)
}

func compare(c comparison) error {
	ctx := c.ctx
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(goruntime.Cores(), 8), 32)) // a cold tree wants parallel reads even on few cores
	c.ctx, c.group = groupCtx, group
	group.Go(func() error { return c.run((*task).suspects) })
	var scouts errgroup.Group
	scouts.SetLimit(maxScouts)
	err := c.eachWritten(topInode, lastInode, scoutInodes, func(first, last uint64) {
		scouts.Go(func() error {
			return c.eachWritten(first, last, taskInodes, func(first, last uint64) {
				group.Go(func() error { return c.run(func(t *task) error { return t.inodes(first, last) }) })
			})
		})
	})
	scoutErr := scouts.Wait()
	return cmp.Or(group.Wait(), scoutErr, err, ctx.Err())
}

// eachWritten calls fn with ranges of at most `size` inode numbers that cover what
// may differ from first to last.
func (c *comparison) eachWritten(first, last, size uint64, fn func(first, last uint64)) error {
	starts := c.written(endOf(last))
	defer starts.close()
	for first <= last && c.ctx.Err() == nil && starts.seek(key{object: first}) {
		end := starts.key.object + min(size-1, last-starts.key.object)
		fn(starts.key.object, end)
		first = end + 1
	}
	return starts.err
}

// written returns a cursor on those of the newer's tree blocks that may differ.
func (c *comparison) written(last key) *cursor {
	return newCursor(c.newer.top, 0, last, c.older.transid)
}

// pair is a cursor on each snapshot.
type pair struct{ older, newer *cursor }

func newPair(older, newer *snapshot, last key) pair {
	return pair{newCursor(older.top, 0, last, 0), newCursor(newer.top, 0, last, 0)}
}

func (p pair) close()     { p.older.close(); p.newer.close() }
func (p pair) err() error { return cmp.Or(p.older.err, p.newer.err) }

// task is one goroutine's share of a comparison.
type task struct {
	*comparison
	batch   *driver.Batch
	removed []removal
}

// run does work, and then all that follows from it.
func (c *comparison) run(work func(*task) error) error {
	t := &task{comparison: c, batch: driver.NewBatch(c.ctx, c.emit)}
	err := work(t)
	for err == nil && len(t.removed) > 0 {
		removed := t.removed
		t.removed = nil
		err = t.bury(removed)
	}
	if err != nil {
		return err
	}
	return t.batch.Flush()
}

// inodes emits the new and changed files in a range of inode numbers.
func (t *task) inodes(first, last uint64) error {
	p := newPair(t.older, t.newer, endOf(last))
	defer p.close()
	written := p.newer
	if t.older.top != nil {
		written = t.written(endOf(last))
		defer written.close()
	}
	for next := first; next <= last && written.seek(key{next, kindInode, 0}); {
		object := written.key.object
		next = object + 1
		if written.key.kind != kindInode {
			continue
		}
		if len(written.data) == inodeBytes && (*inodeItem)(written.data).transid() < t.older.transid {
			continue
		}
		if _, suspect := slices.BinarySearch(t.edited, object); suspect {
			continue
		}
		if err := t.inode(p, object, false); err != nil {
			return err
		}
	}
	return written.err
}

// suspects emits the files that may have been edited in the older, as having new contents.
func (t *task) suspects() error {
	p := newPair(t.older, t.newer, endOf(lastInode))
	defer p.close()
	for _, object := range t.edited {
		if err := t.inode(p, object, true); err != nil {
			return err
		}
	}
	return nil
}

func (t *task) inode(p pair, object uint64, suspect bool) error {
	is, err := inodeAt(p.newer, object)
	if err != nil || !is.exists() {
		return err
	}
	if err := t.writes.await(object, &is); err != nil {
		return err
	}
	was, err := inodeAt(p.older, object)
	if err != nil || was == is && !suspect {
		return err
	}
	file, err := t.newer.file(p.newer, object, &is)
	if err != nil {
		return err
	}
	sameFile := was.exists() && was.generation() == is.generation()
	switch {
	case sameFile && is.is(unix.S_IFREG):
		file.SameContents = !suspect && sameContents(p, object, &was, &is)
	case sameFile && is.is(unix.S_IFDIR) && was.size() > bigDirectory:
		err = t.bigEntries(object, is.size()-was.size())
	case was.is(unix.S_IFDIR) || is.is(unix.S_IFDIR):
		_, err = t.entries(p, object, everyEntry)
	}
	if err := cmp.Or(err, p.err()); err != nil {
		return err
	}
	return t.batch.Add(file)
}

// sameContents also compares the counts of bytes. Deduplication drops an extent before it adds
// the twin, and that gap mustn't pass for a hole that the other snapshot has.
func sameContents(p pair, object uint64, was, is *inodeItem) bool {
	return was.size() == is.size() && was.allocated() == is.allocated() && sameExtents(p, object)
}

// sameExtents compares a file's extent items, disk addresses and inline data
// included. Times can't stand in for this, since a write sets them before its
// data reaches a snapshot; nor can the extents' generations, which hole punches
// and reflinks leave alone.
func sameExtents(p pair, object uint64) bool {
	for k := (key{object, kindExtent, 0}); ; k = p.older.key.after() {
		inOlder, inNewer := p.older.at(k), p.newer.at(k)
		if !inOlder || !inNewer {
			return inOlder == inNewer
		}
		if p.older.key != p.newer.key || !bytes.Equal(p.older.data, p.newer.data) {
			return false
		}
	}
}
