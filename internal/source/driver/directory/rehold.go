package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A snapshot's UUID starts with hashes of which directory it is and of what was in it,
// so that both can be told again once the driver's state is lost. The rest is random.
const placeBytes, digestBytes = 5, 6

func place(key uint64) []byte { return be.AppendUint64(nil, key)[:placeBytes] }

func (f *findings) uuidPart() []byte { return be.AppendUint64(nil, f.digest.Hi)[:digestBytes] }

// hasPlace is false of every UUID of format 1, which was random, and of one in 64 of the others.
func hasPlace(id uuid.UUID) bool { return id.Version() != 4 || id.Variant() != uuid.RFC4122 }

// Places returns, by path, how the UUIDs of the directories that follow matches would start.
// It lets a checker tell which directory a snapshot was.
func Places(follow string) map[string][]byte {
	places := map[string][]byte{}
	matches, _ := (&Driver{pattern: parsePattern(follow)}).matches()
	for _, m := range matches {
		places[m.path] = place(m.key())
	}
	return places
}

// locate returns the matches that a UUID may be of, if its hold is on no record.
func (d *Driver) locate(id uuid.UUID, matches []match) []match {
	listed := string(d.recall().Paths[id])
	return slices.DeleteFunc(slices.Clone(matches), func(m match) bool { return m.path != listed && !bytes.HasPrefix(id[:], place(m.key())) })
}

// rotatedFrom returns the matches that a UUID would be of under the name of one of the newest, which is where a rotation begins.
// That may be all the mounts of one block device, which only a walk tells apart.
func rotatedFrom(id uuid.UUID, matches []match) []match {
	const newest = 8
	return slices.DeleteFunc(slices.Clone(matches), func(m match) bool {
		return !m.identity.isUnique() || !slices.ContainsFunc(matches[:min(len(matches), newest)], func(first match) bool {
			return first.path != m.path && bytes.HasPrefix(id[:], place(keyOf(first.path, m.marks)))
		})
	})
}

// Recognizes implements driver.Reholder.
func (d *Driver) Recognizes(id uuid.UUID) bool {
	if h := d.forgotten(id); h != nil {
		return !errors.Is(d.check(h), driver.ErrGone)
	}
	matches, _ := d.matches()
	return len(d.locate(id, matches))+len(rotatedFrom(id, matches)) > 0
}

// Same implements driver.Reholder.
func (*Driver) Same(a, b uuid.UUID) bool {
	return a != uuid.Nil && bytes.HasPrefix(a[:], b[:placeBytes+digestBytes])
}

// Rehold implements driver.Reholder. It walks the whole snapshot, and again if names rotate meanwhile.
func (d *Driver) Rehold(ctx context.Context, snapshot driver.Snapshot, listing driver.Listing) (err error) {
	for range maxSearches {
		if err = d.rehold(ctx, snapshot, listing); !errors.Is(err, errMoved) {
			break
		}
	}
	return err
}

func (d *Driver) rehold(ctx context.Context, snapshot driver.Snapshot, listing driver.Listing) error {
	if err := d.manifests.mend(); err != nil {
		return err
	}
	if h := d.forgotten(snapshot.UUID); h != nil {
		if err := d.putBack(ctx, h); err != nil {
			return err
		}
	}
	if h, err := d.find(snapshot.UUID); err == nil && !h.Replaced {
		if err = d.mend(ctx, h, listing); err != nil && h.isMount() {
			// Held reports any other doubt, which mustn't stop the snapshots that follow.
			if doubt := d.check(h); doubt != nil && !errors.Is(doubt, driver.ErrGone) && !errors.Is(doubt, driver.ErrForgotten) {
				return nil
			}
		}
		return err
	}
	matches, unanswered := d.matches()
	candidates := append(d.locate(snapshot.UUID, matches), rotatedFrom(snapshot.UUID, matches)...)
	proves := func(f *findings) bool { return f.isOf(snapshot.UUID) }
	if len(candidates) == 0 && !hasPlace(snapshot.UUID) {
		candidates = withTopOf(listing, matches)
		// A UUID with the walk's digest has a place too, so this match is only a twin.
		proves = func(f *findings) bool { return f.asListed && !f.isOf(snapshot.UUID) }
	}
	err := fmt.Errorf("%w: follow doesn't match its directory", driver.ErrGone)
	for _, m := range candidates {
		h := &hold{UUID: snapshot.UUID, Manifest: uuid.New(), Taken: snapshot.Taken, Path: []byte(m.path), Rules: d.rules(), Ready: true}
		if err = d.relist(ctx, h, m, listing, proves); !errors.Is(err, driver.ErrGone) {
			return err
		}
	}
	if _, unheld := d.find(snapshot.UUID); unheld != nil && d.recall().mayLack(snapshot.Taken) {
		return driver.ErrUnrecorded
	}
	return cmp.Or(d.showsAll(matches, unanswered), err)
}

// putBack gives the state a hold that it has lost, unless its snapshot is gone. The hold has no manifest yet.
func (d *Driver) putBack(ctx context.Context, h *hold) error {
	seen := d.check(h)
	if errors.Is(seen, driver.ErrGone) {
		return seen
	} else if seen == nil {
		d.holdRegained(ctx, h)
	} else {
		h.HeldBy = 0
	}
	lastIno := d.recall().LastIno
	return d.state.update(func(s *state) { d.regain(s, *h, lastIno) })
}

// holdRegained runs the hold command for a hold that the state had lost, unless another stands for it.
func (d *Driver) holdRegained(ctx context.Context, h *hold) {
	d.accounted.Store(false)
	if d.commandedTwin(h) == nil {
		_ = d.holdAgain(ctx, h) // RenewHolds tries again.
	}
}

// mend finds the mount of a hold that the state has, and makes its manifest again, if it lacks either.
func (d *Driver) mend(ctx context.Context, h *hold, listing driver.Listing) error {
	relist := func(path string) (err error) {
		m := match{path: path}
		if m.marks, err = marksOf(path); err != nil {
			return err
		}
		return d.relist(ctx, h, m, listing, func(f *findings) bool {
			return f.isOf(h.UUID) || !hasPlace(h.UUID) && !bytes.HasPrefix(h.UUID[:], place(m.key())) && f.asListed
		})
	}
	err := d.recheck(ctx, h, d.check(h))
	if d.manifests.check(h) != nil {
		err = d.search(ctx, h, err, relist)
	}
	if err != nil || d.manifests.check(h) == nil {
		return err
	}
	if err = relist(string(h.Path)); errors.Is(err, driver.ErrGone) {
		d.state.amend(edit(h, func(h *hold) { h.Replaced = true }))
	}
	return err
}

// withTopOf returns the matches whose top has the ctime of the listing's.
func withTopOf(listing driver.Listing, matches []match) []match {
	want, err := listing.Stat(tree.Root)
	return slices.DeleteFunc(slices.Clone(matches), func(m match) bool {
		st, statErr := lstat(m.path + "/.")
		return err != nil || statErr != nil || timeOf(st.Ctime) != want.Ctime
	})
}

// relist makes h's manifest, if m is its snapshot. Unlike adopt, it records the hold last, since
// a sweep mustn't release what jobs may be using. The site's hold has outlived the state.
func (d *Driver) relist(ctx context.Context, h *hold, m match, listing driver.Listing, proves func(*findings) bool) error {
	t, err := openTop(m.path)
	if err != nil {
		return err
	}
	defer t.Close()
	s := &subject{match: m, top: t, listing: listing}
	if s.kind, err = d.pattern.kindOf(m.path, t); err != nil {
		return err
	}
	known := slices.ContainsFunc(d.state.get().Holds, h.is)
	next := *h
	if err := d.describe(s, &next); err != nil {
		return err
	}
	d.manifests.delete(h) // An interrupted call leaves a part.
	found, err := d.record(ctx, s, &next, &hold{}, driver.Age{})
	if err == nil && !proves(&found) {
		err = cmp.Or(found.unread, errChanging)
	}
	if err != nil {
		d.manifests.delete(h)
		if errors.Is(err, errChanging) && !h.isDevice() && wasRotated(m, h, &next) {
			return errMoved
		} else if errors.Is(err, errChanging) {
			return fmt.Errorf("%w: %q: %w", driver.ErrGone, m.path, errChanging)
		}
		return err
	}
	if known {
		next.Age, next.Made = h.Age, h.Made
		return d.state.update(edit(h, func(h *hold) { next.Ready = h.Ready; *h = next }))
	}
	d.holdRegained(ctx, &next)
	unrecorded := d.recall().mayLack(h.Taken)
	return d.state.update(func(s *state) {
		if d.regain(s, next, found.lastIno); unrecorded {
			s.Found = h.UUID
		}
	})
}

// wasRotated reports whether a walk of m proves nothing about h: its name went to another directory before it was opened, or
// after. A rename sets the ctime of the top, which the walk takes for a change.
func wasRotated(m match, h, walked *hold) bool {
	return m.identity != (identity{}) && !m.identity.is(walked.Identity) ||
		errors.Is(walked.checkStill(m.path), errMoved) || h.Way != nil && errors.Is(h.checkStill(m.path), errMoved)
}

// regain adds a hold that the state had lost.
func (d *Driver) regain(s *state, h hold, lastIno tree.Ino) {
	s.Holds = append(slices.DeleteFunc(s.Holds, func(other hold) bool { return other.UUID == h.UUID }), h)
	slices.SortStableFunc(s.Holds, func(a, b hold) int { return a.Taken.Compare(b.Taken) })
	s.LastIno = max(s.LastIno, lastIno)
	if h.is(s.newestHold()) && !h.Age.Before(s.Last) {
		s.Follow, s.Newest, s.Last, s.Looked = []byte(d.config.Follow), h.Path, h.Age, nil
	}
}

// isOf reports whether a walk found what the one that made a UUID did. For format 1, whose UUIDs
// have no digest, the listing's ctimes must do.
func (f *findings) isOf(id uuid.UUID) bool {
	return bytes.HasPrefix(id[placeBytes:], f.uuidPart()) || bytes.HasPrefix(id[placeBytes:], (&findings{digest: f.unsummed}).uuidPart())
}

// reholdNewest keeps a damaged manifest from costing the next snapshot its inode numbers.
func (d *Driver) reholdNewest(ctx context.Context) error {
	h := d.state.get().newestHold()
	if !h.Ready || d.catalog == nil || d.manifests.check(&h) == nil || d.check(&h) != nil {
		return nil
	}
	listing, err := d.catalog(h.UUID)
	if err == nil {
		defer listing.Close()
		err = d.Rehold(ctx, h.snapshot(), listing)
	}
	if errors.Is(err, driver.ErrGone) {
		return nil
	}
	return err
}

// MayBeOld implements driver.Reholder. An adoption that the state shows unfinished may have ended since, and be pinned.
func (d *Driver) MayBeOld() {
	for _, h := range d.state.get().Holds {
		if h.isUnfinished() && !h.Inherited {
			d.state.amend(edit(&h, func(h *hold) { h.Inherited = true }))
		}
	}
}

// ReleaseStrays implements driver.Reholder. It releases the holds that only the shelter's copy has. If that
// was lost too, it can only name the matches that may be held.
func (d *Driver) ReleaseStrays(ctx context.Context) error {
	d.inherited = map[string]bool{}
	d.accounted.Store(true)
	d.upgraded.Do(d.noteUnidentified)
	if err := d.sweep(ctx, func(h hold) bool { return !h.Ready }); err != nil {
		return err
	}
	released := map[string]bool{}
	for _, h := range d.recall().Holds {
		_ = d.check(&h) // This finds its present name.
		if !released[string(h.Path)] {
			if err := d.tryRelease(ctx, &h); err != nil {
				return err
			}
		}
		released[string(h.Path)] = true
		d.kept.note(&state{Holds: []hold{h}})
	}
	if d.state.get().Found == none {
		return nil
	}
	matches, _ := d.matches() // One that doesn't answer couldn't be released.
	var strays []string
	r := &round{holds: d.holds()}
	for _, m := range matches {
		if len(d.config.Release) > 0 && r.heldAt(m.path) == nil {
			strays = append(strays, m.path)
		}
	}
	if len(strays) > 0 {
		d.strays.Store(&strays)
	}
	d.state.amend(func(s *state) { s.Found = none })
	return nil
}
