package disk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"farsnap/internal/model/block"
)

// A label is on the same disk as its frames, so each disk is whole by itself.

// Label is Disk.Label. Frames whose disk can't label them move to the one with the most of its share left.
func (s *Set) Label(claim Claim, ids []block.ID, terms Terms) (missing []block.ID, err error) {
	if len(s.bays) == 1 {
		return s.bays[0].label(claim, ids, terms)
	}
	missing = slices.Clone(ids)
	// A block that is on two disks mustn't be labelled on both, so the first round is for those that have the label.
	for _, onlyLabelled := range []bool{true, false} {
		for _, b := range s.bays {
			share := b.those(missing)
			if onlyLabelled && len(share) > 0 {
				all := share
				share, _ = ask(b, forReads, func(d *Disk) ([]block.ID, error) { return d.withLabel(claim, all), nil })
			}
			if len(share) == 0 {
				continue
			}
			lacking, err := b.label(claim, share, terms)
			if err != nil {
				if lacking, err = s.labelElsewhere(b, claim, share, terms, err); err != nil {
					return nil, err
				}
			}
			missing = without(missing, without(slices.Clone(share), lacking))
		}
	}
	return missing, nil
}

func (b *bay) label(claim Claim, ids []block.ID, terms Terms) (missing []block.ID, err error) {
	ids = slices.Clone(ids)
	return ask(b, forWrites, func(d *Disk) ([]block.ID, error) { return d.Label(claim, ids, terms) })
}

// readLabel returns nil if the label has gone.
func (b *bay) readLabel(name string) (*label, error) {
	return ask(b, forReads, func(d *Disk) (l *label, err error) {
		err = d.view(func(x *index) error { l = x.label(name); return nil })
		return l, err
	})
}

// without changes ids.
func without(ids, unwanted []block.ID) []block.ID {
	set := make(map[block.ID]bool, len(unwanted))
	for _, id := range unwanted {
		set[id] = true
	}
	return slices.DeleteFunc(ids, func(id block.ID) bool { return set[id] })
}

// labelElsewhere returns the refusal if no other disk would do better.
func (s *Set) labelElsewhere(from *bay, claim Claim, ids []block.ID, terms Terms, refusal error) (missing []block.ID, err error) {
	var most int64
	for _, id := range ids {
		most += (evacuatedCost(uint32(block.HeaderSize+id.Len())) + labelFactor*labelRowSize)
	}
	var to *bay
	for _, b := range s.bays {
		if b != from && b.state.Load().writeFailure() == nil {
			if room, _ := ask(b, forWrites, func(d *Disk) (int64, error) { return d.roomFor(claim, terms) }); room > most {
				to, most = b, room
			}
		}
	}
	if to == nil {
		return nil, refusal
	}
	if err := s.copyToBay(to, ids); err != nil {
		return nil, err
	}
	missing, err = to.label(claim, ids, terms)
	if err == nil {
		s.Remove(without(slices.Clone(ids), missing))
	}
	return missing, err
}

func (s *Set) copyToBay(to *bay, ids []block.ID) (err error) {
	for len(ids) > 0 && err == nil {
		var some []block.ID
		some, ids = block.Cut(ids, maxBatchBytes)
		_, err = ask(to, forWrites, func(d *Disk) (any, error) { return nil, s.copyTo(d, some) })
	}
	return err
}

func (s *Set) copyTo(d *Disk, ids []block.ID) (err error) {
	results := make(chan error, len(ids))
	for _, id := range ids {
		if frame, use, ok := s.Get(id); ok {
			d.Put(frame, use.Job, Bulk, func(err error) { results <- err })
		} else {
			results <- nil
		}
	}
	for range ids {
		err = cmp.Or(err, <-results)
	}
	return err
}

// Unlabelled returns those of the blocks that aren't here under a claim's label.
func (s *Set) Unlabelled(claim Claim, ids []block.ID) []block.ID {
	ids = slices.Clone(ids)
	for _, b := range s.bays {
		share := b.those(ids)
		labelled, _ := ask(b, forReads, func(d *Disk) ([]block.ID, error) {
			return slices.DeleteFunc(d.withLabel(claim, share), func(id block.ID) bool { _, has := d.Has(id); return !has }), nil
		})
		ids = without(ids, labelled)
	}
	return ids
}

// Claims is Disk.Claims.
func (s *Set) Claims() map[Claim]int {
	counts := map[Claim]int{}
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			d.claims.addCounts(counts)
		}
	}
	return counts
}

// HasClaims reports whether Claims would return any.
func (s *Set) HasClaims() bool {
	return slices.ContainsFunc(s.bays, func(b *bay) bool { d := b.disk(forReads); return d != nil && d.claims.fileBytes.Load() > 0 })
}

// ShareSpent is Disk.ShareSpent.
func (s *Set) ShareSpent() bool {
	return !slices.ContainsFunc(s.bays, func(b *bay) bool { d := b.disk(forReads); return d != nil && !d.ShareSpent() })
}

// LabelsUnread is Disk.LabelsUnread.
func (s *Set) LabelsUnread() error { return s.firstDoubt((*Disk).LabelsUnread) }

// firstDoubt says why a disk is out of use, or what doubt finds in one that isn't.
func (s *Set) firstDoubt(doubt func(*Disk) error) error {
	for _, b := range s.bays {
		if st := b.state.Load(); st.fit == unfit {
			return fmt.Errorf("%w; mend or replace it, or take it out of node.store.dirs and restart the store", b.blame(st.why))
		} else if err := doubt(st.disk); err != nil {
			return err
		}
	}
	return nil
}

// Labelled gives fn the blocks of a claim, present or not, until it fails. It skips that
// many labels, which stay in the order of their making until Stats.Doubts rises, or Trim or Free takes some off.
func (s *Set) Labelled(claim Claim, skip int, fn func([]block.ID) error) error {
	return s.Trim(claim, skip, func(ids []block.ID) ([]block.ID, error) { return nil, fn(ids) })
}

// Trim is Labelled, and takes the claim off the blocks that fn returns. Their frames stay
// as hydrated ones, which other pins may be reading. One disk's failure doesn't stop the others' turns.
func (s *Set) Trim(claim Claim, skip int, fn func([]block.ID) (surplus []block.ID, _ error)) (failure error) {
	files := s.labelsOf(claim)
	for _, f := range files[min(skip, len(files)):] {
		l, err := f.bay.readLabel(f.name)
		if err == nil && l != nil {
			surplus, stop := fn(l.ids())
			if stop != nil {
				return stop
			} else if len(surplus) > 0 {
				_, err = ask(f.bay, forWrites, func(d *Disk) (any, error) { return nil, d.unlabel(l, surplus) })
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// Free takes a claim off the versions that appeared after a snapshot, or with 0 off all, and tells freed which. It reads
// only the labels that have some. That they are unneeded must have been learnt after the moment that it is given.
func (s *Set) Free(claim Claim, after uint64, judged Moment, freed func([]block.ID)) (failure error) {
	for _, f := range s.labelsOf(claim) {
		if after > 0 && f.newest <= after {
			continue
		}
		l, err := f.bay.readLabel(f.name)
		if err == nil && l != nil {
			unneeded := slices.DeleteFunc(l.ids(), func(id block.ID) bool { return after > 0 && id.Stub.Version.Number <= after })
			if _, err = ask(f.bay, forWrites, func(d *Disk) (any, error) { return nil, d.release(l, unneeded, judged) }); err == nil {
				freed(unneeded)
			}
		}
		if errors.Is(err, ErrAskedAgain) {
			return cmp.Or(failure, err)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

type labelOn struct {
	labelFile
	bay *bay
}

// labelsOf returns a claim's labels in the order of their making.
func (s *Set) labelsOf(claim Claim) (files []labelOn) {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			for _, f := range d.claims.list(claim) {
				files = append(files, labelOn{f, b})
			}
		}
	}
	slices.SortFunc(files, func(a, b labelOn) int { return cmp.Compare(a.serial, b.serial) })
	return files
}
