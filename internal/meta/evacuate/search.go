package evacuate

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

const (
	// maxListed bounds the lists of a round's parts together, to some 70 MB.
	maxListed = 1 << 20
	maxParts  = 4096
)

// file is a version that a move would lose.
type file struct {
	stub      tree.Stub
	holes     tree.Holes
	allocated int64 // bytes
}

var errTooManyParts = errors.New("the slices overlap in too many ways")

// divide reads each change once, however many slices there are. A part that has too many files
// searches again as it ships. After an error each slice does, and any error is then its own.
func (e *Evacuator) divide(ctx context.Context, all []*slice) (parts []*part) {
	byUser := map[uint32][]*slice{}
	for _, s := range all {
		byUser[s.uid] = append(byUser[s.uid], s)
	}
	ordered := slices.Concat(slices.Collect(maps.Values(byUser))...)
	byMembers, listed := map[string]*part{}, 0
	var key []byte
	err := e.search(ctx, ordered, func(losers []int, f file) error {
		for len(losers) > 0 {
			uid, n := ordered[losers[0]].uid, 0
			for key = key[:0]; n < len(losers) && ordered[losers[n]].uid == uid; n++ {
				key = binary.AppendUvarint(key, uint64(losers[n]))
			}
			p := byMembers[string(key)]
			if p == nil && len(parts) == maxParts {
				return errTooManyParts
			} else if p == nil {
				p = &part{members: pick(ordered, losers[:n]), among: byUser[uid]}
				byMembers[string(key)], parts = p, append(parts, p)
			}
			if size := 1 + len(f.holes)/64; !p.tooMany {
				p.listed, p.size, listed = append(p.listed, f), p.size+size, listed+size
			}
			if listed > maxListed {
				p = slices.MaxFunc(parts, func(a, b *part) int { return cmp.Compare(a.size, b.size) })
				listed -= p.size
				p.listed, p.size, p.tooMany = nil, 0, true
			}
			losers = losers[n:]
		}
		return nil
	})
	if err != nil {
		return apart(ctx, all)
	}
	return enrolled(parts)
}

// apart gives each slice a part of its own, which searches as it ships.
func apart(_ context.Context, all []*slice) (parts []*part) {
	for _, s := range all {
		parts = append(parts, &part{members: []*slice{s}, among: []*slice{s}, tooMany: true})
	}
	return enrolled(parts)
}

func enrolled(parts []*part) []*part {
	for _, p := range parts {
		for _, s := range p.members {
			s.parts = append(s.parts, p)
		}
	}
	return parts
}

func pick(all []*slice, indexes []int) (some []*slice) {
	for _, i := range indexes {
		some = append(some, all[i])
	}
	return some
}

// eachFile gives fn the part's files, until it fails.
func (e *Evacuator) eachFile(ctx context.Context, p *part, fn func(file) error) error {
	if p.tooMany && p.members[0].to == 0 {
		return e.eachFileIfAllFit(ctx, p.members[0].route, fn)
	} else if p.tooMany {
		return e.search(ctx, p.among, func(losers []int, f file) error {
			if !slices.Equal(pick(p.among, losers), p.members) {
				return nil
			}
			return fn(f)
		})
	}
	for _, f := range p.listed {
		if err := fn(f); err != nil {
			return err
		}
	}
	return nil
}

// subtreesOf leaves out those that the snapshot lacks.
func (e *Evacuator) subtreesOf(r route) (found []catalog.Subtree, err error) {
	reader, err := e.Catalog.At(r.snapshot)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for _, path := range r.subtrees.Paths() {
		if top, err := reader.Resolve(cmp.Or(path, ".")); err == nil {
			found = append(found, catalog.Subtree{Snapshot: r.snapshot, Top: top.Ino})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return found, nil
}

// search gives fn each file with the indexes, in order, of the slices that would lose it.
// It goes from each hold to the next, and relies on a version living in an unbroken run of
// snapshots: one that a hold has, an older pin has too, unless it is older still.
func (e *Evacuator) search(ctx context.Context, all []*slice, fn func(losers []int, f file) error) error {
	history := tree.History(e.Catalog.Snapshots())
	var subtrees []catalog.Subtree
	var sliceOf []int // each subtree
	var stops tree.History
	starts := make([]uint64, len(all))
	for i, s := range all {
		from, hasFrom := history.Numbered(s.from)
		if !hasFrom { // A restored pin may be on a hold whose tree nobody has. Its own lacks none of its files.
			from, hasFrom = history.Numbered(s.snapshot.Number)
		}
		starts[i] = from.Number
		to, hasTo := history.Numbered(s.to)
		its, err := e.subtreesOf(s.route)
		if err != nil || !hasFrom || !hasTo {
			return cmp.Or(err, catalog.ErrNoSnapshot)
		}
		subtrees, stops = append(subtrees, its...), append(stops, from, to)
		sliceOf = append(sliceOf, slices.Repeat([]int{i}, len(its))...)
	}
	stops = stops.With()
	finder, err := e.Catalog.NewFinder(subtrees)
	if err != nil {
		return err
	}
	defer finder.Close()
	for i := 1; i < len(stops) && err == nil; i++ {
		older, newer := stops[i-1], stops[i]
		err = e.Catalog.ChangedFiles(ctx, older, newer, func(changed tree.Entry) error {
			found, err := finder.Find(changed.Ino, changed.Version.Number)
			for n, subtree := range found {
				found[n] = sliceOf[subtree]
			}
			found = slices.DeleteFunc(slices.Compact(found), func(i int) bool { return starts[i] > older.Number || newer.Number > all[i].to })
			if err != nil || len(found) == 0 {
				return err
			}
			return fn(found, file{changed.Stub(), changed.Holes, changed.Blocks * 512})
		})
	}
	return err
}
