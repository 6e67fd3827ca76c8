package disk

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/model/block"
)

// groupedFile is empty. Without it, the directory may have blocks that were placed before there were groups.
const groupedFile = "grouped"

// markUngrouped comes before the first write.
func (d *Disk) markUngrouped() {
	if d.index.misgrouped {
		_ = d.opts.FS.Remove(d.path(groupedFile)) // Or a restart ends the move, and searches find the rest.
	} else if _, err := d.opts.FS.Stat(d.path(groupedFile)); err == nil {
		return
	}
	d.space.regrouping.Store(true)
	for _, seg := range d.space.all() {
		seg.ungrouped = true
	}
	d.endRegrouping()
}

// nextUngrouped returns the oldest segment that Regroup has yet to see, if any.
func (s *space) nextUngrouped() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.segments, func(seg *segment) bool { return seg.ungrouped }); i >= 0 {
		return s.segments[i]
	}
	return nil
}

func (d *Disk) endRegrouping() {
	if d.space.nextUngrouped() == nil {
		_ = d.writeFile(groupedFile, nil) // Or the next start goes through the segments again.
		d.space.regrouping.Store(false)
	}
}

// Sender gives blocks to other stores, and returns those that this one no longer needs.
type Sender func(ids []block.ID, evacuated bool) (sent []block.ID, _ error)

// regroupLabelled comes last, since those frames stay until their labels follow, and so free no room.
func (d *Disk) regroupLabelled(send Sender) (err error) {
	if d.labelledToSend == nil {
		d.labelledToSend = d.pages(claimPrefix)
	}
	if len(d.labelledUnsent) == 0 {
		if d.labelledUnsent, err = d.labelledToSend(); err != nil {
			return err
		} else if len(d.labelledUnsent) == 0 {
			d.endRegrouping()
			return nil
		}
	}
	if _, err = send(d.labelledUnsent, true); err == nil {
		d.labelledUnsent = nil
	}
	return err
}

// regroup takes one step of Set.Regroup.
func (d *Disk) regroup(send Sender) error {
	d.regroupMu.Lock()
	defer d.regroupMu.Unlock()
	seg := d.space.nextUngrouped()
	if d.indexing.Load() {
		return ErrIndexing
	} else if seg == nil {
		return d.regroupLabelled(send)
	}
	if w := d.space.writerOf(seg); w != nil {
		w.seal(seg)
	}
	rows, _, err := d.rows(seg)
	if transient(err) {
		return err
	}
	var ids []block.ID
	for _, r := range rows {
		if _, has := d.Has(r.id); has { // Eviction may be moving it to another segment.
			ids = append(ids, r.id)
		}
	}
	var hydrated []block.ID
	for i, isLabelled := range d.whichLabelled(ids) {
		if !isLabelled {
			hydrated = append(hydrated, ids[i])
		}
	}
	sent, err := send(hydrated, false)
	if gone := len(d.Remove(sent)); gone > len(rows)/4 || gone > 0 && err == nil {
		if failure := d.empty(seg, false); !errors.Is(failure, errUnreadable) {
			err = cmp.Or(err, failure)
		}
	}
	d.space.mu.Lock()
	defer d.space.mu.Unlock()
	seg.ungrouped = err != nil
	return err
}

// Grouped reports whether Regroup has seen every block that was placed before there were groups.
func (s *Set) Grouped() bool { return !slices.ContainsFunc(s.bays, (*bay).regrouping) }

func (b *bay) regrouping() bool {
	d := b.disk(forReads)
	return d != nil && d.space.regrouping.Load()
}

// Regroup gives send the next blocks of each disk, at once, and drops those that it returns
// unless they are evacuated. If send fails, it will get the others again.
func (s *Set) Regroup(send Sender) error {
	var disks errgroup.Group
	for _, b := range s.bays {
		if b.regrouping() {
			disks.Go(func() error {
				_, err := ask(b, forWrites, func(d *Disk) (any, error) { return nil, d.regroup(send) })
				return err
			})
		}
	}
	return disks.Wait()
}
