package zfs

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"farsnap/internal/source/driver"
)

// takeTries bounds how often Take starts again because datasets came, went or moved.
const takeTries = 5

var errNoMatch = errors.New("no snapshot matches source.zfs.follow")

// Take implements driver.Driver.
func (d *Driver) Take(ctx context.Context) (driver.Snapshot, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	for try := 1; ; try++ {
		h, err := d.take(ctx)
		if err == nil {
			return h.snapshot(), nil
		}
		if !errors.Is(err, errMoved) || try == takeTries {
			return driver.Snapshot{}, err
		}
		if err := d.reload(ctx); err != nil {
			return driver.Snapshot{}, err
		}
	}
}

func (d *Driver) take(ctx context.Context) (*hold, error) {
	if err := d.finishReleases(ctx); err != nil {
		return nil, err
	}
	d.sweep(ctx)
	l, err := d.survey(ctx)
	if err != nil {
		return nil, err
	}
	h := &hold{made: d.config.Follow == ""}
	var snapshots map[string]row
	if h.made {
		snapshots, err = d.create(ctx, l)
	} else if l, snapshots, err = d.newestOfSite(ctx, l); errors.Is(err, errNoMatch) {
		d.report(l, driver.Problem{What: err.Error(), Public: errNoMatch.Error(), Remedy: "take one, or correct the pattern"})
		return nil, driver.ErrNothingNew
	}
	if err != nil {
		return nil, err
	}
	top := snapshots[d.config.Dataset]
	h.id, h.txg = newID(time.Now()), top.number("createtxg")
	if !h.made {
		h.id = newID(time.Unix(int64(top.number("creation")), 0))
	}
	if held := d.current(); len(held) > 0 {
		// A rollback may have taken the newest hold, and a rename may have moved its members.
		if err := d.device.check(held[len(held)-1].members...); err != nil {
			return nil, err
		}
		if h.txg <= held[len(held)-1].txg {
			return nil, d.nothingNew(l, held[len(held)-1])
		}
	}
	if err := d.enrol(h, l, snapshots); err != nil {
		return nil, err
	}
	if err := d.place(h); err != nil {
		return nil, err
	}
	d.strays = slices.DeleteFunc(d.strays, func(name string) bool { return shortName(name) == shortName(top["name"]) })
	d.report(l)
	return h, nil
}

// nothingNew keeps the status true of the newest hold, which may be from before a restart.
func (d *Driver) nothingNew(l layout, newest *hold) error {
	for i, ds := range l.datasets {
		if ds.unreadable == nil && slices.ContainsFunc(newest.members, func(m *member) bool { return !m.readable && m.path == ds.path }) {
			l.datasets[i].unreadable = errors.New("it couldn't be when the site's newest snapshot was adopted")
		}
	}
	d.report(l)
	return driver.ErrNothingNew
}

func (d *Driver) report(l layout, problems ...driver.Problem) {
	problems = append(problems, l.problems()...)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.notes, d.problems = l.notes, problems
}

// snapshotsNamed returns, by dataset, the snapshots that have that name. ZFS answers for
// the others even if one is missing.
func snapshotsNamed(ctx context.Context, l layout, name string) (map[string]row, error) {
	rows, err := list(ctx, "name,guid,createtxg,creation", append([]string{"-t", "snapshot"}, l.snapshotNames(name)...)...)
	snapshots := map[string]row{}
	for _, r := range rows {
		snapshots[datasetOf(r["name"])] = r
	}
	return snapshots, err
}

func (l layout) snapshotNames(name string) (names []string) {
	for _, ds := range l.datasets {
		names = append(names, ds.name+"@"+name)
	}
	return names
}

// create takes the snapshots in one transaction. They are strays until they are held.
func (d *Driver) create(ctx context.Context, l layout) (map[string]row, error) {
	name := fmt.Sprintf("%s-%s-%s", tagPrefix, d.owner, time.Now().UTC().Format("20060102T150405.000Z"))
	names := l.snapshotNames(name)
	d.strays = append(d.strays, names...)
	// Killing the command wouldn't stop the transaction.
	_, err := run(context.WithoutCancel(ctx), "zfs", append([]string{"snapshot", "-o", madeByProperty + "=" + d.owner}, names...)...)
	var snapshots map[string]row
	if err == nil {
		snapshots, err = snapshotsNamed(ctx, l, name)
	}
	// A child that was made after the survey would show as its empty mount point.
	after, failed := d.survey(ctx)
	if failed != nil {
		return nil, failed
	} else if !slices.Equal(l.datasets, after.datasets) {
		return nil, fmt.Errorf("a child of %s changed while the snapshot was taken: %w", d.config.Dataset, errMoved)
	}
	return snapshots, err
}

// newestOfSite returns the newest match, and the layout without the datasets made since.
func (d *Driver) newestOfSite(ctx context.Context, l layout) (layout, map[string]row, error) {
	rows, err := list(ctx, "name,createtxg", "-t", "snapshot", "-d", "1", "-S", "createtxg", d.config.Dataset)
	if err != nil {
		return l, nil, err
	}
	i := slices.IndexFunc(rows, func(r row) bool {
		matches, _ := path.Match(d.config.Follow, shortName(r["name"])) // connect has checked the pattern.
		ours, _ := path.Match(tagPrefix+"-????????-*Z", shortName(r["name"]))
		return matches && !ours
	})
	if i < 0 {
		return l, nil, fmt.Errorf("%w, %q, in %s", errNoMatch, d.config.Follow, d.config.Dataset)
	}
	name, txg := shortName(rows[i]["name"]), rows[i].number("createtxg")
	l.datasets = slices.DeleteFunc(slices.Clone(l.datasets), func(ds dataset) bool { return ds.txg > txg && ds.path != "" })
	snapshots, err := snapshotsNamed(ctx, l, name)
	for _, ds := range l.datasets {
		if ctx.Err() == nil && snapshots[ds.name].number("createtxg") != txg {
			return l, nil, fmt.Errorf("%s has no snapshot that was taken together with %s; take them with `zfs snapshot -r` (in sanoid, recursive = zfs), "+
				"leave that dataset out with `zfs set %s=on`, or remove source.zfs.follow", ds.name, rows[i]["name"], excludeProperty)
		}
	}
	return l, snapshots, err
}

// enrol gives a hold its members. A dataset keeps its number for as long as any hold has it.
func (d *Driver) enrol(h *hold, l layout, snapshots map[string]row) error {
	before, next := map[string]*member{}, uint64(1)
	for _, older := range d.current() {
		for _, m := range older.members {
			before[datasetOf(m.name)], next = m, max(next, m.number+1)
		}
	}
	used := map[uint64]bool{0: true}
	var locked *dataset
	for i := range l.datasets {
		ds := &l.datasets[i]
		if locked != nil && within(ds.path, locked.path) {
			continue
		}
		r := snapshots[ds.name]
		m := &member{path: ds.path, name: r["name"], guid: r.number("guid")}
		was := before[ds.name]
		switch {
		case i == 0:
		case was != nil && !used[was.number]:
			m.number = was.number
		default:
			m.number, next = next, next+1
		}
		if ds.unreadable == nil && i > 0 && (was == nil || !was.readable) {
			var mounted *mount
			if mounted, ds.unreadable = d.mounts.get(m); errors.Is(ds.unreadable, errMoved) {
				return ds.unreadable
			} else if ds.unreadable == nil {
				d.mounts.put(mounted)
			}
		}
		if m.readable = ds.unreadable == nil; !m.readable {
			locked = ds
		}
		used[m.number], h.members = true, append(h.members, m)
	}
	h.count = len(h.members)
	h.sort()
	for _, m := range h.members {
		if excess := len(escape(m.path)) - maxPath; excess > 0 {
			return fmt.Errorf("the mount point of %s is %d bytes too long for a hold's tag; shorten it, or run `zfs set %s=on` on it", datasetOf(m.name), excess, excludeProperty)
		} else if m.number >= 1<<numberBits {
			return errors.New("the numbers for datasets have run out; stop the source, and release all its holds")
		}
	}
	return nil
}

// within reports whether a path of the tree is below dir.
func within(name, dir string) bool {
	return dir == "" || len(name) > len(dir) && name[:len(dir)+1] == dir+"/"
}
