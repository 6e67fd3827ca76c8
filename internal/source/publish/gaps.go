package publish

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A snapshot lacks the files of a nested subvolume or a mount, and an empty directory there would be a
// wrong answer. So the source marks those directories as gaps, which give errors. Mounting, renaming a
// directory above, or editing the config changes no inode, so each snapshot judges all of them again.

// withGaps marks the gaps in what produce says of the next snapshot.
func (p *Publisher) withGaps(ctx context.Context, next Next, mode catalog.Mode, produce producer) producer {
	return func(emit driver.Emit) error {
		gaps, err := p.driver.Gaps(ctx, next.UUID)
		if err != nil {
			return fmt.Errorf("look for nested subvolumes and mounts: %w", err)
		}
		missed, err := p.missedGaps(next, gaps)
		if err != nil {
			return err
		}
		isGap := func(f *driver.File) bool {
			path, found := gaps.Paths[f.Attr.Ino]
			if was, ok := missed[f.Attr.Ino]; ok && (was.ctime == nil || *was.ctime == f.Attr.Ctime) {
				path, found = was.path, true
			}
			if f.Attr.Ino >= tree.FirstMadeUp && gaps.MadeUp != nil {
				path, found = gaps.MadeUp(f.Links[0])
			}
			return found && !driver.IsExcluded(p.cfg.ExcludeNested, gaps.Top, path)
		}
		mark := func(f *driver.File) ([]tree.Xattr, bool) {
			a := tree.Attr{Xattrs: f.Attr.Xattrs}
			if a.SetGap(isGap(f)); a.IsGap() && f.Attr.Ino >= tree.FirstMadeUp && gaps.Owner != nil {
				if uid, known := gaps.Owner(f.Links[0]); known {
					a.SetGapOwner(uid)
				} else {
					a.SetOwnerless()
				}
			}
			return a.Xattrs, !slices.Equal(a.Xattrs, f.Attr.Xattrs)
		}
		if mode == catalog.Full {
			return produce(marking(mark, emit))
		}
		base, err := p.catalog.At(p.catalog.Before(next.Number).Version())
		if err != nil {
			return err
		}
		defer base.Close()
		return markChanges(ctx, base, slices.AppendSeq(slices.Collect(maps.Keys(gaps.Paths)), maps.Keys(missed)), mark, produce, emit)
	}
}

// marker returns a file's xattrs with the marks that it should have, and whether it had others.
type marker func(*driver.File) (xattrs []tree.Xattr, changed bool)

// marking gives each file its marks.
func marking(mark marker, emit driver.Emit) driver.Emit {
	return func(files []driver.File) error {
		own := false
		for i := range files {
			if len(files[i].Links) == 0 {
				continue
			} else if xattrs, changed := mark(&files[i]); changed {
				if !own {
					files, own = slices.Clone(files), true
				}
				files[i].Attr.Xattrs = xattrs
			}
		}
		return emit(files)
	}
}

// markChanges also emits, from the base, the files of which only the mark changes.
func markChanges(ctx context.Context, base *catalog.Reader, gaps []tree.Ino, mark marker, produce producer, emit driver.Emit) error {
	unchanged := map[tree.Ino]bool{} // those that are or were gaps, until produce emits them
	note := func(ino tree.Ino) bool {
		unchanged[ino] = true
		return true
	}
	for _, ino := range gaps {
		note(ino)
	}
	if err := errors.Join(base.Inos(tree.FirstMadeUp, tree.LastIno, note), base.Gaps(func(e tree.Entry) bool { return note(e.Ino) })); err != nil {
		return err
	}
	var mu sync.Mutex
	err := produce(marking(mark, func(files []driver.File) error {
		mu.Lock()
		for i := range files {
			delete(unchanged, files[i].Attr.Ino)
		}
		mu.Unlock()
		return emit(files)
	}))
	if err != nil {
		return err
	}
	batch := driver.NewBatch(ctx, emit)
	for ino := range unchanged {
		e, err := base.Stat(ino)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		f := driver.File{Attr: e.Attr, Links: []tree.Link{e.Link}, SameContents: true}
		xattrs, changed := mark(&f)
		if !changed {
			continue
		}
		f.Attr.Xattrs, f.Attr.Version = xattrs, tree.Version{}
		if f.Links, err = base.Links(ino); err != nil {
			return err
		}
		if err := batch.Add(f); err != nil {
			return err
		}
	}
	return batch.Flush()
}
