package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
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
	for rest := surveyInterval; monitor.Sleep(d.ctx, rest); {
		if u := d.unreadable.Load(); u != nil {
			_, _, sound := d.Get(u.id)
			if _, listed := d.Has(u.id); sound || !listed {
				d.unreadable.Store(nil)
			}
		}
		if d.unread() == nil {
			rest = surveyInterval
			continue
		}
		d.indexUnread()
		rest = min(2*rest, longestRetry)
	}
}

func (d *Disk) indexUnread() {
	d.keepMu.Lock()
	defer d.keepMu.Unlock()
	_ = d.view(func(x *index) error { // A broken index is rebuilt, which does the same.
		segments, _ := d.space.unread()
		for _, seg := range segments {
			d.indexSegment(x, seg)
		}
		if d.claims.unread.Load() != nil {
			d.indexLabelFiles(x)
		}
		return nil
	})
	if d.unread() == nil {
		d.doubts.Add(1) // Repair has yet to see those labels.
	}
}

// mayHaveKept reports whether a labelled frame is in the segment, or could be.
func (d *Disk) mayHaveKept(seg *segment) bool {
	_, unread := d.space.unread()
	return d.WalkKept(func(ids []block.ID) error {
		for _, id := range ids {
			if at, _, ok := d.locate(id); ok && at.salt == seg.salt || !ok && unread != nil {
				return errUnreadable
			}
		}
		return nil
	}) != nil
}
