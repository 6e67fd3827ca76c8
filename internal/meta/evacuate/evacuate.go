// Package evacuate lets the source release a snapshot that jobs still pin. The
// pins first claim the head as their next hold. The stores then keep every version
// that those pins can reach and that snapshot lacks, and the old holds go.
//
// That must be repeated for later heads, for as long as the pin lasts: a file
// that was unchanged at the first evacuation may be overwritten afterwards.
package evacuate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"farsnap/internal/catalog"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Keep returns once the stores keep each block for those pins of one user in two
// synced copies, or have found it lost for good.
type Keep func(ctx context.Context, uid uint32, pinIDs []string, ids []block.ID) (lost int, err error)

// Evacuator keeps no state, so a Move that is interrupted can be repeated by any
// catalog node.
type Evacuator struct {
	Catalog *catalog.Catalog
	Control *control.Node
	Keep    Keep
}

// route is what the pins of one slice have in common.
type route struct {
	snapshot tree.Version
	subtree  string
	from, to uint64 // holds
	uid      uint32 // whose share of the stores it takes
}

func routeOf(pin *pb.Pin) route {
	return route{pin.Snapshot.Tree().Version(), string(pin.Subtree), pin.Hold, pin.NextHold, pin.Owner.GetUid()}
}

// slice is what some pins can reach.
type slice struct {
	route
	pinIDs []string
	top    tree.Ino // zero if the snapshot lacks the subtree, and so the pins show nothing
	shipment
}

// Move moves pins to the snapshot that is the head when it begins. Those that
// fail keep their hold, and don't stop the others. It returns the failures by hold.
func (e *Evacuator) Move(ctx context.Context, pins []*pb.Pin) map[uint64]error {
	failures := map[uint64]error{}
	moving, err := e.Control.BeginMove(ctx, pins)
	if err == nil {
		failed, lossy := e.keepAll(ctx, moving)
		for r, err := range failed {
			failures[r.from] = fmt.Errorf("a pin of uid %d on snapshot %d: %w", r.uid, r.snapshot.Number, err)
		}
		err = e.Control.EndMove(ctx, moving, func(pin *pb.Pin) (arrived, lostFiles bool) {
			return failed[routeOf(pin)] == nil, lossy[routeOf(pin)]
		})
	}
	if err != nil {
		for _, pin := range pins {
			failures[pin.Hold] = err
		}
	}
	return failures
}

// keepAll keeps what the pins would lose by their moves, and returns the failures
// and the routes that had lost some blocks already.
func (e *Evacuator) keepAll(ctx context.Context, pins []*pb.Pin) (failures map[route]error, lossy map[route]bool) {
	groups, failures, lossy := map[route][]string{}, map[route]error{}, map[route]bool{}
	for _, pin := range pins {
		groups[routeOf(pin)] = append(groups[routeOf(pin)], pin.Id)
	}
	history := tree.History(e.Catalog.Snapshots())
	var all []*slice
	var stops tree.History
	for r, ids := range groups {
		from, hasFrom := history.Numbered(r.from)
		to, hasTo := history.Numbered(r.to)
		if top, err := e.topOf(r); err != nil || !hasFrom || !hasTo {
			failures[r] = cmp.Or(err, catalog.ErrNoSnapshot)
		} else {
			all, stops = append(all, &slice{route: r, pinIDs: ids, top: top}), append(stops, from, to)
		}
	}
	out := newShipper(e.Keep, len(all))
	err := e.search(ctx, all, stops.With(), out)
	out.finish(ctx, all)
	for _, s := range all {
		if err := cmp.Or(s.err, err); err != nil {
			failures[s.route] = err
		}
		lossy[s.route] = s.lost > 0
	}
	return failures, lossy
}

func (e *Evacuator) topOf(r route) (tree.Ino, error) {
	reader, err := e.Catalog.At(r.snapshot)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	top, err := reader.Resolve(cmp.Or(r.subtree, "."))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return top.Ino, err
}

// errAllFailed ends a search that can no longer help any slice.
var errAllFailed = errors.New("every slice has failed")

// search goes from each hold to the next, and so reads each change once however
// many slices there are. It relies on a version living in an unbroken run of
// snapshots: one that a hold has, an older pin has too, unless it is older still.
func (e *Evacuator) search(ctx context.Context, all []*slice, stops tree.History, out *shipper) error {
	subtrees := make([]catalog.Subtree, len(all))
	for i, s := range all {
		subtrees[i] = catalog.Subtree{Snapshot: s.snapshot, Top: s.top}
	}
	finder, err := e.Catalog.NewFinder(subtrees)
	if err != nil {
		return err
	}
	defer finder.Close()
	for i := 1; i < len(stops) && err == nil; i++ {
		older, newer := stops[i-1], stops[i]
		err = e.Catalog.ChangedFiles(ctx, older, newer, func(file tree.Entry) error {
			if !slices.ContainsFunc(all, (*slice).sound) {
				return errAllFailed
			}
			found, err := finder.Find(file.Ino, file.Version.Number)
			for _, i := range found {
				if s := all[i]; s.from <= older.Number && newer.Number <= s.to {
					out.add(ctx, s, &file.Attr)
				}
			}
			return err
		})
	}
	return err
}
