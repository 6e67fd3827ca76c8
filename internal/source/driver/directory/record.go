package directory

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
)

const (
	batchBytes = 4 << 20
	// The ticks of file systems' clocks, for those with and without nanoseconds.
	fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second
)

// recorder writes a manifest, and gives files their inode numbers.
type recorder struct {
	next, previous manifest
	batch          *pebble.Batch
	lastIno        tree.Ino
	files          int64
}

// record walks h's snapshot, and returns the last inode number given out once
// the manifest is durable.
func (d *Driver) record(ctx context.Context, h *hold, previous uuid.UUID) (tree.Ino, error) {
	batch := d.db.NewIndexedBatch()
	defer batch.Close()
	w := &recorder{next: manifest{d.db, batch, h.UUID}, previous: d.manifest(previous), batch: batch, lastIno: d.current().LastIno}
	var seen tree.Digest
	err := walk(ctx, string(h.Path), func(l tree.Link, r *record) error {
		if l.Parent == 0 {
			h.TopInode, h.TopCtime = r.inode, r.Ctime
		}
		if r.Ctime.Time().After(h.NewestCtime) {
			h.NewestCtime = r.Ctime.Time()
		}
		seen = seen.Add(mark(l, r))
		return w.add(l, r)
	})
	if err == nil && h.NewestCtime.After(h.Taken.Add(-coarseTick)) {
		err = settle(ctx, h, seen)
	}
	if err != nil {
		return 0, fmt.Errorf("walk %q: %w", h.Path, err)
	}
	if h.Files = w.files; h.NewestCtime.After(h.Taken) {
		h.NewestCtime = h.Taken
	}
	// The log entry makes the commit sync even if the batch has just been emptied.
	return w.lastIno, errors.Join(batch.LogData(nil, nil), batch.Commit(pebble.Sync))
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
