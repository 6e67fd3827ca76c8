package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"farsnap/internal/source/driver"
)

const (
	// doubtTime is how long after a write set a file's ctime its bytes may still be
	// changing, as seen by snapshots.
	doubtTime    = 10 * time.Minute
	compareBytes = 256 << 10
)

// Scan implements driver.Driver.
func (d *Driver) Scan(ctx context.Context, id uuid.UUID, emit driver.Emit) error {
	h, err := d.intact(id)
	if err != nil {
		return err
	}
	return d.compare(ctx, &hold{}, h, emit)
}

// Changes implements driver.Driver.
func (d *Driver) Changes(ctx context.Context, older, newer uuid.UUID, emit driver.Emit) error {
	a, err := d.intact(older)
	if err != nil {
		return err
	}
	b, err := d.intact(newer)
	if err != nil {
		return err
	}
	return d.compare(ctx, a, b, emit)
}

// held is a file of a held snapshot.
type held struct {
	file
	hold *hold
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
			err = fmt.Errorf("%q: %w", r.hold.Path, errDamaged)
		}
	}
	return err
}

// merge calls visit on each inode number of two manifests. A file that one of
// them lacks has no record.
func (d *Driver) merge(older, newer *hold, visit func(was, is held) error) error {
	a, b := &reader{held: held{hold: older}}, &reader{held: held{hold: newer}}
	for _, r := range []*reader{a, b} {
		pull, stop := iter.Pull2(d.manifest(r.hold).files(0))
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

func (d *Driver) compare(ctx context.Context, older, newer *hold, emit driver.Emit) error {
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	err := d.merge(older, newer, func(was, is held) error {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case is.record == nil:
			return add(driver.Deleted(was.Ino))
		case was.record == nil || !is.IsRegular() || was.Size != is.Size || was.Mtime != is.Mtime:
			return addIfChanged(was, is, false)
		case is.Size > 0 && older.Summed && newer.Summed:
			return addIfChanged(was, is, d.sameSum(was, is))
		case is.Size == 0 || !older.Summed && !newer.Summed && untouched(was, is):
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
		was.Ctime.Time().Before(was.hold.NewestCtime.Add(-doubtTime))
}

// sameSum compares two files' checksums. Any failure is a difference.
func (d *Driver) sameSum(a, b held) bool {
	x, _ := d.manifest(a.hold).fileSum(a.Ino)
	y, _ := d.manifest(b.hold).fileSum(b.Ino)
	return x != nil && bytes.Equal(x, y)
}

// sameBytes reads two files of one size. Any failure is a difference.
func (d *Driver) sameBytes(ctx context.Context, a, b held) bool {
	var files [2]driver.Reader
	for i, r := range []held{a, b} {
		path, err := d.manifest(r.hold).path(r.links[0])
		if err == nil {
			files[i], err = d.open(r.hold, path, r.record)
		}
		if err != nil {
			return false
		}
		defer files[i].Close()
	}
	chunk := min(a.Size, compareBytes)
	x, y := make([]byte, chunk), make([]byte, chunk)
	for offset := int64(0); offset < a.Size; offset += chunk {
		n := min(chunk, a.Size-offset)
		_, errX := files[0].ReadAt(x[:n], offset)
		_, errY := files[1].ReadAt(y[:n], offset)
		if errX != nil || errY != nil || ctx.Err() != nil || !bytes.Equal(x[:n], y[:n]) {
			return false
		}
	}
	return true
}
