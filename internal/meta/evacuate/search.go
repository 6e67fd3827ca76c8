package evacuate

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/store/disk"
)

// reach is one subtree of one slice.
type reach struct {
	catalog.Subtree
	slice *slice
	path  uint64 // tree.HashSubtree
	start uint64 // the snapshot from which its changes count
}

// compareFamilies puts together the reaches that can share a claim.
func compareFamilies(a, b reach) int {
	return cmp.Or(cmp.Compare(a.slice.uid, b.slice.uid), cmp.Compare(a.path, b.path))
}

// reachesOf leaves out the subtrees that the slice's snapshot lacks.
func (e *Evacuator) reachesOf(s *slice) (found []reach, err error) {
	reader, err := e.Catalog.At(s.snapshot)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for _, path := range s.subtrees.Paths() {
		if top, err := reader.Resolve(cmp.Or(path, ".")); err == nil {
			found = append(found, reach{Subtree: catalog.Subtree{Snapshot: s.snapshot, Top: top.Ino}, slice: s, path: tree.HashSubtree(path)})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return found, nil
}

// search sorts the files that some slices would lose into lots. It reads each change once, however many slices there are.
type search struct {
	*Evacuator
	reaches []reach // by family, and then from the oldest snapshot on
	stops   tree.History
	numbers map[lotKey]int // of the lots
	found   []foundLot
}

// lotKey has indexes of reaches.
type lotKey struct {
	newest int // to lose the lot's files
	// Unless 0, the files were moved into the subtree, and this is the first to have them. The claim must leave out older pins, since those have the versions elsewhere.
	movedIn int
}

type foundLot struct {
	newest int
	losers []bool // whether each reach loses any of the files, from the newest backwards
}

// divide returns the slices' lots, which are good until done is called. A slice that can't be searched gets its error.
func (e *Evacuator) divide(ctx context.Context, all []*slice) (lots []*lot, done func()) {
	x, history := &search{Evacuator: e}, tree.History(e.Catalog.Snapshots())
	for _, s := range all {
		s.unsearched = x.include(s, history)
	}
	if len(x.reaches) == 0 {
		return nil, func() {}
	}
	slices.SortStableFunc(x.reaches, func(a, b reach) int {
		return cmp.Or(compareFamilies(a, b), cmp.Compare(a.Snapshot.Number, b.Snapshot.Number))
	})
	x.stops, x.numbers = x.stops.With(), map[lotKey]int{}
	files, err := newSpool(e.Catalog, func(put func(int, file)) error { return x.run(ctx, put) })
	if err != nil {
		x.fail(err, func(reach) bool { return true })
		return nil, func() {}
	}
	for i, found := range x.found {
		if members := x.membersOf(found); len(members) > 0 {
			newest := x.reaches[found.newest]
			pins := disk.Range{Subtree: newest.path, First: members[0].snapshot.Number, Last: newest.Snapshot.Number}
			lots = append(lots, newLot(pins, members, files.lot(i)))
		}
	}
	return lots, files.Close
}

func (x *search) include(s *slice, history tree.History) error {
	from, hasFrom := history.Numbered(s.from)
	if !hasFrom { // A restored pin may be on a hold whose tree nobody has. Its own lacks none of its files.
		from, hasFrom = history.Numbered(s.snapshot.Number)
	}
	to, hasTo := history.Numbered(s.to)
	reaches, err := x.reachesOf(s)
	if err != nil || !hasFrom || !hasTo {
		return cmp.Or(err, catalog.ErrNoSnapshot)
	}
	for _, r := range reaches {
		r.start = from.Number
		x.reaches = append(x.reaches, r)
	}
	x.stops = append(x.stops, from, to)
	return nil
}

func (x *search) fail(err error, hit func(reach) bool) {
	for _, r := range x.reaches {
		if hit(r) {
			r.slice.unsearched = cmp.Or(r.slice.unsearched, err)
		}
	}
}

func (x *search) membersOf(l foundLot) (some []*slice) {
	for back, loses := range slices.Backward(l.losers) {
		if s := x.reaches[l.newest-back].slice; loses && s.unsearched == nil {
			some = append(some, s)
		}
	}
	return some
}

// run goes from each hold to the next, and relies on a version living in an unbroken run of snapshots: one
// that a hold has, an older pin has too, unless it is older still. An error on the way fails only the slices that pass there.
func (x *search) run(ctx context.Context, put func(lot int, f file)) error {
	var subtrees []catalog.Subtree
	for _, r := range x.reaches {
		subtrees = append(subtrees, r.Subtree)
	}
	finder, err := x.Catalog.NewFinder(subtrees)
	if err != nil {
		return err
	}
	defer finder.Close()
	for i := 1; i < len(x.stops); i++ {
		older, newer := x.stops[i-1], x.stops[i]
		passes := func(r reach) bool { return r.start <= older.Number && newer.Number <= r.slice.to }
		err := x.Catalog.ChangedFiles(ctx, older, newer, func(changed tree.Entry) error {
			if changed.Size == 0 {
				return nil
			}
			found, err := finder.Find(changed.Ino, changed.Version.Number)
			losers := slices.DeleteFunc(slices.Clone(found), func(i int) bool { return !passes(x.reaches[i]) })
			x.sort(changed, found, losers, put)
			return err
		})
		if err != nil {
			x.fail(err, passes)
		}
	}
	return nil
}

// sort puts a file into one lot of each family that loses it. It is given the indexes, in order, of the reaches that have it and of those that lose it.
func (x *search) sort(changed tree.Entry, having, losers []int, put func(lot int, f file)) {
	for len(losers) > 0 {
		oldest, n := x.reaches[losers[0]], 1
		for n < len(losers) && compareFamilies(oldest, x.reaches[losers[n]]) == 0 {
			n++
		}
		key := lotKey{newest: losers[n-1]}
		if x.lacksBefore(losers[0], changed.Version.Number, having) {
			key.movedIn = losers[0]
		}
		put(x.enrol(key, losers[:n]), fileOf(&changed.Attr, oldest.Snapshot.Number))
		losers = losers[n:]
	}
}

// lacksBefore reports whether the reach before one is of its family, and is without a version that had appeared by then.
func (x *search) lacksBefore(i int, appeared uint64, having []int) bool {
	if i == 0 || compareFamilies(x.reaches[i-1], x.reaches[i]) != 0 {
		return false
	}
	_, has := slices.BinarySearch(having, i-1)
	return !has && x.reaches[i-1].Snapshot.Number >= appeared
}

// enrol returns the lot's number.
func (x *search) enrol(key lotKey, losers []int) int {
	number, known := x.numbers[key]
	if !known {
		number = len(x.found)
		x.numbers[key], x.found = number, append(x.found, foundLot{newest: key.newest})
	}
	l := &x.found[number]
	if lacking := l.newest - losers[0] + 1 - len(l.losers); lacking > 0 {
		l.losers = append(l.losers, make([]bool, lacking)...)
	}
	for _, i := range losers {
		l.losers[l.newest-i] = true
	}
	return number
}
