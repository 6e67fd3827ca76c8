package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/source/driver"
)

const (
	// Measuring rests for measureRest times as long as it took, within limits. The time that it took
	// may be that of a pause or a hung pool, and the budget isn't kept during a rest.
	measureRest = 10
	minRest     = 2 * time.Second
	maxRest     = 30 * time.Second
)

// Space implements driver.Driver. Its size and free space are the dataset's, so a quota counts.
func (d *Driver) Space(ctx context.Context) (driver.Space, error) {
	began := time.Now()
	d.mu.Lock()
	// Nobody can say when a release that is stuck will free anything.
	freeing, going := d.freeing, slices.ContainsFunc(d.leftoversLocked(), func(l *leftover) bool { return !l.stuck() })
	d.mu.Unlock()
	freed := false
	if !freeing.IsZero() && !going {
		out, err := run(ctx, "zpool", "get", "-Hp", "-o", "value", "freeing", d.pool.name)
		if err != nil {
			return driver.Space{}, err
		}
		freed = strings.TrimSpace(out) == "0"
	}
	free, used, err := d.room(ctx)
	var doubt error
	if errors.Is(err, driver.ErrUnmeasured) {
		doubt, err = err, nil
	}
	if err != nil {
		return driver.Space{}, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if freed && d.lastRelease.Before(began) {
		d.freeing = time.Time{}
	}
	staying := map[uuid.UUID]bool{}
	for _, h := range d.holds {
		staying[h.id] = true
	}
	space := d.cost.Only(staying)
	space.Free, space.Total, space.Freeing, space.Doubt = free, free+used, d.freeing, doubt
	return space, nil
}

// Size returns the dataset's size as Space would, and changes nothing.
func Size(ctx context.Context, cfg config.ZFS) (int64, error) {
	free, used, err := (&Driver{config: cfg}).room(ctx)
	return free + used, err
}

// room returns the space that snapshots may yet take, and what the tree has used.
func (d *Driver) room(ctx context.Context) (free, used int64, err error) {
	const properties = "name,used,available,referenced,quota,refquota,usedbyrefreservation,reservation"
	rows, err := list(ctx, properties, d.config.Dataset)
	if err == nil && rows[0].atRefquota() {
		rows, err = list(ctx, properties, append([]string{"-t", "filesystem", "-d", "1"}, slices.Collect(above(d.config.Dataset+"/"))...)...)
	}
	if err != nil {
		return 0, 0, err
	}
	return roomOf(d.config.Dataset, rows)
}

// atRefquota reports whether that limit decides what is available. Snapshots don't count against it.
func (r row) atRefquota() bool {
	return r.number("refquota") > 0 && r.number("available")+r.number("referenced") >= r.number("refquota")
}

// keptFrom returns the part of what the dataset has available that snapshots of top can't take. A
// refreservation is only for live files, and a reservation only for the dataset and those below it.
func (r row) keptFrom(top string) int64 {
	kept := int64(r.number("usedbyrefreservation"))
	if !atOrBelow(top, r["name"]) {
		kept += max(int64(r.number("reservation"))-int64(r.number("used")), 0)
	}
	return kept
}

// roomOf takes the most that any of those datasets has available, within the quotas of the top and those above it.
func roomOf(top string, rows []row) (free, used int64, err error) {
	if !slices.ContainsFunc(rows, func(r row) bool { return !r.atRefquota() && (r.number("quota") == 0 || atOrBelow(top, r["name"])) }) {
		return 0, 0, fmt.Errorf("%w: a refquota hides that in %s, and in every dataset near it", driver.ErrUnmeasured, top)
	}
	limit := int64(math.MaxInt64)
	for _, r := range rows {
		free = max(free, int64(r.number("available"))-r.keptFrom(top))
		if quota := int64(r.number("quota")); quota > 0 && atOrBelow(top, r["name"]) {
			limit = min(limit, max(quota-int64(r.number("used")), 0))
		}
		if r["name"] == top {
			used = int64(r.number("used"))
		}
	}
	return min(free, limit), used, nil
}

func (d *Driver) measureLoop(ctx context.Context) {
	for rest := time.Duration(0); monitor.Sleep(ctx, rest); {
		began := time.Now()
		// A failure is mostly a snapshot that went meanwhile. The source tells if figures never come.
		if cost, err := d.measure(ctx); err == nil {
			d.mu.Lock()
			d.cost = cost
			d.mu.Unlock()
		}
		rest = restAfter(time.Since(began))
	}
}

func restAfter(took time.Duration) time.Duration { return min(max(measureRest*took, minRest), maxRest) }

// measure asks ZFS what destroying the held snapshots would free. Any other snapshot keeps
// what it shares with them, so it asks about each run that no other interrupts.
func (d *Driver) measure(ctx context.Context) (driver.Space, error) {
	cost := driver.Space{Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}
	holders, datasets := map[snapshot]uuid.UUID{}, map[string]bool{}
	for _, held := range d.current() {
		h, err := d.resolve(held.id)
		if err != nil {
			return cost, err
		}
		cost.Snapshots[h.id] = driver.SnapshotSpace{}
		for _, m := range h.members {
			holders[m.snapshot], datasets[datasetOf(m.name)] = h.id, true
		}
	}
	if len(datasets) == 0 {
		return cost, nil
	}
	rows, err := list(ctx, snapshotProperties, append([]string{"-t", "snapshot", "-d", "1", "-s", "createtxg"}, slices.Collect(maps.Keys(datasets))...)...)
	if err != nil {
		return cost, err
	}
	quotas, err := d.listQuotas(ctx)
	if err != nil {
		return cost, err
	}
	slices.SortStableFunc(rows, func(a, b row) int { return strings.Compare(datasetOf(a["name"]), datasetOf(b["name"])) })
	for len(rows) > 0 {
		var names []string
		var ids []uuid.UUID
		for _, r := range rows {
			id, held := holders[r.snapshot()]
			if !held || datasetOf(r["name"]) != datasetOf(rows[0]["name"]) {
				break
			}
			names, ids = append(names, r["name"]), append(ids, id)
		}
		// A snapshot counts against its dataset's quota, and those of all above.
		sums := []*driver.Space{&cost}
		for name := range above(datasetOf(rows[0]["name"]) + "/") {
			if quotas[name] != nil {
				sums = append(sums, quotas[name])
			}
		}
		if err := d.measureRun(ctx, names, ids, sums); err != nil {
			return cost, err
		}
		rows = rows[max(len(names), 1):]
	}
	for _, name := range slices.Sorted(maps.Keys(quotas)) {
		cost.Quotas = append(cost.Quotas, driver.Quota{Name: name, Space: *quotas[name]})
	}
	return cost, nil
}

// listQuotas returns the children that have one, with no cost yet.
func (d *Driver) listQuotas(ctx context.Context) (map[string]*driver.Space, error) {
	rows, err := list(ctx, "name,quota,used", "-t", "filesystem", "-r", d.config.Dataset)
	quotas := map[string]*driver.Space{}
	for _, r := range rows {
		if quota := int64(r.number("quota")); quota > 0 && r["name"] != d.config.Dataset {
			quotas[r["name"]] = &driver.Space{Total: quota, Free: max(quota-int64(r.number("used")), 0), Snapshots: map[uuid.UUID]driver.SnapshotSpace{}}
		}
	}
	return quotas, err
}

// measureRun adds the cost of consecutive snapshots of one dataset to some sums.
func (d *Driver) measureRun(ctx context.Context, names []string, ids []uuid.UUID, sums []*driver.Space) (err error) {
	frees := func(run []string) int64 {
		if len(run) == 0 || err != nil {
			return 0
		}
		answer, failed := d.pool.run(iocSpaceSnaps, run[len(run)-1], nvlist{"firstsnap": run[0]})
		if err = cmp.Or(failed, ctx.Err()); err != nil {
			err = fmt.Errorf("measure %s: %w", run[0], err)
			return 0
		}
		return int64(native.Uint64(answer["used"]))
	}
	all, before := frees(names), int64(0)
	for _, sum := range sums {
		sum.Held += all
	}
	for i := 0; i < len(names) && all > 0; i++ {
		// The newest grows while it is measured, so the figures needn't agree.
		through, exclusive, later := frees(names[:i+1]), frees(names[i:i+1]), frees(names[i+1:])
		for _, sum := range sums {
			s := sum.Snapshots[ids[i]]
			s.Exclusive += exclusive
			s.Referenced += max(all-before-later, exclusive)
			s.Last += max(through-before, exclusive)
			sum.Snapshots[ids[i]] = s
		}
		before = through
	}
	return err
}
