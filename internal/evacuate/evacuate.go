// Package evacuate lets the source release a snapshot that jobs still pin. The
// stores first keep every version that those pins can reach and the head lacks;
// then the pins' holds move to the head.
//
// That must be repeated for each later head, for as long as the pin lasts: a file
// that was unchanged at the first evacuation may be overwritten afterwards.
package evacuate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"farsnap/internal/block"
	"farsnap/internal/catalog"
	"farsnap/internal/control"
	"farsnap/internal/tree"
	"farsnap/internal/wire/pb"
)

const (
	// Batches grow, since the stores fetch one before they know whether it fits: an
	// attempt that finds them full then costs little.
	firstBatchBlocks, maxBatchBlocks = 64, 8192
	// slicesAtOnce lets slices share their waits for the link.
	slicesAtOnce = 8
)

// Keep returns nil once the stores keep each block for those pins in two synced
// copies, or have found it gone for good.
type Keep func(ctx context.Context, pinIDs []string, ids []block.ID) error

// Evacuator keeps no state, so a Move that is interrupted can be repeated by any
// catalog node.
type Evacuator struct {
	Catalog *catalog.Catalog
	Control *control.Node
	Keep    Keep
}

// slice is what some pins can reach.
type slice struct {
	snapshot tree.Version
	subtree  string
}

// Move moves pins from their hold to the head. Those that fail keep their hold,
// and don't stop the others.
func (e *Evacuator) Move(ctx context.Context, hold uint64, pins []*pb.Pin) error {
	held, found := tree.History(e.Catalog.Snapshots()).Numbered(hold)
	if !found {
		return catalog.ErrNoSnapshot
	}
	groups := map[slice][]string{}
	for _, pin := range pins {
		s := slice{pin.Snapshot.Tree().Version(), string(pin.Subtree)}
		groups[s] = append(groups[s], pin.Id)
	}
	var moves errgroup.Group
	moves.SetLimit(slicesAtOnce)
	for s, ids := range groups {
		moves.Go(func() error {
			if err := e.moveSlice(ctx, held, s, ids); err != nil {
				return fmt.Errorf("subtree %q of snapshot %d: %w", "/"+s.subtree, s.snapshot.Number, err)
			}
			return nil
		})
	}
	return moves.Wait()
}

// moveSlice follows the head if it advances meanwhile. Each pass covers only the
// changes since the last, so a long evacuation catches up.
func (e *Evacuator) moveSlice(ctx context.Context, held tree.Snapshot, s slice, pinIDs []string) error {
	for covered := held; len(pinIDs) > 0; {
		state, err := e.Control.State(ctx)
		if err != nil {
			return err
		}
		if state.Head.Number <= covered.Number {
			return control.ErrConflict // the hold has moved, and the head hasn't
		}
		if err := e.keepChanged(ctx, covered, state.Head, s, pinIDs); err != nil {
			return err
		}
		covered = state.Head
		for len(pinIDs) > 0 {
			err := e.Control.MoveHold(ctx, pinIDs[0], held.Number, covered.Number)
			if errors.Is(err, control.ErrConflict) {
				break
			} else if err != nil {
				return err
			}
			pinIDs = pinIDs[1:]
		}
	}
	return nil
}

// keepChanged keeps the slice's versions that older has and newer lacks.
func (e *Evacuator) keepChanged(ctx context.Context, older, newer tree.Snapshot, s slice, pinIDs []string) error {
	r, err := e.Catalog.At(s.snapshot)
	if err != nil {
		return err
	}
	defer r.Close()
	top, err := r.Resolve(cmp.Or(s.subtree, "."))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // such a pin shows nothing
	} else if err != nil {
		return err
	}
	var batch []block.ID
	limit := firstBatchBlocks
	flush := func() error {
		defer func() { batch, limit = nil, min(2*limit, maxBatchBlocks) }()
		if len(batch) == 0 {
			return nil
		}
		return e.Keep(ctx, pinIDs, batch)
	}
	err = e.Catalog.ChangedFiles(ctx, older, newer, func(file tree.Entry) error {
		if file.Size == 0 || file.Version.Number > s.snapshot.Number {
			return nil
		}
		if reached, err := r.Reaches(file.Stub(), top.Ino); err != nil || !reached {
			return err
		}
		for i := range block.Count(file.Size) {
			if batch = append(batch, block.ID{Stub: file.Stub(), Index: i}); len(batch) == limit {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flush()
}
