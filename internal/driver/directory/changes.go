package directory

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"reflect"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/driver"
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

// reader goes through a manifest, and fails unless it has all the files.
type reader struct {
	file // with no record at the end
	hold *hold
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

// compare merges two manifests.
func (d *Driver) compare(ctx context.Context, older, newer *hold, emit driver.Emit) error {
	a, b := &reader{hold: older}, &reader{hold: newer}
	for _, r := range []*reader{a, b} {
		pull, stop := iter.Pull2(d.manifest(r.hold.UUID).files(0))
		defer stop()
		r.pull = pull
		if err := d.next(r); err != nil {
			return err
		}
	}
	batch := driver.NewBatch(ctx, emit)
	for a.record != nil || b.record != nil {
		inOlder := a.record != nil && (b.record == nil || a.Ino <= b.Ino)
		inNewer := b.record != nil && (a.record == nil || b.Ino <= a.Ino)
		err := ctx.Err()
		switch {
		case err != nil:
		case !inNewer:
			err = batch.Add(driver.Deleted(a.Ino))
		case !inOlder:
			err = batch.Add(driver.File{Attr: b.Attr, Links: b.links})
		default:
			same := b.IsRegular() && d.sameContents(ctx, a, b)
			if same != b.IsRegular() || !reflect.DeepEqual(&a.Attr, &b.Attr) || !reflect.DeepEqual(a.links, b.links) {
				err = batch.Add(driver.File{Attr: b.Attr, Links: b.links, SameContents: same})
			}
		}
		if inOlder && err == nil {
			err = d.next(a)
		}
		if inNewer && err == nil {
			err = d.next(b)
		}
		if err != nil {
			return err
		}
	}
	return batch.Flush()
}

// sameContents trusts times only of an inode that had long been still when the
// older snapshot was taken, which was no earlier than its newest ctime. Other
// files that may be the same are read.
func (d *Driver) sameContents(ctx context.Context, a, b *reader) bool {
	if a.Size != b.Size || a.Mtime != b.Mtime {
		return false
	}
	if a.Size == 0 || a.inode == b.inode && a.birth == b.birth && a.Ctime == b.Ctime && a.Ctime.Time().Before(a.hold.NewestCtime.Add(-doubtTime)) {
		return true
	}
	var files [2]driver.Reader
	for i, r := range []*reader{a, b} {
		path, err := d.manifest(r.hold.UUID).path(r.links[0])
		if err == nil {
			files[i], err = r.hold.open(path, r.record)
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
