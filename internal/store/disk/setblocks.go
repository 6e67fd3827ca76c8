package disk

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
)

// mayHave reports whether the bay's disk has any of a group.
func (b *bay) mayHave(g place.Group) bool {
	d := b.disk(forReads)
	return d != nil && d.digests.Load().of(g).Count > 0
}

// finding is a disk's answer about one block.
type finding struct {
	frame   block.Frame
	buffer  mem.Buffer
	use     Use
	ok, bad bool
}

// find returns the first finding that is ok.
func (s *Set) find(id block.ID, look func(*Disk) finding) (last finding) {
	g := place.GroupOf(id)
	for _, b := range s.bays {
		if b.mayHave(g) {
			f, _ := ask(b, forReads, func(d *Disk) (finding, error) { return look(d), nil })
			if last.bad = last.bad || f.bad; f.ok {
				return f
			}
		}
	}
	return last
}

// Has is Disk.Has.
func (s *Set) Has(id block.ID) (Use, bool) {
	f := s.find(id, func(d *Disk) (f finding) { f.use, f.ok = d.Has(id); return f })
	return f.use, f.ok
}

// Lacks is Disk.Lacks. A disk that is out of use may have any block.
func (s *Set) Lacks(id block.ID) bool {
	g := place.GroupOf(id)
	return !slices.ContainsFunc(s.bays, func(b *bay) bool {
		if d := b.disk(forReads); d != nil && d.unread() == nil && d.digests.Load().of(g).Count == 0 {
			return false
		}
		lacks, _ := ask(b, forReads, func(d *Disk) (bool, error) { return d.Lacks(id), nil })
		return !lacks
	})
}

// Get is Disk.Get.
func (s *Set) Get(id block.ID) (block.Frame, Use, bool) {
	f := s.find(id, func(d *Disk) (f finding) { f.frame, f.use, f.ok = d.Get(id); return f })
	return f.frame, f.use, f.ok
}

// Lend is Disk.Lend. A read that is left behind keeps its buffer.
func (s *Set) Lend(id block.ID, way Way) (mem.Buffer, Use) {
	f := s.find(id, func(d *Disk) finding {
		buffer, use := d.Lend(id, way)
		return finding{buffer: buffer, use: use, ok: buffer != nil}
	})
	return f.buffer, f.use
}

// Check is Disk.Check. A block that may be on a disk which is out of use counts as unreadable.
func (s *Set) Check(id block.ID) (_ block.Frame, bad bool) {
	f := s.find(id, func(d *Disk) finding {
		frame, bad := d.Check(id)
		return finding{frame: frame, ok: frame != nil, bad: bad}
	})
	return f.frame, f.bad || !f.ok && s.firstDoubt(func(*Disk) error { return nil }) != nil
}

// Note is Disk.Note.
func (s *Set) Note(id block.ID, job uint32) Use {
	return s.find(id, func(d *Disk) finding {
		use := d.Note(id, job)
		return finding{use: use, ok: use != Use{}}
	}).use
}

// those returns the blocks that the bay's disk may have.
func (b *bay) those(ids []block.ID) (some []block.ID) {
	for _, id := range ids {
		if b.mayHave(place.GroupOf(id)) {
			some = append(some, id)
		}
	}
	return some
}

// Remove is Disk.Remove.
func (s *Set) Remove(ids []block.ID) (removed []block.ID) {
	for _, b := range s.bays {
		if share := b.those(ids); len(share) > 0 {
			some, _ := ask(b, forWrites, func(d *Disk) ([]block.ID, error) { return d.Remove(share), nil })
			removed = append(removed, some...)
		}
	}
	return removed
}

// first returns the first disk in a block's order that takes writes and is usable, or nil.
func (s *Set) first(id block.ID, usable func(*Disk) bool) (best *Disk) {
	g, bestScore := place.GroupOf(id), uint64(0)
	for _, b := range s.bays {
		if d, score := b.disk(forWrites), g.Score(b.seed); d != nil && score >= bestScore && usable(d) {
			best, bestScore = d, score
		}
	}
	return best
}

// takers passes the untried disks that keep up or, if there is none, all that take writes.
func (s *Set) takers(tried []*Disk) func(*Disk) bool {
	keepsUp := func(d *Disk) bool { return d != nil && d.keepsUp() && !slices.Contains(tried, d) }
	if slices.ContainsFunc(s.bays, func(b *bay) bool { return keepsUp(b.disk(forWrites)) }) {
		return keepsUp
	}
	return func(d *Disk) bool { return d.WriteFailure() == nil && !slices.Contains(tried, d) }
}

// Put is Disk.Put. It evicts nothing while some disk is far from full, and goes on to the next if a write fails.
func (s *Set) Put(frame block.Frame, job uint32, p Priority, done func(error)) {
	s.put(frame, job, p, nil, nil, done)
}

func (s *Set) put(frame block.Frame, job uint32, p Priority, tried []*Disk, failure error, done func(error)) {
	id, sound := frame.ID(), s.takers(tried)
	d := s.first(id, sound)
	if d != nil && len(s.bays) > 1 && !d.space.roomy() {
		d = cmp.Or(s.first(id, func(d *Disk) bool { return sound(d) && d.space.roomy() }), d)
	} else if d == nil && failure == nil {
		d = s.first(id, func(*Disk) bool { return true })
	}
	if d == nil {
		done(cmp.Or(failure, s.WriteFailure(), errStalled))
		return
	}
	d.Put(frame, job, p, func(err error) {
		if err == nil {
			done(nil)
		} else {
			s.put(frame, job, p, append(tried, d), err, done)
		}
	})
}

// PutIfRoom is Put for a frame that another store has, and so is worth no eviction: what went
// might be an only copy. If all disks are full it returns false, and never calls done.
func (s *Set) PutIfRoom(frame block.Frame, job uint32, p Priority, done func(error)) bool {
	return s.putIfRoom(frame, job, p, func(*Disk) int64 { return 0 }, done)
}

// PutMoved is PutIfRoom for a frame that its sender will drop. It may take most of a full
// disk's slack, so that full stores can exchange blocks.
func (s *Set) PutMoved(frame block.Frame, job uint32, p Priority, done func(error)) bool {
	return s.putIfRoom(frame, job, p, func(d *Disk) int64 { return d.space.slack() / 4 * 3 }, done)
}

func (s *Set) putIfRoom(frame block.Frame, job uint32, p Priority, over func(*Disk) int64, done func(error)) bool {
	if err := s.WriteFailure(); err != nil { // That passes, so it mustn't be taken for a full disk.
		done(err)
		return true
	}
	sound := s.takers(nil)
	d := s.first(frame.ID(), func(d *Disk) bool {
		return sound(d) && d.space.hasSpare(saltSize+int64(len(frame))-over(d))
	})
	return d != nil && !slices.ContainsFunc(s.bays, (*bay).needsAllLent) && d.putIfRoom(frame, job, p, over(d), done)
}

// needsAllLent reports whether the disk is over its part, and would soon evict if the others took more.
func (b *bay) needsAllLent() bool {
	d := b.disk(forWrites)
	if d == nil || !d.borrows() {
		return false
	}
	used, _ := d.space.figures()
	return used > d.opts.Capacity && used+4*d.space.segmentSize > d.opts.Capacity+d.opts.lent()
}

// Replace stores a frame in place of one that passes its checksum but has the wrong
// bytes, evacuated or not. It returns once the new one is synced.
func (s *Set) Replace(frame block.Frame) (err error) {
	found := false
	for _, b := range s.bays {
		if b.mayHave(place.GroupOf(frame.ID())) {
			had, failure := ask(b, forWrites, func(d *Disk) (bool, error) {
				if _, has := d.Has(frame.ID()); !has {
					return false, nil
				}
				return true, d.Replace(frame)
			})
			found, err = found || had, errors.Join(err, failure)
		}
	}
	if found || err != nil {
		return err
	}
	written := make(chan error, 1)
	s.Put(frame, 0, Bulk, func(err error) { written <- err })
	return <-written
}

// Thin is Disk.Thin, for one disk after another.
func (s *Set) Thin(bytes int64, busy func() bool, spare func([]block.ID) []block.ID) (enough bool, err error) {
	if slices.ContainsFunc(s.bays, (*bay).needsAllLent) { // The others' room is spoken for.
		return false, nil
	}
	for i, from := 0, int(s.thinning.Load()); i < len(s.bays) && !enough && err == nil; i++ {
		at := (from + i) % len(s.bays)
		if s.thinning.Store(int64(at)); s.bays[at].state.Load().writeFailure() == nil || s.WriteFailure() != nil {
			enough, err = ask(s.bays[at], forWrites, func(d *Disk) (bool, error) { return d.Thin(bytes, busy, spare) })
		}
	}
	return enough, err
}

// list merges the lists of the disks that are in use, and that have any of the groups if some are given.
func (s *Set) list(of func(*Disk) pager, groups ...place.Group) pager {
	var lists []pager
	for _, b := range s.bays {
		if listed := b.disk(forReads); listed != nil && (len(groups) == 0 || slices.ContainsFunc(groups, b.mayHave)) {
			next := of(listed)
			lists = append(lists, func() ([]block.ID, error) {
				return ask(b, forReads, func(d *Disk) ([]block.ID, error) {
					if d != listed {
						return nil, errReplaced
					}
					return next()
				})
			})
		}
	}
	return merge(lists)
}

// Walk gives fn the IDs of all blocks in order, a page at a time, until it
// fails. Blocks that come or go meanwhile may be left out. If it has
// to leave out any others, it goes through the rest, and then fails with ErrUnseen.
func (s *Set) Walk(fn func([]block.ID) error) error {
	unseen, listed := s.Unseen(), 0
	all := s.list(func(d *Disk) pager { listed++; return d.pages(blockPrefix) })
	if listed < len(s.bays) {
		unseen = cmp.Or(unseen, ErrUnseen)
	}
	return cmp.Or(all.each(fn), unseen)
}

// Unseen returns an ErrUnseen while a disk is out of use, or has files that aren't in its index.
func (s *Set) Unseen() error {
	if err := s.firstDoubt((*Disk).unread); err != nil {
		return fmt.Errorf("%w: %w", ErrUnseen, err)
	}
	return nil
}

// WalkLabelled is Walk for the labelled blocks, present or not.
func (s *Set) WalkLabelled(fn func([]block.ID) error) error {
	return s.list(func(d *Disk) pager { return d.pages(claimPrefix) }).each(fn)
}

// WalkGroup is Walk for one group.
func (s *Set) WalkGroup(g place.Group, fn func([]block.ID) error) error {
	return s.list(func(d *Disk) pager { return d.pages(groupKey(memberPrefix, g)...) }, g).each(fn)
}

// Holdings is Walk for some inodes, which must rise.
func (s *Set) Holdings(inodes []tree.Ino, fn func([]block.ID) error) error {
	return s.list(func(d *Disk) pager { return d.holdingsOf(inodes) }).each(fn)
}

// Groups yields those that have any block here.
func (s *Set) Groups() iter.Seq[place.Group] {
	return func(yield func(place.Group) bool) {
		var some [place.Groups]bool
		for _, b := range s.bays {
			if d := b.disk(forReads); d != nil && len(d.space.all()) > 0 {
				all := d.digests.Load()
				for g := range some {
					some[g] = some[g] || all[g].count.Load() > 0
				}
			}
		}
		for g, has := range &some {
			if has && !yield(place.Group(g)) {
				return
			}
		}
	}
}

// Digest sums up what WalkGroup would give, unless Stats.Indexing. A block on two disks counts twice.
func (s *Set) Digest(g place.Group) (sum Digest) {
	for _, b := range s.bays {
		if d := b.disk(forReads); d != nil {
			part := d.digests.Load().of(g)
			sum = Digest{sum.Count + part.Count, sum.Sum + part.Sum}
		}
	}
	return sum
}

// Versions is Disk.Versions.
func (s *Set) Versions(ino tree.Ino) (stubs []tree.Stub) {
	for _, b := range s.bays {
		some, _ := ask(b, forReads, func(d *Disk) ([]tree.Stub, error) { return d.Versions(ino), nil })
		stubs = append(stubs, some...)
	}
	slices.SortFunc(stubs, func(a, b tree.Stub) int { return compareIDs(block.ID{Stub: a}, block.ID{Stub: b}) })
	return slices.Compact(stubs)
}
