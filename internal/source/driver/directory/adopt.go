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
)

// maxOlder bounds the new matches that one Take walks only to find them older. It takes the rest to be too.
const maxOlder = 3

// errUnchanged reports a match that is a held snapshot, or one that was passed over, under a new look.
var errUnchanged = errors.New("it is no new snapshot")

// round is one Take.
type round struct {
	*Driver
	holds   []checked
	matches []match
	// guard is the age of what was last published, unless the operator allows going back.
	guard     age
	goingBack bool
	// pruned says that a match has gone since the last round, and again that the last one adopted counts
	// as new: the source has asked for that, or its hold shows a directory as unlisted which now reads.
	pruned, again bool
	// waiting has the paths that get another look, and unfinished the keys for state.Unfinished.
	waiting    map[string]bool
	unfinished []uint64
	stalled    *driver.Problem
}

// Take implements driver.Driver. It walks the whole snapshot.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) { return d.take(ctx, false) }

// TakeAgain implements driver.Repeater.
func (d *Driver) TakeAgain(ctx context.Context) (driver.Snapshot, error) { return d.take(ctx, true) }

func (d *Driver) take(ctx context.Context, again bool) (driver.Snapshot, error) {
	d.state.catchUp()
	if err := cmp.Or(d.sweep(ctx, isAbandoned), d.manifests.mend(), d.reholdNewest(ctx)); err != nil {
		return driver.Snapshot{}, err
	}
	r := &round{Driver: d, holds: d.holds(), waiting: map[string]bool{}}
	if r.guard, r.goingBack = d.guard(); r.guard.Age != d.turnedDownBy {
		clear(d.turnedDown)
		d.turnedDownBy = r.guard.Age
	}
	for i := range r.holds {
		r.holds[i].err = d.recheck(ctx, &r.holds[i].hold, r.holds[i].err)
	}
	var unanswered error
	r.matches, unanswered = d.matches()
	if unanswered != nil {
		const public = "the source can't look at one of the site's snapshots, which may be the newest"
		defer d.stalled.CompareAndSwap(nil, &driver.Problem{What: fmt.Sprintf("%s: %v", public, unanswered), Public: public, Remedy: "mend its file system, or unmount and remove it"})
	} else if len(r.matches) == 0 {
		r.stall(fmt.Errorf("%q matches no directory", d.config.Follow), "take a snapshot, mount its file system, or correct source.directory.follow")
	}
	if d.inherited == nil && len(r.matches) > 0 {
		d.inherited = map[string]bool{}
		for _, m := range r.matches {
			d.inherited[m.path] = true
		}
	}
	r.notePruning()
	r.guessLooked()
	r.again = again || r.hasMended(ctx)
	h, err := r.adoptNewest(ctx)
	r.noteUnfinished()
	d.stalled.Store(r.stalled)
	if err != nil {
		return driver.Snapshot{}, err
	}
	return h.snapshot(), nil
}

// guard adds what the driver knows of a copy to the source's record of it.
func (d *Driver) guard() (guard age, goingBack bool) {
	last := d.state.get().Last
	if d.published == nil {
		return last, false
	}
	published := d.published()
	if published == (driver.Age{}) {
		return age{}, true
	} else if published.Time.Equal(last.Time) && published.Rank == last.Rank {
		return last, false
	}
	return age{Age: published, Ahead: published.Time}, false
}

func (r *round) adoptNewest(ctx context.Context) (*hold, error) {
	older := 0
	for candidates := r.candidates(); len(candidates) > 0; {
		m := r.choose(ctx, candidates)
		h, err := r.consider(ctx, m)
		done := []match{m}
		switch {
		case err == nil:
			clear(r.turnedDown)
			return h, nil
		case errors.Is(err, errUnfinished) || errors.Is(err, errBare) || errors.Is(err, errChanging) || errors.Is(err, errMoved):
			r.waiting[m.path] = true
			if errors.Is(err, errReceiving) {
				r.stall(err, "let the receive end, or delete what it left; if it is whole, make it read-only")
			} else if m.mounted || errors.Is(err, errBare) {
				r.stall(err, "mount each snapshot read-only, once it is whole")
			}
			r.stall(err, fmt.Sprintf("make each copy under a name that starts with a dot, sync it, and two seconds after it is whole, rename it to what `date +%%s` gives; "+
				"if %q is whole, rename it, rename it back, and run `farsnap snapshot`", m.path))
		case errors.Is(err, errUnchanged):
			if m.mounted { // After a restart of the machine, all of them have a new look.
				done = slices.DeleteFunc(slices.Clone(candidates), func(other match) bool { return other.path != m.path && (!other.mounted || !r.knows(other)) })
			}
			r.passOver(done)
		case errors.Is(err, driver.ErrOlder):
			if older++; older == maxOlder {
				done = slices.Clone(candidates)
			}
			for _, other := range done {
				r.turnedDown[other.look] = err
			}
		default:
			return nil, err
		}
		candidates = slices.DeleteFunc(candidates, func(m match) bool {
			return slices.ContainsFunc(done, func(other match) bool { return other.path == m.path })
		})
		if err := r.sweep(ctx, isAbandoned); err != nil {
			return nil, err
		}
	}
	for _, m := range r.matches {
		if err := r.turnedDown[m.look]; err != nil {
			return nil, err
		}
	}
	return nil, driver.ErrNothingNew
}

// stall keeps the first thing found amiss, which is about the newest match.
func (r *round) stall(err error, remedy string) {
	const public = "the source can't adopt a new snapshot"
	if r.stalled == nil {
		r.stalled = &driver.Problem{What: fmt.Sprintf("%s: %v", public, err), Public: public, Remedy: remedy}
	}
}

// consider adopts m, or says why not. Whatever can be told without a hold comes first.
func (r *round) consider(ctx context.Context, m match) (*hold, error) {
	t, err := openTop(m.path)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	s := &subject{match: m, top: t}
	if s.kind, err = r.pattern.kindOf(m.path, t); err != nil {
		return nil, err
	}
	twin := r.heldAt(m.path)
	if twin != nil && twin.err != nil && s.kind == plainCopy && isEmpty(m.path) {
		return nil, errUnchanged // It is that one's bare mount point.
	}
	if twin != nil && (twin.err != nil || r.manifests.check(&twin.hold) != nil || r.isLast(m)) {
		twin = nil
	}
	if err := r.checkNew(ctx, s, twin); err != nil {
		return nil, err
	}
	var key uint64
	if s.kind == plainCopy {
		s.finish, key, err = r.finishOf(s)
	}
	var h *hold
	if err == nil {
		h, err = r.adopt(ctx, s)
	}
	if errors.Is(err, errUnfinished) {
		r.unfinished = append(r.unfinished, key)
	}
	if err != nil {
		return nil, fmt.Errorf("%q: %w", m.path, err)
	}
	return h, nil
}

// checkNew returns errUnchanged for a directory that has had its turn, unless it has since been
// brought up to date or replaced.
func (r *round) checkNew(ctx context.Context, s *subject, twin *checked) error {
	if twin != nil && (!r.goingBack || twin.is(*r.previous()) && twin.Age.is(r.state.get().Last)) {
		if err := r.checkRecorded(ctx, s, &twin.hold); !errors.Is(err, errChanging) {
			return cmp.Or(err, errUnchanged)
		}
		if twin.isDevice() { // Before Linux 6.8, a new mount may get the last one's id.
			twin.err = r.recheck(ctx, &twin.hold, errRemounted)
		}
	}
	if !r.knows(s.match) || r.goingBack || r.isLast(s.match) {
		return nil
	}
	s.reused = !s.mounted
	found, err := r.date(ctx, s, r.guard)
	switch {
	case err != nil:
		return err
	case s.reused && !found.Time.After(r.guard.Time):
		return errUnchanged
	case !found.before(r.guard):
		return nil
	case s.kind == plainCopy: // One that was written to and renamed was meant to be adopted, so its refusal is news.
		if _, _, err := r.finishOf(s); err == nil {
			return nil
		}
	}
	return errUnchanged
}

// adopt records the hold before it runs the command, so that none can leak. A sweep
// clears up after a failure.
func (r *round) adopt(ctx context.Context, s *subject) (*hold, error) {
	if err := r.manifests.db.Unwritable(); err != nil {
		return nil, err
	}
	h := &hold{Manifest: uuid.New(), Taken: time.Now().UTC(), Path: []byte(s.path), Inherited: r.inherited[s.path]}
	// Its name may have been that of one that is gone, whose release must come first.
	err := r.sweep(ctx, func(h hold) bool {
		return slices.ContainsFunc(r.holds, func(c checked) bool { return c.is(h) && c.isGone() })
	})
	if err = cmp.Or(err, r.state.update(func(s *state) { s.Holds = append(s.Holds, *h) })); err != nil {
		return nil, err
	}
	err = r.runHold(ctx, h)
	if h.Inherited { // This record now stands for the earlier tries.
		tries := slices.DeleteFunc(r.sharers(h), func(other hold) bool { return other.Ready })
		r.state.amend(edit(h, func(h *hold) { h.Commanded = err == nil }))
		for _, try := range tries {
			r.forget(&try)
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
	return h, r.state.update(func(s *state) {
		edit(h, func(recorded *hold) { *recorded = *h })(s)
		s.LastIno, s.Newest, s.Last = found.lastIno, h.Path, h.Age
		s.Looked = keys(slices.DeleteFunc(slices.Clone(r.matches), func(m match) bool { return r.waiting[m.path] }))
	})
}

// previous returns the hold whose inode numbers are carried on, or one with no manifest.
func (r *round) previous() *hold {
	for _, h := range slices.Backward(r.holds) {
		if !h.isGone() && r.manifests.check(&h.hold) == nil {
			return &h.hold
		}
	}
	return &hold{}
}

// noteUnfinished saves which copies were refused.
func (r *round) noteUnfinished() {
	if len(r.unfinished) > 0 && !slices.Equal(r.unfinished, r.state.get().Unfinished) {
		r.state.amend(func(s *state) { s.Unfinished = r.unfinished })
	}
}
