package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// leftover is a hold or a snapshot that is to go, and hasn't yet.
type leftover struct {
	since time.Time
	err   error // of the last try
}

// stuckTime is longer than the driver's own readers keep a released snapshot busy.
const stuckTime = 10 * time.Second

func (l *leftover) stuck() bool { return l.err != nil && time.Since(l.since) > stuckTime }

func (d *Driver) leftoversLocked() []*leftover {
	return slices.AppendSeq(slices.Collect(maps.Values(d.going)), maps.Values(d.strays))
}

// stuckProblemsLocked names the oldest.
func (d *Driver) stuckProblemsLocked() []driver.Problem {
	stuck := slices.DeleteFunc(d.leftoversLocked(), func(l *leftover) bool { return !l.stuck() })
	if len(stuck) == 0 {
		return nil
	}
	const what = "snapshots that farsnap has finished with can't be destroyed, and keep their space"
	oldest := slices.MinFunc(stuck, func(a, b *leftover) int { return a.since.Compare(b.since) })
	return []driver.Problem{{
		What: fmt.Sprintf("%s: %d, such as %v", what, len(stuck), oldest.err), Public: what,
		Remedy: "end whatever uses them, such as a process in .zfs/snapshot or a `zfs send`; the source keeps trying",
	}}
}

// Release implements driver.Driver. While a file of a snapshot is open, ZFS can't
// destroy it, and the driver keeps trying.
func (d *Driver) Release(_ context.Context, id uuid.UUID) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	if i := slices.IndexFunc(d.holds, func(h *hold) bool { return h.id == id }); i >= 0 {
		d.lastRelease = time.Now()
		d.going[d.holds[i]], d.freeing = &leftover{since: d.lastRelease}, cmp.Or(d.freeing, d.lastRelease)
		d.holds = slices.Delete(slices.Clone(d.holds), i, i+1)
	}
	d.mu.Unlock()
	d.tidy()
	return nil
}

// tidy tries each leftover once, and returns those that remain. One that fails stops no other, and
// shows in Problems. The caller has d.changing.
func (d *Driver) tidy() []*leftover {
	d.mu.Lock()
	going := maps.Clone(d.going)
	d.mu.Unlock()
	for h, left := range going {
		err := d.untag(h)
		d.mu.Lock()
		if left.err = err; err == nil {
			delete(d.going, h)
			for _, m := range h.members {
				if h.origin == made {
					d.strays[m.snapshot] = &leftover{since: left.since}
				}
			}
		}
		d.mu.Unlock()
	}
	d.sweep()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leftoversLocked()
}

// untag may be repeated.
func (d *Driver) untag(h *hold) error {
	tags, names := nvlist{}, map[snapshot]string{}
	for _, m := range h.members {
		name, err := d.pool.nameOf(m.snapshot)
		if errors.Is(err, errDestroyed) {
			continue
		} else if err != nil {
			return err
		}
		if tags[name] == nil {
			tags[name], names[m.snapshot] = nvlist{}, name
			d.mounts.forget(m.snapshot)
		}
		for _, text := range m.tags {
			tags[name].(nvlist)[text] = true
		}
	}
	if len(tags) == 0 {
		return nil
	}
	if _, err := d.pool.run(iocRelease, d.pool.name, tags); err != nil {
		return fmt.Errorf("%s: %w", h.members[0].name, err)
	}
	for s, name := range names {
		if err := d.keptName(s, name); err != nil {
			return err
		}
	}
	d.dropWays(h)
	return nil
}

// keptName follows a request to ZFS, which passes over a name that has gone.
func (d *Driver) keptName(s snapshot, name string) error {
	switch now, err := d.pool.nameOf(s); {
	case errors.Is(err, errDestroyed):
		return nil
	case err != nil || now != name:
		return fmt.Errorf("%s: %w", name, cmp.Or(err, errRenamed))
	}
	return nil
}

// sweep destroys the strays.
func (d *Driver) sweep() {
	d.mu.Lock()
	strays := slices.Collect(maps.Keys(d.strays))
	d.mu.Unlock()
	failures, names := map[snapshot]error{}, map[string]snapshot{}
	for _, s := range strays {
		switch name, err := d.pool.nameOf(s); {
		case errors.Is(err, errDestroyed):
		case err != nil:
			failures[s] = err
		case ownName(d.owner, name): // Whoever renames one of the driver's snapshots means to keep it.
			names[name] = s
			d.mounts.forget(s)
		}
	}
	// With defer, a snapshot that another has held or cloned goes when they are done.
	refused, err := d.forAllBut(iocDestroySnaps, slices.Collect(maps.Keys(names)), nvlist{"defer": true})
	for name, s := range names {
		if failed := cmp.Or(refused[name], err); failed != nil {
			failures[s] = fmt.Errorf("%s: %w", name, failed)
		} else {
			failures[s] = d.keptName(s, name)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range strays {
		if d.strays[s].err = failures[s]; failures[s] == nil {
			delete(d.strays, s)
		}
	}
}

// forAllBut makes a request for some snapshots, which ZFS grants for all or for none. It leaves out
// those that ZFS blames, and returns them.
func (d *Driver) forAllBut(request uintptr, names []string, args nvlist) (refused map[string]error, err error) {
	refused, rest := map[string]error{}, nvlist{}
	for _, name := range names {
		rest[name] = true
	}
	for args["snaps"] = rest; len(rest) > 0; {
		blamed, err := d.pool.run(request, d.pool.name, args)
		if err == nil {
			break
		}
		before := len(rest)
		for name, value := range blamed {
			// After EAGAIN, as for a second snapshot in one transaction, ZFS tries again by itself, and keeps the blame.
			if rest[name] != nil && !errors.Is(errnoOf(value), unix.EAGAIN) {
				refused[name] = errnoOf(value)
				delete(rest, name)
			}
		}
		if len(rest) == before {
			return refused, err
		}
	}
	return refused, nil
}

// tidyForClose destroys what would otherwise wait for a start that may never come. A snapshot can
// still be busy with the mounts of a source that has just been killed.
func (d *Driver) tidyForClose() (err error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	for began := time.Now(); time.Since(began) < closeTimeout; time.Sleep(tidyPeriod) {
		busy := false
		for _, left := range d.tidy() {
			if errors.Is(left.err, unix.EBUSY) || errors.Is(left.err, errRenamed) {
				busy = true
			} else {
				err = left.err
			}
		}
		if !busy {
			break
		}
	}
	return err
}
