package zfs

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

const (
	tagPrefix, tagVersion = "farsnap", "v1"
	// maxPath is what ZFS's limit of 255 bytes on a tag leaves for the path, once that is escaped.
	maxPath = 180
)

// hold is one atomic snapshot of the tree's datasets. Its UUID has the time at which
// that was taken, as in version 7.
type hold struct {
	id      uuid.UUID
	txg     uint64
	made    bool      // by the driver, which therefore destroys it
	count   int       // of members when it was taken
	members []*member // those that are left, by number
}

// member is one dataset's snapshot.
type member struct {
	number   uint64 // stays with the dataset from hold to hold, and is zero for the top
	path     string // in the tree; empty for the top
	readable bool
	guid     uint64
	name     string // as last seen
}

func newID(taken time.Time) uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	for i := range 6 {
		id[i] = byte(taken.UnixMilli() >> (40 - 8*i))
	}
	return id
}

func (h *hold) snapshot() driver.Snapshot {
	return driver.Snapshot{UUID: h.id, Taken: time.Unix(h.id.Time().UnixTime()).UTC()}
}

func (h *hold) member(number uint64) *member {
	if i, found := slices.BinarySearchFunc(h.members, number, func(m *member, n uint64) int { return cmp.Compare(m.number, n) }); found {
		return h.members[i]
	}
	return nil
}

func (h *hold) sort() {
	slices.SortFunc(h.members, func(a, b *member) int { return cmp.Compare(a.number, b.number) })
}

// tag is described in docs/formats/drivers.md.
func (d *Driver) tag(h *hold, m *member) string {
	flags := map[bool]string{true: "m", false: "f"}[h.made] + map[bool]string{true: "r", false: "u"}[m.readable]
	return fmt.Sprintf("%s:%s:%s:%x:%d:%d:%s:%s", tagPrefix, d.owner, tagVersion, h.id[:], h.count, m.number, flags, escape(m.path))
}

func escape(path string) string { return (&url.URL{Path: "/" + path}).EscapedPath() }

// parseTag returns nil for another's tag.
func (d *Driver) parseTag(tag string) (*hold, *member, error) {
	f := strings.SplitN(tag, ":", 8)
	if len(f) < 3 || f[0] != tagPrefix || f[1] != d.owner {
		return nil, nil, nil
	}
	if f[2] == tagVersion && len(f) == 8 {
		h, m := &hold{made: strings.Contains(f[6], "m")}, &member{readable: strings.Contains(f[6], "r")}
		// Writing the tag again shows any error in these.
		id, _ := hex.DecodeString(f[3])
		copy(h.id[:], id)
		h.count, _ = strconv.Atoi(f[4])
		m.number, _ = strconv.ParseUint(f[5], 10, numberBits)
		m.path, _ = url.PathUnescape(strings.TrimPrefix(f[7], "/"))
		if d.tag(h, m) == tag {
			return h, m, nil
		}
	}
	return nil, nil, fmt.Errorf("this release can't read the hold tag %q; run the release that wrote it", tag)
}

func (d *Driver) ownName(snapshot string) bool {
	return strings.HasPrefix(shortName(snapshot), tagPrefix+"-"+d.owner+"-")
}

func (d *Driver) tagsOf(snapshot string) (map[string][]byte, error) {
	return d.device.run(iocGetHolds, snapshot, nvlist{})
}

// inventory looks through the whole pool, since a child may have been renamed out of the tree.
func (d *Driver) inventory(ctx context.Context) (holds []*hold, strays []string, err error) {
	rows, err := list(ctx, "name,guid,createtxg,userrefs", "-t", "snapshot", "-r", d.pool)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errPoolAway, err)
	}
	byID := map[uuid.UUID]*hold{}
	for _, r := range rows {
		var tags map[string][]byte
		if r.number("userrefs") > 0 {
			if tags, err = d.tagsOf(r["name"]); err != nil && !errors.Is(err, unix.ENOENT) {
				return nil, nil, fmt.Errorf("list the holds of %s: %w", r["name"], err)
			}
		}
		stray := d.ownName(r["name"])
		for tag := range tags {
			h, m, err := d.parseTag(tag)
			if err != nil {
				return nil, nil, err
			} else if h == nil {
				continue
			}
			if byID[h.id] == nil {
				byID[h.id], holds = h, append(holds, h)
			}
			h, m.name, m.guid, stray = byID[h.id], r["name"], r.number("guid"), false
			// `zfs send --holds` copies tags. The original is the older.
			i := slices.IndexFunc(h.members, func(other *member) bool { return other.number == m.number })
			if txg := r.number("createtxg"); h.txg == 0 || txg < h.txg {
				h.txg, h.members = txg, []*member{m}
			} else if txg == h.txg && i < 0 {
				h.members = append(h.members, m)
			}
		}
		if stray {
			strays = append(strays, r["name"])
		}
	}
	for _, h := range holds {
		h.sort()
	}
	slices.SortFunc(holds, func(a, b *hold) int { return cmp.Or(cmp.Compare(a.txg, b.txg), slices.Compare(a.id[:], b.id[:])) })
	return holds, strays, nil
}

var errPoolAway = errors.New("the pool is not available")

// reload lists the holds afresh. A listing can miss a dataset that is renamed meanwhile,
// so a loss counts only when two in a row agree. The caller has d.changing, or is Open.
func (d *Driver) reload(ctx context.Context) error {
	size := func(holds []*hold) (members, missing int) {
		for _, h := range holds {
			members, missing = members+len(h.members), missing+h.count-len(h.members)
		}
		return members, missing
	}
	expected, _ := size(slices.Concat(d.current(), d.going))
	for {
		holds, strays, err := d.inventory(ctx)
		if err != nil {
			return err
		}
		if members, missing := size(holds); members != expected && (members < expected || missing > 0) {
			expected = members
			continue
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		released := d.going
		d.holds, d.going, d.strays = nil, nil, strays
		for _, h := range holds {
			if slices.ContainsFunc(released, func(r *hold) bool { return r.id == h.id }) {
				d.going = append(d.going, h)
			} else {
				d.holds = append(d.holds, h)
			}
		}
		return nil
	}
}

func (d *Driver) current() []*hold {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holds
}

func (d *Driver) find(id uuid.UUID) (*hold, error) {
	for _, h := range d.current() {
		if h.id == id {
			return h, nil
		}
	}
	return nil, fmt.Errorf("%w: snapshot %s is not held", driver.ErrGone, id)
}

var errMoved = errors.New("it was renamed or destroyed")

// check reports whether the members' names still mean them.
func (d device) check(members ...*member) error {
	for _, m := range members {
		if guid, err := d.guid(m.name); err != nil {
			return err
		} else if guid != m.guid {
			return fmt.Errorf("%s: %w", m.name, errMoved)
		}
	}
	return nil
}

// withNames runs try, and again after a reload for as long as it finds that a name is out of date.
func (d *Driver) withNames(ctx context.Context, try func() error) error {
	err := try()
	if !errors.Is(err, errMoved) {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.withNamesLocked(ctx, try)
}

func (d *Driver) withNamesLocked(ctx context.Context, try func() error) error {
	for {
		if err := try(); !errors.Is(err, errMoved) {
			return err
		}
		if err := d.reload(ctx); err != nil {
			return err
		}
	}
}

// resolve returns a hold whose names are up to date.
func (d *Driver) resolve(ctx context.Context, id uuid.UUID) (h *hold, err error) {
	err = d.withNames(ctx, func() error {
		if h, err = d.find(id); err != nil {
			return err
		}
		return d.device.check(h.members...)
	})
	return h, err
}

// Held implements driver.Driver. A hold lasts while any of its members does.
func (d *Driver) Held(ctx context.Context) (held []driver.Snapshot, err error) {
	err = d.withNames(ctx, func() error {
		held = nil
		for _, h := range d.current() {
			if err := d.device.check(h.members[0]); err != nil {
				return err
			}
			held = append(held, h.snapshot())
		}
		return nil
	})
	return held, err
}

// place makes the hold in one transaction.
func (d *Driver) place(h *hold) error {
	tags := nvlist{}
	for _, m := range h.members {
		tags[m.name] = d.tag(h, m)
	}
	// ZFS passes over a name that has gone, and tells only in its answer.
	missed, err := d.device.run(iocHold, d.pool, nvlist{"holds": tags})
	if err == nil {
		err = d.device.check(h.members...)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil || len(missed) > 0 {
		d.going = append(d.going, h)
		return fmt.Errorf("hold %s: %w", h.members[0].name, cmp.Or(err, errMoved))
	}
	d.holds = append(slices.Clip(d.holds), h)
	return nil
}

// Release implements driver.Driver. While a file of the snapshot is open, ZFS can't
// destroy it, and the driver keeps trying.
func (d *Driver) Release(ctx context.Context, id uuid.UUID) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	h, err := d.find(id)
	if err != nil {
		return nil
	}
	d.mu.Lock()
	d.holds = slices.DeleteFunc(slices.Clone(d.holds), func(other *hold) bool { return other == h })
	d.going = append(d.going, h)
	d.lastRelease = time.Now()
	if d.freeing.IsZero() {
		d.freeing = d.lastRelease
	}
	d.mu.Unlock()
	return d.finishReleases(ctx)
}

// finishReleases needs d.changing.
func (d *Driver) finishReleases(ctx context.Context) error {
	return d.withNamesLocked(ctx, func() error {
		for _, h := range slices.Clone(d.going) {
			if err := d.end(h); errors.Is(err, unix.EBUSY) {
				continue
			} else if err != nil {
				return err
			}
			d.mu.Lock()
			d.going = slices.DeleteFunc(d.going, func(other *hold) bool { return other == h })
			d.mu.Unlock()
		}
		return nil
	})
}

// end may be repeated. A crash after its first step leaves strays.
func (d *Driver) end(h *hold) error {
	if err := d.device.check(h.members...); err != nil {
		return err
	}
	tags, own := nvlist{}, []string(nil)
	for _, m := range h.members {
		tags[m.name] = nvlist{d.tag(h, m): true}
		d.mounts.forget(m.guid)
		// Whoever renames one of the driver's snapshots means to keep it.
		if h.made && d.ownName(m.name) {
			own = append(own, m.name)
		}
	}
	if _, err := d.device.run(iocRelease, d.pool, tags); err != nil {
		return fmt.Errorf("release %s: %w", h.members[0].name, err)
	}
	return d.destroy(own)
}

// destroy defers, so a snapshot that another has held or cloned goes when they are done.
func (d *Driver) destroy(snapshots []string) error {
	if len(snapshots) == 0 {
		return nil
	}
	names := nvlist{}
	for _, name := range snapshots {
		names[name] = true
	}
	if _, err := d.device.run(iocDestroySnaps, d.pool, nvlist{"snaps": names, "defer": true}); err != nil {
		return fmt.Errorf("destroy %s: %w", snapshots[0], err)
	}
	return nil
}

// sweep destroys the strays that the driver made. A received copy of one has the
// property too, but not as its own.
func (d *Driver) sweep(ctx context.Context) {
	const namesAtOnce = 1000
	var busy []string
	for names := range slices.Chunk(d.strays, namesAtOnce) {
		makers, _ := getLocal(ctx, madeByProperty, names...) // One that has gone is an error.
		names = slices.DeleteFunc(names, func(name string) bool { return makers[name] != d.owner })
		if err := d.destroy(names); err != nil {
			slog.Warn("can't destroy leftover snapshots yet", "error", err)
			busy = append(busy, names...)
		}
	}
	d.strays = busy
}
