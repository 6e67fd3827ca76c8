package directory

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

const (
	batchBytes = 4 << 20
	// slowWrites is how long the wait for a snapshot's writes lasts before it is a problem.
	slowWrites = time.Minute
	// clockSkew is how far ahead of this machine's clock a file server's may be.
	clockSkew = time.Minute
	// The ticks of file systems' clocks, for those with and without nanoseconds.
	fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second
)

var errMoved = errors.New("it was renamed, deleted or unmounted while it was read")

// subject is an open match.
type subject struct {
	match
	top  *top
	kind kind
	// outranks says that its name proves it newer than the last one published.
	outranks bool
	// remounted says that other file systems may have been mounted or unmounted in it since its adoption.
	remounted bool
	// listing has the inode numbers, when it is held again.
	listing driver.Listing
	// unlisted has the file system's inode numbers of the directories that are left unread.
	unlisted map[uint64]bool
}

// recorder writes a manifest, and gives files their inode numbers.
type recorder struct {
	next, previous manifest
	listing        driver.Listing // if set, it has the numbers
	batch          *pebble.Batch
	lastIno        tree.Ino
	files          int64
	unlike         bool // some file differs from the listing
}

// findings is what a walk learnt besides the manifest.
type findings struct {
	lastIno tree.Ino
	digest  tree.Digest // of the names, numbers, sizes, times and checksums
	// unsummed is the digest before the checksums, which earlier releases didn't make of any true snapshot.
	unsummed tree.Digest
	// marks is a digest of what shows any change to a file.
	marks    tree.Digest
	asListed bool
	// fingerprint is what a seal must cover.
	fingerprint fingerprint
	// written is the newest ctime that isn't in the future. The snapshot is no older than that.
	written time.Time
	unread  error // why a file lacks checksums, if one does
}

// describe gives h all that it takes to find a subject again, under any name.
func (d *Driver) describe(s *subject, h *hold) (err error) {
	h.Trust, h.Summed = s.kind, s.kind != snapshot || !d.pattern.hasAllTimes(s.path, s.top)
	h.Identity, h.TopInode, h.TopCtime = s.top.identity, s.top.Inode, s.top.ctime
	h.Age, h.LastMount = s.age, s.top.mountID().lasting()
	h.Way, err = d.pattern.wayTo(s.path, false)
	return err
}

// record walks a subject into the hold that describes it, and returns once the manifest is durable. Inode numbers
// come from the listing if there is one, and else from the previous hold.
func (d *Driver) record(ctx context.Context, s *subject, h, previous *hold, guard driver.Age) (found findings, err error) {
	h.Sealed = true
	slow := time.AfterFunc(slowWrites, func() {
		const public = "the next snapshot waits for writes to reach the source's disks"
		d.stalled.Store(&driver.Problem{What: public + ", in " + strconv.Quote(s.path), Public: public, Remedy: "if this lasts, check those disks"})
	})
	err = s.top.awaitWrites(ctx, s.kind)
	if !slow.Stop() {
		d.stalled.Store(nil)
	}
	if err != nil {
		return found, err
	}
	s.unlisted = map[uint64]bool{}
	if found, err = d.list(ctx, s, h, previous); errors.Is(err, errUnlistable) && s.listing == nil {
		d.manifests.of(h).delete()
		if err = s.findUnlisted(ctx, err); err == nil {
			found, err = d.list(ctx, s, h, previous)
		}
	}
	if err != nil {
		return found, err
	}
	if s.seal != nil && !s.seal.covers(found.fingerprint) {
		if s.listing == nil {
			return found, errEdited
		}
		s.age = driver.Age{} // That seal is another snapshot's.
	}
	h.Age, h.Made = s.ageAfter(guard, found.written), earlier(cmp.Or(d.pattern.earliestMade(s.match, found.written), h.Taken), h.Taken)
	if s.age == (driver.Age{}) { // It is held again, and nothing says how old it is.
		h.Age.Time = h.Taken
	}
	if h.Age.Before(guard) {
		return found, driver.ErrOlder
	}
	h.NewestCtime = earlier(found.written, h.Taken)
	fresh := s.listing == nil && later(time.Unix(0, found.fingerprint.Changed), h.TopCtime.Time()).After(h.Taken.Add(-coarseTick))
	if fresh { // From a tick later on, any write must change a ctime.
		monitor.Sleep(ctx, s.top.tick())
	}
	if fresh || h.Summed {
		if err := d.confirm(ctx, s, h, previous, &found); err != nil {
			return found, err
		}
	}
	// A file system that was unmounted meanwhile stays open for the walk, but not at its path.
	if err := h.checkStill(s.path); err != nil {
		return found, err
	}
	d.mounts.Store(h.Manifest, sighting{in: s.top.mountID()})
	return found, d.manifests.seal(ctx, h)
}

// tick returns the step of the file system's clock.
func (t *top) tick() time.Duration {
	if t.ctime.Nsec == 0 {
		return coarseTick
	}
	return fineTick
}

// list writes all of the manifest but the checksums.
func (d *Driver) list(ctx context.Context, s *subject, h, previous *hold) (found findings, err error) {
	batch := d.manifests.db.NewIndexedBatch()
	defer batch.Close()
	w := &recorder{
		next: manifest{d.manifests.db, batch, h.Manifest}, previous: d.manifests.of(previous),
		listing: s.listing, batch: batch, lastIno: d.state.get().LastIno,
	}
	gaps, err := newGapFinder(s.path)
	if err != nil {
		return found, err
	}
	h.Unlisted = nil
	horizon := time.Now().Add(clockSkew)
	found.fingerprint.Partial = len(s.unlisted) > 0
	err = walk(ctx, s.top, func(e entry) error {
		s.noteListed(e)
		if s.markUnlisted(e); e.IsUnlisted() && len(h.Unlisted) < maxRetried {
			h.Unlisted = append(h.Unlisted, []byte(e.path()))
		}
		found.fingerprint.add(e)
		// A rename sets the ctime of a copy's top, and of even a read-only subvolume's.
		renamable := e.Parent == 0 && (s.kind == plainCopy || s.top.isBtrfsTop() && !s.mounted)
		if ctime := e.Ctime.Time().UTC(); !e.foreign && !renamable && !ctime.After(horizon) {
			found.written = later(found.written, ctime)
		}
		found.marks = found.marks.Add(changeMark(e))
		recorded := *e.record
		if s.listing != nil && (e.Parent == 0 || e.foreign) {
			// These may have been touched or renamed since, with no harm to any file.
			if err := w.useListed(e.Link, &recorded); err != nil {
				return err
			}
		}
		err := w.add(e.Link, &recorded)
		if e.Ino = recorded.Ino; err == nil && gaps.finds(e) {
			err = batch.Set(w.next.key(gapPath, uint64(e.Ino), ""), []byte(e.path()), nil)
		}
		found.digest = found.digest.Add(mark(e.Link, &recorded))
		found.digest = found.digest.Add(tree.DigestOf(be.AppendUint64(be.AppendUint64(nil, uint64(e.Parent)), uint64(e.Ino)), []byte(e.Name)))
		return err
	})
	if err != nil {
		return found, err
	}
	h.Files, found.lastIno, found.asListed = w.files, w.lastIno, s.listing != nil && !w.unlike
	return found, w.commit()
}

func mark(l tree.Link, r *record) tree.Digest {
	return tree.DigestOf([]byte(l.Name), be.AppendUint32(be.AppendUint64(be.AppendUint64(be.AppendUint64(nil, r.inode), uint64(r.Size)), uint64(r.Ctime.Sec)), r.Ctime.Nsec))
}

// changeMark leaves out what is mounted in the snapshot, which lives on.
func changeMark(e entry) tree.Digest {
	if e.foreign {
		return tree.Digest{}
	}
	return mark(e.Link, e.record)
}

// confirm walks the tree again, which shows one that is still being written, and reads its files
// into checksums if it needs them.
func (d *Driver) confirm(ctx context.Context, s *subject, h, previous *hold, found *findings) error {
	m, marks := d.manifests.of(h), found.marks
	sums := newSummer(ctx, m, true)
	err := walk(ctx, s.top, func(e entry) error {
		marks, e.Ino = marks.Sub(changeMark(e)), tree.Root
		s.markUnlisted(e)
		if !h.Summed || e.Parent == 0 {
			return nil
		}
		if same, err := m.identify(e); !same {
			return cmp.Or(err, errChanging)
		}
		if taken := previous.Identity.CephSnapshot; taken != 0 && s.top.CephSnapshot != 0 {
			if carried, err := sums.carry(d.manifests.of(previous), min(taken, s.top.CephSnapshot), e.record); carried || err != nil {
				return err
			}
		}
		return sums.add(e)
	})
	if err = cmp.Or(sums.wait(), err); err == nil && marks != (tree.Digest{}) {
		err = errChanging
	}
	if s.kind == snapshot {
		found.unsummed = found.digest
	}
	found.digest, found.unread = found.digest.Add(sums.all), sums.unread
	return err
}

// useListed gives r the attributes that the listing has for it.
func (w *recorder) useListed(l tree.Link, r *record) error {
	e, err := w.listed(l)
	if err == nil && e.IsDir() {
		r.Attr, r.Version = e.Attr, tree.Attr{}.Version
	}
	return err
}

func (w *recorder) listed(l tree.Link) (e tree.Entry, err error) {
	if l.Parent == 0 {
		e, err = w.listing.Stat(tree.Root)
		e.SetWays(nil) // They are the source's addition.
	} else if e, err = w.listing.Lookup(l.Parent, l.Name); errors.Is(err, fs.ErrNotExist) {
		err = errChanging
	}
	return e, err
}

func (w *recorder) commit() error {
	if err := w.next.db.Unwritable(); err != nil {
		return w.next.fail(err)
	}
	defer w.batch.Reset()
	return w.batch.Commit(pebble.NoSync)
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
		err = w.commit()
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
		e, err := w.listed(l)
		w.unlike = w.unlike || e.Ctime != r.Ctime || e.Mtime != r.Mtime || e.Size != r.Size || e.Mode != r.Mode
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
