package plans

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"farsnap/internal/model/access"
	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// maxListingBytes has room for the largest subtree that a view can measure. What lies beyond is left out.
	maxListingBytes = 48 << 20
	entryCost       = 96
	// maxOrderBlocks bounds an order, at 128 GiB or more than the files of a listing.
	maxOrderBlocks = 1 << 19
)

// listing is the directories and files of a subtree, whoever may read them. It never changes.
type listing struct {
	path    string
	entries []entry // each after its directory; the first is the top
	// gates are the distinct permissions among those. Users who pass the same gates are one audience.
	gates   []tree.Attr
	bytes   int64
	hasCode bool // some file is a program or a shared library
}

type entry struct {
	tree.Stub
	holes        tree.Holes
	name         string
	mode         uint32
	parent, gate int32 // indexes
}

// gateKey has all that a permission depends on.
type gateKey struct {
	mode, uid, gid uint32
	xattrs         string
}

func readListing(ctx context.Context, t Tree, dir tree.Ino) (*listing, error) {
	top, err := t.Stat(dir)
	if err != nil {
		return nil, err
	}
	l, gates := &listing{}, map[gateKey]int32{}
	if l.path, err = t.Path(dir); err != nil {
		return nil, err
	}
	var dirs []int32
	add := func(parent int32, name []byte, a *tree.Attr) bool {
		listable := a.IsDir() && !a.IsUnreadable()
		if listable {
			dirs = append(dirs, int32(len(l.entries)))
		}
		if listable || a.IsRegular() && a.Size > 0 {
			e := tree.Entry{Link: tree.Link{Name: string(name)}, Attr: *a}
			l.entries = append(l.entries, entry{a.Stub(), a.Holes, e.Name, a.Mode, parent, l.gateOf(a, gates)})
			l.bytes += entryCost + int64(len(name)+len(a.Holes))
			l.hasCode = l.hasCode || !listable && selection.KindOf(&e).IsCode()
		}
		return l.bytes < maxListingBytes
	}
	if top.IsDir() {
		add(0, nil, &top.Attr)
	}
	for ; len(dirs) > 0 && l.bytes < maxListingBytes && err == nil; dirs = dirs[1:] {
		if err = ctx.Err(); err == nil {
			err = t.List(l.entries[dirs[0]].Ino, "", func(name []byte, a *tree.Attr) bool { return add(dirs[0], name, a) })
		}
	}
	return l, err
}

func (l *listing) gateOf(a *tree.Attr, known map[gateKey]int32) int32 {
	key := gateKey{mode: a.Mode, uid: a.UID, gid: a.GID}
	var xattrs []tree.Xattr
	for _, x := range a.Xattrs {
		if !strings.HasPrefix(x.Name, "user.") { // Those often differ for each file.
			xattrs = append(xattrs, x)
		}
	}
	if xattrs != nil {
		key.xattrs = fmt.Sprintf("%q", xattrs)
	}
	gate, found := known[key]
	if !found {
		gate = int32(len(l.gates))
		known[key] = gate
		l.gates = append(l.gates, tree.Attr{Mode: a.Mode, UID: a.UID, GID: a.GID, Xattrs: xattrs})
		l.bytes += 2*entryCost + int64(len(key.xattrs))
	}
	return gate
}

// wish is a pb.PlanWish, applied to a listing.
type wish struct {
	taste
	listing *listing
	opened  map[tree.Ino]bool // of the listing's files
}

// taste is what askers must have in common to share an order.
type taste struct {
	fill     selection.Fill
	audience string // a byte for each gate, which is 1 if they pass it
	kinds    string // of the files that their jobs have opened
}

func (l *listing) wishOf(dir tree.Ino, m *pb.PlanWish) wish {
	w := wish{listing: l, opened: map[tree.Ino]bool{}}
	// The followers are rounded, since no two fronts count the same.
	followers := int64(1)<<bits.Len64(uint64(min(max(m.Followers, 0), 1<<10))) - 1
	w.fill = selection.Fill{Dir: dir, Since: m.Since, Long: m.Long, Followers: followers, Loading: m.Loading, Shared: !m.Long}
	user, audience := access.User{UID: m.Uid, GIDs: m.Gids}, make([]byte, len(l.gates))
	for i := range l.gates {
		if user.MayOpen(&l.gates[i]) {
			audience[i] = 1
		}
	}
	w.audience = string(audience)
	opened, kinds := m.Opened(), map[selection.Kind]bool{}
	w.walk(func(e *tree.Entry) {
		if _, found := slices.BinarySearch(opened, e.Ino); found {
			w.opened[e.Ino], kinds[selection.KindOf(e)] = true, true
		}
	})
	w.kinds = fmt.Sprint(slices.SortedFunc(maps.Keys(kinds), func(a, b selection.Kind) int { return strings.Compare(a.String(), b.String()) }))
	return w
}

// walk visits what the audience may open below the top. The entries have only what a selection looks at.
func (w wish) walk(visit func(*tree.Entry)) {
	entries := w.listing.entries
	reached := make([]bool, len(entries))
	var e tree.Entry
	for i, from := range entries {
		reached[i] = w.audience[from.gate] == 1 && (i == 0 || reached[from.parent])
		if reached[i] && i > 0 {
			e.Parent, e.Name, e.Mode = entries[from.parent].Ino, from.name, from.mode
			e.Ino, e.Version, e.Size, e.Holes = from.Ino, from.Version, from.Size, from.holes
			visit(&e)
		}
	}
}

// blocks has each once, however many names its file has.
func (w wish) blocks() (ids []block.ID) {
	s := selection.New(w.fill)
	w.walk(func(e *tree.Entry) { s.Add(e, w.opened[e.Ino]) })
	listed := map[blockKey]bool{}
	for id := range s.Blocks() {
		if listed[keyOf(id)] {
			continue
		}
		listed[keyOf(id)] = true
		if ids = append(ids, id); len(ids) == maxOrderBlocks {
			break
		}
	}
	return ids
}
