package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"reflect"
	"slices"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

const (
	// maxCompareDepth bounds the cost of opening one doubtful file. Those deeper count as changed.
	maxCompareDepth = 256
	// maxCompareZeros bounds the reading of holes where the file system doesn't say where they are.
	maxCompareZeros = 1 << 30
	// maxCompareRead bounds the reads of a file, which grow so that a slow disk's delays don't add up.
	maxCompareRead = 4 << 20
)

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	h, t, done, err := d.use(id)
	if err != nil {
		return err
	}
	defer done()
	return d.compare(ctx, side{hold: &hold{}}, side{h, t}, emit)
}

// Changes implements driver.Driver. The older snapshot may be in doubt or gone, since its manifest is enough.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	a, err := d.find(older)
	if err != nil {
		return err
	}
	was := side{hold: a}
	if err = d.check(a); err == nil {
		was.top, err = d.reach(a)
	}
	if errors.Is(err, driver.ErrGone) && (d.manifests.check(a) != nil || !d.isListed(a)) {
		return err
	} else if err == nil {
		defer was.top.Close()
	}
	b, t, done, err := d.use(newer)
	if err != nil {
		return err
	}
	defer done()
	if err := d.manifests.check(a); err != nil {
		return err
	}
	return d.compare(ctx, was, side{b, t}, emit)
}

// side is one snapshot of a comparison. It has no top if it can't be seen.
type side struct {
	hold *hold
	top  *top
}

// held is a file of a held snapshot.
type held struct {
	file
	side
}

// reader goes through a manifest, and fails unless it has all the files.
type reader struct {
	held // with no record at the end
	pull func() (file, error, bool)
	read int64
}

func (d *Driver) next(r *reader) (err error) {
	var ok bool
	if r.file, err, ok = r.pull(); ok {
		r.read++
	} else if r.read != r.hold.Files {
		if _, err = d.find(r.hold.UUID); err == nil {
			err = d.manifests.of(r.hold).fail(errDamaged)
		}
	}
	return err
}

// merge calls visit on each inode number of two manifests. A file that one of
// them lacks has no record.
func (d *Driver) merge(older, newer side, visit func(was, is held) error) error {
	a, b := &reader{held: held{side: older}}, &reader{held: held{side: newer}}
	for _, r := range []*reader{a, b} {
		pull, stop := iter.Pull2(d.manifests.of(r.hold).files(0))
		defer stop()
		r.pull = pull
		if err := d.next(r); err != nil {
			return err
		}
	}
	for a.record != nil || b.record != nil {
		var was, is held
		var err error
		switch {
		case b.record == nil || a.record != nil && a.Ino < b.Ino:
			was = a.held
			err = d.next(a)
		case a.record == nil || b.Ino < a.Ino:
			is = b.held
			err = d.next(b)
		default:
			was, is = a.held, b.held
			err = errors.Join(d.next(a), d.next(b))
		}
		if err == nil {
			err = visit(was, is)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Driver) compare(ctx context.Context, older, newer side, emit driver.Emit) error {
	var mu sync.Mutex
	batch := driver.NewBatch(ctx, emit)
	add := func(f driver.File) error {
		mu.Lock()
		defer mu.Unlock()
		return batch.Add(f)
	}
	addIfChanged := func(was, is held, same bool) error {
		if was.record != nil && same == is.IsRegular() && reflect.DeepEqual(&was.Attr, &is.Attr) && slices.Equal(was.links, is.links) {
			return nil
		}
		return add(driver.File{Attr: is.Attr, Links: is.links, SameContents: same})
	}
	written, err := writtenBetween(ctx, older, newer)
	if err != nil {
		return err
	}
	timed := !older.hold.Summed && !newer.hold.Summed
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	err = d.merge(older, newer, func(was, is held) error {
		d.steps.Add(1)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case is.record == nil:
			return add(driver.Deleted(was.Ino))
		case was.record == nil || !is.IsRegular() || was.Size != is.Size || was.Mtime != is.Mtime:
			return addIfChanged(was, is, false)
		case is.Size > 0 && older.hold.Summed && newer.hold.Summed:
			return addIfChanged(was, is, d.sameSum(was, is))
		case is.Size == 0 || timed && untouched(was, is) && !written[is.inode]:
			return addIfChanged(was, is, true)
		}
		group.Go(func() error { return addIfChanged(was, is, d.sameBytes(ctx, was, is)) })
		return nil
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	return batch.Flush()
}

// untouched trusts times only of an inode that had long been still when the older
// snapshot was taken, which was no earlier than its newest ctime.
func untouched(was, is held) bool {
	return was.inode == is.inode && was.birth == is.birth && was.Ctime == is.Ctime &&
		was.Ctime.Time().Before(was.hold.NewestCtime.Add(-driver.DoubtTime))
}

// ofOneSubvolume reports whether both are read-only btrfs snapshots of the same tree.
func ofOneSubvolume(a, b side) bool {
	return a.hold.Age.FileSystem != "" && a.hold.Age.FileSystem == b.hold.Age.FileSystem
}

// writtenBetween returns the inodes that btrfs says were written to after the older snapshot. It takes
// snapshots in the middle of a write, which sets the ctime only at its start, however long it lasts.
func writtenBetween(ctx context.Context, older, newer side) (map[uint64]bool, error) {
	if !ofOneSubvolume(older, newer) {
		return nil, nil
	}
	written, err := btrfs.WrittenSince(ctx, newer.top.dir, older.hold.Age.Transaction)
	if errors.Is(err, fs.ErrPermission) { // Without root, driver.DoubtTime must do.
		return nil, nil
	}
	return written, err
}

// sameSum compares two files' checksums. Any failure is a difference.
func (d *Driver) sameSum(a, b held) bool {
	x, _ := d.manifests.of(a.hold).fileSum(a.Ino)
	y, _ := d.manifests.of(b.hold).fileSum(b.Ino)
	return isChecksum(x) && bytes.Equal(x, y)
}

// sameBytes compares two files of one size. Any failure is a difference.
func (d *Driver) sameBytes(ctx context.Context, a, b held) bool {
	var files [2]*os.File
	var readers [2]*blockReader
	c := &b.top.calls
	for i, r := range []held{a, b} {
		path, err := d.manifests.of(r.hold).path(r.links[0], maxCompareDepth)
		if err != nil || r.top == nil || d.checkSummed(r.hold, path, r.record) != nil {
			return false
		}
		reader, err := get(c, func() (reader driver.Reader, err error) {
			files[i], reader, err = d.openRecorded(r.hold, r.top, path, r.record)
			return reader, err
		})
		if err != nil {
			return false
		}
		readers[i] = c.blocksOf(reader)
		defer readers[i].close()
	}
	if ofOneSubvolume(a.side, b.side) && a.inode == b.inode && !a.hold.Summed && !b.hold.Summed {
		shared, err := get(c, func() (bool, error) { return btrfs.ShareAll(files[0], files[1], a.inode), nil })
		if shared || err != nil {
			return shared && sameRead(readers, 0, 0) // Even an empty read fails if a file has been edited.
		}
	}
	holes := -512 * (a.Blocks + b.Blocks) // a lower bound on the bytes read that weren't stored
	for at, n := int64(0), int64(0); ; at += n {
		next := min(c.nextData(files[0], at, a.Size), c.nextData(files[1], at, a.Size))
		if next == a.Size {
			return true
		} else if next > at { // Both have a hole.
			at, n = next, 0
		}
		n = min(max(2*n, block.Size), maxCompareRead, a.Size-at)
		if holes += n; holes > maxCompareZeros || ctx.Err() != nil || !sameRead(readers, at, n) {
			return false
		}
		d.steps.Add(1)
	}
}

func sameRead(readers [2]*blockReader, offset, length int64) bool {
	x, errX := readers[0].read(offset, length)
	y, errY := readers[1].read(offset, length)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}

// Steps implements driver.Driver.
func (d *Driver) Steps() int64 { return d.steps.Load() }
