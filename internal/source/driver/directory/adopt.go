package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

// errUnchanged reports a match that is a held snapshot, or one that was passed over, under a new look.
var errUnchanged = errors.New("it is no new snapshot")

// round is one Take.
type round struct {
	*Driver
	holds   []checked
	matches []match
	// guard is the age of what was last published, unless the operator allows going back.
	guard     driver.Age
	goingBack bool
	// again says that the last one adopted counts as new: the source has asked for that, or its
	// hold shows a directory as unlisted which now reads.
	again bool
	// waiting has the refused matches that keep their turn, though an older one is adopted.
	waiting map[string]bool
	stalled *driver.Problem
}

// Take implements driver.Driver. It walks the whole snapshot.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) { return d.take(ctx, false) }

// TakeAgain implements driver.Reholder.
func (d *Driver) TakeAgain(ctx context.Context) (driver.Snapshot, error) { return d.take(ctx, true) }

func (d *Driver) take(ctx context.Context, again bool) (driver.Snapshot, error) {
	d.state.catchUp()
	d.upgraded.Do(d.noteUnidentified)
	if err := cmp.Or(d.sweep(ctx, isAbandoned), d.manifests.mend(), d.reholdNewest(ctx)); err != nil {
		return driver.Snapshot{}, err
	}
	r := &round{Driver: d, holds: d.holds(), waiting: map[string]bool{}}
	r.guard, r.goingBack = d.guard()
	for i := range r.holds {
		r.holds[i].err = d.recheck(ctx, &r.holds[i].hold, r.holds[i].err)
	}
	var unanswered error
	r.matches, unanswered = d.matches()
	if unanswered != nil {
		const public = "the source can't look at one of the site's snapshots, which may be the newest"
		defer d.stalled.CompareAndSwap(nil, &driver.Problem{What: fmt.Sprintf("%s: %v", public, unanswered), Public: public, Remedy: "let the source's user read it, mend its file system, or unmount and remove it"})
	} else if len(r.matches) == 0 {
		r.stall(fmt.Errorf("%q matches no directory", d.config.Follow), "take a snapshot, mount its file system, or correct source.directory.follow")
	}
	if d.inherited == nil && len(r.matches) > 0 {
		d.inherited = map[string]bool{}
		for _, m := range r.matches {
			d.inherited[m.path] = true
		}
	}
	r.startLooked()
	r.again = again || r.hasMended(ctx)
	h, err := r.adoptNewest(ctx)
	var repeated hold
	if again && r.mustRepeat(err) {
		repeated, _ = d.last()
		h, err = r.repeat(ctx, repeated)
	}
	if again && (errors.Is(err, driver.ErrNothingNew) || errors.Is(err, driver.ErrOlder)) {
		d.rulesTried = d.rules()
	}
	r.notePassed()
	d.stalled.Store(r.stalled)
	if err != nil {
		return driver.Snapshot{}, err
	}
	taken := h.snapshot()
	taken.Repeats = repeated.UUID
	return taken, nil
}

// guard returns the source's record of what was last published, or the driver's own where that has the series.
func (d *Driver) guard() (guard driver.Age, goingBack bool) {
	last := d.state.get().Last
	if d.published == nil {
		return last, false
	}
	published := d.published()
	if published.Time.Equal(last.Time) && published.Series != last.Series {
		return last, false
	}
	return published, published == driver.Age{}
}

func (r *round) adoptNewest(ctx context.Context) (*hold, error) {
	var older error
	for _, m := range r.candidates() {
		h, err := r.consider(ctx, m)
		if err == nil {
			return h, nil
		}
		switch err = fmt.Errorf("%q: %w", m.path, err); {
		case errors.Is(err, errUnchanged):
			if !r.hasLooked(m.look) || !r.hasLooked(m.turn) {
				r.passOver(m)
			}
		case errors.Is(err, driver.ErrOlder):
			older = cmp.Or(older, err)
		case remedyFor(m, err) != "":
			r.waiting[m.path] = true
			r.stall(err, remedyFor(m, err))
		default:
			return nil, err
		}
		if err := r.sweep(ctx, isAbandoned); err != nil {
			return nil, err
		}
	}
	if older == nil && r.stalled != nil {
		return nil, &driver.RefusalError{Problem: *r.stalled}
	}
	return nil, cmp.Or(older, driver.ErrNothingNew)
}

// stall keeps the first thing found amiss, which is about the newest match.
func (r *round) stall(err error, remedy string) {
	const public = "the source can't adopt a new snapshot"
	if r.stalled == nil {
		r.stalled = &driver.Problem{What: fmt.Sprintf("%s: %v", public, err), Public: public, Remedy: remedy}
	}
}

// consider holds and records m, or says why not. Whatever can be told without a hold comes first.
func (r *round) consider(ctx context.Context, m match) (*hold, error) {
	twin := r.heldAt(m.path)
	if twin == nil && m.unfit() != nil {
		return nil, m.unfit()
	} else if twin == nil && m.age.Time.IsZero() && m.age.Before(r.guard) && r.hasTurn(m) { // It needn't be mounted for that.
		return nil, driver.ErrOlder
	}
	t, err := openTop(m.path)
	if isMissing(err) {
		return nil, errMoved
	} else if err != nil {
		return nil, err
	}
	defer t.Close()
	if !isAutomount(m.path) && (t.identity != m.identity || t.mountID() != m.mount) { // Its age would be another's.
		return nil, errMoved
	}
	s := &subject{match: m, top: t}
	if s.kind, err = r.pattern.kindOf(m.path, t); err != nil {
		return nil, err
	}
	s.match.kind = s.kind
	if err := r.checkNew(ctx, s, twin); err != nil {
		return nil, err
	}
	if err := s.unfit(); err != nil {
		// The last one adopted stays fit while it is unchanged, even if an earlier release adopted it.
		if twin == nil || twin.err != nil || !r.again || r.checkRecorded(ctx, s, &twin.hold) != nil {
			return nil, err
		}
		s.age, s.made = twin.Age, twin.Made
	}
	if err := r.checkNewer(s); err != nil {
		return nil, err
	}
	return r.adoptUnlessHung(ctx, s)
}

// checkNew returns errUnchanged for a match that is held as it is, or has had its turn.
func (r *round) checkNew(ctx context.Context, s *subject, twin *checked) error {
	if twin != nil && twin.err != nil && s.unfit() != nil {
		return errUnchanged // It is that one's bare mount point, and the status has the doubt.
	}
	held := twin != nil && twin.err == nil && r.manifests.check(&twin.hold) == nil && !r.isLast(s.match) &&
		(s.seal == nil && s.kind == twin.kind() || s.hasSealOf(twin.Age.Time)) &&
		(!r.goingBack || twin.is(*r.previous()) && twin.Age == r.state.get().Last)
	if held && twin.isDevice() && !r.hasLooked(s.look) { // Before Linux 6.8, a new mount may get the last one's id.
		err := r.checkRecorded(ctx, s, &twin.hold)
		if errors.Is(err, errChanging) {
			twin.err = r.recheck(ctx, &twin.hold, errRemounted)
			return nil
		}
		return cmp.Or(err, errUnchanged)
	}
	if !held && (r.goingBack || r.hasTurn(s.match)) {
		return nil
	}
	// A copy that was recycled, and not published again, was meant to be adopted. So its refusal is news.
	if s.seal != nil && (s.kind == plainCopy || held) && !r.hasLooked(s.look) {
		if found, err := s.top.fingerprint(ctx); err != nil || !s.seal.covers(found) {
			return cmp.Or(err, errEdited)
		}
	}
	return errUnchanged
}

// checkNewer is the guard against going backwards.
func (r *round) checkNewer(s *subject) error {
	age, last := &s.age, r.guard
	if age.FileSystem != "" && age.FileSystem == last.FileSystem {
		// A disk that was put back from an image counts its transactions again. Only the time can then decide.
		if age.Transaction < last.Transaction {
			age.Forked, _ = btrfs.IsBehind(s.top.dir, last.Transaction) // In doubt, the snapshot is older.
		} else if !slices.ContainsFunc(r.holds, func(h checked) bool { return h.err == nil && h.Age.Transaction == last.Transaction }) {
			age.Forked = age.Time.Before(last.Time)
		}
	}
	tied := s.hasSealOf(last.Time) || age.Time.IsZero() && age.Series == last.Series && age.Rank == last.Rank
	if age.Before(last) {
		return driver.ErrOlder
	} else if tied && s.path != string(r.state.get().Newest) {
		return errUnordered
	}
	return r.checkName(s)
}

// adopt records the hold, with its identity, before it runs the command, so that none can leak. A sweep
// clears up after a failure.
func (r *round) adopt(ctx context.Context, s *subject) (*hold, error) {
	if err := r.manifests.db.Unwritable(); err != nil {
		return nil, err
	}
	h := &hold{Manifest: uuid.New(), Taken: time.Now().UTC(), Path: []byte(s.path), Rules: r.rules(), Inherited: r.inherited[s.path]}
	// Its name may have been that of one that is gone, whose release must come first.
	if err := r.sweepGone(ctx, r.previous(), s.path); err != nil {
		return nil, err
	}
	if err := r.describe(s, h); isMissing(err) {
		return nil, errMoved
	} else if err != nil {
		return nil, err
	}
	if err := r.state.update(func(s *state) { s.Holds = append(s.Holds, *h) }); err != nil {
		return nil, err
	}
	r.mounts.Store(h.Manifest, sighting{in: s.top.mountID()})
	err := r.runHold(ctx, h)
	r.state.amend(edit(h, func(h *hold) { h.Commanded = err == nil }))
	if h.Inherited { // This record now stands for the earlier tries.
		tries := slices.DeleteFunc(r.twins(h), func(other checked) bool { return other.Ready || !other.Identity.is(h.Identity) })
		for _, try := range tries {
			r.forget(&try.hold)
		}
	}
	if err != nil {
		return nil, err
	}
	found, err := r.record(ctx, s, h, r.previous(), r.guard)
	if err != nil {
		r.manifests.delete(h)
		return nil, err
	}
	h.UUID, h.Ready, h.Inherited = h.Manifest, true, false
	copy(h.UUID[:], slices.Concat(place(s.key()), found.uuidPart()))
	looked := keys(r.endTurns(h))
	return h, r.state.update(func(s *state) {
		edit(h, func(recorded *hold) { *recorded = *h })(s)
		s.LastIno, s.Newest, s.Last = found.lastIno, h.Path, h.Age
		s.Looked = looked
	})
}

// sweepGone releases the holds that are gone. It keeps the manifest of one, with which the next snapshot is compared.
// The name that is about to be held can't wait until all holds are known.
func (r *round) sweepGone(ctx context.Context, base *hold, next string) error {
	isGone := func(h hold) bool {
		return slices.ContainsFunc(r.holds, func(c checked) bool {
			return c.is(h) && c.isGone() && (string(h.Path) == next || !r.mayHitUnknown(&h, c.err))
		})
	}
	if isGone(*base) {
		if err := r.releaseGone(ctx, base); err != nil {
			return err
		}
	}
	return r.sweep(ctx, func(h hold) bool { return isGone(h) && !base.is(h) })
}

// endTurns returns the matches whose turn ends with h's adoption. The others stay problems, since they may be newer.
func (r *round) endTurns(h *hold) (ended []match) {
	for _, m := range r.matches {
		if !r.hasLooked(m.turn) && m.isBegunAfter(later(h.Made, h.Age.Time)) && r.heldAt(m.path) == nil {
			r.stall(fmt.Errorf("%q: %w", m.path, m.unfit()), remedyFor(m, m.unfit()))
		} else if !r.waiting[m.path] {
			ended = append(ended, m)
		}
	}
	return ended
}

// previous returns the hold whose inode numbers are carried on, or one with no manifest.
func (r *round) previous() *hold {
	for _, h := range slices.Backward(r.holds) {
		if (!h.isGone() || r.isListed(&h.hold)) && r.manifests.check(&h.hold) == nil {
			return &h.hold
		}
	}
	return &hold{}
}
