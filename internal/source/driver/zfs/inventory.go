package zfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
)

// sighting is a snapshot that has a hold, or a name like the driver's own.
type sighting struct {
	name string
	tags []tag
	made bool // by the driver: a received copy has the property too, but not as its own
}

// inventory finds the holds, and the snapshots that the driver made and doesn't hold. It looks
// through the whole pool, since a child may have been renamed out of the tree. A listing can
// miss what is renamed meanwhile, so it lists that again, until the history shows no rename.
func (d *Driver) inventory(ctx context.Context, owner string) (holds []*hold, strays []snapshot, err error) {
	seen := map[snapshot]sighting{}
	from, err := d.events.end(ctx)
	for names := []string{d.pool.name}; err == nil && len(names) > 0; {
		rows, failed := list(ctx, snapshotProperties+",userrefs", append([]string{"-t", "snapshot", "-r"}, names...)...)
		var renamed []event
		from, err = d.events.after(ctx, from, func(e event) {
			if e == gap {
				failed = errors.New("the pool's history is damaged where it would show renames; see `zpool status -v`")
			} else if e.kind == "rename" || e.kind == "promote" {
				renamed = append(renamed, e)
			}
			// A name that has gone explains an error, and ZFS has answered for the others.
			if (e.kind == "rename" || e.kind == "destroy") && slices.ContainsFunc(names, e.covers) {
				failed = nil
			}
		})
		if err = cmp.Or(err, failed, d.sight(ctx, owner, rows, seen)); err == nil {
			holds, err = d.assemble(ctx, owner, seen)
		}
		// Renames that never end can hide nothing more once every hold is whole, unless they are of a top.
		ofTop := func(e event) bool { return atOrBelow(inPool(d.config.Dataset), strings.Split(e.name, "@")[0]) }
		if names[0] != d.pool.name && !slices.ContainsFunc(renamed, ofTop) && !slices.ContainsFunc(holds, func(h *hold) bool { return !h.whole() }) {
			break
		}
		names = nil
		for _, e := range renamed {
			name, failed := d.pool.objectName(d.pool.name, e.object)
			if err = cmp.Or(err, failed); name != "" && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	if err = cmp.Or(err, d.pool.present()); err != nil {
		return nil, nil, err
	}
	for s, found := range seen {
		if found.made && len(found.tags) == 0 {
			strays = append(strays, s)
		}
	}
	return holds, strays, nil
}

// sight adds to seen what one listing shows.
func (d *Driver) sight(ctx context.Context, owner string, rows []row, seen map[snapshot]sighting) error {
	var candidates []snapshot
	for _, r := range rows {
		if _, known := seen[r.snapshot()]; known || r.number("userrefs") == 0 && !ownName(owner, r["name"]) {
			continue
		}
		found, err := d.readTags(ctx, owner, r.snapshot())
		if errors.Is(err, errDestroyed) {
			continue
		} else if err != nil {
			return fmt.Errorf("list the holds of %s: %w", r["name"], err)
		}
		seen[r.snapshot()] = found
		if len(found.tags) == 0 && ownName(owner, found.name) || slices.ContainsFunc(found.tags, func(t tag) bool { return t.version == 1 }) {
			candidates = append(candidates, r.snapshot())
		}
	}
	return d.findMakers(ctx, owner, candidates, seen)
}

// findMakers sets made in the sightings of some snapshots.
func (d *Driver) findMakers(ctx context.Context, owner string, snapshots []snapshot, seen map[snapshot]sighting) error {
	const namesAtOnce = 1000
	for chunk := range slices.Chunk(snapshots, namesAtOnce) {
		err := d.pool.withNames(ctx, func(names []string) error {
			makers, err := getLocal(ctx, madeByProperty, names...)
			for i, s := range chunk {
				seen[s] = sighting{names[i], seen[s].tags, makers[names[i]] == owner}
			}
			return err
		}, chunk...)
		if errors.Is(err, errDestroyed) {
			err = nil
			if half := len(chunk) / 2; half > 0 {
				err = cmp.Or(d.findMakers(ctx, owner, chunk[:half], seen), d.findMakers(ctx, owner, chunk[half:], seen))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Driver) readTags(ctx context.Context, owner string, s snapshot) (found sighting, err error) {
	var texts map[string][]byte
	found.name, texts, err = d.pool.tagsOf(ctx, s)
	for text := range texts {
		t, ours, failed := parseTag(owner, text)
		// `zfs send --holds` copies tags, but the copy arrives in another transaction.
		if err = cmp.Or(err, failed); ours && (t.version == 1 || t.txg == s.txg) {
			found.tags = append(found.tags, t)
		}
	}
	return found, err
}

// assemble sorts the tags into holds, oldest first.
func (d *Driver) assemble(ctx context.Context, owner string, seen map[snapshot]sighting) (holds []*hold, err error) {
	type key struct {
		id     uuid.UUID
		number uint64
	}
	tops, err := d.topsOf(ctx, owner)
	if err != nil {
		return nil, err
	}
	byID := map[uuid.UUID]*hold{}
	for _, s := range slices.SortedFunc(maps.Keys(seen), func(a, b snapshot) int { return cmp.Compare(a.txg, b.txg) }) {
		found, parts := seen[s], map[key][]tag{}
		for _, t := range found.tags {
			// A tag of version 1 lacks the transaction. A copy of one is on a snapshot that the driver
			// didn't make, or on a top that isn't the source's, or is later than the original.
			copied := t.version == 1 && (t.origin == made && !found.made || t.origin != made && t.number == 0 && !tops[datasetOf(found.name)])
			if h := byID[t.id]; !copied && (h == nil || h.txg == s.txg) {
				parts[key{t.id, t.number}] = append(parts[key{t.id, t.number}], t)
			}
		}
		for k, tags := range parts {
			m := memberOf(owner, tags)
			if m == nil {
				continue // Somebody is releasing it by hand.
			}
			if byID[k.id] == nil {
				byID[k.id] = &hold{id: k.id, txg: s.txg, origin: tags[0].origin, count: tags[0].count}
				holds = append(holds, byID[k.id])
			}
			m.snapshot, m.name = s, found.name
			byID[k.id].members = append(byID[k.id].members, m)
		}
	}
	for _, h := range holds {
		h.sort()
	}
	slices.SortFunc(holds, func(a, b *hold) int { return cmp.Or(cmp.Compare(a.txg, b.txg), slices.Compare(a.id[:], b.id[:])) })
	return holds, nil
}

// relist finds the holds and strays at the start, and the strays after a Take that lost track of some.
func (d *Driver) relist(ctx context.Context) ([]*hold, error) {
	holds, strays, err := d.inventory(ctx, d.owner)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range strays {
		d.strays[s] = &leftover{since: time.Now()}
	}
	return holds, err
}

func ownName(owner, snapshot string) bool {
	return strings.HasPrefix(shortName(snapshot), tagPrefix+"-"+owner+"-")
}

// atOrBelow is for the names of datasets.
func atOrBelow(name, parent string) bool { return strings.HasPrefix(name+"/", parent+"/") }
