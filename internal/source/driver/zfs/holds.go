package zfs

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

// hold is one atomic snapshot of the tree's datasets. Its UUID has the time at which
// that was taken, as in version 7. Neither it nor its members change once it is placed.
type hold struct {
	id      uuid.UUID
	txg     uint64
	origin  origin
	count   int       // of members when it was taken
	members []*member // those that are left, by number
}

// origin says where a hold's snapshots came from.
type origin byte

const (
	made     origin = 'm' // by the driver, which therefore destroys them
	taken    origin = 't' // by the site, in this pool
	followed origin = 'f' // by the site, perhaps elsewhere: the transaction may only say when they arrived
)

// member is one dataset of a hold.
type member struct {
	// snapshot has the member's tags. One that isn't readable needs none of its own, and uses the top's.
	snapshot
	name     string // the snapshot's, as last seen
	tags     []string
	number   uint64 // stays with the dataset from hold to hold, and is zero for the top
	path     string // in the tree; empty for the top
	role     role
	features string // see featuresOf; empty if the tag doesn't say
}

// role says what the tree has at a member's path.
type role byte

const (
	readable   role = 'r' // its snapshot
	unreadable role = 'u' // a directory that gives errors
	closed     role = 'c' // a directory that only root may enter, for the way through something that is left out
)

func newID(taken time.Time) uuid.UUID {
	id := uuid.Must(uuid.NewV7())
	for i := range 6 {
		id[i] = byte(taken.UnixMilli() >> (40 - 8*i))
	}
	return id
}

func (h *hold) time() time.Time { return time.Unix(h.id.Time().UnixTime()).UTC() }
func (h *hold) whole() bool     { return len(h.members) == h.count }

func (d *Driver) describe(h *hold) driver.Snapshot {
	// Of two received snapshots, the one that came first is no newer, but the other may be older.
	pool := fmt.Sprintf("zfs:%016x", d.pool.guid)
	age := driver.Age{Live: h.origin == made, Time: h.time(), Series: pool, Rank: fmt.Sprintf("%020d", h.txg)}
	if h.origin != followed {
		age.FileSystem, age.Transaction = pool, h.txg
	}
	return driver.Snapshot{UUID: h.id, Taken: h.time(), Age: age, Partial: !h.whole()}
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

// resolve returns a hold with the names that its members have now, and without those that were
// destroyed. A hold lasts while any of its members does. A member that can't be looked up stays.
func (d *Driver) resolve(id uuid.UUID) (*hold, error) {
	was, err := d.find(id)
	if err != nil {
		return nil, err
	}
	h := *was
	h.members = nil
	var doubt error
	for _, m := range was.members {
		name, err := d.pool.nameOf(m.snapshot)
		switch {
		case errors.Is(err, errDestroyed):
			continue
		case err != nil:
			doubt = cmp.Or(doubt, err)
		case name != m.name:
			renamed := *m
			m, renamed.name = &renamed, name
		}
		h.members = append(h.members, m)
	}
	d.mu.Lock()
	if i := slices.Index(d.holds, was); i >= 0 {
		d.holds = slices.Clone(d.holds)
		if d.holds[i] = &h; len(h.members) == 0 {
			d.holds = slices.Delete(d.holds, i, i+1)
		}
	}
	d.mu.Unlock()
	if len(h.members) == 0 {
		return nil, errDestroyed
	}
	return &h, doubt
}

// Held implements driver.Driver. It looks at one member of each hold, and measureLoop at all.
func (d *Driver) Held(context.Context) (held []driver.Snapshot, err error) {
	if err := d.pool.present(); err != nil {
		return nil, err
	}
	for _, h := range d.current() {
		s := d.describe(h)
		if _, s.Doubt = d.pool.nameOf(h.members[0].snapshot); errors.Is(s.Doubt, errDestroyed) {
			_, s.Doubt = d.resolve(h.id)
			s.Partial = true
		}
		if !errors.Is(s.Doubt, driver.ErrGone) {
			held = append(held, s)
		}
	}
	return held, nil
}

// place makes the hold in one transaction.
func (d *Driver) place(h *hold) error {
	tags := repeated{}
	for _, m := range h.members {
		m.tags = tagsFor(d.owner, h, m)
		tags[m.name] = append(tags[m.name], m.tags...)
	}
	// ZFS passes over a name that has gone, and tells only in its answer.
	missed, err := d.pool.run(iocHold, d.pool.name, nvlist{"holds": tags})
	for _, m := range h.members {
		if name, _ := d.pool.nameOf(m.snapshot); len(missed) > 0 || name != m.name {
			err = cmp.Or(err, errChanged)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.going[h] = &leftover{since: time.Now()}
		return fmt.Errorf("hold %s: %w", h.members[0].name, err)
	}
	d.holds, d.lastPublished = append(slices.Clip(d.holds), h), d.describe(h).Age.Rank
	for _, m := range h.members {
		delete(d.strays, m.snapshot)
	}
	return nil
}

// Home implements driver.Driver.
func (d *Driver) Home() string { return fmt.Sprintf("ZFS pool %d", d.pool.guid) }
