package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// The directories above the tree's top guard it at the source, so they must guard views too.
// Drivers don't report them. The source adds them to the top of each snapshot, as tree.Ways.

// producer is a driver's Scan or Changes.
type producer = func(driver.Emit) error

// topOf returns the top directory of a snapshot in the catalog, which is zero for the empty tree.
func (p *Publisher) topOf(snapshot tree.Snapshot) (tree.Entry, error) {
	if snapshot.Number == 0 {
		return tree.Entry{}, nil
	}
	reader, err := p.catalog.At(snapshot.Version())
	if err != nil {
		return tree.Entry{}, err
	}
	defer reader.Close()
	return reader.Stat(tree.Root)
}

// guarded adds its ways to what produce says of the next snapshot.
func (p *Publisher) guarded(ctx context.Context, next Next, mode catalog.Mode, produce producer) (producer, error) {
	last, err := p.topOf(p.catalog.Before(next.Number))
	if err != nil {
		return nil, err
	}
	ways, err := p.keptWays(ctx, next, func() (tree.Ways, error) {
		ways, err := p.driver.Ways(ctx, next.UUID)
		if errors.Is(err, driver.ErrNoPath) {
			earlier, err := p.earlierWays(ctx, next.Held, last.Ways())
			if len(earlier) == 0 {
				return ways, err
			}
			return narrowed(earlier, ways), err
		}
		return ways, err
	})
	if err != nil {
		return nil, fmt.Errorf("look at the directories above the tree: %w", err)
	}
	if mode == catalog.Full || ways.Encode() == last.Ways().Encode() {
		return withWays(ways, nil, produce), nil
	}
	return withWays(ways, &last, produce), nil
}

// narrowed adds to each earlier way the directories that all those now seen in part go through.
func narrowed(earlier, seen tree.Ways) tree.Ways {
	if len(seen) == 0 || len(seen[0]) > 0 && seen[0][0].Mode == 0 { // tree.RootOnly stands for none seen.
		return earlier
	}
	ways := slices.Clone(earlier)
	for _, dir := range seen[0] {
		encoded := tree.Ways{{dir}}.Encode()
		lacks := func(way tree.Way) bool {
			return !slices.ContainsFunc(way, func(e tree.Entry) bool { return tree.Ways{{e}}.Encode() == encoded })
		}
		for i, way := range ways {
			if lacks(way) && !slices.ContainsFunc(seen, lacks) {
				ways[i] = append(slices.Clip(way), dir)
			}
		}
	}
	return ways
}

// withWays gives the top those ways. If produce leaves the top out, it is emitted from `unchanged`, if that is set.
func withWays(ways tree.Ways, unchanged *tree.Entry, produce producer) producer {
	return func(emit driver.Emit) error {
		var emitted atomic.Bool
		adding := func(files []driver.File) error {
			if i := slices.IndexFunc(files, func(f driver.File) bool { return f.Attr.Ino == tree.Root }); i >= 0 {
				files = slices.Clone(files)
				files[i].Attr.SetWays(ways)
				emitted.Store(true)
			}
			return emit(files)
		}
		if err := produce(adding); err != nil || emitted.Load() || unchanged == nil {
			return err
		}
		return adding([]driver.File{{Attr: unchanged.Attr, Links: []tree.Link{{}}}})
	}
}
