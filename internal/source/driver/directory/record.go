package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	batchBytes = 4 << 20
	// The ticks of file systems' clocks, for those with and without nanoseconds.
	fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second
)

// recorder writes a manifest, and gives files their inode numbers.
type recorder struct {
	next, previous manifest
	listing        driver.Listing // if set, it has the numbers
	batch          *pebble.Batch
	lastIno        tree.Ino
	files          int64
}

// findings is what a walk learnt besides the manifest.
type findings struct {
	lastIno tree.Ino
	written time.Time   // the last change to the snapshot, leaving out a copy's renaming
	digest  tree.Digest // of the names, numbers, sizes, times and checksums
}

// record walks h's snapshot, and returns once the manifest is durable. Inode numbers
// come from the listing if there is one, and else from the previous hold.
func (d *Driver) record(ctx context.Context, h *hold, previous *hold, listing driver.Listing) (found findings, err error) {
	if _, err := statTop(string(h.Path)); err != nil {
		return found, err
	}
	kind, err := kindOf(string(h.Path))
	if err != nil {
		return found, err
	}
	if err := awaitWrites(string(h.Path)); err != nil {
		return found, err
	}
	batch := d.db.NewIndexedBatch()
	defer batch.Close()
	w := &recorder{next: manifest{d.db, batch, h.Manifest}, previous: d.manifest(previous), listing: listing, batch: batch, lastIno: d.current().LastIno}
	var seen tree.Digest
	var top record
	err = walk(ctx, string(h.Path), func(l tree.Link, r *record) error {
		written := r.Ctime.Time()
		if l.Parent == 0 {
			top = *r
			if kind == plainCopy && r.birth != 0 {
				written = time.Unix(0, r.birth)
			}
		}
		if kind == plainCopy && listing == nil {
			if err := checkFinished(string(h.Path), &top, l, r); err != nil {
				return err
			}
		}
		h.NewestCtime, found.written = later(h.NewestCtime, r.Ctime.Time()), later(found.written, written)
		seen = seen.Add(mark(l, r))
		err := w.add(l, r)
		found.digest = found.digest.Add(tree.DigestOf(be.AppendUint64(be.AppendUint64(nil, uint64(l.Parent)), uint64(r.Ino)), []byte(l.Name)))
		return err
	})
	h.TopInode, h.TopCtime, h.Files, h.Summed = top.inode, top.Ctime, w.files, kind != snapshot
	if err == nil && listing == nil && h.NewestCtime.After(h.Taken.Add(-coarseTick)) {
		err = settle(ctx, h, seen)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	var contents tree.Digest
	if err == nil && h.Summed {
		contents, err = d.sumAll(ctx, h)
	}
	if err != nil {
		return found, fmt.Errorf("walk %q: %w", h.Path, err)
	}
	if h.NewestCtime.After(h.Taken) {
		h.NewestCtime = h.Taken
	}
	if found.written.After(h.Taken) {
		found.written = h.Taken
	}
	found.lastIno, found.digest = w.lastIno, found.digest.Add(seen).Add(contents)
	return found, d.db.LogData(nil, pebble.Sync)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func mark(l tree.Link, r *record) tree.Digest {
	return tree.DigestOf([]byte(l.Name), be.AppendUint32(be.AppendUint64(be.AppendUint64(be.AppendUint64(nil, r.inode), uint64(r.Size)), uint64(r.Ctime.Sec)), r.Ctime.Nsec))
}

// settle walks a freshly written tree again, a tick later. That shows a copy still
// being made, and from then on any write must change a ctime.
func settle(ctx context.Context, h *hold, seen tree.Digest) error {
	if h.NewestCtime.Nanosecond() == 0 {
		monitor.Sleep(ctx, coarseTick)
	} else {
		monitor.Sleep(ctx, fineTick)
	}
	err := walk(ctx, string(h.Path), func(l tree.Link, r *record) error {
		seen, r.Ino = seen.Sub(mark(l, r)), tree.Root
		return nil
	})
	if err == nil && seen != (tree.Digest{}) {
		err = errChanging
	}
	return err
}

func (w *recorder) add(l tree.Link, r *record) error {
	var first *record
	var err error
	if !r.IsDir() && r.Nlink > 1 {
		if first, err = w.next.lookup(byInode, r.inode, ""); err != nil {
			return err
		}
	}
	if first != nil && first.Mode == r.Mode && first.Ctime == r.Ctime && first.birth == r.birth {
		r.Ino = first.Ino // a hard link
	} else if r.Ino, err = w.number(l, r); err == nil {
		w.files++
		err = errors.Join(w.batch.Set(w.next.key(byIno, uint64(r.Ino), ""), r.encode(), nil), w.index(byInode, r.inode, "", r.Ino))
	}
	err = errors.Join(err, w.batch.Set(w.next.linkKey(r.Ino, l), nil, nil), w.index(byName, uint64(l.Parent), l.Name, r.Ino))
	if err == nil && w.batch.Len() > batchBytes {
		err = w.batch.Commit(pebble.NoSync)
		w.batch.Reset()
	}
	return err
}

func (w *recorder) index(kind byte, number uint64, name string, ino tree.Ino) error {
	return w.batch.Set(w.next.key(kind, number, name), be.AppendUint64(nil, uint64(ino)), nil)
}

// number returns the inode number that the file had in the previous snapshot:
// the same inode's, which follows renames, or failing that the same name's, which
// suits copies. A wrong guess only makes for a longer diff.
func (w *recorder) number(l tree.Link, r *record) (tree.Ino, error) {
	if l.Parent == 0 {
		return tree.Root, nil
	}
	if w.listing != nil {
		e, err := w.listing.Lookup(l.Parent, l.Name)
		if errors.Is(err, fs.ErrNotExist) {
			return 0, errChanging
		}
		// A copy's block counts change at writeback.
		r.Blocks, w.lastIno = e.Blocks, max(w.lastIno, e.Ino)
		return e.Ino, err
	}
	was, err := w.previous.lookup(byInode, r.inode, "")
	if err == nil && (was == nil || was.birth != r.birth) {
		was, err = w.previous.lookup(byName, uint64(l.Parent), l.Name)
	}
	if err != nil {
		return 0, err
	}
	if was != nil && was.Mode&unix.S_IFMT == r.Mode&unix.S_IFMT {
		if taken, err := w.next.lookup(byIno, uint64(was.Ino), ""); taken == nil || err != nil {
			return was.Ino, err
		}
	}
	w.lastIno++
	return w.lastIno, nil
}
