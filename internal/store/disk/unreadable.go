package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

// A read that fails may work later, so it costs nothing that is on the disk. The frame stays
// listed, the segment or label is indexed when it can be, and neither is deleted meanwhile.

// longestRetry is the most time between two attempts on a disk that keeps failing.
const longestRetry = 30 * time.Second

var errUnreadable = errors.New("something that has to stay can't be read just now")

// unreadable is the first frame that failed since the last such was readable or replaced.
type unreadable struct {
	id  block.ID
	err error
}

// proves reports whether a read's error shows that the data isn't there. A missing file does
// only while the rest of the directory is in place, which it isn't after an unmount.
func (d *Disk) proves(err error) bool {
	if errors.Is(err, fs.ErrNotExist) {
		_, err := d.opts.FS.Stat(d.path(formatFile))
		return err == nil
	}
	return errors.Is(err, block.ErrDamaged) || errors.Is(err, io.EOF)
}

func (d *Disk) noteUnreadable(seg *segment, id block.ID, err error) {
	if d.unreadable.CompareAndSwap(nil, &unreadable{id, err}) && !transient(err) {
		d.noteDamage(seg.name(), err)
	}
}

// unread says why the index may lack some frames or labels, if it may.
func (d *Disk) unread() error {
	_, err := d.space.unread()
	return cmp.Or(d.LabelsUnread(), err)
}

// LabelsUnread says why Claims may lack some labels, if it may.
func (d *Disk) LabelsUnread() error {
	if err := d.claims.unread.Load(); err != nil {
		return *err
	}
	return nil
}

func (d *Disk) retryReads() {
	var due time.Time
	for rest := surveyInterval; monitor.Sleep(d.ctx, surveyInterval); {
		if d.dangling.Load() > 0 {
			d.dropDangling()
		}
		if time.Now().Before(due) && !d.indexing.Load() {
			continue
		}
		if u := d.unreadable.Load(); u != nil {
			_, _, sound := d.Get(u.id)
			if _, listed := d.Has(u.id); sound || !listed {
				d.unreadable.Store(nil)
				d.doubts.Add(1) // Repair has passed over what it couldn't read.
			}
		}
		if d.unread() == nil {
			rest = surveyInterval
			continue
		}
		d.indexUnread()
		rest = min(2*rest, longestRetry)
		due = time.Now().Add(rest)
	}
}

// indexLateLocked adds a segment to the index that is in use. The caller holds labelMu.
func (d *Disk) indexLateLocked(seg *segment) {
	if w := d.space.writerOf(seg); w != nil {
		w.seal(seg)
	}
	_ = d.view(func(x *index) error {
		if d.space.segment(seg.salt) != nil && d.space.whyUnread(seg) != nil {
			d.indexSegment(x, seg)
		}
		return nil
	})
}

func (d *Disk) indexUnread() {
	segments, _ := d.space.unread()
	for _, seg := range slices.Backward(segments) { // The newest are the likeliest to be read.
		if d.ctx.Err() != nil {
			return
		}
		d.labelMu.Lock()
		d.indexLateLocked(seg)
		d.labelMu.Unlock()
	}
	d.labelMu.Lock()
	defer d.labelMu.Unlock()
	_ = d.view(func(x *index) error { // A broken index is rebuilt, which does the same.
		left, _ := d.space.unread()
		d.indexing.Store(slices.ContainsFunc(left, func(seg *segment) bool { return errors.Is(d.space.whyUnread(seg), ErrIndexing) }))
		if d.claims.unread.Load() != nil {
			d.indexLabelFiles(x)
		}
		return nil
	})
	if d.unread() == nil {
		d.doubts.Add(1)   // Repair has yet to see those labels.
		d.dangling.Add(1) // Only now is it known which echoes have no basis.
	}
}

// mayHaveLabelled reports whether a labelled frame is in the segment, or could be.
func (d *Disk) mayHaveLabelled(seg *segment) bool {
	_, unread := d.space.unread()
	return d.pages(claimPrefix).each(func(ids []block.ID) error {
		for _, id := range ids {
			if at, _, ok := d.locate(id); ok && at.salt == seg.salt || !ok && unread != nil {
				return errUnreadable
			}
		}
		return nil
	}) != nil
}
