package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// takeTries bounds how often Take starts again because datasets came, went or moved.
const takeTries = 5

var (
	errNoMatch = errors.New("no snapshot matches source.zfs.follow")
	errChanged = errors.New("the datasets are no longer arranged as they were in the snapshot")
	errApart   = errors.New("no snapshot that was taken together with")
)

// draft is a hold in the making.
type draft struct {
	layout
	hold *hold
	top  row
	// refused has the children that ZFS wouldn't snapshot, by object.
	refused   map[uint64]error
	snapshots map[string]row // by dataset
	forked    bool           // as in driver.Age
}

// Take implements driver.Driver.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	if d.config.Follow != "" {
		return d.takeFrom(ctx, d.adopt)
	}
	return d.takeFrom(ctx, d.create)
}

// TakeAgain implements driver.Rechecker.
func (d *Driver) TakeAgain(ctx context.Context) (driver.Snapshot, error) {
	taken, err := d.Take(ctx)
	if errors.Is(err, driver.ErrNothingNew) {
		// If its datasets have been rearranged since, the site's next must do.
		if again, refusal := d.takeFrom(ctx, d.newestOfSite); refusal == nil {
			return again, nil
		}
	}
	return taken, err
}

func (d *Driver) takeFrom(ctx context.Context, start func(context.Context) (*draft, error)) (driver.Snapshot, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	defer d.tidy()
	for try := 1; ; try++ {
		t, err := d.take(ctx, start)
		// The driver's own snapshots are all from one transaction, so a child without one has just come.
		again := errors.Is(err, errChanged) || errors.Is(err, errDestroyed) || errors.Is(err, errApart) && d.config.Follow == ""
		switch {
		case err == nil:
			taken := d.describe(t.hold)
			taken.Age.Forked = t.forked
			return taken, nil
		case !again || ctx.Err() != nil:
			return driver.Snapshot{}, err
		case try < takeTries:
		case d.config.Follow == "":
			return driver.Snapshot{}, fmt.Errorf("the children of %s keep changing while their snapshots are taken: %s", d.config.Dataset, err.Error())
		default:
			return driver.Snapshot{}, fmt.Errorf("the source waits for the site's next snapshot; to have one now, take it and run `farsnap snapshot`: %s", err.Error())
		}
	}
}

func (d *Driver) take(ctx context.Context, start func(context.Context) (*draft, error)) (*draft, error) {
	// The numbers that the datasets keep go by their present names.
	for _, h := range d.current() {
		_, _ = d.resolve(h.id) // One in doubt fails no Take.
	}
	if err := d.pool.present(); err != nil {
		return nil, err
	}
	t, err := start(ctx)
	if err == nil {
		err = d.match(ctx, t)
	}
	if err == nil {
		err = d.settle(&t.layout, t.snapshots)
	}
	if err == nil {
		err = d.enrol(t)
	}
	if err == nil {
		err = d.place(t.hold)
	}
	if err != nil {
		return nil, err
	}
	d.report(t.layout)
	return t, nil
}

func (d *Driver) report(l layout, problems ...driver.Problem) {
	problems = append(problems, l.problems()...)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.notes, d.problems, d.foreign, d.base = l.notes, problems, l.foreign, l.base
}

// snapshotsNamed returns, by dataset, the snapshots that have that name. ZFS answers for the others
// even if one is missing, so the error matters only if there are none.
func snapshotsNamed(ctx context.Context, names []string) (map[string]row, error) {
	rows, err := list(ctx, snapshotProperties, append([]string{"-t", "snapshot"}, names...)...)
	snapshots := map[string]row{}
	for _, r := range rows {
		snapshots[datasetOf(r["name"])] = r
	}
	if len(rows) == 0 {
		return nil, err
	}
	return snapshots, ctx.Err()
}

// snapshotNames is for the datasets that need one.
func (l layout) snapshotNames(name string) (names []string) {
	for _, ds := range l.datasets {
		if ds.unreadable == nil && !ds.closed {
			names = append(names, ds.name+"@"+name)
		}
	}
	return names
}

// create takes the snapshots in one transaction. They are strays until they are held.
func (d *Driver) create(ctx context.Context) (*draft, error) {
	if d.lostTrack {
		if _, err := d.relist(ctx); err != nil {
			return nil, err
		}
	}
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	l, now := s.arrange(), time.Now()
	name := fmt.Sprintf("%s-%s-%s", tagPrefix, d.owner, now.UTC().Format("20060102T150405.000Z"))
	names := l.snapshotNames(name)
	refused, err := d.forAllBut(iocSnapshot, names, nvlist{"props": nvlist{madeByProperty: d.owner}})
	t := &draft{hold: &hold{id: newID(now), origin: made}, refused: map[uint64]error{}}
	if err == nil {
		t.snapshots, err = snapshotsNamed(context.WithoutCancel(ctx), names)
		d.lostTrack = len(t.snapshots) < len(names)-len(refused)
	}
	d.mu.Lock()
	for _, r := range t.snapshots {
		d.strays[r.snapshot()] = &leftover{since: time.Now()}
	}
	d.mu.Unlock()
	if err := cmp.Or(refused[names[0]], err); err != nil {
		return nil, fmt.Errorf("snapshot %s: %w", d.config.Dataset, err)
	}
	for _, ds := range l.datasets {
		if why := refused[ds.name+"@"+name]; errors.Is(why, unix.ENOENT) {
			return nil, fmt.Errorf("%s has gone: %w", ds.name, errChanged)
		} else if why != nil {
			t.refused[ds.object] = why
		}
	}
	if t.top = t.snapshots[d.config.Dataset]; t.top == nil {
		return nil, fmt.Errorf("%s has gone: %w", names[0], errChanged)
	}
	return t, nil
}

// newestOfSite returns the match that was made, or that arrived, last.
func (d *Driver) newestOfSite(ctx context.Context) (*draft, error) {
	rows, err := list(ctx, snapshotProperties+",creation", "-t", "snapshot", "-d", "1", "-S", "createtxg", d.config.Dataset)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(rows, func(r row) bool {
		matches, _ := path.Match(d.config.Follow, shortName(r["name"])) // connect has checked the pattern.
		ours, _ := path.Match(tagPrefix+"-????????-*Z", shortName(r["name"]))
		return matches && !ours
	})
	if i < 0 {
		return nil, fmt.Errorf("%w, %q, in %s", errNoMatch, d.config.Follow, d.config.Dataset)
	}
	return &draft{top: rows[i], hold: &hold{id: newID(time.Unix(int64(rows[i].number("creation")), 0)), origin: followed}}, nil
}

// adopt is newestOfSite, unless that is the newest hold's.
func (d *Driver) adopt(ctx context.Context) (*draft, error) {
	t, err := d.newestOfSite(ctx)
	newest := &hold{}
	if held := d.current(); len(held) > 0 {
		newest = held[len(held)-1]
	}
	var problems []driver.Problem
	if errors.Is(err, errNoMatch) {
		problems = append(problems, driver.Problem{What: err.Error(), Public: errNoMatch.Error(), Remedy: "take one, or correct the pattern"})
	} else if top := newest.member(0); err != nil || top == nil || top.snapshot != t.top.snapshot() || d.goesBackTo(newest) {
		return t, err
	}
	s, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	// The status must be true of the newest hold, which may be from before a restart.
	l := s.arrange()
	for i, ds := range l.datasets {
		if ds.unreadable == nil && slices.ContainsFunc(newest.members, func(m *member) bool { return m.role == unreadable && m.path == ds.path }) {
			l.datasets[i].unreadable = errors.New("it couldn't be when the site's newest snapshot was adopted")
		}
	}
	d.report(l, problems...)
	return nil, driver.ErrNothingNew
}

// goesBackTo reports whether the operator allows going back, and the newest hold may not be the one that
// was published last, as after the pool was put back from an image.
func (d *Driver) goesBackTo(newest *hold) bool {
	if d.published == nil {
		return false
	}
	published := d.published()
	if published != (driver.Age{}) {
		d.lastPublished = published.Rank
		return false
	}
	return d.lastPublished != d.describe(newest).Age.Rank
}

// match finds the datasets that the tree had at the instant of the top's snapshot, and their snapshots.
func (d *Driver) match(ctx context.Context, t *draft) error {
	s, err := d.survey(ctx)
	if err != nil {
		return err
	}
	name, top := t.top["name"], t.top.snapshot()
	r, err := d.review(ctx, s, top)
	if err != nil {
		return err
	}
	if t.hold.txg = top.txg; t.hold.origin == followed && r.found && !r.received() {
		t.hold.origin = taken
	}
	if err := d.checkAge(ctx, t, r); err != nil {
		return err
	}
	// A received child is always later than its parent's snapshot, so only a local one counts as made since.
	t.layout = s.without(func(child row) bool {
		return t.hold.origin != followed && !child.arriving() && (r.born[child.number("objsetid")] || child.number("createtxg") > top.txg)
	}).arrange()
	if err := d.identifyPoints(t.points); err != nil {
		return err
	}
	for i, ds := range t.datasets {
		if why := t.refused[ds.object]; errors.Is(why, unix.ENAMETOOLONG) {
			t.datasets[i].unreadable = errors.New("its name is too long to leave room for a snapshot's; shorten it")
		} else if why != nil {
			t.datasets[i].unreadable = fmt.Errorf("ZFS refuses to snapshot it, as when its quota leaves no room beside its refreservation: %w", why)
		}
	}
	t.trim()
	if t.snapshots == nil {
		if t.snapshots, err = snapshotsNamed(ctx, t.snapshotNames(shortName(name))); err != nil {
			return err
		}
	}
	const remedy = "take them with `zfs snapshot -r` (in sanoid, recursive = zfs), leave that dataset out with `zfs set " + excludeProperty + "=on`, or remove source.zfs.follow"
	if i := slices.IndexFunc(s.rows, func(child row) bool { return child.arriving() && !child.excluded() }); i >= 0 && r.received() {
		return fmt.Errorf("%s is still being received, so has %w %s; %s", s.rows[i]["name"], errApart, name, remedy)
	}
	for _, ds := range t.datasets[1:] {
		switch {
		case ds.closed:
		case r.received():
			return fmt.Errorf("%s has %w %s, as far as a received one can show; %s", ds.name, errApart, name, remedy)
		case !r.found:
			return fmt.Errorf("the pool's history doesn't reach back to %s: %w", name, errChanged)
		case r.change == "" && ds.unreadable == nil && t.snapshots[ds.name].snapshot().txg != top.txg:
			return fmt.Errorf("%s has %w %s; %s", ds.name, errApart, name, remedy)
		}
	}
	// The snapshots were listed by name, so the names must still be those of the survey.
	if r, err = d.review(ctx, s, top); err != nil {
		return err
	} else if r.change != "" {
		return fmt.Errorf("%s after %s: %w", r.change, name, errChanged)
	} else if t.snapshots[d.config.Dataset].snapshot() != top {
		return fmt.Errorf("%s was renamed: %w", name, errChanged)
	}
	return nil
}

// checkAge refuses a snapshot that is older than the last published. A pool that was put back from an
// image counts from an earlier transaction, and its history since then lacks that of the published one.
func (d *Driver) checkAge(ctx context.Context, t *draft, r *review) error {
	if d.published == nil {
		return nil
	}
	age, published := d.describe(t.hold).Age, d.published()
	if txg, _ := strconv.ParseUint(published.Rank, 10, 64); r.found && age.Series == published.Series && t.hold.txg < txg {
		t.forked = true
		if err := d.events.since(ctx, t.hold.txg, func(e event) { t.forked = t.forked && e.txg != txg && e != gap }); err != nil {
			return err
		}
	} else if age.Series == published.Series && t.hold.txg > txg && age.Time.Before(published.Time) {
		// Without the published snapshot's hold, the pool may be on another history, whose count is higher.
		t.forked = !slices.ContainsFunc(d.current(), func(h *hold) bool { return h.txg == txg })
	}
	if age.Forked = t.forked; age.Before(published) {
		return fmt.Errorf("%s: %w", t.top["name"], driver.ErrOlder)
	}
	return nil
}

// enrol gives a hold its members. A dataset keeps its number for as long as any hold has it.
func (d *Driver) enrol(t *draft) error {
	// Those that are only made-up directories go by their paths.
	byName, byPath, next := map[string]*member{}, map[string]*member{}, uint64(1)
	for _, older := range d.current() {
		for _, m := range older.members {
			if next = max(next, m.number+1); m.role == readable {
				byName[datasetOf(m.name)] = m
			} else {
				byPath[m.path] = m
			}
		}
	}
	for i, ds := range t.datasets {
		if i == 0 || ds.unreadable != nil || ds.closed || byName[ds.name] != nil {
			continue
		}
		mounted, err := d.mounts.get(t.snapshots[ds.name].snapshot())
		if errors.Is(err, errDestroyed) || errors.Is(err, errPoolAway) {
			return err
		} else if t.datasets[i].unreadable = err; err == nil {
			d.mounts.put(mounted)
		}
	}
	t.trim()
	h, used := t.hold, map[uint64]bool{0: true}
	for i, ds := range t.datasets {
		m, r, was := &member{path: ds.path, role: readable, features: ds.features}, t.snapshots[ds.name], byName[ds.name]
		if ds.unreadable != nil || ds.closed {
			m.role, m.features, r, was = map[bool]role{true: closed, false: unreadable}[ds.closed], "", t.top, byPath[ds.path]
		}
		switch m.snapshot, m.name = r.snapshot(), r["name"]; {
		case i == 0:
		case was != nil && !used[was.number]:
			m.number = was.number
		default:
			m.number, next = next, next+1
		}
		if m.number >= 1<<numberBits {
			return errors.New("the numbers for datasets have run out; stop the source, and release all its holds")
		}
		used[m.number], h.members = true, append(h.members, m)
	}
	h.count = len(h.members)
	h.sort()
	return nil
}
