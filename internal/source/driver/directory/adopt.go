package directory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A snapshot's UUID starts with hashes of which directory it is and of what was in it,
// so that both can be told again once the driver's state is lost. The rest is random.
const placeBytes, digestBytes = 5, 6

func place(m match) []byte { return be.AppendUint64(nil, m.key)[:placeBytes] }

// Places returns, by path, how the UUIDs of the directories that follow matches would start.
// It lets a checker tell which directory a snapshot was.
func Places(follow string) map[string][]byte {
	places := map[string][]byte{}
	for _, m := range (&Driver{config: config.Directory{Follow: follow}}).matches() {
		places[m.path] = place(m)
	}
	return places
}

func uuidPrefix(m match, digest tree.Digest) []byte {
	return append(place(m), be.AppendUint64(nil, digest.Hi)[:digestBytes]...)
}

var errOlder = errors.New("it was last written before the snapshot that was adopted already")

// Take implements driver.Driver. It walks the whole snapshot.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	if err := d.sweep(ctx, nil); err != nil {
		return driver.Snapshot{}, err
	}
	if string(d.current().Follow) != d.config.Follow { // Another pattern is another series.
		if err := d.update(func(s *state) { s.Follow, s.Newest, s.Seen, s.Written = []byte(d.config.Follow), nil, nil, time.Time{} }); err != nil {
			return driver.Snapshot{}, err
		}
	}
	intact, gone, err := d.holds()
	if err != nil {
		return driver.Snapshot{}, err
	}
	previous := &hold{}
	if len(intact) > 0 {
		previous = &intact[len(intact)-1]
	}
	matches := d.matches()
	if err := d.guessSeen(matches); err != nil {
		return driver.Snapshot{}, err
	}
	var stalled *driver.Problem
	defer func() { d.note(&d.stalled, stalled) }()
	if len(matches) == 0 {
		stalled = stall(fmt.Errorf("%q matches no directory", d.config.Follow), "take a snapshot, mount its file system, or correct source.directory.follow")
	}
	for _, m := range d.candidates(matches, previous) {
		// With a new snapshot in sight, the missing ones aren't merely unmounted.
		if err := d.sweep(ctx, gone); err != nil {
			return driver.Snapshot{}, err
		}
		h, err := d.adopt(ctx, m, previous, matches)
		switch {
		case err == nil:
			d.note(&d.wentBack, nil)
			return driver.Snapshot{UUID: h.UUID, Taken: h.Taken}, nil
		case errors.Is(err, errOlder):
			d.note(&d.wentBack, stall(err, "take a new snapshot; after a rollback, write to the file system first"))
			return driver.Snapshot{}, cmp.Or(d.update(func(s *state) { s.Seen = keys(matches) }), d.sweep(ctx, nil), driver.ErrNothingNew)
		case !errors.Is(err, errChanging) && !errors.Is(err, errUnfinished):
			return driver.Snapshot{}, err
		}
		stalled = stall(err, "make each copy under a name that starts with a dot, and rename it when it is whole; if this one is whole, run `touch -a` on it")
		matches = slices.DeleteFunc(matches, func(other match) bool { return other.path == m.path }) // It gets another look.
		if err := d.sweep(ctx, nil); err != nil {
			return driver.Snapshot{}, err
		}
	}
	return driver.Snapshot{}, driver.ErrNothingNew
}

func stall(err error, remedy string) *driver.Problem {
	const public = "the source can't adopt a new snapshot"
	return &driver.Problem{What: fmt.Sprintf("%s: %v", public, err), Public: public, Remedy: remedy}
}

func (d *Driver) note(field **driver.Problem, p *driver.Problem) {
	d.mu.Lock()
	defer d.mu.Unlock()
	*field = p
}

// guessSeen starts the record of matches after a recovery or an upgrade: those that seem older
// than the last adopted are taken to be. It guesses only once, so a wrong guess passes over
// one snapshot, and not all that follow.
func (d *Driver) guessSeen(matches []match) error {
	s := d.current()
	last := slices.IndexFunc(matches, func(m match) bool { return m.path == string(s.Newest) })
	if s.Seen != nil || last < 0 {
		return nil
	}
	return d.update(func(s *state) { s.Seen = keys(matches[last:]) })
}

// candidates returns the matches that have appeared since the last look, whatever
// their names, and the one last adopted if its hold has ended.
func (d *Driver) candidates(matches []match, previous *hold) (unseen []match) {
	s := d.current()
	for _, m := range matches {
		_, seen := slices.BinarySearch(s.Seen, m.key)
		last := m.path == string(s.Newest)
		if m.path != string(previous.Path) && (last || !seen) {
			unseen = append(unseen, m)
		}
	}
	return unseen
}

func keys(matches []match) (all []uint64) {
	for _, m := range matches {
		all = append(all, m.key)
	}
	slices.Sort(all)
	return all
}

// adopt records the hold before it runs the command, so that none can leak. A sweep
// clears up after a failure.
func (d *Driver) adopt(ctx context.Context, m match, previous *hold, seen []match) (*hold, error) {
	h := &hold{Manifest: uuid.New(), Taken: time.Now().UTC(), Path: []byte(m.path)}
	if err := d.update(func(s *state) { s.Holds = append(s.Holds, *h) }); err != nil {
		return nil, err
	}
	if err := d.runAlone(ctx, d.config.Hold, h); err != nil {
		if d.current().LastIno == tree.Root && ctx.Err() == nil {
			// The state may be new because it was lost. The command may then have failed because
			// the snapshot is held already, for jobs that still run.
			err = errors.Join(err, d.forget(h))
		}
		return nil, err
	}
	found, err := d.record(ctx, h, previous, nil)
	if err != nil {
		return nil, err
	}
	if found.written.Before(d.current().Written) {
		return nil, fmt.Errorf("%q: %w", m.path, errOlder)
	}
	h.UUID, h.Ready = h.Manifest, true
	copy(h.UUID[:], uuidPrefix(m, found.digest))
	return h, d.update(func(s *state) {
		s.Holds[len(s.Holds)-1], s.LastIno = *h, found.lastIno
		s.Newest, s.Written, s.Seen = h.Path, found.written, keys(seen)
	})
}

func (d *Driver) locate(id uuid.UUID) (match, bool) {
	for _, m := range d.matches() {
		if bytes.HasPrefix(id[:], place(m)) {
			return m, true
		}
	}
	return match{}, false
}

// Recognizes implements driver.Reholder.
func (d *Driver) Recognizes(id uuid.UUID) bool {
	_, found := d.locate(id)
	return found
}

// Rehold implements driver.Reholder. It walks the whole snapshot. Unlike adopt, it records
// the hold last, since a sweep mustn't release what jobs may be using.
func (d *Driver) Rehold(ctx context.Context, snapshot driver.Snapshot, listing driver.Listing) error {
	if _, err := d.find(snapshot.UUID); err == nil {
		return nil
	}
	m, ok := d.locate(snapshot.UUID)
	if !ok {
		return fmt.Errorf("%w: follow doesn't match its directory", driver.ErrGone)
	}
	h := &hold{UUID: snapshot.UUID, Manifest: snapshot.UUID, Taken: snapshot.Taken, Path: []byte(m.path), Ready: true}
	if err := d.runAlone(ctx, d.config.Hold, h); err != nil {
		slog.Info("could not hold a snapshot that may be held already", "error", err)
	}
	if err := d.manifest(h).delete(); err != nil { // An interrupted call leaves a part.
		return err
	}
	found, err := d.record(ctx, h, &hold{}, listing)
	if errors.Is(err, errChanging) || isMissing(err) || err == nil && !bytes.HasPrefix(h.UUID[:], uuidPrefix(m, found.digest)) {
		if err := d.runAlone(ctx, d.config.Release, h); err != nil {
			slog.Warn("could not release a snapshot that may not be held", "error", err)
		}
		return cmp.Or(d.manifest(h).delete(), fmt.Errorf("%w: %q has changed", driver.ErrGone, m.path))
	} else if err != nil {
		return err
	}
	return d.update(func(s *state) {
		s.Holds, s.LastIno = append(s.Holds, *h), max(s.LastIno, found.lastIno)
		slices.SortStableFunc(s.Holds, func(a, b hold) int { return a.Taken.Compare(b.Taken) })
		if found.written.After(s.Written) {
			s.Follow, s.Newest, s.Written, s.Seen = []byte(d.config.Follow), h.Path, found.written, nil
		}
	})
}
